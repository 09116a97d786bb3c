"""The priority of background processes, and the clones that a busy host admits."""

import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from ackctl.agent.resources.cpu_priority import BACKGROUND_NICE, assess_cpu_usage, lower_cpu_priority

THREADED_SCRIPT = "import sys, threading; threading.Thread(target=sys.stdin.read).start(); print(flush=True)"


def read_autogroups(*pids):
    return [path.read_text() for pid in pids if (path := Path(f"/proc/{pid}/autogroup")).exists()]


def test_every_thread_and_only_an_own_autogroup_get_the_low_priority():
    own_autogroups = read_autogroups(os.getpid())
    for has_session in (True, False):
        command = sys.executable, "-c", THREADED_SCRIPT
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, start_new_session=has_session, **pipes) as child:
            child.stdout.readline()
            lower_cpu_priority(child.pid)
            priorities = [
                (os.sched_getscheduler(thread.id), os.getpriority(os.PRIO_PROCESS, thread.id))
                for thread in psutil.Process(child.pid).threads()
            ]
            assert priorities == 2 * [(os.SCHED_BATCH, BACKGROUND_NICE)]
            if has_session:
                assert all(text.split()[-1] == str(BACKGROUND_NICE) for text in read_autogroups(child.pid))
        lower_cpu_priority(child.pid)
    assert read_autogroups(os.getpid()) == own_autogroups


@pytest.mark.parametrize(
    ("busy_percent", "core_count", "expected_count"), [(70, 8, None), (75, 8, 4), (75, 32, 16), (100, 32, 1)]
)
def test_busy_host_admits_clones_by_its_idle_cores(busy_percent, core_count, expected_count):
    shortage = assess_cpu_usage(busy_percent, 70, core_count)
    assert (shortage and shortage.max_clone_count) == expected_count
