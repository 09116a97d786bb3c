"""The priority of background processes, and the detection of a saturated host."""

import os
import subprocess
import sys
from pathlib import Path

import psutil

from ackctl.agent.cpu_priority import BACKGROUND_NICE, CpuMonitor, lower_cpu_priority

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


def test_saturation_ends_at_a_lower_utilization_than_it_begins():
    monitor = CpuMonitor()
    for busy_percent, expected in ((85, False), (95, True), (85, True), (75, False), (85, False)):
        monitor.add_sample(busy_percent)
        assert monitor.is_saturated == expected
