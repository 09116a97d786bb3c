"""Building blocks of directed model schedules. db-1 is the first primary."""

from ackctl.lab.model import controller, database, liveness
from ackctl.lab.model.execution import Execution, list_system_actions


def iterate_actions(world, skipped_function=None):
    """Run the cluster until it is idle, and yield after each action."""
    is_changed = True
    while is_changed or controller.wait_for_timer(world):
        is_changed = False
        for action in list_system_actions(world):
            if action[0] is not skipped_function and Execution(world).run_action(action):
                is_changed = True
                yield


def run_until(world, predicate, skipped_function=None):
    assert any(predicate() for _ in iterate_actions(world, skipped_function)), "the cluster has become idle"


def run_until_idle(world):
    liveness.run_until_idle(Execution(world))


def send_write(world, *replica_names):
    """Only `replica_names` receive the write. It succeeds if they are at least K."""
    primary = world.record.primary.instance
    assert database.submit_write(world, primary)
    for name in replica_names:
        database.receive_transactions(world, name)
        database.apply_transactions(world, name)
    database.count_acks(world, primary)
