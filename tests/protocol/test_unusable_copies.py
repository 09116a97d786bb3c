"""When a copy that its agent does not know, or that runs with a defect, is given up."""

from msgspec.structs import replace

from ackctl.protocol.observation import InstanceState
from ackctl.protocol.safety.evidence import ClusterEvidence
from tests.support.guard_refusals import create_state
from tests.support.planned_cluster import PlannedCluster, get_kinds

UNKNOWN = {"state": InstanceState.WIPED, "is_unknown": True, "incarnation": None, "confirmed_version": None}


def override_reports(cluster, names, **changes):
    get_observations = cluster.get_observations
    cluster.get_observations = lambda: {
        name: replace(item, **changes) if name in names else item for name, item in get_observations().items()
    }


def test_unknown_primary_may_still_serve():
    assert ClusterEvidence(*create_state([], {"db-1": UNKNOWN})).may_primary_serve()


def test_unknown_copies_are_kept_without_a_primary():
    cluster = PlannedCluster()
    override_reports(cluster, set(cluster.record.instances), **UNKNOWN)
    cluster.run_for(60, 0.1)
    assert not any(instance.is_defective for instance in cluster.record.instances.values())


def test_unknown_replica_is_rebuilt_once_no_failover_needs_it():
    cluster = PlannedCluster()
    override_reports(cluster, {"db-2"}, **UNKNOWN)
    for _ in range(100):
        if "schedule_replacement" in get_kinds(cluster.run_for(0.1, 0.1)):
            break
    assert cluster.record.instances["db-2"].is_defective
    assert "db-2" not in cluster.record.durability.instance_names


def test_only_acker_is_replaced_urgently_if_it_runs_with_a_defect():
    cluster = PlannedCluster(replicas=1)
    override_reports(cluster, {"db-2"}, is_log_failed=True)
    assert "schedule_replacement" in get_kinds(cluster.run_for(15, 0.1))


def test_restarted_primary_waits_for_an_unknown_acker():
    view = ClusterEvidence(*create_state([], {"db-2": UNKNOWN}))
    assert "db-2" in {instance.name for instance in view.get_possible_holders()}
