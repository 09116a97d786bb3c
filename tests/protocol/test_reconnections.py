"""Ackers reconnect one at a time, and a connection counts only once a barrier has crossed it."""

import pytest
from msgspec.structs import replace

from ackctl.protocol import lifecycle_commands
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.gtid import GtidSet
from tests.support.planned_cluster import PlannedCluster

HISTORY, NEXT_BARRIER = GtidSet.parse("new-db-1:1"), GtidSet.parse("new-db-1:1-2")


class SlowLinkCluster(PlannedCluster):
    """db-2 receives nothing after a configuration later than `last_version`."""

    last_version = None

    def get_observations(self):
        observations = super().get_observations()
        if self.last_version and self.record.instances["db-2"].configuration.version > self.last_version:
            observations["db-1"] = replace(observations["db-1"], barrier_set=NEXT_BARRIER)
            observations["db-2"] = replace(observations["db-2"], held_set=HISTORY, applied_set=HISTORY)
            for name in ("db-1", "db-3"):
                observations[name] = replace(
                    observations[name], held_set=NEXT_BARRIER, applied_set=NEXT_BARRIER
                )
        return observations


def request_release(record):
    return lifecycle_commands.request_decommission(record, Disposition.RELEASE)


def request_rotation(record):
    return lifecycle_commands.request_rotation(record, "new")


@pytest.mark.parametrize("run_command", [request_release, request_rotation])
def test_second_acker_reconnects_only_after_the_first_has_received_a_barrier(run_command):
    cluster = SlowLinkCluster()
    cluster.last_version = version = cluster.record.version
    spec = cluster.record.spec
    cluster.record = replace(
        run_command(replace(cluster.record, spec=replace(spec, engine="mysql"))), spec=spec
    )
    cluster.run_for(1)
    assert cluster.record.instances["db-3"].configuration.version <= version
    cluster.last_version = None
    cluster.run_for(1)
    assert cluster.record.instances["db-3"].configuration.version > version


class UnackedBarrierCluster(PlannedCluster):
    """While `is_stalled`, no barrier commits once every replica has reconnected for the release."""

    is_stalled = False

    def get_observations(self):
        observations = super().get_observations()
        if not self.is_stalled:
            return observations
        primary, *replicas = (item.configuration for item in self.record.instances.values())
        if all(item.disposition and item.version < primary.version for item in replicas):
            observations["db-1"] = replace(observations["db-1"], barrier_set=None)
        return observations


def test_release_is_final_only_after_a_commit_that_follows_the_last_reconnection():
    cluster = UnackedBarrierCluster()
    cluster.record, cluster.is_stalled = request_release(cluster.record), True
    cluster.run_for(1)
    assert not cluster.record.decommission.is_final
    cluster.is_stalled = False
    cluster.run_for(1)
    assert cluster.record.decommission.is_final
