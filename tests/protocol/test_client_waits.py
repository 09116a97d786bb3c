"""Planned work waits for clients, within a bound that an operator can override."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.configuration import PreparationKind, ReplicaRole, WriteMode
from ackctl.protocol.planner import advance_record
from ackctl.protocol.reasons import Blocked
from ackctl.protocol.status import get_instance_state
from tests.support.planned_cluster import PlannedCluster, get_kinds


class ClusterWithClients(PlannedCluster):
    def __init__(self, *blocked_kinds, **settings):
        self.blocked_kinds, self.refuses_demotion = (), False
        super().__init__(**{"drain_timeout": 40.0, "warm_up_timeout": 40.0} | settings)
        self.blocked_kinds = blocked_kinds

    def get_observations(self):
        observations = super().get_observations()
        for name, instance in self.record.instances.items():
            if any(map(instance.get_preparation, self.blocked_kinds)):
                observations[name] = replace(observations[name], preparation_blocker="session 7")
        if self.refuses_demotion and self.record.primary_role.write_mode is WriteMode.READ_ONLY:
            observations["db-1"] = replace(
                observations["db-1"], preparation_blocker="writes", confirmed_version=None
            )
        return observations

    def request_switchover(self):
        self.record = commands.request_switchover(self.record, "db-2", self.now)

    def skip_waits(self):
        self.record = commands.skip_waits(self.record, self.now)

    def finish_sessions(self):
        self.blocked_kinds = ()

    def exceed_timeout(self):
        self.now += 40

    def get_state(self, name):
        return get_instance_state(self.record, name, self.get_observations())


WAIT_ENDS = [
    ClusterWithClients.finish_sessions,
    ClusterWithClients.skip_waits,
    ClusterWithClients.exceed_timeout,
]


@pytest.mark.parametrize("cross_zone_acks", [False, True])
def test_every_replica_serves_throughout_a_switchover(cross_zone_acks):
    cluster = ClusterWithClients(replicas=5, cross_zone_acks=cross_zone_acks)
    cluster.request_switchover()
    for _ in range(50):
        cluster.run_for(0.01)
        roles = [instance.configuration.role for instance in cluster.record.instances.values()]
        assert all(role.serving for role in roles if isinstance(role, ReplicaRole))
    assert (cluster.record.primary.instance, cluster.outcome.reason.code) == ("db-2", "converged")


@pytest.mark.parametrize("end_wait", WAIT_ENDS[:2])
@pytest.mark.parametrize("kind", [PreparationKind.DEMOTION, PreparationKind.PROMOTION])
def test_switchover_names_the_session_that_it_waits_for(kind, end_wait):
    cluster = ClusterWithClients(kind)
    cluster.request_switchover()
    assert cluster.run_for(35, 0.05) == []
    assert "waits up to 40 s for session 7" in cluster.outcome.reason.describe()
    end_wait(cluster)
    assert "gate_writes promote" in get_kinds(cluster.run_for(1))


def test_timeout_of_a_switchover_ends_no_session():
    cluster = ClusterWithClients(PreparationKind.DEMOTION)
    cluster.request_switchover()
    (step,) = cluster.run_for(41, 0.05)
    assert step.kind == "abort_switchover" and "session 7" in step.describe()

    cluster.record = commands.request_replacement(cluster.record, "db-1")
    assert "gate_writes" not in get_kinds(cluster.run_for(50, 0.05))
    assert isinstance(cluster.outcome, Blocked) and cluster.outcome.reason.code == "switchover_blocked"
    cluster.finish_sessions()
    assert "promote" in get_kinds(cluster.run_for(1))


def test_write_that_begins_after_the_preparation_postpones_the_switchover():
    cluster = ClusterWithClients()
    cluster.refuses_demotion = True
    cluster.request_switchover()
    assert set(get_kinds(cluster.run_for(1)).split()) == {"gate_writes", "postpone_switchover"}
    cluster.exceed_timeout()
    assert get_kinds(cluster.run_for(1)).endswith("abort_switchover")


@pytest.mark.parametrize("end_wait", WAIT_ENDS)
def test_replica_is_drained_before_its_removal(end_wait):
    cluster = ClusterWithClients(PreparationKind.STOP)
    cluster.declare(replicas=1)
    assert cluster.run_for(5) == []
    assert (cluster.get_state("db-3"), cluster.outcome.reason.code) == ("draining", "awaiting_clients")
    end_wait(cluster)
    assert "stop_instance" in get_kinds(cluster.run_for(1))


def test_cancelled_shrink_returns_the_replica_to_its_readers():
    cluster = ClusterWithClients(PreparationKind.STOP)
    cluster.declare(replicas=1)
    cluster.run_for(1)
    cluster.record = commands.cancel_resize(cluster.record)
    assert get_kinds(cluster.run_for(1)) == "complete_resize"
    assert cluster.get_state("db-3") == "serving"


@pytest.mark.parametrize("end_wait", WAIT_ENDS)
def test_successor_loads_its_cache_before_the_replaced_instance_leaves(end_wait):
    cluster = ClusterWithClients(PreparationKind.SERVICE)
    cluster.record = replace(cluster.record, spec=replace(cluster.record.spec, engine="mysql"))
    cluster.record = commands.request_replacement(cluster.record, "db-1")
    assert "switchover" not in get_kinds(cluster.run_for(35, 0.05))
    assert (cluster.get_state("db-4"), cluster.outcome.reason.code) == ("warming_up", "warming_up")
    assert not cluster.record.instances["db-4"].configuration.role.serving
    end_wait(cluster)
    assert "promote" in get_kinds(cluster.run_for(1))


def test_hold_delays_a_switchover_until_it_expires():
    cluster = ClusterWithClients()
    with pytest.raises(commands.CommandError, match="only a replica"):
        commands.hold_instance(cluster.record, "db-1", 35, cluster.now)
    cluster.record = commands.hold_instance(cluster.record, "db-2", 35, cluster.now)
    cluster.request_switchover()
    assert get_kinds(cluster.run_for(34, 0.5)) == "set_hold"
    assert (cluster.get_state("db-2"), cluster.outcome.reason.code) == ("held", "instance_held")
    assert get_kinds(cluster.run_for(2)).startswith("set_hold gate_writes promote")


def test_drain_moves_to_another_replica_when_ack_count_needs_the_drained_one():
    cluster = ClusterWithClients(PreparationKind.STOP, hosts="a1 b1 a2 b2", replicas=3, cross_zone_acks=True)
    ackers = cluster.record.durability.instance_names
    (local_name,) = cluster.record.instances.keys() - ackers - {"db-1"}
    cluster.record = commands.hold_instance(cluster.record, local_name, 5, cluster.now)
    cluster.declare(replicas=2)
    cluster.run_for(10)
    assert any(cluster.record.instances[name].get_preparation(PreparationKind.STOP) for name in ackers)
    cluster.declare(ack_count=2)
    cluster.blocked_kinds = ()
    cluster.run_for(10)
    assert cluster.record.instances.keys() == {"db-1", *ackers}
    assert cluster.record.completed_generation == cluster.record.generation


def test_removal_names_the_backup_that_keeps_the_primary_from_confirming_it():
    cluster = PlannedCluster()
    cluster.declare(replicas=1)
    observations = cluster.get_observations()
    observations["db-1"] = replace(observations["db-1"], is_allow_list_deferred=True)
    for _ in range(10):
        progress = advance_record(cluster.record, observations, cluster.now, cluster.resources)
        cluster.run_for(0.001)
        observations = cluster.get_observations() | {"db-1": observations["db-1"]}
    assert progress.outcome.reason.code == "awaiting_backup"
