"""Scenarios in which the primary fails at a critical moment, under the conventions of `features.py`."""

import time

from tests.independent.feature_run import FeatureRun
from tests.independent.history import Interval


def wait_for_successor(run: FeatureRun, primary: str) -> str:
    status = run.experiment.wait_for_status(
        lambda status: status["primary"] not in (None, primary), "failover"
    )
    return status["primary"]


def terminate_isolated_primary(run: FeatureRun) -> None:
    """Commits wait for acks when SIGTERM arrives. A suspended agent cannot close the gate first."""
    primary, _ = run.experiment.get_members()
    agent_fault = run.random.choice([None, "pause_agent", "kill_agent"]) if run.has_random_faults else None
    run.count(f"SIGTERM in a partition, {agent_fault=}")
    if agent_fault:
        run.inject(agent_fault, primary)
    run.fleet.inject("partition", primary)
    start = time.time()
    time.sleep(run.random.uniform(0.1, 0.6))
    run.fleet.inject("terminate", primary)
    wait_for_successor(run, primary)
    run.experiment.wait_for_commits()
    run.history.isolations.append((Interval(start, time.time()), primary))
    run.fleet.inject("reset", primary)  # Discards the undelivered transactions.
    run.recover()
    run.audit_copies(*run.list_instances())


def separate_primary_from_replicas(run: FeatureRun) -> None:
    """The controller still reaches every instance."""
    primary, replicas = run.experiment.get_members()
    run.fleet.inject("partition", primary, peers=replicas)
    start = time.time()
    wait_for_successor(run, primary)
    run.experiment.wait_for_commits()
    run.history.isolations.append((Interval(start, time.time()), primary))
    run.count("primary without replicas")
    run.inject_random_faults(primary, *replicas, allows_power_loss=False)
    run.recover()
    run.audit_copies(*run.list_instances())


def lose_primary_while_ack_count_falls(run: FeatureRun) -> None:
    """All ackers but one are cut off, and the primary's disk is lost around the fall of K."""
    primary, replicas = run.experiment.get_members()
    run.fleet.inject("partition", *run.random.sample(replicas, len(replicas) - 1))
    time.sleep(run.random.uniform(0.5, 4))
    run.count(f"primary lost at ack_count={run.history.statuses[-1]['ack_count']} with one acker")
    run.inject("wipe", primary)
    time.sleep(run.random.uniform(0, 5))
    run.recover()
    run.audit_copies(*run.list_instances())


def wipe_successor(run: FeatureRun) -> None:
    """The old primary keeps its disk, so only one copy is lost."""
    primary, _ = run.experiment.get_members()
    run.history.crashes.append((time.time(), primary))
    run.fleet.inject("kill", f"host:{primary}")
    successor = wait_for_successor(run, primary)
    time.sleep(run.random.choice([0, 0, 0.2, 1]))
    run.inject("wipe", successor)
    run.count("successor wiped")
    time.sleep(run.random.uniform(0, 3))
    run.recover()
    run.audit_copies(*run.list_instances())
