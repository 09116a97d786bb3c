"""Gives one simulator cluster and the load generator cores of their own, as separate machines would.

Otherwise their latency is mostly time in the run queue behind the rest of the fleet. Real-time priority
keeps unrelated processes and kernel threads off those cores (journal/decisions/benchmark-method.md).
"""

import contextlib
import os
import threading
from collections.abc import Iterator

import psutil

from ackctl.lab.errors import LabError
from ackctl.lab.experiment import Experiment

POLL_INTERVAL = 0.25
IGNORED_ERRORS = (psutil.NoSuchProcess, ProcessLookupError)


def confine_process(process: psutil.Process, cores: list[int]) -> None:
    with contextlib.suppress(*IGNORED_ERRORS):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, cores)


def isolate_process(process: psutil.Process, main_core: int, thread_core: int) -> None:
    with contextlib.suppress(*IGNORED_ERRORS):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, [main_core if thread.id == process.pid else thread_core])
            os.sched_setscheduler(thread.id, os.SCHED_RR, os.sched_param(1))


@contextlib.contextmanager
def reserve_cores(experiment: Experiment, cluster: str, max_instance_count: int) -> Iterator[None]:
    """Give a core to each load process and each instance of `cluster`, and one to their other threads."""
    cores = sorted(os.sched_getaffinity(0))
    load_pids = experiment.load.list_worker_pids()
    reserved_count = len(load_pids) + max_instance_count + 1
    if 2 * reserved_count > len(cores):
        raise LabError(f"reserving {reserved_count} cores needs {2 * reserved_count}, not {len(cores)}")
    shared_cores, (thread_core, *free_cores) = cores[:-reserved_count], cores[-reserved_count:]
    for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
        confine_process(process, shared_cores)
    try:
        for pid in load_pids:
            isolate_process(psutil.Process(pid), free_cores.pop(), thread_core)
    except PermissionError as error:
        raise LabError("reserving cores needs real-time priority: root, or `ulimit -r` above 0") from error
    instance_cores: dict[str, int] = {}
    is_stopping = threading.Event()

    def isolate_instances() -> None:
        while not is_stopping.is_set():
            for instance in experiment.fleet.list_instances(cluster):
                if instance.name not in instance_cores:
                    instance_cores[instance.name] = free_cores.pop()
                if process := instance.find_process():
                    isolate_process(process, instance_cores[instance.name], thread_core)
            is_stopping.wait(POLL_INTERVAL)

    thread = threading.Thread(target=isolate_instances)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
        confine_process(psutil.Process(), cores)
