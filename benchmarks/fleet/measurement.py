"""Measurements that the fleet benchmarks share."""

import contextlib
import http.client
import json
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from ackctl.api import types as api
from ackctl.api.client import Client
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.layout import NodeKind
from ackctl.lab.waiting import wait_until

MIB = 1024**2
MEMORY_DIRECTORY = Path("/dev/shm")
PROCESS_KINDS: tuple[NodeKind, ...] = ("controller", "store", "agent")


def print_figure(name: str, text: str) -> None:
    print(f"{name}: {text}", flush=True)


def measure_duration(action: Callable[[], object]) -> float:
    started_at = time.monotonic()
    action()
    return time.monotonic() - started_at


@contextlib.contextmanager
def open_fleet_directory(directory: Path | None) -> Iterator[Path]:
    """Yield `directory`, which is kept, or a temporary one, in memory if possible.

    Thousands of instances that fsync to one disk would measure that disk.
    """
    parent = MEMORY_DIRECTORY if MEMORY_DIRECTORY.is_dir() else None
    with tempfile.TemporaryDirectory(prefix="ackctl-fleet-", dir=parent) as temporary_directory:
        yield directory or Path(temporary_directory)


class UsageMeter:
    """The CPU time since construction, and the present memory, of the running nodes of a fleet."""

    def __init__(self, fleet: LocalFleet) -> None:
        self._processes = {
            kind: [
                process for node in fleet.layout.get_nodes(kind) if (process := fleet.find_process(node.name))
            ]
            for kind in PROCESS_KINDS
        }
        self._started_at = time.monotonic()
        self._initial_times = {kind: self._read_cpu_time(kind) for kind in PROCESS_KINDS}
        self._initial_machine_times = self._read_machine_times()

    def describe_usage(self) -> str:
        duration = time.monotonic() - self._started_at
        cores = {
            kind: (self._read_cpu_time(kind) - self._initial_times[kind]) / duration for kind in PROCESS_KINDS
        }
        for name, seconds in self._read_machine_times().items():
            cores[name] = (seconds - self._initial_machine_times[name]) / duration
        memory = sum(process.memory_info().rss for process in self._processes["controller"])
        usage = ", ".join(f"{kind} {core_count:.2f}" for kind, core_count in cores.items())
        return f"cores: {usage}; controllers {memory / MIB:.0f} MiB"

    def _read_cpu_time(self, kind: NodeKind) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self._processes[kind])

    @staticmethod
    def _read_machine_times() -> dict[str, float]:
        times = psutil.cpu_times()
        return {"machine": sum(times) - times.idle - times.iowait - times.steal, "steal": times.steal}


def wait_until_ready(client: Client, timeout: float) -> None:
    """Use the long poll, since repeated status requests would be a load of their own."""
    wait_until(
        lambda: client.call(api.WAIT, api.WaitRequest(timeout=30)).is_ready,
        "every cluster to be ready",
        timeout,
    )


def find_etcd_leader(fleet: LocalFleet) -> str | None:
    for node in fleet.layout.get_nodes("store"):
        with contextlib.closing(http.client.HTTPConnection(node.host, node.port, timeout=5)) as connection:
            connection.request("POST", "/v3/maintenance/status", "{}")
            status = json.load(connection.getresponse())
        if status.get("leader") == status["header"]["member_id"]:
            return node.name
    return None


def find_orphans(fleet: LocalFleet) -> set[str]:
    """Return the instances that have a process but are missing from the status."""
    listed_names = {instance.name for status in fleet.get_statuses() for instance in status.instances}
    return {entry.name for entry in fleet.list_processes() if entry.kind == "instance"} - listed_names
