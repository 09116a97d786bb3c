"""Rule 13, in the schedule in which the agent of an isolated primary is the last to act."""

from unittest import mock

import pytest

from ackctl.lab.model import agent, faults, liveness
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.state import ViolationError
from ackctl.protocol.reasons import AwaitingLeaseExpiry
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.view import ClusterView


def isolate_primary_and_delay_its_gate():
    world = liveness.create_ready_world(3, 1, 1)
    faults.partition_host(world, "db-1")
    actions = [
        action for action in list_system_actions(world) if action != (agent.enforce_write_policy, ("db-1",))
    ]
    while Execution(world).run_actions(actions):
        pass
    return world


def test_promotion_waits_for_the_lease():
    world = isolate_primary_and_delay_its_gate()
    assert world.controllers[0].outcome.reason == AwaitingLeaseExpiry("db-1")
    liveness.run_until_idle(Execution(world))
    assert world.record.primary.instance != "db-1"


@pytest.mark.parametrize(
    ("mutated_class", "property_name"), [(ClusterView, "guard"), (ClusterEvidence, "promise 6")]
)
def test_mutant_that_ignores_the_lease_is_caught(mutated_class, property_name):
    with (
        mock.patch.object(mutated_class, "may_primary_hold_lease", return_value=False),
        pytest.raises(ViolationError, match=f"^{property_name}"),
    ):
        isolate_primary_and_delay_its_gate()
