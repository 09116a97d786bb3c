"""Measurements that the fleet benchmarks share."""

import contextlib
import http.client
import json
import math
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.waiting import wait_until

MIB = 1024**2
MEMORY_DIRECTORY = Path("/dev/shm")
REQUEST_INTERVAL = 2.0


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


@contextlib.contextmanager
def sample_request_durations(client: Client) -> Iterator[list[float]]:
    """Request the status of every cluster periodically. A failed request has an infinite duration."""
    durations: list[float] = []
    is_stopping = threading.Event()

    def repeat_request() -> None:
        while not is_stopping.wait(REQUEST_INTERVAL):
            try:
                durations.append(measure_duration(lambda: client.call(api.STATUS, api.Selection())))
            except ApiError:
                durations.append(math.inf)

    thread = threading.Thread(target=repeat_request)
    thread.start()
    try:
        yield durations
    finally:
        is_stopping.set()
        thread.join()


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
