"""Confines a server with many threads to the cores of the CPU budget.

A duty cycle cannot do that: while the server runs, and at each signal, its threads occupy every core.
"""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

import psutil

MARKER_FILE = "cores.paced"
"""Exists while the server may be confined, so that the next agent releases it."""


class CoreLimit:
    def __init__(self, runtime_directory: Path, find_process: Callable[[], psutil.Process | None]) -> None:
        self._find_process = find_process
        self._marker_path = runtime_directory / MARKER_FILE
        self._applied_limit: tuple[psutil.Process, int] | None = None

    def limit_process(self, core_count: int | None) -> None:
        """`core_count=None` releases the process. One with an affinity of its own keeps that."""
        if core_count is None or (process := self._find_process()) is None:
            self.release_process()
        elif (process, core_count) != self._applied_limit:
            self._applied_limit = process, core_count
            with contextlib.suppress(psutil.Error, OSError):
                if self._marker_path.exists() or os.sched_getaffinity(process.pid) == os.sched_getaffinity(0):
                    self._marker_path.touch()
                    _set_affinity(process, _choose_cores(core_count))

    def release_process(self) -> None:
        self._applied_limit = None
        with contextlib.suppress(psutil.Error, OSError):
            if self._marker_path.exists():
                if process := self._find_process():
                    _set_affinity(process, os.sched_getaffinity(0))
                self._marker_path.unlink()


def _choose_cores(core_count: int) -> set[int]:
    """The jobs of one agent share their cores, and agents on one machine start at different ones."""
    cores = sorted(os.sched_getaffinity(0))
    return {cores[(os.getpid() + index) % len(cores)] for index in range(core_count)}


def _set_affinity(process: psutil.Process, cores: set[int]) -> None:
    """A new thread inherits the affinity of its creator, which may not have been changed yet."""
    seen_ids: set[int] = set()
    while thread_ids := {thread.id for thread in process.threads()} - seen_ids:
        seen_ids |= thread_ids
        for thread_id in thread_ids:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread_id, cores)
