"""Base backups and restores: the orders, the reports and the manifest. No backup counts as a copy."""

from msgspec import Struct

from ackctl.config.spec import ClusterSpec
from ackctl.protocol.gtid import GtidSet

UNUSABLE_BACKUP_PREFIX = "the backup is unusable: "
"""Begins the error of a restore that would fail on every host."""


class BackupManifest(Struct, frozen=True, kw_only=True):
    """The last object of a backup. The times are those of the replica's host."""

    backup_id: str
    cluster: str
    cluster_id: str
    instance: str
    term: tuple[int, int]
    primary_incarnation: str
    """The UUID of the transactions that were committed during the backup."""
    spec: ClusterSpec
    engine_version: str
    gtid_set: GtidSet
    """The data has these transactions, which the replica had applied before the copy."""
    max_gtid_set: GtidSet
    """The data has no other transactions than these, which the replica held after the copy."""
    started_at: float
    finished_at: float
    """No transaction of `max_gtid_set` was committed later."""
    run_id: str
    chunk_count: int
    data_size: int
    stored_size: int
    """The bytes of the chunks of `run_id`, without those of interrupted runs to which they refer."""


class BackupOrder(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Store this replica's data. A later `attempt` stores only the pages that the earlier ones lack."""

    backup_id: str
    attempt: int
    url: str
    term: tuple[int, int]
    primary_incarnation: str
    spec: ClusterSpec
    """It can change while the attempt runs."""


class BackupReport(Struct, frozen=True, kw_only=True, omit_defaults=True):
    backup_id: str
    attempt: int
    is_complete: bool = False
    """The manifest is stored, and the sizes are set."""
    data_size: int = 0
    stored_size: int = 0
    error: str | None = None
    """The attempt has failed. The agent does not retry it."""


class BackupProgress(Struct, frozen=True):
    copied_bytes: int
    stored_bytes: int
    blocker: str | None = None


class CompletedBackup(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    backup_id: str
    url: str
    started_at: float
    finished_at: float
    instance: str = ""


class CloneSeed(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A backup that a clone's recipient uses as a basis."""

    url: str
    backup_id: str
    link_share: float
    """The bytes on the link for each byte of a page that the donor sends."""
    max_delay: float
    """The recipient stops using it when it has fallen this many seconds behind a plain clone."""


class UnfinishedBackup(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    backup_id: str
    url: str
    instance: str
    """That of the last attempt, whose pages another replica shares only in part."""
    started_at: float
    request_number: int
    """At the start of the last attempt."""


class BackupSchedule(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    request_number: int = 0
    """How often an operator has asked for a backup."""
    served_request_number: int = 0
    attempt: int = 0
    """Rises across backups."""
    unfinished: UnfinishedBackup | None = None
    last: CompletedBackup | None = None
    failure_count: int = 0
    """Since the last request or completion."""
    failed_at: float = 0.0
    error: str | None = None

    @property
    def is_requested(self) -> bool:
        return self.request_number > self.served_request_number


class RestorePlan(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    backup_id: str
    first_segment: int = 0
    last_segment: int = -1
    """Inclusive. The default replays nothing."""
    to_time: float | None = None
    """The replay ends before the first transaction with a later commit time."""
    before_gtid: str | None = None


class RestoreOrder(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The origin of a cluster's first data. `cluster` and `cluster_id` are those of the backup."""

    url: str
    cluster: str
    cluster_id: str
    plan: RestorePlan
    engine_version: str
    data_size: int


def find_unrecorded_set(manifest: BackupManifest, restored_set: GtidSet) -> GtidSet:
    """Return the transactions that the restored data includes, although `restored_set` lacks them.

    A clone can omit the GTID of a statement that changed no page. The primary numbers its commits in order.
    """
    gaps = (gap for gap in restored_set.iterate_gaps() if gap[0] == manifest.primary_incarnation)
    return (manifest.gtid_set - restored_set) | (GtidSet.from_intervals(gaps) & manifest.max_gtid_set)
