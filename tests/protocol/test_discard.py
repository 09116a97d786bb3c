"""A clone can finish while its agent is unreachable."""

import pytest

from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.retention import get_purgeable_set
from ackctl.protocol.reasons import Converged
from ackctl.protocol.record import ReplacementCause
from ackctl.protocol.steps import FailClone, RecordCloneBase, ScheduleReplacement
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import ROUND_TRIP_SECONDS, PlannedCluster


def run_until_clone_starts(cluster):
    for _ in range(3000):
        for step in cluster.run_for(ROUND_TRIP_SECONDS):
            if step.kind == "start_clone":
                return step.instance
    raise AssertionError(f"no clone has started: {cluster.outcome}")


def test_unreachable_recipient_is_discarded_only_after_its_replacement_acks():
    cluster = PlannedCluster(replicas=1, replace_after=10)
    cluster.unreachable.add("db-2")
    cluster.unreachable.add(run_until_clone_starts(cluster))
    steps = [(step.kind, getattr(step, "instance", None)) for step in cluster.run_for(60)]
    kinds = [kind for kind, _ in steps]
    assert steps.index(("start_clone", "db-4")) < kinds.index("start_acking")
    assert kinds.index("start_acking") < steps.index(("discard_instance", "db-3"))


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_withdrawn_clone_holds_the_log_until_its_agent_answers(is_confirmed):
    cluster, base_set = PlannedCluster(), GtidSet.parse("")
    cluster.declare(replicas=3)
    name = run_until_clone_starts(cluster)
    for step in (RecordCloneBase(name, base_set), FailClone(name, "db-2", "test", is_confirmed=is_confirmed)):
        cluster.record = step.apply(cluster.record, cluster.now)
    assert cluster.record.instances[name].clone_base_set == (None if is_confirmed else base_set)
    assert get_purgeable_set(ClusterView(cluster.record, cluster.get_observations(), cluster.now))
    cluster.unreachable.add(name)
    assert not get_purgeable_set(ClusterView(cluster.record, cluster.get_observations(), cluster.now))


def test_kept_clone_that_joins_needs_no_replacement():
    cluster = PlannedCluster("a1 b1", replicas=1)
    cluster.record = ScheduleReplacement("db-2", ReplacementCause.WIPED).apply(cluster.record, cluster.now)
    cluster.unreachable.add(name := run_until_clone_starts(cluster))
    cluster.run_for(15, 0.1)
    assert cluster.record.instances[name].replacement_cause is ReplacementCause.PROVISIONING_FAILED
    cluster.agents._is_provisioned = lambda *_: True
    cluster.unreachable.clear()
    cluster.run_for(60, 0.1)
    assert isinstance(cluster.outcome.reason, Converged)
    assert cluster.record.instances[name].replacement_cause is None
