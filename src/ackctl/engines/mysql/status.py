"""Reads `EngineStatus` from a running server."""

import asyncio
import contextlib
import functools
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from ackctl.config.mysql_options import DURABILITY_OPTIONS
from ackctl.engines.commit_samples import CommitCounters, CommitSampler
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.log_volumes import load_layout
from ackctl.engines.mysql.batches.commit_fence import is_fence_count
from ackctl.engines.mysql.clients import xa
from ackctl.engines.mysql.cloning.write_volume import WriteVolume
from ackctl.engines.mysql.configuration.files import read_earlier_uuids
from ackctl.engines.mysql.connection.credentials import MARKER_USER, get_replica_instance
from ackctl.engines.mysql.connection.redaction import redact_channel
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.formats.gtid_owners import parse_owners
from ackctl.engines.mysql.log.write_failure import WriteFailureDetector
from ackctl.engines.mysql.primary.ack_receiver import IS_KILLED_DUMP_THREAD, StuckReadDetector
from ackctl.engines.mysql.primary.allow_list import UNLOCKED_USERS_QUERY
from ackctl.engines.mysql.primary.data_files import PENDING_COUNTERS, PROGRESS_COUNTER, DataFileMonitor
from ackctl.engines.mysql.primary.semi_sync import create_change_tracker
from ackctl.engines.mysql.replica.applier import ApplierReader
from ackctl.engines.mysql.replica.applier_error import add_worker_error
from ackctl.engines.mysql.replica.damaged_relay_log import is_replaceable
from ackctl.engines.mysql.replica.delay import DELAY_SETTING, get_removable_delay
from ackctl.engines.mysql.replica.filters import FILTER_SETTING, create_removal_tracker, list_filters
from ackctl.engines.mysql.replica.no_ops import NoOpReader
from ackctl.engines.mysql.replica.readers import is_draining
from ackctl.engines.mysql.replica.space_wait import SPACE_WAIT_STATE, shorten_space_wait
from ackctl.engines.mysql.replica.unsynced import UNSYNCED_OPTIONS
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD, ReplicaThreadCache
from ackctl.engines.page_cache import read_polled_file
from ackctl.protocol.failover_marks import exclude_failover_marks, select_failover_marks
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.addresses import format_address

DATA_SIZE_INTERVAL = 5.0
PARSED_SET_CACHE_SIZE = 64
"""gtid_purged rarely changes between two polls, and a set of 2,000 UUIDs takes 1 ms to parse."""
MIN_FREE_BYTES = 1024**2
"""On a full disk mysqld blocks in the log write and reports nothing through SQL."""

UNSAFE_LOG_NUMBERS = range(999_000, 1_001_000)
"""Semi-sync in 8.4 compares file names as strings, so commits stop waiting after the file number 999999."""

SAFE_SETTINGS = DURABILITY_OPTIONS | {"super_read_only": "ON"}
"""super_read_only is expected only while read_only is ON."""

_VARIABLE_NAMES = (
    "server_uuid",
    "version",
    "gtid_executed",
    "gtid_purged",
    "log_bin_basename",
    "log_bin_index",
    "offline_mode",
    "init_connect",
    "replica_preserve_commit_order",
    "read_only",
    "super_read_only",
    "binlog_expire_logs_auto_purge",
    "rpl_semi_sync_source_enabled",
    "rpl_semi_sync_source_wait_for_replica_count",
    "rpl_semi_sync_replica_enabled",
    *DURABILITY_OPTIONS,
)
_IS_MARKER_RUNNING = (
    f"processlist_user = '{MARKER_USER}' AND processlist_command = 'Query' "
    "AND LEFT(processlist_state, 11) != 'Waiting for'"
)
"""The storage engine can block a write before its commit. A wait for a lock or a clone has its own state."""
# A transaction moves from the retrieved and owned sets to gtid_executed, so that set is read last.
_STATUS_QUERIES = f"""
    SHOW GLOBAL STATUS WHERE variable_name LIKE 'Rpl_semi_sync%'
        OR variable_name IN {(*PENDING_COUNTERS, PROGRESS_COUNTER)};
    {UNLOCKED_USERS_QUERY};
    SELECT id AS id, host AS host, command AS command, {IS_DUMP_THREAD} AS is_dump_thread
        FROM information_schema.processlist WHERE {IS_DUMP_THREAD} OR ({IS_KILLED_DUMP_THREAD})
        OR (command = 'Connect' AND state = 'Waiting for acl cache lock');
    SHOW REPLICA STATUS;
    SELECT @@global.gtid_owned AS gtid_owned,
        (SELECT MAX(count_received_heartbeats) FROM performance_schema.replication_connection_status)
            AS heartbeat_count,
        EXISTS (SELECT 1 FROM performance_schema.threads WHERE name LIKE 'thread/sql/one_connection'
            AND (processlist_state = 'waiting for handler commit' OR ({_IS_MARKER_RUNNING})))
            AS is_committing;
    SELECT {", ".join(f"@@global.{name} AS {name}" for name in _VARIABLE_NAMES)}
"""
_CONNECTION_ERROR_PREFIXES = ("Error connecting to", "Error reconnecting to")
_BOOLEAN_VALUES = {"ON": "1", "OFF": "0"}
_parse_polled_set = functools.lru_cache(PARSED_SET_CACHE_SIZE)(GtidSet.parse)


def _measure_tablespaces(data_directory: Path) -> int:
    """Return the size of the files that a clone copies."""
    size = 0
    for directory, _, names in os.walk(data_directory):
        for name in names:
            if name.endswith((".ibd", ".ibu")) or name.startswith(("ibdata", "undo_")):
                with contextlib.suppress(FileNotFoundError):
                    size += os.path.getsize(os.path.join(directory, name))
    return size


def _read_log_number(index_path: str) -> int:
    """Read the index file, because SHOW BINARY LOG STATUS blocks behind a pending rotation."""
    return int(read_polled_file(Path(index_path), tail_size=32).rpartition(b".")[2])


def find_log_number_error(index_path: str) -> str | None:
    with contextlib.suppress(OSError, ValueError):
        if (number := _read_log_number(index_path)) in UNSAFE_LOG_NUMBERS:
            return f"semi-sync fails when the binary log number {number} passes 999999; replace this instance"
    return None


def _parse_owned_set(gtid_owned: str, server_uuid: str) -> GtidSet:
    numbers = parse_owners(gtid_owned, server_uuid)
    return GtidSet.from_intervals([(server_uuid, number, number) for number in numbers])


def _get_replica_ports(threads: list[Row]) -> frozenset[int]:
    ports = (row["host"].rpartition(":")[2] for row in threads if row["is_dump_thread"])
    return frozenset(int(port) for port in ports if port.isdecimal())


def _get_replication_error(channel: Row) -> str | None:
    receiver_error: str = channel.get("Last_IO_Error", "")
    # The receiver retries a failed connection, so only STOP REPLICA can have ended it after such an error.
    if channel.get("Replica_IO_Running") == "No" and receiver_error.startswith(_CONNECTION_ERROR_PREFIXES):
        receiver_error = ""
    return channel.get("Last_SQL_Error") or receiver_error or None


def _list_unsafe_settings(variables: Row, *, skips_fsync: bool) -> tuple[str, ...]:
    expected_values = SAFE_SETTINGS if variables["read_only"] else DURABILITY_OPTIONS
    return tuple(
        f"{name}={variables[name]}"
        for name, expected in expected_values.items()
        if str(variables[name]) != _BOOLEAN_VALUES.get(expected, expected)
        and not (skips_fsync and name in UNSYNCED_OPTIONS)
    )


class StatusReader:
    """Valid for one run of the server."""

    def __init__(
        self, context: InstanceContext, kill_server: Callable[[str], None], find_pid: Callable[[], int | None]
    ) -> None:
        self._context = context
        self._kill_server = kill_server
        self._find_pid = find_pid
        self._write_failure_detector = WriteFailureDetector()
        self._data_size = 0
        self._data_size_scan: asyncio.Task[None] | None = None
        self._write_volume = WriteVolume()
        self._data_size_expiry = 0.0
        self._last_no_times = 0
        self._commit_sampler = CommitSampler()
        self._data_file_monitor = DataFileMonitor()
        self._log_number = self._log_size = self._log_position = 0
        self._semi_sync_changes = create_change_tracker(context)
        self._fallback_count = self._semi_sync_changes.get_accepted_count()
        self._filter_removals = create_removal_tracker(context)
        self.thread_cache = ReplicaThreadCache()
        self._stuck_read_detector = StuckReadDetector()
        self._branch_monitor = xa.BranchMonitor(context)
        self._applier_reader = ApplierReader()
        self._no_op_reader = NoOpReader(
            read_earlier_uuids(context), context.runtime_directory, context.keyring_path
        )

    async def read_status(self, session: Session, *, keeps_readers: bool = False) -> EngineStatus:
        if time.monotonic() >= self._data_size_expiry:
            await self._refresh_data_size()
            await self._write_volume.read_counters(session)
            self._data_size_expiry = time.monotonic() + DATA_SIZE_INTERVAL
        results = await session.query_processlist(_STATUS_QUERIES)
        counter_rows, accounts, threads, channels, (owned,), (variables,) = results
        await self._kill_after_write_failure(session, variables)
        keeps_readers = keeps_readers and bool(variables["read_only"]) and not variables["super_read_only"]
        if keeps_readers:
            variables |= {"read_only": 0, "offline_mode": 1}
        counters = {row["Variable_name"].removeprefix("Rpl_semi_sync_"): row["Value"] for row in counter_rows}
        channel = await add_worker_error(session, redact_channel(channels[0])) if channels else {}
        if channel.get("Replica_IO_State") == SPACE_WAIT_STATE and not self._is_disk_full():
            await shorten_space_wait(session, self._find_pid())
        is_receiver_running = channel.get("Replica_IO_Running", "No") != "No"
        if is_fence_count(variables["rpl_semi_sync_source_wait_for_replica_count"]):
            counters |= {"source_status": "OFF", "source_wait_sessions": "0"}
        is_semi_sync = variables["rpl_semi_sync_source_enabled"] and counters["source_status"] == "ON"
        may_commit_read_only = bool(variables["read_only"] and is_semi_sync and await xa.has_used_xa(session))
        has_waiting_commits = int(counters["source_wait_sessions"]) > 0
        if may_commit_read_only:
            has_waiting_commits |= bool(await xa.list_running_statements(session))
            variables["gtid_executed"] = await session.read_value("SELECT @@global.gtid_executed")
        applied_set = exclude_failover_marks(_parse_polled_set(variables["gtid_executed"]))
        purged_set = _parse_polled_set(variables["gtid_purged"])
        failover_marks = select_failover_marks(purged_set)
        purged_set -= failover_marks
        received_set = GtidSet.parse(channel.get("Retrieved_Gtid_Set", ""))
        held_set = applied_set | received_set
        if not variables["read_only"]:
            # An applier also owns the GTID of a partial transaction, which the server does not hold.
            held_set |= _parse_owned_set(owned["gtid_owned"], variables["server_uuid"])
        connected_replicas = await self._read_connected_replicas(session, threads)
        log_number_error = find_log_number_error(variables["log_bin_index"])
        commit_counters = CommitCounters(
            commit_count=len(applied_set),
            log_position=self._measure_log_position(variables),
            is_committing=bool(owned["is_committing"]) and not variables["read_only"],
            has_waiting_commits=has_waiting_commits,
            is_source_connected=channel.get("Replica_IO_Running") == "Yes",
            received_position=channel.get("Read_Source_Log_Pos", 0),
            heartbeat_count=owned["heartbeat_count"] or 0,
        )
        allowed_replicas = self._get_instances(accounts)
        ack_count = variables["rpl_semi_sync_source_wait_for_replica_count"] if is_semi_sync else None
        acker_count = min(int(counters["source_clients"]), len(connected_replicas))
        if is_receiver_running or (variables["read_only"] and not is_semi_sync):
            await self._no_op_reader.examine_transactions(
                session, applied_set - purged_set, variables["server_uuid"], Path(variables["log_bin_index"])
            )
        apply_sample, lag_seconds = await self._applier_reader.read_progress(
            session, channel, len(applied_set), has_backlog=not received_set <= applied_set
        )
        if is_semi_sync or not variables["read_only"]:
            await self._branch_monitor.track_primary()
        else:
            await self._branch_monitor.track_replica(
                session, applied_set - purged_set, variables["server_uuid"], Path(variables["log_bin_index"])
            )
        skips_fsync = self._context.unsynced_marker_path.exists()
        if is_semi_sync and await self._semi_sync_changes.has_change(session):
            await self._semi_sync_changes.accept_changes(session)
            self._fallback_count += 1
        filter_rules = list_filters(channel)
        if await self._filter_removals.has_change(session):
            if variables["read_only"] and not is_semi_sync:
                filter_rules.append("removed")
            else:
                await self._filter_removals.accept_changes(session)
        delay = get_removable_delay(channel) if variables["rpl_semi_sync_replica_enabled"] else 0
        samples = self._commit_sampler.create_samples(commit_counters)
        if is_semi_sync and self._data_file_monitor.detect_stall(
            counters, len(applied_set), time.monotonic()
        ):
            samples[ActivityKind.LOG_WRITE] = ActivitySample()
        return EngineStatus(
            incarnation=variables["server_uuid"],
            engine_version=variables["version"].partition("-")[0],
            held_set=held_set,
            applied_set=applied_set,
            purged_set=purged_set,
            failover_marks=failover_marks,
            relay_log_set=received_set,
            no_op_set=self._no_op_reader.no_op_set,
            data_size=self._data_size,
            activities=samples | ({ActivityKind.APPLY: apply_sample} if apply_sample else {}),
            recovery_size=self._write_volume.recovery_size,
            redo_rate=self._write_volume.redo_rate,
            page_write_rate=self._write_volume.page_write_rate,
            cached_size=self._write_volume.cached_size,
            dirty_size=self._write_volume.dirty_size,
            is_gate_open=not variables["offline_mode"],
            is_read_only=bool(variables["read_only"]),
            keeps_readers=keeps_readers,
            may_commit_read_only=may_commit_read_only,
            own_branch_count=self._branch_monitor.own_branch_count,
            replica_commit_set=self._branch_monitor.committed_set,
            is_log_failed=self._is_disk_full() or log_number_error is not None,
            unsafe_settings=(
                *_list_unsafe_settings(variables, skips_fsync=skips_fsync),
                *(f"{FILTER_SETTING}={rule}" for rule in filter_rules),
                *([f"{DELAY_SETTING}={delay}"] if delay else []),
            ),
            skips_fsync=skips_fsync,
            is_applier_ordered=bool(variables["replica_preserve_commit_order"]),
            ack_count=ack_count,
            fallback_count=self._count_fallbacks(int(counters["source_no_times"])),
            allowed_replicas=allowed_replicas,
            connected_replicas=connected_replicas,
            replica_ports=_get_replica_ports(threads),
            connected_acker_count=acker_count,
            has_waiting_commits=commit_counters.has_waiting_commits,
            ack_wait_count=int(counters["source_tx_waits"]),
            ack_wait_seconds=int(counters["source_tx_wait_time"]) / 1e6,
            retains_logs=not variables["binlog_expire_logs_auto_purge"],
            are_logins_blocked=any(row["command"] == "Connect" for row in threads),
            are_acks_blocked=await self._stuck_read_detector.is_stuck(
                session, {row["id"] for row in threads if row["command"] == "Killed"}
            ),
            source_address=(
                format_address(channel["Source_Host"], channel["Source_Port"])
                if is_receiver_running
                else None
            ),
            is_source_connected=commit_counters.is_source_connected,
            received_position=commit_counters.received_position,
            heartbeat_count=commit_counters.heartbeat_count,
            is_acking=is_receiver_running
            and (counters["replica_status"] == "ON" or bool(variables["rpl_semi_sync_replica_enabled"])),
            is_applier_running=channel.get("Replica_SQL_Running") == "Yes",
            is_relay_log_damaged=is_replaceable(channel),
            replication_error=_get_replication_error(channel) or log_number_error,
            lag_seconds=lag_seconds,
            is_draining=is_draining(variables["init_connect"] or ""),
        )

    async def _kill_after_write_failure(self, session: Session, variables: Row) -> None:
        """The check follows the read of `variables`, so no commit after a failure can reopen the gate."""
        may_open_gate = bool(variables["offline_mode"] and not variables["read_only"])
        if failure := await self._write_failure_detector.find_failure(
            session, variables["log_bin_basename"], is_urgent=may_open_gate
        ):
            cause = f"a write of its binary log has failed: {failure}"
            self._kill_server(cause)
            raise EngineError(cause)

    def _measure_log_position(self, variables: Row) -> int:
        """Add the growth of the current binary log. The index is briefly missing during a rotation."""
        with contextlib.suppress(OSError, ValueError):
            number = _read_log_number(variables["log_bin_index"])
            size = os.path.getsize(f"{variables['log_bin_basename']}.{number:06}")
            self._log_position += size - self._log_size if number == self._log_number else size
            self._log_number, self._log_size = number, size
        return self._log_position

    async def _read_connected_replicas(self, session: Session, rows: list[Row]) -> frozenset[str]:
        """A foreign acker gets a name that no allow list contains."""
        threads = await self.thread_cache.read_threads(
            session, {row["id"] for row in rows if row["is_dump_thread"]}
        )
        return frozenset(
            get_replica_instance(self._context, thread.user) for thread in threads.members.values()
        ) | {f"{thread.user}@{thread.client_address}" for thread in threads.foreign_ackers.values()}

    async def _refresh_data_size(self) -> None:
        """Await only the first scan. With many tables or a busy disk, one exceeds the agent's timeouts."""

        async def scan_directory() -> None:
            self._data_size = await asyncio.to_thread(_measure_tablespaces, self._context.data_directory)

        if (previous := self._data_size_scan) is None or previous.done():
            self._data_size_scan = asyncio.create_task(scan_directory())
            if previous is None:
                await asyncio.shield(self._data_size_scan)

    def _get_instances(self, rows: list[Row]) -> frozenset[str]:
        return frozenset(get_replica_instance(self._context, row["user"]) for row in rows)

    def _is_disk_full(self) -> bool:
        try:
            directories = (
                self._context.data_directory,
                *load_layout(self._context.runtime_directory).directories,
            )
            return any(shutil.disk_usage(directory).free < MIN_FREE_BYTES for directory in directories)
        except OSError:
            return True

    def _count_fallbacks(self, no_times: int) -> int:
        """Keep the count monotonic, although FLUSH STATUS resets the server's counter."""
        self._fallback_count += (
            no_times - self._last_no_times if no_times >= self._last_no_times else no_times
        )
        self._last_no_times = no_times
        return self._fallback_count
