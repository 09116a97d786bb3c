"""The planner's wait for the log archive in a deletion and a release."""

import pytest
from msgspec.structs import replace

from ackctl.config.spec import BackupSpec
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.lifecycle_commands import cancel_change, give_up_hosts, request_decommission
from tests.support.planned_cluster import PlannedCluster


class ArchivedCluster(PlannedCluster):
    archive = None

    def get_observations(self):
        observations = super().get_observations().items()
        return {name: replace(item, archive=self.archive) for name, item in observations}

    def declare_backup(self, backup):
        self.record = replace(self.record, spec=replace(self.record.spec, backup=backup, removal_retention=0))
        self.run_for(5)

    def decommission(self, disposition):
        self.record = request_decommission(self.record, disposition)
        self.run_for(5)


@pytest.mark.parametrize(
    ("disposition", "archive", "expected_code"),
    [
        (Disposition.DELETION, None, "archive_incomplete"),
        (Disposition.DELETION, ArchiveStatus(is_complete=False), "awaiting_archive"),
        (Disposition.DELETION, ArchiveStatus(is_complete=False, error="timeout"), "archive_incomplete"),
        (Disposition.RELEASE, ArchiveStatus(), "awaiting_archive"),
        (Disposition.RELEASE, ArchiveStatus(error="timeout"), "archive_incomplete"),
    ],
)
def test_an_incomplete_archive_prevents_the_end_until_backup_is_removed(disposition, archive, expected_code):
    cluster = ArchivedCluster()
    cluster.archive, no_backup = archive, cluster.record.spec.backup
    cluster.declare_backup(BackupSpec(url="file:///backups"))
    cluster.decommission(disposition)
    assert (cluster.outcome.reason.code, cluster.record.is_ended) == (expected_code, False)

    cluster.record = cancel_change(cluster.record)
    cluster.declare_backup(no_backup)
    cluster.decommission(disposition)
    assert cluster.record.is_ended


def test_remedy_for_a_retired_primary_is_a_cancel_that_promotes_a_replica():
    cluster = ArchivedCluster()
    cluster.declare_backup(BackupSpec(url="file:///backups"))
    host = cluster.record.instances["db-1"].placement.host
    cluster.unreachable = {"db-1"}
    cluster.decommission(Disposition.DELETION)
    assert cluster.outcome.reason.next_action.startswith(f"start the agent on {host}")

    cluster.record = give_up_hosts(cluster.record, [host])
    cluster.run_for(1)
    assert f"retired host {host}" in cluster.outcome.reason.describe()
    assert cluster.outcome.reason.next_action.startswith("run `ackctl cancel db`")

    cluster.record = cancel_change(cluster.record)
    assert "promote" in [step.kind for step in cluster.run_for(30, interval=0.1)]
