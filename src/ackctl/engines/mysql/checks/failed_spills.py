"""Keeps a failed write of a binary log cache file in `tmpdir` from changing the replicas' rows unnoticed.

MySQL fails only the statement, and would log the transaction with a hole (`cache_holes`). Its session is
therefore killed. If it has committed first, the primary gets a GTID that no replica can receive (rule 19).
"""

import asyncio
import contextlib
import signal
import uuid
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.checks.auto_increment_columns import LogOffset
from ackctl.engines.mysql.checks.renumbered_rows import MARK_UUID_PREFIX
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.formats.log_files import get_header_size
from ackctl.engines.mysql.log.cache_holes import scan_log
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.engines.page_cache import read_polled_file
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.files import write_private_file

FILE_NAME = "examined-write-errors"
MAX_EVENT_COUNT = 200_000
"""A status read examines no more events than this. The rest counts as damaged."""

_IS_LOGGING_ERROR = "error_number IN (1026, 1534)"
"""A failed write raises error 3 and then one of these. For a table map that is only the second."""
_IS_UNLISTED_ERROR = "error_number IS NULL"
"""This row counts error 3, which a transaction above max_binlog_cache_size does not raise."""
_GLOBAL_ERRORS = "performance_schema.events_errors_summary_global_by_error"
_THREAD_COUNT = """SELECT sum_error_raised FROM performance_schema.events_errors_summary_by_thread_by_error
    WHERE thread_id = thread.thread_id"""
_SERVER_QUERY = f"""
    SELECT @@log_bin_basename AS base_path, @@log_bin_index AS index_path,
        @@global.binlog_checksum != 'NONE' AS has_checksums,
        (SELECT SUM(sum_error_raised) FROM {_GLOBAL_ERRORS} WHERE {_IS_LOGGING_ERROR}) AS error_count,
        (SELECT sum_error_raised FROM {_GLOBAL_ERRORS} WHERE error_number = 1197) AS size_error_count,
        (SELECT sum_error_raised FROM {_GLOBAL_ERRORS} WHERE {_IS_UNLISTED_ERROR}) AS unlisted_error_count
"""
_FAILED_SESSIONS_QUERY = f"""
    SELECT processlist_id AS id FROM performance_schema.threads AS thread
    WHERE IF(({_THREAD_COUNT} AND error_number = 1026) OR ({_THREAD_COUNT} AND error_number = 1534),
            ({_THREAD_COUNT} AND {_IS_UNLISTED_ERROR}), 0)
        AND processlist_id != CONNECTION_ID() AND name NOT LIKE 'thread/sql/replica%'
        AND processlist_command NOT IN ('Daemon', 'Binlog Dump', 'Binlog Dump GTID')
"""
"""With IN, the server would read every error of every thread."""


class _Checkpoint(msgspec.Struct, frozen=True):
    """No transaction with one of the first `error_count` errors is left to examine or can still commit.

    A transaction with a later error begins at or after `position`.
    """

    incarnation: str
    error_count: int
    is_writable: bool
    position: LogOffset


class _ScanResult(NamedTuple):
    next_position: LogOffset
    suspect_position: LogOffset | None
    """The last transaction that may have a hole."""
    is_unreadable: bool


class _ErrorCounts(NamedTuple):
    logging_count: int
    size_count: int
    unlisted_count: int

    def has_only_size_errors_since(self, earlier: "_ErrorCounts") -> bool:
        """A transaction above max_binlog_cache_size raises error 1197, and can raise 1534 too."""
        return (
            self.unlisted_count == earlier.unlisted_count
            and self.logging_count - earlier.logging_count <= self.size_count - earlier.size_count
        )


def _get_error_counts(server: Row) -> _ErrorCounts:
    names = "error_count", "size_error_count", "unlisted_error_count"
    return _ErrorCounts(*(int(server[name] or 0) for name in names))


def _get_log_path(server: Row, log_number: int) -> Path:
    return Path(f"{server['base_path']}.{log_number:06}")


def _locate_log_end(server: Row) -> LogOffset:
    """Return the number and the size of the current file. The index is briefly missing in a rotation."""
    log_number = int(read_polled_file(Path(server["index_path"]), tail_size=32).rpartition(b".")[2])
    path = _get_log_path(server, log_number)
    return LogOffset(log_number, max(path.stat().st_size - get_header_size(path), 0))


class FailedSpillGuard:
    """Its file outlives the agent. Errors that precede the file, as before an adoption, are accepted."""

    def __init__(self, context: InstanceContext, process: ServerProcess) -> None:
        self._keyring_path = context.keyring_path
        self._path = context.runtime_directory / FILE_NAME
        self._process = process
        self._server: Row | None = None
        self._checkpoint: _Checkpoint | None = None
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._checkpoint = msgspec.json.decode(self._path.read_bytes(), type=_Checkpoint)

    async def examine_errors(self, session: Session, status: EngineStatus) -> bool:
        """Call after each read of `status`. Return True if a mark has outdated it."""
        server = self._server or (await session.execute(_SERVER_QUERY))[0]
        previous, earlier_counts, log_end = self._checkpoint, _get_error_counts(server), None
        # An error that the next query does not count follows this read, and so does its transaction.
        with contextlib.suppress(OSError, ValueError):
            log_end = _locate_log_end(server)
        self._server = server = (await session.execute(_SERVER_QUERY))[0]
        if log_end is None:
            return False
        counts = _get_error_counts(server)
        current = _Checkpoint(status.incarnation, counts.logging_count, not status.is_read_only, log_end)
        # An applier rolls the whole transaction back after an error.
        if (
            previous is None
            or previous.incarnation != current.incarnation
            or previous.error_count == current.error_count
            or not (previous.is_writable or current.is_writable)
            or status.source_address is not None
            or not counts.unlisted_count
            or (
                previous.error_count == earlier_counts.logging_count
                and counts.has_only_size_errors_since(earlier_counts)
            )
        ):
            self._store_checkpoint(current)
            return False
        session_ids = [row["id"] for row in await session.execute(_FAILED_SESSIONS_QUERY)]
        await session.kill_threads(session_ids)
        scan = await asyncio.to_thread(self._scan_logs, server, previous.position, log_end)
        if scan.suspect_position:
            origin = str(uuid.uuid5(uuid.UUID(status.incarnation), "{}:{}".format(*scan.suspect_position)))
            mark = f"{MARK_UUID_PREFIX}{origin[len(MARK_UUID_PREFIX) :]}:1"
            if not await session.read_value("SELECT GTID_SUBSET(%s, @@global.gtid_executed)", mark):
                await session.execute("SET GLOBAL gtid_purged = %s", f"+{mark}")
        elif scan.is_unreadable:
            # After a mark this waits for the next call, so that a status reports the mark first.
            self._process.send_signal(signal.SIGKILL)
            raise EngineError("a failed write has damaged the binary log, so mysqld was killed")
        # A killed session can still finish a commit.
        is_pending = bool(session_ids) or scan.is_unreadable
        self._store_checkpoint(
            replace(previous, is_writable=True, position=scan.next_position) if is_pending else current
        )
        return scan.suspect_position is not None

    def _scan_logs(self, server: Row, start: LogOffset, log_end: LogOffset) -> _ScanResult:
        suspect_position, remaining_count = None, MAX_EVENT_COUNT
        # A file can be purged, and its key can be on a key server.
        with contextlib.suppress(EngineError, OSError):
            while True:
                # A rotation creates the next file after the last write to this one.
                has_next_log = _get_log_path(server, start.log_number + 1).exists()
                scan = scan_log(
                    _get_log_path(server, start.log_number),
                    self._keyring_path,
                    start.offset,
                    has_checksums=bool(server["has_checksums"]),
                    max_event_count=remaining_count,
                )
                if not (remaining_count := remaining_count - scan.event_count):
                    break
                if scan.suspect_offsets:
                    suspect_position = LogOffset(start.log_number, max(scan.suspect_offsets))
                if scan.is_unreadable or not has_next_log:
                    next_position = LogOffset(start.log_number, scan.next_offset)
                    return _ScanResult(next_position, suspect_position, scan.is_unreadable)
                start = LogOffset(start.log_number + 1, 0)
        return _ScanResult(log_end, start, is_unreadable=False)

    def _store_checkpoint(self, checkpoint: _Checkpoint) -> None:
        previous, self._checkpoint = self._checkpoint, checkpoint
        if (
            previous is None
            or previous.position.log_number != checkpoint.position.log_number
            or replace(checkpoint, position=previous.position) != previous
        ):
            # A full disk must not fail a status read.
            with contextlib.suppress(OSError):
                write_private_file(self._path, msgspec.json.encode(checkpoint))
