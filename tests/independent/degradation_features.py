"""Scenarios for slow disks, flow control and changed rows, under the conventions of `features.py`."""

import contextlib
import time

from tests.independent.clients import SESSION_ERRORS
from tests.independent.failover_features import wait_for_successor
from tests.independent.feature_run import FeatureRun
from tests.independent.fleet import CLUSTER, wait_until

REPLICA_COMMIT_DELAY_MICROSECONDS = 200_000


def slow_down_primary_disk(run: FeatureRun) -> None:
    primary, _ = run.experiment.get_members()
    start = time.time()
    run.fleet.inject("slow_disk", primary, latency=run.random.choice([0.2, 0.5]))
    run.counts["faults"] += 1
    wait_for_successor(run, primary)
    run.log(f"the primary has changed after {time.time() - start:.0f} s")
    run.experiment.wait_for_commits()
    run.count(f"slow disk: {'switchover' if run.list_events('start_switchover', start) else 'failover'}")
    run.recover()
    run.audit_copies(*run.list_instances())


def delay_commits(run: FeatureRun, name: str, microseconds: int) -> None:
    run.query_as_root(name, f"SET GLOBAL binlog_group_commit_sync_delay = {microseconds}")


def lose_primary_under_flow_control(run: FeatureRun) -> None:
    """Every MySQL replica acks, but has a backlog when the primary's disk is lost."""
    primary, replicas = run.experiment.get_members()
    run.declare_settings({"max_failover_lag": "2s"})
    for name in replicas:
        delay_commits(run, name, REPLICA_COMMIT_DELAY_MICROSECONDS)
    run.experiment.wait_for_status(lambda status: status["commit_delay"], "commits are delayed")
    with run.experiment.record_interval(run.history.healthy_intervals.append):
        time.sleep(5)
    if run.random.random() < 0.5:
        run.count("flow control without an agent")
        run.inject("kill_agent", primary)
        wait_until(
            lambda: run.query_as_root(primary, "SELECT @@binlog_group_commit_sync_delay") == ((0,),),
            "the guard ends the delay",
        )
    run.count("primary lost under flow control")
    run.inject("wipe", primary)
    wait_for_successor(run, primary)
    for name in replicas:
        with contextlib.suppress(*SESSION_ERRORS):
            delay_commits(run, name, 0)
    run.declare_settings()
    run.recover()
    run.audit_copies(*run.list_instances())


def verify_equal_copies(run: FeatureRun) -> None:
    """No fault makes equal copies differ."""
    start = time.time()
    run.fleet.run_command("verify", CLUSTER)
    run.inject_random_faults(*run.list_instances())
    run.recover()
    assert (result := run.run_slow_command("verify", CLUSTER, "--wait")).returncode == 0, result
    assert not (events := run.list_events("mark_diverged", start)), events
    run.count("verification of equal copies")


def verify_changed_copy(run: FeatureRun) -> None:
    """The changed row is one that the load never reads: the simulator's lowest key, or MySQL's filler."""
    verify_equal_copies(run)
    primary, replicas = run.experiment.get_members()
    name, start = run.random.choice(replicas), time.time()
    if run.experiment.engine == "sim":
        run.experiment.call_instance(primary, lambda session: session.call("SET", "!", "value"))
        run.audit_copies(name)
    run.fleet.inject("change_row", name, table="app.filler")
    result = run.run_slow_command("verify", CLUSTER, "--wait")
    assert result.returncode == 1 and name in result.stdout + result.stderr, result
    run.count("verification of a changed copy")
    if run.has_random_faults:
        run.inject("kill", primary)
    run.recover()
    assert name not in run.list_instances(), f"{name} is still a member"
    diverged_names = {event["details"]["instance"] for event in run.list_events("mark_diverged", start)}
    assert diverged_names == {name}, diverged_names
    run.compare_checksums()
