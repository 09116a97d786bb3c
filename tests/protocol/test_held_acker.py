"""A held replica stays attached while it can, and only a promotion that needs it ends its hold."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.gtid import GtidSet
from tests.support.planned_cluster import PlannedCluster, get_kinds

STEP_KINDS = ("promote", "hold_ended", "enable_writes")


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


@pytest.mark.parametrize("held_name", ["db-2", "db-3"])
@pytest.mark.parametrize("is_needed", [False, True])
def test_failover_ends_a_hold_only_if_it_needs_that_replica(held_name, is_needed):
    cluster = PlannedCluster()
    cluster.record = commands.hold_instance(cluster.record, held_name, 3600, cluster.now)
    cluster.run_for(1)
    assert cluster.record.instances[held_name].configuration.is_hold_strict
    get_applied_observations, origin = cluster.get_observations, cluster.record.primary.incarnation
    number = get_applied_observations()[held_name].held_set.get_last_number(origin)
    backlog = GtidSet.from_intervals([(origin, number, number + is_needed)])

    def get_observations():
        observations = get_applied_observations()
        held = observations[held_name]
        held_set = held.held_set | backlog
        is_stopped = cluster.record.instances[held_name].configuration.is_held
        applied_set = held_set - backlog if is_stopped else held_set
        return observations | {held_name: replace(held, held_set=held_set, applied_set=applied_set)}

    cluster.get_observations = get_observations
    cluster.unreachable.add("db-1")
    kinds = []
    while "promote" not in kinds:
        kinds += get_kinds(cluster.run_for(0.01)).split()
        assert cluster.now < 60
    assert (cluster.record.primary.instance == held_name) is is_needed
    assert ("hold_ended" in kinds) is is_needed
    assert (held_name in cluster.record.holds) is not is_needed


@pytest.mark.parametrize("has_backlog", [False, True])
def test_floor_that_awaits_a_held_backlog_ends_the_hold_below_max_replica_lag(has_backlog):
    cluster = PlannedCluster(replicas=3, max_replica_lag=3600.0)
    cluster.record = commands.hold_instance(cluster.record, "db-2", 3600, cluster.now)
    cluster.declare(ack_count=2, ack_floor=2)
    while cluster.record.ack_count == 1:
        cluster.run_for(0.01)
        assert cluster.now < 60
    get_applied_observations, origin = cluster.get_observations, cluster.record.primary.incarnation
    number = get_applied_observations()["db-2"].held_set.get_last_number(origin)
    backlog = GtidSet.from_intervals([(origin, number, number)] * has_backlog)

    def get_observations():
        observations = get_applied_observations()
        if cluster.record.instances["db-2"].configuration.is_held:
            held = observations["db-2"]
            observations["db-2"] = replace(held, applied_set=held.applied_set - backlog, lag_seconds=5.0)
        return observations

    cluster.get_observations = get_observations
    cluster.unreachable.add("db-1")
    kinds = [kind for kind in get_kinds(cluster.run_for(15)).split() if kind in STEP_KINDS]
    assert kinds == ["promote", *["hold_ended"] * has_backlog, "enable_writes"]
