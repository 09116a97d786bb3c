"""What `cancel` declares after several commands that are all incomplete."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.lifecycle_commands import cancel_change, request_restart
from tests.support.planned_cluster import PlannedCluster

COMMANDS = {
    "restart": request_restart,
    "replace": lambda record: commands.request_replacement(record, "db-3"),
    "apply": lambda record: commands.declare_spec(record, replace(record.spec, labels={"tier": "gold"})),
}


def get_counts(record):
    return record.spec.replicas, record.spec.ack_count, record.spec.ack_floor


@pytest.mark.parametrize("command", COMMANDS)
def test_cancel_withdraws_a_shrink_that_another_command_has_followed(command):
    cluster = PlannedCluster(replicas=3, ack_count=2, ack_floor=2)
    cluster.record = commands.request_removal(cluster.record, "db-2")
    cluster.declare(replicas=2, ack_count=1, ack_floor=1)
    cluster.record = cancel_change(COMMANDS[command](cluster.record))
    assert get_counts(cluster.record) == (3, 2, 2)
    assert [step.kind for step in cluster.run_for(10)] == ["complete_resize"]


@pytest.mark.parametrize("command", COMMANDS)
def test_cancel_keeps_a_floor_that_an_earlier_command_has_raised(command):
    cluster = PlannedCluster()
    cluster.declare(replicas=4, ack_count=2, ack_floor=2)
    assert get_counts(cancel_change(COMMANDS[command](cluster.record))) == (4, 2, 2)


@pytest.mark.parametrize("command", COMMANDS)
def test_cancel_keeps_the_other_settings_of_an_earlier_command(command):
    cluster = PlannedCluster()
    cluster.declare(ack_count=2, removal_retention=86400.0)
    assert cancel_change(COMMANDS[command](cluster.record)).spec == cluster.record.spec
