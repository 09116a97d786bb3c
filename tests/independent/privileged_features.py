"""Switchovers, resizes and faults under the workloads of `privileged_load.py`, on MySQL."""

import asyncio
import contextlib
from collections.abc import Iterator

from tests.independent.feature_run import FeatureRun
from tests.independent.fleet import CLUSTER, wait_until

LONG_STATEMENT_DURATION = 8
SWITCHOVER_COUNT = 3


def wait_for_workloads(run: FeatureRun) -> None:
    """Heal all faults. Wait until the cluster is ready, and each enabled workload has then committed."""
    run.recover()
    load = run.experiment.load
    commits, workloads = load.acknowledged_writes, load.enabled_workloads
    start_index = len(commits)
    wait_until(
        lambda: workloads <= {write.key.partition("-")[0] for write in commits[start_index:]},
        f"a commit of each of {sorted(workloads)}",
    )


@contextlib.contextmanager
def run_workloads(run: FeatureRun, *workloads: str) -> Iterator[None]:
    load = run.experiment.load
    asyncio.run(load.create_schema(run.experiment.get_status()["primary"]))
    load.enabled_workloads = set(workloads)
    try:
        wait_for_workloads(run)
        yield
    except AssertionError:
        run.experiment.verify()  # A lost write often shows first as an errant copy that fails a step.
        raise
    load.enabled_workloads = set()
    run.compare_checksums()


@contextlib.contextmanager
def expect_new_primary(run: FeatureRun) -> Iterator[tuple[str, list[str]]]:
    """Yield the primary and the replicas. After the block, wait for a promotion and heal all faults."""
    primary, replicas = run.experiment.get_members()
    yield primary, replicas
    run.experiment.wait_for_status(lambda status: status["primary"] in replicas, f"a successor of {primary}")
    wait_for_workloads(run)


def switch_primary(run: FeatureRun) -> None:
    with expect_new_primary(run):
        run.fleet.run_command("switchover", CLUSTER, "--wait")


def send_long_root_statement(run: FeatureRun, primary: str) -> None:
    load, writes = run.experiment.load, run.history.writes
    duration, load.root_statement_duration = load.root_statement_duration, LONG_STATEMENT_DURATION
    start_index = len(writes)
    wait_until(
        lambda: any(
            item.key.startswith("root") and item.instance == primary for item in writes[start_index:]
        ),
        f"root sends a statement to {primary}",
    )
    load.root_statement_duration = duration


def change_primary_under_definer_and_root(run: FeatureRun) -> None:
    """Without XA, a switchover keeps the sessions of the former primary."""
    with run_workloads(run, "procedure", "root"):
        with expect_new_primary(run) as (primary, _):
            send_long_root_statement(run, primary)
            run.fleet.run_command("failover", CLUSTER)
        for _ in range(SWITCHOVER_COUNT):
            switch_primary(run)


def resize_and_fail_under_all_workloads(run: FeatureRun) -> None:
    experiment, spec = run.experiment, dict(run.history.declared_spec)
    with run_workloads(run, "procedure", "root", "xa", "foreign"):
        # Only K replicas have the last commits when the primary's host fails.
        with expect_new_primary(run) as (primary, replicas):
            if lagging_replicas := replicas[: -spec["ack_count"]]:
                run.fleet.inject("partition", *lagging_replicas, peers=primary)
            experiment.wait_for_commits()
            run.inject("kill_agent", primary)
            run.inject("kill", primary)

        switch_primary(run)
        experiment.resize(replicas=spec["replicas"] + 1, ack_count=2)
        run.inject("kill_controller", experiment.get_status()["primary"])
        wait_for_workloads(run)

        with expect_new_primary(run) as (primary, replicas):
            run.inject("partition", primary)
            with experiment.record_interval(lambda item: run.history.isolations.append((item, primary))):
                experiment.wait_for_status(lambda status: status["primary"] in replicas, "failover")

        experiment.resize(**spec)
        wait_for_workloads(run)
