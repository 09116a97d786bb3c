"""New instances whose processes cannot start."""

from msgspec.structs import replace

from ackctl.protocol.observation import InstanceState
from ackctl.protocol.status import get_cluster_state
from tests.support.planned_cluster import PlannedCluster, get_kinds

PASS_INTERVAL = 0.25
ERROR = "unknown variable 'innodb_bufer_pool_size'"


class ClusterWithFailingStarts(PlannedCluster):
    is_failing = False
    dead_replica = None

    def get_observations(self):
        observations = super().get_observations()
        for name, observation in observations.items():
            instance = self.record.instances[name]
            is_new = not instance.has_data and not instance.is_removed
            if name == self.dead_replica or (self.is_failing and is_new):
                observations[name] = replace(
                    observation, state=InstanceState.DOWN, incarnation=None, clone=None, error=ERROR
                )
        return observations

    def get_state(self):
        return get_cluster_state(self.record, self.get_observations(), self.outcome)


def start_failing_resize(**settings):
    cluster = ClusterWithFailingStarts(**settings)
    cluster.is_failing = True
    cluster.declare(replicas=3)
    return cluster


def test_repeated_failures_block_the_resize_with_their_cause():
    cluster = start_failing_resize()
    kinds = get_kinds(cluster.run_for(cluster.record.spec.replace_after / 2, PASS_INTERVAL))
    assert kinds.count("add_instance") == 4
    assert (cluster.get_state(), cluster.outcome.reason.code) == ("blocked", "provisioning_failed")
    assert ERROR in cluster.outcome.reason.describe()

    cluster.is_failing = False
    cluster.run_for(30, PASS_INTERVAL)
    assert cluster.get_state() == "ready"
    assert cluster.record.provisioning_failure_count == 0


def test_attempts_continue_quickly_while_too_few_replicas_ack():
    cluster = start_failing_resize(ack_count=2, ack_floor=2)
    cluster.run_for(60, PASS_INTERVAL)
    assert cluster.outcome.reason.code == "provisioning_failed"
    cluster.dead_replica = "db-2"
    assert get_kinds(cluster.run_for(60, PASS_INTERVAL)).count("add_instance") > 4
