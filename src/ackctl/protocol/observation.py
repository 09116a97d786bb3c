"""What an agent reports about one instance."""

from enum import StrEnum

from msgspec import Struct, field
from msgspec.structs import replace

from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.backlog import Backlog
from ackctl.protocol.backup import BackupProgress, BackupReport
from ackctl.protocol.commit_statistics import CommitStatistics
from ackctl.protocol.configuration import INITIAL_VERSION, Version
from ackctl.protocol.findings import SuspectTable
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.pacing import Limit
from ackctl.protocol.verification import VerificationProgress, VerificationReport


class InstanceState(StrEnum):
    PROVISIONING = "provisioning"
    """The instance has never had data."""
    RUNNING = "running"
    """The instance has data and its engine answers."""
    UNRESPONSIVE = "unresponsive"
    """The process exists but has stopped answering."""
    DOWN = "down"
    """The process has exited or is in recovery. The agent restarts it as a new incarnation."""
    WIPED = "wiped"
    """The data is gone, or the agent does not know the instance and has no order to provision it."""
    STOPPED = "stopped"
    DELETED = "deleted"
    RELEASED = "released"


class CloneProgress(Struct, frozen=True, kw_only=True):
    attempt: int
    copied_bytes: int = 0
    """After a failure, the bytes that the recipient keeps for its next attempt."""
    link_bytes: int = 0
    """The size of `copied_bytes` on the link, after the delta and the compression."""
    total_bytes: int = 0
    recovery_size: int = 0
    rate: float = 0.0
    """The mean bytes per second of the last 30 s."""
    link_rate: float = 0.0
    has_basis: bool = False
    """The host has old data of the cluster, whose unchanged pages are not sent."""
    is_idle: bool = False
    """No byte has arrived for a few seconds."""
    copy_seconds: float = 0.0
    """From the first to the latest byte that this agent has seen."""
    rate_limit: float = 0.0
    error: str | None = None
    """Set when this attempt has failed. The agent does not retry it."""


class CloneTiming(Struct, frozen=True, kw_only=True):
    """How long the clone that made an instance took. Only time estimates use it."""

    setup_seconds: float
    """From the order to the first copied byte."""
    restart_seconds: float
    """From the end of the copy to the connection to the primary."""
    recovery_size: int = 0
    """The bytes of log that the restart replayed."""
    max_rate: int = 0
    copy_rate: float = 0.0
    """Bytes per second under the cap `max_rate`, or 0 if the copy was too short to tell."""
    link_share: float = 1.0
    """Bytes on the link for each byte of data."""
    has_basis: bool = False
    apply_rate: float = 0.0
    """Transactions per second during the catch-up, or 0 if that was too short to tell."""
    warm_up_seconds: float = 0.0
    """From the end of the catch-up to the first reader."""


class Exposure(Struct, frozen=True):
    """The primary may have reported success without `ack_count` acks."""

    version: Version
    """The last version that was confirmed before the primary was safe again."""
    cause: str
    gtid_set: GtidSet = EMPTY_GTID_SET


class Notice(Struct, frozen=True):
    """An action that the agent took by itself, for the event log."""

    sequence: int
    """Rises for each instance, also across agent restarts."""
    kind: str
    message: str


class SettingsReport(Struct, frozen=True, kw_only=True, omit_defaults=True):
    values: dict[str, str] = {}
    """The effective settings that change what applications see, except those that have their default."""
    pending_options: tuple[str, ...] = ()
    """The declared options, added, changed or removed, that take effect at the next start."""
    pending_names: frozenset[str] = frozenset()
    """The names in `values` that those options change."""
    overridden_names: frozenset[str] = frozenset()
    """The names in `values` to which SET GLOBAL has given a value that is not declared."""
    program_version: str = ""
    """The version that an imported server, which has its own program, gets at its next start."""
    uses_installed_keyring: bool = False
    """The server writes new keys to a file other than the instance's own, until its next start."""


class Observation(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One consistent report: the sets were read from `incarnation` after `confirmed_version` took effect."""

    cluster: str
    instance: str
    instance_id: str = ""
    state: InstanceState
    accepted_version: Version = INITIAL_VERSION
    """The highest version that the agent has fsynced."""
    confirmed_version: Version | None = None
    """The version whose effect was read back. None after a restart, or while a setting has drifted."""
    summary_version: Version = INITIAL_VERSION
    """The version of the `RecordSummary` that the agent has fsynced."""
    closed_epoch: int | None = None
    """A recovery has read the instance in this epoch, so the agent accepts no promotion in it."""
    incarnation: str | None = None
    """Set in the states `running` and `unresponsive`. It is the UUID of the GTIDs that this run writes."""
    engine_version: str = ""
    """The release of the running process, such as `8.4.2`. Empty if it is unknown."""
    continued_incarnations: tuple[str, ...] = ()
    """Earlier runs on the same files in the same boot. `held_set` includes all that they received."""
    has_fingerprint: bool = field(default=False, name="is_sealed")
    """The instance is stopped, and its files are those that its last process left."""
    is_unread: bool = False
    """The stopped copy of a deposed primary cannot start, so `held_set` may lack its last transactions."""
    has_unreadable_data: bool = False
    """`wiped` although its data directory has files, as with an empty log volume. They can hold rows."""
    is_unknown: bool = False
    """`wiped` only because the agent has no state of it. Its data and its process may exist elsewhere."""
    client_address: str = ""
    peer_address: str = ""
    held_set: GtidSet = EMPTY_GTID_SET
    """Applied, received, and on a primary also waiting for acks."""
    applied_set: GtidSet = EMPTY_GTID_SET
    purged_set: GtidSet = EMPTY_GTID_SET
    """Applied, but not available from this instance's log."""
    failover_marks: GtidSet = EMPTY_GTID_SET
    """The instance refuses a reader of its log that lacks one of these. The other sets omit them."""
    unapplied_no_op_set: GtidSet = EMPTY_GTID_SET
    """The part of `no_op_set` that is only in the relay log. `ClusterEvidence` derives it."""
    no_op_set: GtidSet = EMPTY_GTID_SET
    """The transactions of this instance whose log entries show that they change no data."""
    data_size: int = 0
    compressed_share: float = 1.0
    """The compressed size of a sample of the data, over its size."""
    recovery_size: int = 0
    """Bytes of log since the last checkpoint, which a clone of this instance copies and replays too."""
    redo_rate: int = 0
    page_write_rate: int = 0
    """Bytes per second of recovery log, and of data pages. A clone copies what is written while it runs."""
    cached_size: int = 0
    """Bytes of pages in memory, which a clone of this instance loads before it serves."""
    dirty_size: int = 0
    """The part of `cached_size` that `recovery_size` has changed, and that a recovery reads and writes."""
    clone_precondition_error: str | None = field(default=None, name="clone_obstacle")
    """Why no clone of this instance can succeed."""
    lacks_shutdown_guard: bool = False
    """A signal can shut the process down, which reports success for the commits that wait for acks."""
    lacks_syscall_guard: bool = False
    """The process runs without the hooks of its agent's release, which only a restart adds."""
    may_omit_data: bool = False
    """It has data that a clone omits, so its sets prove nothing. The previous field names it."""
    error: str | None = None
    """Why the last attempt to provision, start or configure the instance failed."""
    activities: dict[ActivityKind, Activity] = {}
    """Omits idle activities, and those that progress without a detail."""
    preparation_blocker: str | None = None
    """What the `Preparation` of the confirmed version waits for."""
    preparation_error: str | None = None
    """Why the preparation for a promotion has failed. Unlike a blocker, nothing overrides it."""
    settings: SettingsReport | None = None
    warnings: tuple[str, ...] = ()
    """Conditions that need an operator, but leave the instance healthy."""
    storage_error: str | None = None
    """The first error that the storage engine has logged in this run, until the instance serves."""
    has_pending_passwords: bool = False
    """The accounts or the certificate do not follow `Configuration.account_secrets` yet."""
    is_log_failed: bool = False
    """The engine cannot write its log."""
    is_disk_slow: bool = False
    """On a primary: a volume has delayed each write for 10 s, and neither load nor a job is the cause."""
    is_disk_fast: bool = False
    """On a replica: its volumes were probed because its primary's disk may be slow, and are healthy."""
    provisioning_phase: ProvisioningPhase = ProvisioningPhase.READY
    clone: CloneProgress | None = None
    clone_timing: CloneTiming | None = None
    verification: VerificationReport | None = None
    """Set while the configuration has a `VerificationOrder`, also while the server is down."""
    verification_progress: VerificationProgress | None = None
    backup: BackupReport | None = None
    backup_progress: BackupProgress | None = None
    limited_by: Limit | None = None
    """What holds back the clone, the catch-up or the comparison of this instance."""
    notices: tuple[Notice, ...] = ()
    """The most recent ones, oldest first."""
    suspect_tables: tuple[SuspectTable, ...] = ()
    """Oldest first. Each is fsynced and outlives the role and the incarnation.

    A primary reports each one no later than its confirmation of a read-only role.
    """
    nondeterministic_tables: frozenset[str] = frozenset()
    """On a primary, each `SCHEMA.TABLE` in which any write can leave other rows on a replica."""
    table_scan_number: int | None = None
    """That of the configuration at the start of the scan that listed them. None if the engine has no scan."""
    table_scan_error: str | None = None
    """Why that scan fails persistently."""
    exposure: Exposure | None = None
    """The most recent one. It outlives the incarnation, and is reported no later than the exit."""
    lost_set: GtidSet = EMPTY_GTID_SET
    """Transactions that the instance committed with acks as a primary, and that its successor lacks.

    It also has the errant transactions that the instance may hold and that no export has.
    """

    # Replica
    is_source_connected: bool = False
    """The receiver is connected and has heard from the source within the replication timeout."""
    is_source_agent_lost: bool = False
    """The agent of the source does not answer this instance's agent."""
    is_lease_granted: bool = False
    """The instance is fenced, and a primary may still serve under a lease that it granted before."""
    refuses_readers: bool = False
    """The agent has drained the replica, by order or because it cannot bound the replica's lag."""
    own_branch_count: int = 0
    """Prepared XA transactions from its time as the primary. It refuses clients until they are resolved."""
    is_applier_failed: bool = False
    """The applier has stopped with an error, or has work and has made no progress for several seconds."""
    is_hold_ended: bool = False
    """The agent had to start the applier during a hold. A configuration without `is_held` clears this."""
    is_relay_log_damaged: bool = False
    """The applier cannot read its backlog, and has skipped no transaction."""
    lag_seconds: float | None = None
    """The age of the oldest commit that is not applied. None without a connection to the source."""
    apply_rate: float = 0.0
    """Transactions per second. On a primary it is the commit rate."""
    backlog: Backlog | None = None

    # Primary
    ack_count: int | None = None
    """K as read from the server. Only the status of a cluster that is not managed uses it."""
    barrier_set: GtidSet | None = None
    """The GTID set up to a marker transaction that started after `confirmed_version` took effect."""
    connected_replicas: frozenset[str] = frozenset()
    connected_acker_count: int = 0
    late_replicas: frozenset[str] = frozenset()
    """Commits were waiting for these when the gate closed, or their round trip would close it."""
    is_gate_open: bool = False
    is_allow_list_deferred: bool = False
    """A backup keeps the agent from admitting or denying a replica, so it confirms no version."""
    released_at: Version | None = None
    """The confirmed version at which the agent last released waiting commits locally."""
    is_recovery_deferred: bool = False
    """The process has crashed, and the agent awaits a `tail_order` before it starts the next."""
    final_log_set: GtidSet = EMPTY_GTID_SET
    """With `is_recovery_deferred`: its own GTIDs up to the end of its log. Empty if that end is unknown."""
    commit_latency: float | None = None
    """Recent mean duration of the wait for acks, in seconds."""
    commit_statistics: CommitStatistics | None = None
    commit_delay: float = 0.0
    """Seconds that flow control adds to each commit group."""
    archive: ArchiveStatus | None = None

    @property
    def has_no_copy(self) -> bool:
        """The agent has never had the data. That can change, because its state volume can be mounted late."""
        return self.provisioning_phase is ProvisioningPhase.EMPTY

    def get_apply_detail(self) -> str | None:
        """Return the long statement or the lock with which the applier is busy."""
        activity = self.activities.get(ActivityKind.APPLY)
        return activity.detail if activity and not self.is_applier_failed else None

    def omit_unreadable_backlog(self) -> "Observation":
        """Return the state in which a promotion with accepted data loss leaves the instance."""
        if not self.is_relay_log_damaged:
            return self
        return replace(self, held_set=self.applied_set, is_applier_failed=False, is_relay_log_damaged=False)

    def is_stalled(self, kind: ActivityKind) -> bool:
        return kind in self.activities and self.activities[kind].state is ActivityState.STALLED


STATISTIC_FIELDS = (
    "data_size",
    "compressed_share",
    "recovery_size",
    "redo_rate",
    "page_write_rate",
    "cached_size",
    "dirty_size",
    "lag_seconds",
    "apply_rate",
    "archive",
    "backlog",
    "commit_delay",
    "commit_latency",
    "commit_statistics",
    "verification_progress",
    "backup_progress",
    "limited_by",
)
POSITION_FIELDS = ("held_set", "applied_set", "purged_set")
"""These and STATISTIC_FIELDS are the fields of an `Observation` that change while a cluster only commits."""
