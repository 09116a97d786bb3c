"""A new acker reports a connection several round trips before the primary counts its acks."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import commands, record_updates, steps
from ackctl.protocol.lifecycle_commands import request_restart
from ackctl.protocol.reasons import Converged
from tests.support.planned_cluster import PlannedCluster, get_kinds


class ClusterWithSlowLogins(PlannedCluster):
    connecting_name = None
    """The replica that the primary does not count, although it lists a connection of it."""

    def get_observations(self):
        observations = super().get_observations()
        instance, primary = self.record.instances.get(self.connecting_name), observations.get("db-1")
        if instance and instance.name in primary.connected_replicas and instance.configuration.role.acking:
            observations["db-1"] = replace(primary, connected_acker_count=primary.connected_acker_count - 1)
        return observations

    def assert_step_awaits_login(self, name, kind):
        self.connecting_name = name
        assert kind not in get_kinds(self.run_for(10)).split()
        assert self.record.instances[name].configuration.role.acking
        assert not isinstance(self.outcome.reason, Converged)
        self.connecting_name = None
        assert kind in get_kinds(self.run_for(10)).split()


def test_raise_awaits_the_new_acker():
    cluster = ClusterWithSlowLogins(replicas=1)
    cluster.declare(replicas=2, ack_count=2)
    cluster.assert_step_awaits_login("db-3", "raise_ack_count")


def test_restoration_awaits_the_returning_acker():
    cluster = ClusterWithSlowLogins(ack_count=2)
    for step in steps.StopAcking("db-3", "it has failed"), steps.DegradeAckCount(1):
        cluster.record = step.apply(cluster.record, cluster.now)
    cluster.assert_step_awaits_login("db-3", "restore_ack_count")


def test_removal_awaits_the_successor():
    cluster = ClusterWithSlowLogins(ack_count=2)
    cluster.record = commands.request_replacement(cluster.record, "db-2")
    cluster.assert_step_awaits_login("db-4", "begin_removal")


def test_restart_awaits_the_spare_acker():
    cluster = ClusterWithSlowLogins(replicas=3, ack_count=2)
    cluster.record = request_restart(cluster.record)
    cluster.assert_step_awaits_login("db-4", "detach_for_restart")


@pytest.mark.parametrize("ack_count", [2, 3])
def test_raise_from_below_the_floor_does_not_wait(ack_count):
    cluster = ClusterWithSlowLogins(replicas=1)
    cluster.connecting_name = "db-3"
    cluster.declare(replicas=ack_count, ack_count=ack_count, ack_floor=2)
    cluster.run_for(10)
    assert cluster.record.ack_count == ack_count


def test_raise_from_below_the_floor_awaits_a_short_login():
    cluster = ClusterWithSlowLogins(replicas=1)
    cluster.connecting_name = "db-3"
    cluster.declare(replicas=2, ack_count=2, ack_floor=2)
    while not cluster.record.durability.instance_names >= {"db-3"} and cluster.now < 60:
        cluster.run_for(0.01)
    cluster.run_for(1)
    assert cluster.record.ack_count == 1


def test_start_time_from_a_fast_clock_does_not_keep_k_below_the_floor():
    cluster = ClusterWithSlowLogins()
    cluster.connecting_name = "db-3"
    cluster.record = record_updates.update_instance(cluster.record, "db-3", acking_started_at=3600.0)
    cluster.declare(ack_count=2, ack_floor=2)
    cluster.run_for(1)
    assert cluster.record.ack_count == 2


def test_acker_without_an_agent_is_replaced_although_the_primary_never_counted_it():
    cluster = ClusterWithSlowLogins(replicas=1)
    cluster.connecting_name = "db-3"
    cluster.declare(replicas=2, ack_count=2)
    while "start_acking" not in get_kinds(cluster.run_for(0.01)):
        pass
    cluster.run_for(0.1)
    cluster.unreachable.add("db-3")
    assert "begin_removal" in get_kinds(cluster.run_for(700, 0.5)).split()


def test_change_to_cross_zone_acks_is_incomplete_while_an_acker_is_in_the_primarys_zone():
    cluster = ClusterWithSlowLogins(replicas=1, zones=("a",))
    cluster.declare(zones=(), cross_zone_acks=True, replicas=2)
    cluster.assert_step_awaits_login("db-3", "stop_acking")


def test_one_of_two_ackers_in_the_primarys_zone_stays_until_the_successor_is_counted():
    cluster = ClusterWithSlowLogins(replicas=2, zones=("a",))
    cluster.connecting_name = "db-4"
    cluster.declare(zones=(), cross_zone_acks=True, replicas=3)
    assert get_kinds(cluster.run_for(10)).split().count("stop_acking") < 2
