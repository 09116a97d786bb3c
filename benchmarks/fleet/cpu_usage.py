"""The CPU time of a local fleet, by kind of process."""

import contextlib
import time
from collections import defaultdict
from collections.abc import Mapping

import psutil

from ackctl.lab.fleet import LocalFleet

KINDS_BY_MODULE = {
    "ackctl.sim": "instance",
    "bin/mysqld": "instance",
    "ackctl.relay": "relay",
    "ackctl.lab.load": "load",
}
MIN_REPORTED_CORES = 0.05


def read_cpu_times(fleet: LocalFleet) -> dict[tuple[str, int], float]:
    """Return seconds by kind and PID. An agent's PID also has the time of its exited relays."""
    node_kinds = {
        process.pid: node.kind
        for node in fleet.layout.nodes.values()
        if (process := fleet.find_process(node.name))
    }
    times: dict[tuple[str, int], float] = {}
    for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            command = " ".join(process.cmdline())
            kinds = (kind for module, kind in KINDS_BY_MODULE.items() if module in command)
            kind = node_kinds.get(process.pid) or next(kinds, "benchmark")
            usage = process.cpu_times()
            times[kind, process.pid] = usage.user + usage.system
            if kind in ("agent", "relay"):
                times["relay", -process.pid] = usage.children_user + usage.children_system
    machine = psutil.cpu_times()
    times["machine", 0] = sum(machine) - machine.idle - machine.iowait - machine.steal
    for state in ("system", "softirq", "iowait", "steal"):
        times[state, 0] = getattr(machine, state)
    return times


class UsageMeter:
    """Measures from its construction. Only `machine` includes other processes that have exited since.

    `system` and `softirq`, the network stack, are parts of `machine`.
    """

    def __init__(self, fleet: LocalFleet) -> None:
        self._fleet = fleet
        self._initial_times = read_cpu_times(fleet)
        self._started_at = time.monotonic()

    def read_core_counts(self) -> dict[str, float]:
        times, core_counts = read_cpu_times(self._fleet), defaultdict[str, float](float)
        duration = time.monotonic() - self._started_at
        # The whole time of an exited relay moves to its parent.
        relay_keys = {key for key in self._initial_times if key[0] == "relay"}
        for key in times.keys() | relay_keys:
            core_counts[key[0]] += (times.get(key, 0.0) - self._initial_times.get(key, 0.0)) / duration
        return dict(sorted(core_counts.items()))


def describe_usage(core_counts: Mapping[str, float]) -> str:
    counts = (f"{kind} {count:.1f}" for kind, count in core_counts.items() if count >= MIN_REPORTED_CORES)
    return "cores: " + ", ".join(counts)
