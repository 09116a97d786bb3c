import pytest
from msgspec.structs import replace

from ackctl.config.spec import BackupSpec
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.retention import get_purgeable_set
from ackctl.protocol.reasons import Converged
from ackctl.protocol.record import ReplacementCause
from ackctl.protocol.record_updates import update_instance
from ackctl.protocol.view import ClusterView
from tests.support.controller_records import create_placed_record, create_resources, start_clone
from tests.support.planned_cluster import PlannedCluster


def describe_purgeable_set(cluster, archive=None):
    """Instance N has applied 10 N transactions, and has received all 100."""
    observations = {
        name: replace(item, held_set=GtidSet.parse("a:1-100"), applied_set=GtidSet.parse(f"a:1-{name[-1]}0"))
        for name, item in cluster.get_observations().items()
    }
    observations["db-1"] = replace(
        observations["db-1"], applied_set=GtidSet.parse("a:1-100"), archive=archive
    )
    purgeable_set = get_purgeable_set(ClusterView(cluster.record, observations, cluster.now))
    return purgeable_set and str(purgeable_set)


def test_purgeable_set_ends_at_what_the_slowest_member_has_applied():
    assert describe_purgeable_set(PlannedCluster()) == "a:1-20"


def test_every_member_holds_the_log_that_is_not_archived():
    cluster = PlannedCluster()
    spec = replace(cluster.record.spec, backup=BackupSpec(url="file:///backups"))
    cluster.record = replace(cluster.record, spec=spec)
    assert describe_purgeable_set(cluster) is None
    assert describe_purgeable_set(cluster, ArchiveStatus(error="unreachable")) is None
    assert describe_purgeable_set(cluster, ArchiveStatus(archived_set=GtidSet.parse("a:1-7"))) == "a:1-7"
    assert describe_purgeable_set(cluster, ArchiveStatus(archived_set=GtidSet.parse("a:1-90"))) == "a:1-20"


@pytest.mark.parametrize(
    ("archive", "is_held"),
    [
        (None, True),
        (ArchiveStatus(error="full"), False),
        (ArchiveStatus(), False),
    ],
)
def test_a_stopped_copy_briefly_awaits_the_archive_of_what_the_primary_has_not_logged(archive, is_held):
    cluster = PlannedCluster(backup=BackupSpec(url="file:///backups"))
    get_observations, purged_set = cluster.get_observations, cluster.get_observations()["db-1"].applied_set
    archive = archive and replace(archive, archived_set=None if archive.error else purged_set)
    cluster.get_observations = lambda: {
        name: replace(item, archive=archive, purged_set=purged_set)
        for name, item in get_observations().items()
    }
    cluster.declare(replicas=1)
    cluster.run_for(10)
    assert isinstance(cluster.outcome.reason, Converged)
    assert len(cluster.record.instances) == 2 + is_held
    cluster.run_for(15)
    assert len(cluster.record.instances) == 2


def test_clone_holds_only_the_log_that_follows_its_start():
    cluster = PlannedCluster(resources=create_resources("a1 b1 c1 b2 c2 a2", clones_per_fleet=1))
    cluster.resources.put_record(start_clone(create_placed_record("other", "a1 b1")))
    cluster.declare(replicas=3)
    cluster.run_for(5)
    assert describe_purgeable_set(cluster) == "a:1-20"
    cluster.resources.put_record(create_placed_record("other", "a1 b1"))
    cluster.run_for(0.2)
    later_set = GtidSet.parse("new-db-1:1-100")
    observations = {
        name: replace(item, applied_set=later_set) for name, item in cluster.get_observations().items()
    }
    assert str(get_purgeable_set(ClusterView(cluster.record, observations, cluster.now))) == "new-db-1:1"

    # A recovery of the store loses the start of a running clone.
    cluster.record = update_instance(cluster.record, "db-4", clone_base_set=None)
    cluster.run_for(0.1)
    assert describe_purgeable_set(cluster) is None


class DisconnectingCluster(PlannedCluster):
    def get_observations(self):
        return {
            name: replace(item, connected_replicas=item.connected_replicas - self.unreachable)
            for name, item in super().get_observations().items()
        }


def test_hold_for_a_lost_replica_ends_although_no_host_can_replace_it():
    cluster = DisconnectingCluster("a1 b1 c1", replace_after=600)
    cluster.unreachable.add("db-2")
    cluster.run_for(590, interval=1)
    assert describe_purgeable_set(cluster) is None
    cluster.run_for(20, interval=1)
    assert cluster.outcome.reason.code == "no_capacity"
    assert describe_purgeable_set(cluster) == "a:1-30"


def test_purgeable_set_includes_no_ops():
    """Otherwise the first log file that has one would never be purged, nor would any later file."""
    cluster = PlannedCluster()
    cluster.record = replace(cluster.record, no_op_set=GtidSet.parse("a:5"))
    assert describe_purgeable_set(cluster) == "a:1-20"


def test_purgeable_set_omits_a_no_op_that_a_member_lacks():
    cluster = PlannedCluster()
    cluster.record = replace(cluster.record, no_op_set=GtidSet.parse("b:1"))
    assert describe_purgeable_set(cluster) == "a:1-20"


def test_clone_holds_the_log_until_its_unreachable_recipient_is_replaced():
    cluster = PlannedCluster()
    cluster.declare(replicas=3)
    cluster.run_for(0.1)
    since = cluster.now - 2 * cluster.record.spec.replace_after
    cluster.record = update_instance(
        cluster.record, "db-4", unhealthy_since=since, clone_base_set=GtidSet.parse("a:1-5")
    )
    cluster.unreachable.add("db-4")
    assert cluster.record.instances["db-4"].clone_order
    assert describe_purgeable_set(cluster) == "a:1-5"
    cluster.record = update_instance(
        cluster.record, "db-4", detected_cause=ReplacementCause.PROVISIONING_FAILED
    )
    assert describe_purgeable_set(cluster) == "a:1-20"


class FailedApplierCluster(PlannedCluster):
    failed_names = frozenset()

    def get_observations(self):
        return {
            name: replace(item, is_applier_failed=name in self.failed_names)
            for name, item in super().get_observations().items()
        }


def test_hold_for_a_failed_applier_ends_although_its_receiver_stays_connected():
    cluster = FailedApplierCluster("a1 b1 c1", replace_after=600)
    cluster.failed_names = {"db-2"}
    cluster.run_for(590, interval=1)
    assert describe_purgeable_set(cluster) == "a:1-20"
    cluster.run_for(20, interval=1)
    assert "db-2" in cluster.get_observations()["db-1"].connected_replicas
    assert describe_purgeable_set(cluster) == "a:1-30"


def test_last_ackers_hold_the_log_although_their_appliers_have_failed():
    """After a restart they need it to ack again."""
    cluster = FailedApplierCluster("a1 b1 c1", replace_after=600)
    cluster.failed_names = {"db-2", "db-3"}
    cluster.run_for(700, interval=1)
    assert describe_purgeable_set(cluster) == "a:1-20"
