"""The wall time and CPU time of a request, and the longest block of a controller's event loop during it."""

import contextlib
import http.client
import math
import resource
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from ackctl.api.client import ApiError
from ackctl.controller.http.server import HEALTH_PATH
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.local.layout import Node
from benchmarks.fleet.measurement import measure_duration

PROBE_INTERVAL = 0.02
PROBE_TIMEOUT = 60.0


class Timing(NamedTuple):
    wall_seconds: float
    cpu_seconds: float
    """Of the client, and of all controllers with their dry runs and their background work."""
    blocked_seconds: float
    """The slowest concurrent health check of a controller."""


def _read_cpu_seconds(fleet: LocalFleet) -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = time.thread_time() + children.ru_utime + children.ru_stime
    for node in fleet.layout.get_nodes("controller"):
        if process := fleet.find_process(node.name):
            usage = process.cpu_times()
            seconds += usage.user + usage.system + usage.children_user + usage.children_system
    return seconds


@contextlib.contextmanager
def sample_durations(send_request: Callable[[], object], interval: float) -> Iterator[list[float]]:
    """Repeat `send_request` in a thread. A failed request has an infinite duration."""
    durations: list[float] = []
    is_stopping = threading.Event()

    def repeat_request() -> None:
        while not is_stopping.wait(interval):
            try:
                durations.append(measure_duration(send_request))
            except (ApiError, OSError, http.client.HTTPException):
                durations.append(math.inf)

    thread = threading.Thread(target=repeat_request)
    thread.start()
    try:
        yield durations
    finally:
        is_stopping.set()
        thread.join()


@contextlib.contextmanager
def _probe_controller(node: Node) -> Iterator[list[float]]:
    connection = http.client.HTTPConnection(node.host, node.port, timeout=PROBE_TIMEOUT)

    def check_health() -> None:
        connection.request("GET", HEALTH_PATH)
        connection.getresponse().read()

    with contextlib.closing(connection), sample_durations(check_health, PROBE_INTERVAL) as durations:
        yield durations


def measure_request(fleet: LocalFleet, send_request: Callable[[], object]) -> Timing:
    with contextlib.ExitStack() as stack:
        probes = [
            stack.enter_context(_probe_controller(node)) for node in fleet.layout.get_nodes("controller")
        ]
        initial_cpu_seconds = _read_cpu_seconds(fleet)
        wall_seconds = measure_duration(send_request)
        cpu_seconds = _read_cpu_seconds(fleet) - initial_cpu_seconds
    return Timing(wall_seconds, cpu_seconds, max(max(durations, default=0.0) for durations in probes))
