"""Replicas whose agents cannot apply a configuration that enables acks."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.protocol import steps
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.status import get_cluster_state
from tests.support.planned_cluster import PlannedCluster, get_kinds

PASS_INTERVAL = 0.25


class ClusterWithFailingAcks(PlannedCluster):
    failing_replicas = ()
    stays_connected = False

    def get_observations(self):
        observations = super().get_observations()
        for name in self.failing_replicas:
            if name in observations and self.record.instances[name].configuration.role.acking:
                observations[name] = replace(
                    observations[name],
                    confirmed_version=None,
                    error="the plugin is not loaded",
                    is_source_connected=self.stays_connected,
                )
                primary = observations["db-1"]
                acker_count = max(0, primary.connected_acker_count - 1)
                observations["db-1"] = replace(
                    primary,
                    connected_acker_count=acker_count,
                    is_gate_open=acker_count >= self.record.ack_count,
                )
        return observations

    def record_attempt_times(self, duration):
        times = []
        for _ in range(int(duration / PASS_INTERVAL)):
            if "start_acking" in get_kinds(self.run_for(PASS_INTERVAL, PASS_INTERVAL)):
                times.append(self.now)
        return times

    def get_status(self):
        return get_cluster_state(self.record, self.get_observations(), self.outcome), self.outcome.reason.code


@pytest.mark.parametrize("stays_connected", [False, True])
def test_attempts_back_off_and_end_with_a_replacement(stays_connected):
    cluster = ClusterWithFailingAcks()
    cluster.failing_replicas, cluster.stays_connected = ("db-3",), stays_connected
    times = cluster.record_attempt_times(200)
    assert cluster.get_status() == ("degraded", "ack_retry_delayed")
    times += cluster.record_attempt_times(600)
    assert cluster.get_status() == ("degraded", "instance_unhealthy")
    intervals = [later - earlier for earlier, later in itertools.pairwise(times)]
    # Each attempt lasts for the grace period of 3 s.
    assert intervals == pytest.approx([13, 63, 303], abs=1)

    cluster.run_for(300, PASS_INTERVAL)
    assert list(cluster.record.instances) == ["db-1", "db-2", "db-4"]
    assert cluster.get_status() == ("ready", "converged")


def test_successful_attempt_clears_the_failures():
    cluster = ClusterWithFailingAcks()
    cluster.failing_replicas = ("db-3",)
    cluster.run_for(30, PASS_INTERVAL)
    cluster.failing_replicas = ()
    assert len(cluster.record_attempt_times(60)) == 1
    assert cluster.get_status() == ("ready", "converged")
    assert cluster.record.instances["db-3"].ack_failure_count == 0


def test_stopped_writes_end_the_delay():
    cluster = ClusterWithFailingAcks()
    cluster.failing_replicas = ("db-3",)
    cluster.run_for(100, PASS_INTERVAL)
    assert cluster.get_status() == ("degraded", "ack_retry_delayed")
    cluster.failing_replicas = ("db-2",)
    assert steps.StartAcking(cluster.record.instances["db-3"].member) in cluster.run_for(4)


def test_promotion_time_from_a_fast_clock_does_not_end_the_delay():
    cluster = ClusterWithFailingAcks()
    cluster.record = replace(cluster.record, promoted_at=cluster.now + 3600)
    cluster.failing_replicas = ("db-3",)
    assert len(cluster.record_attempt_times(60)) == 2


def test_two_failed_ackers_do_not_displace_each_other():
    cluster = ClusterWithFailingAcks()
    cluster.failing_replicas = ("db-3",)
    cluster.run_for(3.05)
    cluster.failing_replicas = ("db-2", "db-3")
    cluster.run_for(15)
    assert cluster.run_for(60, PASS_INTERVAL) == []
    assert cluster.get_status() == ("degraded", "gate_closed")


def test_replica_whose_agent_cannot_store_a_configuration_stops_acking_and_is_reported():
    cluster = PlannedCluster()
    stale_observation = replace(cluster.get_observations()["db-3"], error="No space left on device")
    get_observations = cluster.get_observations
    cluster.get_observations = lambda: get_observations() | {"db-3": stale_observation}
    cluster.record = steps.UpdateEngineSettings("db-3").apply(cluster.record, cluster.now)
    assert get_kinds(cluster.run_for(60, PASS_INTERVAL)) == "stop_acking"
    assert "cannot apply its configuration (No space left on device)" in cluster.outcome.reason.describe()


def test_record_without_failure_fields_opens():
    record = PlannedCluster().record
    encoded = msgspec.json.encode(record)
    assert b"ack_fail" not in encoded
    assert msgspec.json.decode(encoded, type=ClusterRecord) == record
