"""A scenario for the syscall guard on MySQL, under the conventions of `features.py`."""

import contextlib
import itertools
import time

import psutil

from tests.independent.failover_features import wait_for_successor
from tests.independent.feature_run import FeatureRun
from tests.independent.fleet import wait_until
from tests.independent.history import Interval
from tests.independent.privileged_features import run_workloads, wait_for_workloads
from tests.support.syscall_guard import find_guard_of_process


def has_exited(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    return True


def fail_guard(run: FeatureRun, fault: str, role: str) -> None:
    """A primary has commits that wait for acks, and SIGTERM arrives while its guard is suspended."""
    primary, replicas = run.experiment.get_members()
    name = primary if role == "primary" else run.random.choice(replicas)
    server = run.fleet.find_processes(name)[name]["process"]
    guard = find_guard_of_process(server)
    has_agent = run.random.random() < 0.5
    run.count(f"guard: {fault} on a {role}, {has_agent=}")
    if not has_agent:
        run.inject("kill_agent", name)
    if role == "primary":
        run.fleet.inject("partition", primary)
        start = time.time()
        time.sleep(run.random.uniform(0.1, 0.4))
    run.counts["faults"] += 1
    if fault == "kill":
        guard.kill()
    else:
        guard.suspend()
        if role == "primary":
            server.terminate()
    if fault == "kill" or has_agent:
        wait_until(lambda: has_exited(server), f"{name} exits after the {fault} of its guard")
    if role == "primary":
        wait_for_successor(run, primary)
        run.experiment.wait_for_commits()
        run.history.isolations.append((Interval(start, time.time()), primary))
        run.fleet.inject("reset", primary)  # Discards the undelivered transactions.
    else:
        run.experiment.wait_for_commits(300)
    run.heal()
    wait_until(lambda: has_exited(server), f"the returned agent ends {name}")
    run.history.crashes.append((time.time(), name))
    wait_for_workloads(run)


def fail_guards(run: FeatureRun) -> None:
    cases = list(itertools.product(["kill", "suspend"], ["primary", "replica"]))
    with run_workloads(run, "procedure", "root", "xa"):
        for fault, role in run.random.sample(cases, len(cases)):
            fail_guard(run, fault, role)
        run.audit_copies(*run.list_instances())
