"""Replicas whose process starts, and exits again before it has caught up."""

from msgspec.structs import replace

from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.reasons import Converged
from tests.support.planned_cluster import PlannedCluster, get_kinds

PASS_INTERVAL = 0.5
RUN_DURATION = 20


class ClusterWithRestarts(PlannedCluster):
    incarnation = None
    catches_up = True

    def get_observations(self):
        observations = super().get_observations()
        if self.incarnation and (observation := observations.get("db-3")):
            applied_set = observation.applied_set if self.catches_up else EMPTY_GTID_SET
            observations["db-3"] = replace(observation, incarnation=self.incarnation, applied_set=applied_set)
        return observations

    def restart_replica(self, count, *, catches_up):
        self.catches_up, taken = catches_up, []
        for _ in range(count):
            self.incarnation = f"run-{self.now}"
            taken += self.run_for(RUN_DURATION, PASS_INTERVAL)
        return get_kinds(taken)


def test_replica_in_a_crash_loop_is_replaced_after_replace_after():
    cluster = ClusterWithRestarts(replace_after=10 * RUN_DURATION)
    assert "schedule_replacement" not in cluster.restart_replica(10, catches_up=False)
    assert "schedule_replacement" in cluster.restart_replica(2, catches_up=False)
    cluster.run_for(60, PASS_INTERVAL)
    assert isinstance(cluster.outcome.reason, Converged)
    assert "db-3" not in cluster.record.instances


def test_replica_that_catches_up_between_its_restarts_is_kept():
    cluster = ClusterWithRestarts(replace_after=10 * RUN_DURATION)
    assert "schedule_replacement" not in cluster.restart_replica(30, catches_up=True)


def test_long_catch_up_after_a_short_crash_loop_costs_no_copy():
    cluster = ClusterWithRestarts(replace_after=10 * RUN_DURATION)
    cluster.restart_replica(8, catches_up=False)
    assert "schedule_replacement" not in get_kinds(cluster.run_for(30 * RUN_DURATION, PASS_INTERVAL))
    assert not cluster.record.instances["db-3"].is_caught_up
