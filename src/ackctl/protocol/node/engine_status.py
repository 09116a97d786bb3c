"""What an agent reads from a running engine. The decisions in this package take it as their input."""

from msgspec import Struct, field

from ackctl.protocol.commit_statistics import Histogram
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from ackctl.protocol.observation import SettingsReport


class EngineWarning(Struct, frozen=True):
    kind: str
    message: str


class EngineStatus(Struct, frozen=True, kw_only=True):
    """Effective values, read from the running engine."""

    incarnation: str
    """The server UUID, which is random for each run."""
    engine_version: str = ""
    """The release of the running process, such as `8.4.2`. The simulator has none."""
    held_set: GtidSet
    applied_set: GtidSet
    purged_set: GtidSet
    failover_marks: GtidSet | None = None
    """The other sets omit them. None if only members can read the engine's log."""
    relay_log_set: GtidSet = EMPTY_GTID_SET
    """What the receiver has written since the relay log was last discarded. A purge or restart keeps it."""
    no_op_set: GtidSet = EMPTY_GTID_SET
    """The transactions that the instance has logged as a replica and that change no data."""
    data_size: int
    recovery_size: int = 0
    redo_rate: int = 0
    page_write_rate: int = 0
    cached_size: int = 0
    dirty_size: int = 0
    activities: dict[ActivityKind, ActivitySample] = {}
    """The activities that have pending work."""
    settings: SettingsReport | None = None
    warnings: tuple[EngineWarning, ...] = ()
    omitted_data_error: str | None = None
    """Names data that a clone leaves out, although it copies the GTIDs that wrote it."""
    lacks_shutdown_guard: bool = False
    """A signal can shut the process down, which reports success for the commits that wait for acks."""
    lacks_syscall_guard: bool = False
    """The process runs without the hooks of this release's guard, which only a restart adds."""
    is_gate_open: bool
    is_read_only: bool
    keeps_readers: bool | None = None
    """`admit_markers` has closed the gate, so clients still read. None if the process cannot do that."""
    may_commit_read_only: bool = False
    """On a read-only primary: its clients use transactions that only a closed gate keeps from committing."""
    has_unexamined_log: bool = False
    """On a read-only server without a source: `applied_set` can still add a suspect table."""
    nondeterministic_tables: frozenset[str] = frozenset()
    table_scan_number: int | None = None
    table_scan_error: str | None = None
    own_branch_count: int = 0
    """On a replica: the prepared XA branches from its time as a primary, which any client can commit."""
    replica_commit_set: GtidSet = EMPTY_GTID_SET
    """The XA commits that clients have run on a read-only replica. They succeeded without acks."""
    is_log_failed: bool
    unsafe_settings: tuple[str, ...]
    """Fixed settings that have drifted, such as the ack timeout, each as `name=value`."""

    ack_count: int | None
    """None when commits do not wait: semi-sync is disabled or has fallen back to async."""
    fallback_count: int
    """Rises whenever semi-sync falls back or may have been weakened, even only between two reads."""
    allowed_replicas: frozenset[str]
    connected_replicas: frozenset[str]
    replica_ports: frozenset[int] = frozenset()
    """The remote TCP ports of the sessions that receive the log."""
    connected_acker_count: int
    has_waiting_commits: bool
    ack_wait_count: int
    ack_wait_seconds: float
    """Cumulative with `ack_wait_count`; both count commit groups."""
    commit_histogram: Histogram = ()
    """Cumulative latencies of commits. Empty if the engine does not measure them."""
    refused_write_count: int | None = None
    retains_logs: bool
    are_logins_blocked: bool = False
    """A login waits for a lock that a waiting commit can hold, so no replica can attach to ack it."""
    are_acks_blocked: bool = False
    """The engine reads no ack for the rest of this run."""

    source_address: str | None
    """None when the receiver is stopped, by order or by an error."""
    is_source_connected: bool
    received_position: int = 0
    """Changes with each received part of a transaction."""
    heartbeat_count: int = 0
    is_acking: bool
    """The running receiver acks, or will when it connects."""
    is_applier_running: bool
    is_relay_log_damaged: bool = False
    """The applier cannot read it, or keeps failing without a source. `discard_relay_log` would end that."""
    replication_error: str | None
    lag_seconds: float | None
    """This host's wall time minus the source's commit time of the oldest transaction that is not applied.

    None until the source sends something. Exactly 0 if no transaction is known to be pending.
    """
    is_draining: bool | None = None
    """None if the process cannot drain its readers."""
    is_applier_ordered: bool = True
    skips_fsync: bool | None = field(default=None, name="is_relaxed")
    """Applied transactions may be unsynced. None if the process cannot omit fsyncs."""
