"""Reserves cores for one cluster and the load generator, as separate machines would.

Otherwise their latency is mostly time in the run queue behind the rest of the fleet
(journal/benchmark-method.md).
"""

import contextlib
import os
import threading
from collections.abc import Iterable, Iterator, Sequence

import psutil

from ackctl.lab.errors import InvalidLabInputError
from ackctl.lab.experiment import Experiment

POLL_INTERVAL = 0.25


def set_affinity(processes: Iterable[psutil.Process], cores: Sequence[int]) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)


@contextlib.contextmanager
def reserve_cores(experiment: Experiment, cluster: str, core_count: int) -> Iterator[None]:
    """Run the instances of `cluster` and the load on `core_count` cores, and the fleet on the others."""
    cores = sorted(os.sched_getaffinity(0))
    if not 0 < core_count < len(cores):
        raise InvalidLabInputError(f"cannot reserve {core_count} of {len(cores)} cores")
    shared_cores, reserved_cores = cores[:-core_count], cores[-core_count:]
    set_affinity([psutil.Process(), *psutil.Process().children(recursive=True)], shared_cores)
    set_affinity(map(psutil.Process, experiment.load.list_worker_pids()), reserved_cores)
    is_stopping = threading.Event()

    def move_instances() -> None:
        while not is_stopping.is_set():
            instances = experiment.fleet.list_instances(cluster)
            set_affinity(filter(None, (instance.find_process() for instance in instances)), reserved_cores)
            is_stopping.wait(POLL_INTERVAL)

    thread = threading.Thread(target=move_instances)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
        set_affinity([psutil.Process()], cores)
