"""Samples the product's status, and the kernel's counters of each host."""

import contextlib
import re
import threading
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import psutil

from ackctl.lab.errors import LabError
from ackctl.lab.instances import InstanceLocation
from benchmarks.reference.fleet import Fleet, Json
from benchmarks.reference.hosts import Cpuset

STATUS_INTERVAL = 0.2
COUNTER_INTERVAL = 0.5
HARNESS = "harness"
_PROCESS_KINDS = {
    "neighbor_mysqld": r"^\S*mysqld .*/instances/at-",
    "mysqld": r"^\S*mysqld ",
    "relay": r"ackctl\.relay",
    "page_check": r"page_check",
    "guard": r"syscall_guard",
    "agent": r"ackctl agent",
    "controller": r"ackctl controller|ackctl\.store",
    "load": r"ackctl\.lab\.load",
    "emulation": r"queue_disk|cpu_load|memory_load",
    "checker": r"benchmarks\.reference",
}


class StatusSample(NamedTuple):
    time: float
    clusters: dict[str, Json]


class CounterSample(NamedTuple):
    time: float
    hosts: dict[str, dict[str, float]]
    """Cumulative bytes, requests, and for each `cpu_KIND` seconds."""


def classify_process(command_line: str) -> str:
    """A process of no known kind has the last name of its Python module."""
    for kind, pattern in _PROCESS_KINDS.items():
        if re.search(pattern, command_line):
            return kind
    return match[1].rpartition(".")[2] if (match := re.search(r" -m (\S+)", command_line)) else "other"


class Monitor:
    def __init__(self, fleet: Fleet, harness_cpuset: Cpuset) -> None:
        self.statuses: list[StatusSample] = []
        self.counters: list[CounterSample] = []
        self._fleet = fleet
        self._cpusets = {name: host.cpuset for name, host in fleet.hosts.items()} | {HARNESS: harness_cpuset}
        self._cores = {core for cpuset in self._cpusets.values() for core in cpuset.cores}
        self._locations: dict[str, InstanceLocation] = {}
        self._process_seconds: dict[int, float] = {}
        self._kind_seconds: dict[str, Counter[str]] = {name: Counter() for name in self._cpusets}

    def start(self) -> None:
        self.sample_status()
        threading.Thread(target=self._sample_statuses, daemon=True).start()
        threading.Thread(target=self._sample_counters, daemon=True).start()

    def list_instances(self) -> list[InstanceLocation]:
        return list(self._locations.values())

    def list_addressed_instances(self) -> list[InstanceLocation]:
        return [location for location in self.list_instances() if location.address]

    def sample_status(self) -> None:
        sample = StatusSample(time.monotonic(), self._fleet.get_statuses())
        for cluster, status in sample.clusters.items():
            for instance in status["instances"]:
                if (name := instance["name"]) in self._locations and not instance["address"]:
                    continue
                directory = self._fleet.hosts[instance["host"]].directory / "state/instances" / name
                self._locations[name] = InstanceLocation(
                    cluster=cluster,
                    name=name,
                    engine="mysql",
                    address=instance["address"],
                    data_directory=str(directory / "data"),
                    runtime_directory=str(directory / "run"),
                )
        self.statuses.append(sample)

    def _sample_statuses(self) -> None:
        while True:
            time.sleep(STATUS_INTERVAL)
            with contextlib.suppress(OSError, LabError):
                self.sample_status()

    def _sample_counters(self) -> None:
        while True:
            sample = CounterSample(time.monotonic(), {name: self._read_cpu(name) for name in self._cpusets})
            links = psutil.net_io_counters(pernic=True)
            for name, host in self._fleet.hosts.items():
                # The switch's end of the link receives what the host sends.
                sizes = {"sent_bytes": links[name].bytes_recv, "received_bytes": links[name].bytes_sent}
                sample.hosts[name] |= host.disk.read_counters() | sizes
            core_times = [item for core, item in enumerate(psutil.cpu_times(True)) if core in self._cores]
            sample.hosts[HARNESS] |= {
                "machine_busy": sum(t.user + t.nice + t.system + t.irq + t.softirq for t in core_times),
                "machine_steal": sum(t.steal for t in core_times),
            }
            self.counters.append(sample)
            time.sleep(COUNTER_INTERVAL)

    def _read_cpu(self, name: str) -> dict[str, float]:
        """This misses what a process uses between its last sample and its exit."""
        for pid in self._cpusets[name].list_pids():
            with contextlib.suppress(psutil.Error, OSError):
                seconds = sum(psutil.Process(pid).cpu_times()[:2])
                kind = classify_process(Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " "))
                self._kind_seconds[name][f"cpu_{kind}"] += seconds - self._process_seconds.get(pid, 0.0)
                self._process_seconds[pid] = seconds
        return dict(self._kind_seconds[name])
