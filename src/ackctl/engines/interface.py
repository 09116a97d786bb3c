"""The agent's interface to one database instance. It offers only what MySQL can do."""

import asyncio
import contextlib
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path

import psutil
from msgspec import Struct

from ackctl.config.spec import EngineSettings
from ackctl.engines.clone_stream import CloneEndpoint
from ackctl.engines.fallback_control import FallbackControl
from ackctl.engines.row_hasher import RowHasher
from ackctl.engines.suspect_file import SuspectFile
from ackctl.engines.transaction_log import TransactionLog
from ackctl.protocol.configuration import Configuration
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivitySample
from ackctl.protocol.log.continuity import RelayLogEnd
from ackctl.protocol.log.tail import CutTail, LoggedTail
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.files import sync_directory


def get_wall_time() -> float:
    """Read the kernel's clock, from which an engine takes its commit times."""
    return time.clock_gettime(time.CLOCK_REALTIME)


class EngineError(Exception):
    """The engine refused an operation, or the session with it ended."""


@dataclass(frozen=True, kw_only=True)
class InstanceContext:
    cluster: str
    instance: str
    data_directory: Path
    """Everything that a restore or a disk failure replaces, but for the directories of a `LogLayout`."""
    runtime_directory: Path
    """Option file, PID file and error log. The path can exceed the length limit of a Unix socket."""
    bind_host: str
    port: int
    """Serves clients, replication and clones."""
    settings: EngineSettings
    cluster_secret: str
    mysqld_path: str = "mysqld"
    mysql_bootstrap_file: Path | None = None
    """SQL that creates the initial databases and accounts on the first copy of a cluster."""
    keyring_root: Path | None = None
    """Where a new keyring gets its directory, to which `keyring_path` then leads through a link."""
    temporary_root: Path | None = None
    """A directory on a tmpfs, in which an encrypted instance gets one for its temporary tablespaces."""
    withholds_key_rotation: Callable[[], bool] = field(default=lambda: False, compare=False)
    """Reads that field of the current configuration, which can change while the server runs."""

    @property
    def keyring_path(self) -> Path:
        """Its directory exists only if the instance has a keyring of its own."""
        return self.runtime_directory.with_name("keyring") / "keys.json"

    @property
    def unsynced_marker_path(self) -> Path:
        """It exists while the data may have unsynced writes, and so is in each snapshot that has them."""
        return self.data_directory / ".ackctl-unsynced"


class ProcessState(StrEnum):
    RUNNING = "running"
    SHUTTING_DOWN = "shutting_down"
    """A graceful shutdown has begun. It can report success for commits that still wait.

    A process from `Engine.start` cannot begin one before `begin_shutdown` or `permit_shutdown`.
    """
    SHUT_DOWN = "shut_down"
    """No process exists, and the last one began a graceful shutdown."""
    EXITED = "exited"
    """No process exists, and the last one, if any, crashed or was killed."""


class ServiceState(StrEnum):
    WRITABLE = "writable"
    REPLICATING = "replicating"
    UNAVAILABLE = "unavailable"


class ApplierMode(StrEnum):
    ORDERED = "ordered"
    """The engine's own applier commits and logs each transaction, in the source's order."""
    BATCHES = "batches"
    """The copy gets no log of what it applies, and discards what it has only received."""


class ClientSession(Struct, frozen=True, kw_only=True):
    session_id: int
    user: str
    activity: str
    duration: float = 0.0
    """Seconds since its statement or transaction began."""
    is_idle: bool = False
    """It has no statement, transaction or lock. A log reader has received the whole log."""
    is_operator: bool = False
    """It belongs to an administrator, a backup or a log reader."""
    is_administrator: bool = False
    """An operator that reads the log, or whose account passes a closed gate."""
    is_writing: bool = False
    may_have_committed: bool = False
    """The engine cannot tell whether its running procedure has only read."""
    holds_backup_lock: bool = False
    may_run_schema_change: bool = False
    """Its user has begun an online schema change of short transactions, which a demotion would abort."""
    is_scheduled_event: bool = False
    was_write_refused: bool = False
    may_commit_read_only: bool = False
    """The cluster's clients use transactions that a read-only engine would commit."""


class CloneStatus(Struct, frozen=True, kw_only=True):
    copied_bytes: int
    total_bytes: int
    recovery_size: int = 0
    """The part of `total_bytes` that the first recovery replays."""
    is_complete: bool = False
    """The data directory holds the whole copy. The process may have exited; the agent then starts it."""
    error: str | None = None
    activity: ActivitySample | None = None
    """None if `copied_bytes` is the only measure of progress."""


class LogFile(Struct, frozen=True):
    path: str
    size: int
    modified_at: float


class LogInventory(Struct, frozen=True, kw_only=True):
    files: tuple[LogFile, ...]
    """Oldest first. The engine writes to the last one."""
    expiry: float | None = None
    """The age in seconds at which the user's engine settings want a file purged."""
    relay_log_size: int = 0
    """Bytes of received transactions outside `files`. The engine deletes them once they are applied."""
    backlog_size: int = 0
    """A lower bound of the bytes that are received but not applied."""


class LogTail(LoggedTail, frozen=True, kw_only=True):
    """Without a `cut_error`, `gtid_set` fills the log from `offset` in `path`, and all of `later_paths`."""

    path: str
    offset: int
    earlier_cuts: tuple[tuple[str, int], ...] = ()
    """The paths and offsets of its parts in earlier files, which are truncated afterward."""
    later_paths: tuple[str, ...] = ()


class Engine(ABC):
    """Operations are idempotent and raise `EngineError`. The caller sets timeouts by cancellation.

    A session never reconnects by itself: after the process changes, every operation fails until the next
    `connect`, so an operation cannot reach an incarnation for which it was not meant. Only `write_marker`,
    `set_read_only` and `set_ack_count` may block behind waiting commits. `read_status` and `set_gate` may be
    called concurrently with any operation.
    """

    def __init__(self, context: InstanceContext) -> None:
        self.context = context
        self.suspect_file = SuspectFile(context.runtime_directory)

    @abstractmethod
    def has_data_files(self) -> bool:
        """Return whether the data directory is initialized, and matches the logs outside it."""

    @abstractmethod
    async def initialize(self, *, is_first_copy: bool) -> None:
        """Fill an empty data directory: with the cluster's initial data, or as the recipient of a clone.

        The GTID set of the first copy includes a purged transaction that stands for its initial data.
        """

    @abstractmethod
    async def start(self) -> None:
        """Start a process that outlives the agent, and return without waiting for its recovery.

        It has a new UUID and is fenced: gate closed, read-only, no receiver, no acks, empty allow list.
        """

    @abstractmethod
    def get_process_state(self) -> ProcessState:
        """Work also for a process that an earlier agent started."""

    def find_process(self) -> psutil.Process | None:
        return None

    def read_port(self) -> int:
        """Return the port of the last start, or 0."""
        return 0

    def may_reuse_uuid(self, last_incarnation: str | None) -> bool:
        """Call before `connect` for a process that `start` has not started."""
        return False

    def read_start_sample(self) -> ActivitySample | None:
        """Return None unless a process exists and is starting, recovering or shutting down."""
        return None

    def has_complete_clone(self) -> bool:
        """Return whether the files hold a whole clone. It holds at least until that clone first answers."""
        return False

    def list_page_files(self, *, is_receiving: bool) -> dict[str, Path]:
        """Return the files whose pages a clone copies, by their path within a donor's data directory.

        With `is_receiving`, return those that the running clone writes. This blocks on the disk.
        """
        return {}

    def create_fallback_control(self) -> FallbackControl | None:
        """Return None only if no client can connect. Any thread may call this, and it reads no file."""
        return None

    def get_clone_endpoint(self) -> CloneEndpoint | None:
        """Return None only if a clone transfers no bytes, and so needs no relay."""
        return None

    def get_row_hasher(self) -> RowHasher | None:
        """Return None if the engine cannot compare rows. It needs a connection, and ends with it."""
        return None

    def get_transaction_log(self) -> TransactionLog:
        raise EngineError(f"{type(self).__name__} cannot archive its log")

    def get_clone_precondition_error(self) -> str | None:
        """Return why no new instance can clone this one, with the remedy."""
        return None

    def get_clone_check_command(self) -> list[str]:
        """Return a command that fails, with the cause on stderr, if the received clone is damaged."""
        return []

    def get_clone_check_input(self, donor_address: str) -> bytes:
        """Return the stdin of the check's command, with which it can ask the donor. It can hold secrets."""
        return b""

    async def find_clone_defect(self) -> str | None:
        """Return what a completed clone lacks or has damaged. Call before it applies a transaction."""
        return None

    async def add_purged_set(self, gtid_set: GtidSet) -> None:
        """Record that the data includes these transactions, which no log of this instance has."""
        raise EngineError(f"{type(self).__name__} cannot add {gtid_set} to its applied set")

    async def add_failover_marks(self, marks: GtidSet) -> None:
        """Disconnect the log's readers other than members, and from now on refuse those that lack `marks`."""
        raise EngineError(f"{type(self).__name__} cannot add the marks {marks}")

    async def read_final_log_set(self, incarnation: str) -> GtidSet:
        """Return `Observation.final_log_set` for the crashed `incarnation`."""
        return GtidSet()

    async def abort_donor_sessions(self) -> None:
        """End what earlier clones of this instance have left on it."""
        return

    def read_storage_error(self) -> str | None:
        """Return damage to the data files with which the process has started nevertheless."""
        return None

    def pop_kill_cause(self) -> str | None:
        """Return, once, why the driver has killed the process by itself."""
        return None

    async def watch_guard(self, add_notice: Callable[[str, str], None]) -> None:
        """Until cancelled, report the events of the process's guard, and kill the process if that hangs."""
        await asyncio.Event().wait()

    async def examine_exit(self, add_notice: Callable[[str, str], None]) -> None:
        """Report the last events of the guard of a process that has exited. Call before the next start."""
        return

    async def measure_relay_log_end(self) -> RelayLogEnd | None:
        """Call between `examine_exit` and `start`. None if the exited process had no guard that reported."""
        return RelayLogEnd(written_size=0, stored_size=0)

    def record_external_start(self) -> None:  # noqa: B027
        """Call if something else has started the process, and so has skipped the checks of `start`."""

    def has_finished_preparatory_run(self) -> bool:
        """Return whether the process has exited as planned, so that the next `start` continues."""
        return False

    def read_last_error(self) -> str:
        """Return the logged cause of the last exit. The log of a discarded instance is deleted with it."""
        return f"see its log in {self.context.runtime_directory}"

    @abstractmethod
    async def wait_for_exit(self) -> None: ...

    @abstractmethod
    async def connect(self) -> None:
        """Open the admin sessions and end those of any earlier agent. Fail while the engine recovers."""

    @abstractmethod
    async def disconnect(self) -> None: ...

    @abstractmethod
    async def stop(self) -> None:
        """End the process without reporting success for any waiting commit, also if it does not answer."""

    async def prepare_shutdown(self) -> None:
        """Make the next shutdown wait for no source or client, and leave files that a newer release takes."""
        return

    async def prepare_for_reconnections(self) -> None:
        """On a primary, shorten the time from an acker's next login to its first ack."""
        return

    async def store_source_password(self) -> None:
        """Let the receiver start without the agent. This reconnects it."""
        return

    async def restore_user_settings(self) -> None:
        """End the driver's own adjustments of the running server. Only `disconnect` may follow."""
        return

    def write_standalone_files(self, configuration: Configuration, incarnation: str) -> str | None:
        """Make each later start take the configured role. Return the command of such a start, if any."""
        return None

    async def probe_service(self) -> ServiceState:
        """Read, on a session of its own, what the server offers to clients. This changes nothing."""
        await self.connect()
        try:
            status = await self.read_status()
        finally:
            await self.disconnect()
        if status.is_gate_open and status.is_source_connected:
            return ServiceState.REPLICATING
        return (
            ServiceState.WRITABLE
            if status.is_gate_open and not status.is_read_only
            else ServiceState.UNAVAILABLE
        )

    def has_stop_request(self) -> bool:
        """Return whether a signal or a client has asked the running process to shut down, without effect."""
        return False

    def permit_shutdown(self) -> None:
        """Let signals and clients shut the running process down."""
        return

    def begin_shutdown(self) -> bool:
        """Return whether a shutdown has begun that spares the next start its recovery. No commit may wait."""
        return False

    @abstractmethod
    async def read_status(self) -> EngineStatus: ...

    def declare_settings(self, settings: EngineSettings) -> None:  # noqa: B027
        """Name the settings of the next start. The status lists those that are not in effect."""

    def request_table_scan(self, number: int) -> None:  # noqa: B027
        """If `number` is new, list the nondeterministic tables anew. The status then has that number."""

    def declare_secrets(self, secrets: tuple[str, ...]) -> None:  # noqa: B027
        """Replace `cluster_secret`. The driver uses the first of `secrets`, and accepts all."""

    def has_pending_passwords(self) -> bool:
        return False

    async def update_passwords(self) -> None:  # noqa: B027
        """Give the accounts the declared secrets, unless that would have to wait."""

    @abstractmethod
    async def set_gate(self, *, is_open: bool) -> None:
        """Closing refuses clients, and returns only when no waiting commit can report success any more."""

    def exclude_clients(self) -> contextlib.AbstractAsyncContextManager[bool]:
        """Enclose `set_ack_count(None)` behind a closed gate, so that no client gets a success from it.

        The value tells whether a write that no status shows may still commit. The engine can end read-only.
        """
        return contextlib.nullcontext(False)

    async def set_commit_delay(self, delay: float) -> None:
        """Delay each commit group by `delay` seconds. Without a further call that ends in a few seconds."""
        raise EngineError(f"{type(self).__name__} cannot delay commits")

    async def set_draining(self, *, is_draining: bool) -> None:
        """Refuse readers, also on open connections. Running statements and backups continue.

        Repeat the call to disconnect those that have finished. It needs `EngineStatus.is_draining`.
        """
        raise EngineError(f"{type(self).__name__} cannot drain its readers")

    async def set_skips_fsync(self, *, skips_fsync: bool) -> None:
        """Omit the applier's fsyncs, or restore them and flush. It needs `EngineStatus.skips_fsync`."""
        marker_path = self.context.unsynced_marker_path
        if skips_fsync:
            marker_path.touch()
            await asyncio.to_thread(sync_directory, marker_path.parent)
        await self._set_syncs(skips_fsync=skips_fsync)
        if not skips_fsync:
            marker_path.unlink(missing_ok=True)
            await asyncio.to_thread(sync_directory, marker_path.parent)

    async def _set_syncs(self, *, skips_fsync: bool) -> None:
        raise EngineError(f"{type(self).__name__} cannot omit fsyncs")

    async def set_applier_mode(self, mode: ApplierMode) -> None:
        """Repeat the call, because each takes one step. BATCHES needs `skips_fsync`, and ends with it."""
        return

    async def list_client_sessions(self) -> list[ClientSession]:
        return []

    async def count_failed_writes(self) -> dict[int, int]:
        """Return the number of writes that have failed for any cause, by session ID. This can be slow."""
        return {}

    async def end_sessions(self, session_ids: set[int], *, ends_transactions: bool = False) -> None:
        """Close those that run no statement and, unless `ends_transactions`, have no transaction."""
        return

    async def warm_up_cache(self) -> str | None:
        """Begin or continue to load the cache. Return what remains to be done, or None."""
        return None

    async def find_due_event(self) -> str | None:
        """Describe a scheduled run that a switchover would skip if it began now."""
        return None

    async def prepare_promotion(self, replicas: frozenset[str]) -> None:
        """Shorten a later promotion to which `replicas` attach. This admits none of them."""
        return

    async def admit_markers(self) -> None:
        """Make a serving, read-only engine writable behind a gate that is closed only to writes.

        It ends no session, and needs `EngineStatus.keeps_readers`. Any `set_gate` ends this state.
        """
        raise EngineError(f"{type(self).__name__} cannot keep its readers")

    async def end_blocking_sessions(self) -> int:
        """End the sessions whose locks block the applier, writes or the allow list. Return their number."""
        return 0

    async def end_log_holders(self, *, includes_backups: bool) -> int:
        """End the clients' sessions that can prevent a purge, and return their number."""
        return 0

    async def purge_relay_log(self) -> None:
        """Delete the received transactions that are applied, if the engine has kept any."""
        return

    async def discard_relay_log(self, record_loss: Callable[[GtidSet], Awaitable[None]]) -> None:
        """Stop replicating, pass the unapplied transactions to `record_loss`, and then forget them.

        A copy of their files stays until `delete_relay_log_copies`.
        """
        raise EngineError(f"{type(self).__name__} cannot discard its relay log")

    async def delete_relay_log_copies(self) -> None:
        return

    async def list_allow_list_blockers(self, instances: frozenset[str]) -> set[int]:
        """Return the sessions for whose backups `set_allowed_replicas` would wait."""
        return set()

    @abstractmethod
    async def close_remote_gate(
        self, instance: str, address: str, incarnation: str, *, is_replica: bool = False
    ) -> None:
        """Close the gate of another instance, if it is `incarnation` and, unless `is_replica`, writable."""

    @abstractmethod
    async def set_read_only(self, *, is_read_only: bool) -> None: ...

    @abstractmethod
    async def set_ack_count(self, ack_count: int | None) -> None:
        """Make commits wait for `ack_count` acks, without a timeout.

        None disables semi-sync, which releases waiting commits as successes: see `exclude_clients`.
        """

    @abstractmethod
    async def set_allowed_replicas(self, instances: frozenset[str]) -> None:
        """Admit exactly `instances`, and return only when every other replica is disconnected."""

    @abstractmethod
    async def disconnect_replicas(self, instances: frozenset[str]) -> None:
        """End the replication sessions of `instances`, which stay admitted and may reconnect."""

    async def switch_source(self, address: str, *, acking: bool, admission: Awaitable[None]) -> None:
        """Like `set_source`, but the receiver logs in at `address` only after `admission`."""
        await self.set_source(None, acking=False)
        await admission
        await self.set_source(address, acking=acking)

    @abstractmethod
    async def set_source(self, address: str | None, *, acking: bool) -> None:
        """Restart the receiver, or stop it for None. Run the applier and discard no received transaction."""

    async def set_receiver(self, address: str | None, *, acking: bool) -> None:
        """As `set_source`, but an applier that an operator has stopped applies nothing."""
        await self.set_source(address, acking=acking)

    async def try_start_applier(self) -> bool:
        """Leave the receiver running. Return False if only `set_source` can start the applier."""
        return False

    @abstractmethod
    async def set_log_retention(self, *, retains_logs: bool) -> None:
        """True disables the engine's own purging, which is unpaced and ignores what other members need."""

    @abstractmethod
    async def read_log_inventory(self) -> LogInventory:
        """This, `read_previous_set` and `purge_log` may run concurrently with any other operation."""

    @abstractmethod
    async def read_previous_set(self, file: LogFile) -> GtidSet:
        """Return the transactions that were logged before `file`."""

    @abstractmethod
    async def purge_log(self, first_retained_file: LogFile) -> None:
        """Unlink the earlier files, except those that a connected reader has yet to read."""

    @abstractmethod
    async def restore_safe_settings(self) -> None:
        """Reset everything that `EngineStatus.unsafe_settings` names. This may close a primary's gate."""

    @abstractmethod
    async def write_marker(self) -> GtidSet:
        """Commit a transaction that changes no data, on a session of its own and through a closed gate too.

        Return a set that includes the marker and every transaction logged before it. Calls may overlap.
        """

    @abstractmethod
    async def are_markers(self, gtid_set: GtidSet) -> bool:
        """Return whether the log shows each transaction as a marker that has left no trace in the data."""

    @abstractmethod
    async def commit_empty_transactions(self, gtid_set: GtidSet) -> None:
        """Commit one under each GTID."""

    @abstractmethod
    async def start_clone(self, donor_address: str, rate_limit: int) -> None:
        """Begin to replace the data with a copy of the donor's. The clone outlives the agent."""

    @abstractmethod
    async def set_clone_rate(self, rate_limit: int) -> None: ...

    @abstractmethod
    async def read_clone_status(self) -> CloneStatus | None:
        """Return None if no clone was started. After a completed clone this works in the next run too."""

    @abstractmethod
    async def find_log_tail(self, order: CutTail) -> LogTail | None:
        """Read the log of a crashed process. Return None if it has no tail."""

    @abstractmethod
    async def export_transactions(self, gtid_set: GtidSet, output_path: Path) -> GtidSet:
        """Write `gtid_set` to a file and fsync it. Return the part that no log has. No process need run."""
