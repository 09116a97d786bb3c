"""A short slice of both campaigns in docs/development/model-checking.md."""

import os
import subprocess
import sys
from collections import Counter

import pytest

from ackctl.lab.model import campaign
from ackctl.lab.model.exhaustive_search import OPERATIONS, Bounds
from ackctl.lab.model.random_search import FIRST_FULL_SIZE_SEED, RandomSchedule
from ackctl.lab.model.state import ViolationError
from ackctl.protocol.commands import CommandError
from ackctl.protocol.recovery import rebuild
from ackctl.protocol.view import ClusterView
from tests.support.known_issues import mark_known_issue


def assert_no_failure(result):
    assert not result.failures, "\n".join([*result.failures[0].trace, result.failures[0].replay_command])
    assert result.endings["ready"] > 0.9 * result.endings.total()


@pytest.mark.parametrize("first_seed", [*range(0, 2000, 500), FIRST_FULL_SIZE_SEED])
def test_random_schedules(first_seed):
    assert_no_failure(campaign.run_random_campaign(range(first_seed, first_seed + 500), job_count=1))


@pytest.mark.parametrize("operation_name", OPERATIONS)
def test_every_schedule_with_one_write_and_one_delay(operation_name):
    assert_no_failure(campaign.check_partition(Bounds(0, 1, 1), (operation_name, None)))


@pytest.mark.parametrize("operation_name", ["raise", "switchover-pair"])
def test_every_fault_at_every_step(operation_name):
    assert_no_failure(campaign.check_partition(Bounds(1, 0, 0), (operation_name, None)))


def test_random_schedules_with_restores(monkeypatch):
    outcomes, recover_cluster = Counter(), rebuild.recover_cluster

    def count_recovery(*arguments):
        try:
            record = recover_cluster(*arguments)
        except CommandError as error:
            outcomes["refused for a missing host"] += "--lost-host" in str(error)
            raise
        outcomes["without a primary" if record.failover else "with a primary"] += 1
        return record

    monkeypatch.setattr(rebuild, "recover_cluster", count_recovery)
    result = campaign.run_random_campaign(range(500), job_count=1, favors_restores=True)
    assert not result.failures, "\n".join([*result.failures[0].trace, result.failures[0].replay_command])
    assert result.endings["ready after accepted data loss"] > 0
    assert set(+outcomes) == {"refused for a missing host", "without a primary", "with a primary"}


@pytest.mark.parametrize("seed", [410000259, 410071579, 410102782, 410128754])
def test_ack_count_may_rise_without_an_older_replica_that_was_unreachable_at_a_restore(seed):
    trace, is_passed = campaign.replay_seed(seed, favors_restores=True)
    assert is_passed, "\n".join(trace)


def test_no_write_succeeds_behind_the_closed_gate_after_a_switchover_is_rolled_back():
    trace, is_passed = campaign.replay_seed(400146170)
    assert is_passed, "\n".join(trace)


def test_failover_may_block_if_a_resumed_primary_loses_writes_that_had_no_acks():
    result = campaign.run_random_campaign(range(420029097, 420029098), job_count=1)
    assert not result.failures


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(1401080270, id="forced promotion of a copy that has discarded its relay log"),
        pytest.param(1401038465, id="raise with replicas that have not applied a no-op"),
        pytest.param(401093537, id="blocked failover before a recovered record has its min_ack_count"),
    ],
)
def test_documented_behavior_is_no_violation(seed):
    trace, is_passed = campaign.replay_seed(seed)
    assert is_passed, "\n".join(trace)


@mark_known_issue("the planner waits although the cluster could become ready")
@pytest.mark.parametrize(
    ("seed", "favors_restores"),
    [
        pytest.param(7011393, False, id="replacement on full hosts while K rises to the replica count"),
        pytest.param(7104527, True, id="recovery with lost members on full hosts"),
        pytest.param(7125568, True, id="recovery with a failed log after repeated restores"),
    ],
)
def test_schedule_that_has_stalled_becomes_ready(seed, favors_restores):
    trace, is_passed = campaign.replay_seed(seed, favors_restores)
    if not (is_passed or trace[-1].startswith("liveness: ")):
        pytest.fail(trace[-1])
    assert is_passed, trace[-1]


def test_seed_replays_identically_in_other_processes():
    for hash_seed in (1, 2):
        process = subprocess.run(
            [sys.executable, "-m", "ackctl.lab.model", "replay", "7"],
            env={**os.environ, "PYTHONHASHSEED": str(hash_seed)},
            capture_output=True,
            text=True,
            check=True,
        )
        assert "step: " in process.stdout
        assert process.stdout.splitlines() == campaign.replay_seed(7)[0]


def test_full_size_schedules_catch_a_timeout_that_ignores_progress(monkeypatch):
    monkeypatch.setattr(ClusterView, "is_starting", lambda view, instance: False)
    with pytest.raises(ViolationError, match="although it makes progress"):
        for seed in range(FIRST_FULL_SIZE_SEED, FIRST_FULL_SIZE_SEED + 500):
            RandomSchedule(seed).run_schedule()
