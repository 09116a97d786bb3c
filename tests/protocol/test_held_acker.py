"""A detached replica is fenced, which starts the applier that a hold has left stopped."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from tests.support.planned_cluster import PlannedCluster, get_kinds


@pytest.mark.parametrize(
    ("is_held", "has_agent", "is_detached"), [(True, True, False), (True, False, True), (False, True, True)]
)
def test_disconnected_acker_is_detached_unless_it_is_held(is_held, has_agent, is_detached):
    cluster = PlannedCluster()
    cluster.record = replace(cluster.record, holds={"db-2": cluster.now + 3600} if is_held else {})
    cluster.run_for(1)
    get_healthy_observations = cluster.get_observations

    def get_observations():
        observations = get_healthy_observations()
        replica = replace(observations.pop("db-2"), is_source_connected=False)
        observations["db-1"] = replace(observations["db-1"], connected_replicas=frozenset({"db-3"}))
        return observations | ({"db-2": replica} if has_agent else {})

    cluster.get_observations = get_observations
    assert ("stop_acking" in get_kinds(cluster.run_for(20))) is is_detached


def test_hold_that_the_agent_has_ended_returns_only_with_a_new_command():
    cluster = PlannedCluster()
    cluster.record = commands.hold_instance(cluster.record, "db-2", 3600, cluster.now)
    cluster.run_for(1)
    get_held_observations = cluster.get_observations

    def get_observations():
        observations = get_held_observations()
        return observations | {"db-2": replace(observations["db-2"], is_hold_ended=True)}

    cluster.get_observations = get_observations
    assert get_kinds(cluster.run_for(1)) == "end_hold"
    assert not (cluster.record.holds or cluster.record.instances["db-2"].configuration.is_held)

    cluster.record = commands.hold_instance(cluster.record, "db-2", 3600, cluster.now)
    assert not cluster.run_for(1)
    cluster.get_observations = get_held_observations
    assert get_kinds(cluster.run_for(1)) == "set_hold" and cluster.record.holds
