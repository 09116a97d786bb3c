"""A pytest plugin that delays the start of a slow test while the CPUs are overloaded.

Load generators and polls run at fixed rates, so a fleet that waits for a CPU also needs more CPU time.
With a fixed number of tests, a slow machine would thrash (journal/decisions/test-suite-duration.md).
"""

import fcntl
import os
import statistics
import time
from pathlib import Path

import pytest

from tests.support.schedule import is_quick

MAX_RUNNABLE_THREADS_PER_CORE = 1.5
SAMPLE_COUNT = 10
SAMPLE_INTERVAL = 0.02
WORKERS_PER_EXEMPT_WORKER = 4
"""An exempt worker never waits, so that a run proceeds beside other programs."""
MAX_DELAY = 120.0
"""Seconds. A waiting worker holds tests that the others cannot take."""


def measure_runnable_threads_per_core():
    counts = []
    for _ in range(SAMPLE_COUNT):
        time.sleep(SAMPLE_INTERVAL)
        counts.append(int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0]))
    return statistics.mean(counts) / os.cpu_count()


def wait_for_spare_cpu(lock_path, measure_load=measure_runnable_threads_per_core):
    """Admit one caller at a time, because all waiting callers would otherwise start after one sample."""
    deadline = time.monotonic() + MAX_DELAY
    with lock_path.open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        while measure_load() > MAX_RUNNABLE_THREADS_PER_CORE and time.monotonic() < deadline:
            pass


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """This precedes pytest-timeout's hook, so the delay is no part of the test's timeout or duration."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    if worker_index % WORKERS_PER_EXEMPT_WORKER and not is_quick(item):
        wait_for_spare_cpu(Path(__file__))
    return (yield)
