"""`primary_zones` never outranks an acknowledged write."""

import pytest
from msgspec.structs import replace

from ackctl.lab.model import campaign, faults, liveness
from ackctl.lab.model.random_search import PRIMARY_ZONE_SEEDS
from ackctl.protocol.commands import declare_spec
from tests.support.model_schedules import run_until, run_until_idle, send_write


def test_random_schedules():
    result = campaign.run_random_campaign(PRIMARY_ZONE_SEEDS[:200], job_count=1)
    assert not result.failures, result.failures[0].replay_command
    assert result.endings["ready"] > 0.8 * result.endings.total()


@pytest.mark.parametrize(("candidate", "other"), [("db-2", "db-3"), ("db-3", "db-2")])
def test_only_holder_of_a_write_is_promoted_and_then_switches_over(candidate, other):
    world = liveness.create_ready_world(2, 1, 1)
    zones = tuple(world.record.instances[name].placement.zone for name in ("db-1", candidate))
    world.record = declare_spec(world.record, replace(world.record.spec, primary_zones=zones))
    run_until_idle(world)
    send_write(world, other)
    faults.destroy_host(world, "db-1")
    run_until(world, lambda: world.record.primary.instance != "db-1")
    assert world.record.primary.instance == other
    run_until_idle(world)
    assert world.record.primary_instance.placement.zone in zones
    assert world.record.primary_return_count == 1
