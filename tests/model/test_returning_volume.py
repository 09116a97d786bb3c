"""A copy is given up as wiped while its state volume is unmounted, and returns before the first barrier."""

from ackctl.lab.model import commands, controller, faults, liveness
from ackctl.lab.model.execution import Execution
from ackctl.lab.model.random_search import RandomSchedule
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.reasons import FailoverUnsafe
from tests.support.model_schedules import run_until, run_until_idle, send_write


def give_up_former_primary():
    world = liveness.create_ready_world(1, 1, 1)
    send_write(world, "db-2")
    assert commands.request_switchover(world, None)
    run_until(world, lambda: world.record.primary.instance == "db-2")
    assert faults.unmount_state_volume(world, "db-1") and controller.send_report(world, "db-1", 0)
    run_until(world, lambda: world.record.instances["db-1"].defect_kind is DefectKind.WIPED)
    return world


def test_returning_copy_is_promoted_if_the_successor_is_destroyed():
    world = give_up_former_primary()
    assert faults.destroy_host(world, "db-2")
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.primary.instance == "db-1"


def test_copy_that_returns_without_an_acknowledged_write_is_not_promoted():
    world = give_up_former_primary()
    assert faults.destroy_host(world, "db-2") and faults.restore_old_disk(world, "db-1", 3)
    assert faults.heal_node(world, "db-1")
    run_until_idle(world)
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)


def test_random_schedule_with_a_returning_copy_ends_ready():
    assert RandomSchedule(873000407).run_schedule() == "ready"
