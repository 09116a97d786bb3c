"""Base backups and restores: the orders, the reports and the manifest. No backup counts as a copy."""

from msgspec import Struct

from ackctl.config.spec import ClusterSpec
from ackctl.protocol.gtid import GtidSet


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
    """The data has no other transactions than these, which the replica had applied after the copy."""
    started_at: float
    finished_at: float
    """No transaction of `max_gtid_set` was applied later."""
    run_id: str
    chunk_count: int
    data_size: int
    stored_size: int
    """The bytes of the chunks of `run_id`, without those of interrupted runs to which they refer."""
