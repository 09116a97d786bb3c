"""Replicas that lack transactions which the primary will not send. db-2 to db-4 ack at K=2."""

import pytest

from ackctl.controller.capacity.resources import RecordingResources
from ackctl.protocol import steps
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.planner import advance_record
from ackctl.protocol.reasons import Blocked, Converged, FailoverUnsafe
from ackctl.protocol.status import ClusterState, get_cluster_state
from tests.support.guard_refusals import NOW, create_ready_cluster, create_state, set_durability

REPLICA_NAMES = ("db-2", "db-3", "db-4")
FAILOVER = [steps.StartFailover("test"), *map(steps.FenceInstance, REPLICA_NAMES)]


def create_report(gtids, purged_gtids=""):
    gtid_set = GtidSet.parse(gtids)
    return {"held_set": gtid_set, "applied_set": gtid_set, "purged_set": GtidSet.parse(purged_gtids)}


def run_planner(record, observations, now):
    resources = RecordingResources(create_ready_cluster().resources, now)
    progress = advance_record(record, observations, now, resources)
    assert not progress.refusals
    return progress


@pytest.mark.parametrize(
    ("primary_report", "replica_gtids"),
    [
        pytest.param(create_report("new-db-1:1-9"), "new-db-1:1-5:7-9", id="gap"),
        pytest.param(create_report("new-db-1:1-9,dump:1-50", "dump:1-50"), "new-db-1:1-9", id="import"),
    ],
)
def test_incomplete_ackers_expose_the_cluster_and_are_rebuilt_from_the_primary(primary_report, replica_gtids):
    reports = dict.fromkeys(REPLICA_NAMES, create_report(replica_gtids)) | {"db-1": primary_report}
    record, observations = create_state([], reports)
    progress = run_planner(record, observations, NOW)
    assert get_cluster_state(progress.record, observations, progress.outcome) is ClusterState.DEGRADED

    record = run_planner(progress.record, observations, NOW + 4).record
    replicas = [record.instances[name] for name in REPLICA_NAMES]
    assert record.durability.is_exposed
    assert {replica.defect_kind for replica in replicas} == {DefectKind.INCOMPLETE}
    assert [replica.defect.may_still_ack for replica in replicas] == [False, True, True]
    assert len(record.durability.active_members) == record.ack_count == 2
    assert not any(replica.configuration.role.serving for replica in replicas)
    orders = [instance.clone_order for instance in record.instances.values() if instance.clone_order]
    assert {order.donor.instance for order in orders} == {"db-1"}


def test_failover_blocks_if_every_acker_has_a_gap():
    reports = dict.fromkeys(REPLICA_NAMES, create_report("new-db-1:1-5:7-9")) | {"db-1": None}
    outcome = run_planner(*create_state(FAILOVER, reports), NOW + 20).outcome
    assert isinstance(outcome, Blocked) and isinstance(outcome.reason, FailoverUnsafe)


def test_failover_promotes_the_acker_without_a_gap():
    reports = {
        "db-1": None,
        "db-2": create_report("new-db-1:1-5:7-20"),
        "db-3": create_report("new-db-1:1-5"),
        "db-4": create_report("new-db-1:1-5"),
    }
    assert run_planner(*create_state(FAILOVER, reports), NOW + 20).record.primary.instance == "db-3"


def test_gap_that_the_primary_has_too_is_no_defect():
    """A client has set gtid_next to a number that the primary has yet to reach."""
    reports = dict.fromkeys(REPLICA_NAMES, create_report("new-db-1:1-5:1000"))
    record, observations = create_state([], reports | {"db-1": create_report("new-db-1:1-9:1000")})
    assert isinstance(run_planner(record, observations, NOW).outcome.reason, Converged)


def test_replica_that_has_lost_a_part_of_the_checkpoint_is_rebuilt():
    reports = dict.fromkeys(("db-1", *REPLICA_NAMES), create_report("old:1,new-db-1:1-9"))
    reports["db-2"] = create_report("new-db-1:1-9")
    record, observations = create_state([set_durability(checkpoint=GtidSet.parse("old:1"))], reports)
    for now in (NOW, NOW + 4):
        record = run_planner(record, observations, now).record
    assert [item.name for item in record.instances.values() if item.is_defective] == ["db-2"]
