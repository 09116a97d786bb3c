"""The model checker must catch the removal of each protocol rule."""

from unittest import mock

import pytest

from ackctl.lab.model import agent, campaign, liveness
from ackctl.lab.model.exhaustive_search import OPERATIONS, Bounds
from ackctl.lab.model.random_search import RandomSchedule
from ackctl.lab.model.state import ViolationError
from tests.support.protocol_mutants import MUTANTS, apply_guarded_mutant, apply_mutant

MAX_SCHEDULE_COUNT = 30_000
# The rarely exposed mutants start at a seed that has caught them. If it no longer does, the search goes on.
FIRST_SEEDS = {
    "rule_14_count_without_flush": 10**9,
    "rule_1_accept_lower_version": 7166,
    "rule_4_ack_outside_ack_set": 2076,
    "rule_5_drop_member_without_barrier": 923,
    "rule_6_raise_min_ack_count_without_barrier": 8319,
    "rule_7_keep_min_ack_count": 306,
    "rule_8_admit_every_replica": 9682,
    "rule_9_read_sets_without_fencing": 372,
    "rule_12_commit_before_catch_up": 733,
    "ignore_exposure": 276,
}


def find_broken_promise(mutant_name):
    first_seed = FIRST_SEEDS.get(mutant_name, 0)
    for seed in range(first_seed, first_seed + MAX_SCHEDULE_COUNT):
        # The initial cluster is cached, so it must be built without the mutant.
        schedule = RandomSchedule(seed)
        try:
            with apply_mutant(mutant_name):
                schedule.run_schedule()
        except ViolationError as error:
            if error.property_name.startswith("promise"):
                return seed, str(error)
    pytest.fail(f"{mutant_name} breaks no promise in {MAX_SCHEDULE_COUNT} schedules")


@pytest.mark.parametrize("mutant_name", MUTANTS)
def test_mutant_breaks_a_promise_in_a_replayable_schedule(mutant_name):
    """With the guard on, a mutant of the planner is refused first in that schedule."""
    seed, message = find_broken_promise(mutant_name)
    assert campaign.replay_seed(seed)[1]
    with apply_mutant(mutant_name):
        trace, is_passed = campaign.replay_seed(seed)
    assert (trace[-1], is_passed) == (message, False)
    if MUTANTS[mutant_name].owner is not agent:
        schedule = RandomSchedule(seed)
        with apply_guarded_mutant(mutant_name), pytest.raises(ViolationError) as raised:
            schedule.run_schedule()
        assert raised.value.property_name == "guard", raised.value


def test_exhaustive_search_catches_a_mutant_and_prints_its_schedule():
    liveness.create_ready_world(*OPERATIONS["switchover-pair"].initial_counts)
    with apply_mutant("rule_11_promote_without_final_barrier"):
        (failure,) = campaign.check_partition(Bounds(0, 1, 1), ("switchover-pair", None)).failures
    assert failure.message.startswith("promise")
    assert failure.trace[-1] == failure.message


def test_resize_that_never_finishes_is_caught():
    liveness.create_ready_world(*OPERATIONS["shrink"].initial_counts)
    with mock.patch("ackctl.protocol.planner.removal.plan_removals", return_value=()):
        (failure,) = campaign.check_partition(Bounds(0, 0, 0), ("shrink", None)).failures
    assert failure.message.startswith("liveness")
