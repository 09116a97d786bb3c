"""Restarts and deletions among the faults of the random schedules, and a mutant of rule 16."""

from collections import Counter
from unittest import mock

import pytest

from ackctl.lab.model import commands, liveness
from ackctl.lab.model.execution import Execution
from ackctl.lab.model.random_search import FIRST_FULL_SIZE_SEED, RandomSchedule
from ackctl.lab.model.state import ViolationError
from ackctl.protocol.planner import restart
from ackctl.protocol.steps.restart import DetachForRestart, RestartInstance


class LifecycleSchedule(RandomSchedule):
    def __init__(self, seed, command, **options):
        super().__init__(seed, **options)
        self.command = command

    def _choose_command(self):
        actions = (self.command, ()), (commands.cancel_resize, ()), super()._choose_command()
        return self._random.choices(actions, (6, 1, 3))[0]


@pytest.mark.parametrize("command", [commands.request_restart, commands.request_deletion])
@pytest.mark.parametrize(
    ("first_seed", "favors_restores"), [(0, False), (0, True), (FIRST_FULL_SIZE_SEED, False)]
)
def test_random_schedules_keep_the_promises(command, first_seed, favors_restores):
    endings = Counter(
        LifecycleSchedule(seed, command, favors_restores=favors_restores).run_schedule()
        for seed in range(first_seed, first_seed + 100)
    )
    assert endings["ready"] > 40
    assert bool(endings["deleted"]) == (command is commands.request_deletion)


def test_replica_with_a_long_backlog_is_not_replaced_during_its_restart():
    assert LifecycleSchedule(FIRST_FULL_SIZE_SEED + 550, commands.request_restart).run_schedule() == "ready"


def run_restart(world):
    assert commands.request_restart(world)
    return liveness.check_completion(Execution(world))


@pytest.mark.parametrize("counts", [(1, 1, 1), (2, 1, 1), (2, 2, 1), (3, 2, 2), (3, 2, 1, True)])
def test_every_instance_starts_once_more_at_an_unchanged_ack_count(counts):
    world = liveness.create_ready_world(*counts)
    names = list(world.nodes)
    assert run_restart(world) == "ready"
    assert {world.nodes[name].start_count for name in names} == {2}
    assert world.lowest_ack_count == counts[1]


def test_restart_without_a_spare_acker_is_caught():
    world = liveness.create_ready_world(2, 2, 2)
    with (
        mock.patch.object(restart, "SetRestartSpare", lambda has_spare: DetachForRestart("db-2")),
        pytest.raises(ViolationError, match="promise 4"),
    ):
        run_restart(world)


def test_guard_refuses_a_shutdown_before_the_barrier():
    world = liveness.create_ready_world(2, 1, 1)
    with (
        mock.patch.object(restart, "_plan_shutdown", lambda view, instance: RestartInstance(instance.name)),
        pytest.raises(ViolationError, match="rule 16"),
    ):
        run_restart(world)
