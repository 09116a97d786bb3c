"""A clone can finish while its agent is unreachable."""

import pytest

from ackctl.protocol.defects import DefectKind
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.log.retention import get_purgeable_set
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.reasons import Converged
from ackctl.protocol.record import ReplacementCause
from ackctl.protocol.steps import FailClone, RecordCloneBase, RecordDefect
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
    cluster.record = RecordDefect("db-2", DefectKind.WIPED).apply(cluster.record, cluster.now)
    cluster.unreachable.add(name := run_until_clone_starts(cluster))
    cluster.run_for(15, 0.1)
    assert cluster.record.instances[name].replacement_cause is ReplacementCause.PROVISIONING_FAILED
    cluster.agents._is_provisioned = lambda *_: True
    cluster.unreachable.clear()
    cluster.run_for(60, 0.1)
    assert isinstance(cluster.outcome.reason, Converged)
    assert cluster.record.instances[name].replacement_cause is None


@pytest.mark.parametrize(
    ("state", "phase", "is_kept"),
    [
        (InstanceState.PROVISIONING, ProvisioningPhase.INITIALIZING, True),
        (InstanceState.PROVISIONING, ProvisioningPhase.COPYING, True),
        (InstanceState.DOWN, ProvisioningPhase.RECOVERING, True),
        (InstanceState.DOWN, ProvisioningPhase.CATCHING_UP, True),
        (InstanceState.UNRESPONSIVE, ProvisioningPhase.CATCHING_UP, True),
        (InstanceState.WIPED, ProvisioningPhase.CATCHING_UP, False),
        (InstanceState.PROVISIONING, ProvisioningPhase.FAILED, False),
        (InstanceState.PROVISIONING, ProvisioningPhase.EMPTY, False),
    ],
)
def test_withdrawn_clone_is_kept_without_ackers_until_its_agent_has_ended_it(state, phase, is_kept):
    """An agent reports `accepted_version` before it acts on that version."""
    cluster = PlannedCluster("a1 b1", replicas=1)
    cluster.record = RecordDefect("db-2", DefectKind.WIPED).apply(cluster.record, cluster.now)
    name = run_until_clone_starts(cluster)
    record = FailClone(name, "db-1", "test").apply(cluster.record, cluster.now)
    version = record.instances[name].configuration.version
    report = Observation(
        cluster="db", instance=name, state=state, accepted_version=version, provisioning_phase=phase
    )
    view = ClusterView(record, cluster.get_observations() | {name: report}, cluster.now)
    assert view.can_discard(record.instances[name]) != is_kept
