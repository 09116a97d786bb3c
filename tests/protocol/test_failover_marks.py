"""Rule 21: which promotions stop the readers of the log, and which readers may resume."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.protocol import commands
from ackctl.protocol.failover_marks import add_failover_mark, exclude_failover_marks
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.readers import find_discarded_set
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.recovery.identity import create_manifest
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.steps import Promote
from tests.support.planned_cluster import PlannedCluster


def run_until_promotion(cluster):
    while not any(isinstance(step, Promote) for step in cluster.run_for(0.01)):
        assert cluster.now < 100


def create_own_set(cluster, extra_count):
    origin = cluster.record.primary.incarnation
    last_number = cluster.get_observations()["db-2"].held_set.get_last_number(origin)
    return GtidSet.from_intervals([(origin, 1, last_number + extra_count)])


@pytest.mark.parametrize("command", ["switchover", "failover"])
def test_promotion_with_the_whole_log_of_a_running_primary_adds_no_mark(command):
    cluster = PlannedCluster()
    if command == "switchover":
        cluster.record = commands.request_switchover(cluster.record, None, cluster.now)
    else:
        cluster.record = commands.order_failover(cluster.record, False, cluster.now)
    run_until_promotion(cluster)
    assert create_manifest(cluster.record).failover_marks is UNSET


def test_each_failover_without_the_primary_adds_a_mark():
    cluster = PlannedCluster(replicas=3)
    for count in (1, 2):
        cluster.unreachable.add(cluster.record.primary.instance)
        run_until_promotion(cluster)
        assert len(create_manifest(cluster.record).failover_marks) == count
        cluster.run_for(10)


@pytest.mark.parametrize(
    ("extra_count", "is_known", "mark_count"), [(0, True, 0), (1, True, 1), (0, False, 1)]
)
def test_crashed_primary_proves_the_end_of_its_log(extra_count, is_known, mark_count):
    cluster = PlannedCluster()
    final_set = create_own_set(cluster, extra_count) if is_known else EMPTY_GTID_SET
    crashed = replace(
        cluster.get_observations()["db-1"],
        state=InstanceState.DOWN,
        incarnation=None,
        is_recovery_deferred=True,
        final_log_set=final_set,
    )
    cluster.unreachable.add("db-1")
    get_observations = cluster.get_observations
    cluster.get_observations = lambda: get_observations() | {"db-1": crashed}
    run_until_promotion(cluster)
    assert len(cluster.record.failover_marks) == mark_count


def test_reader_resumes_only_within_the_history():
    cluster = PlannedCluster()
    valid_set, invalid_set = create_own_set(cluster, 0), create_own_set(cluster, 2)

    def find_discarded(reader_set):
        return find_discarded_set(ClusterEvidence(cluster.record, cluster.get_observations()), reader_set)

    assert find_discarded(invalid_set) == EMPTY_GTID_SET
    cluster.unreachable.add("db-1")
    assert find_discarded(valid_set) is None
    run_until_promotion(cluster)
    cluster.run_for(1)
    assert find_discarded(valid_set | cluster.record.failover_marks) == EMPTY_GTID_SET
    assert find_discarded(invalid_set) == invalid_set - valid_set


def test_marks_of_another_epoch_or_cluster_differ():
    marks = [add_failover_mark(EMPTY_GTID_SET, *key) for key in (("a", 1), ("a", 2), ("b", 1))]
    assert len(set(marks)) == 3 and not any(map(exclude_failover_marks, marks))
