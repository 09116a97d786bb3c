"""Finds a data volume that is older than the binary log, after a crash of a server with several volumes.

InnoDB stores each GTID with its transaction, but a regular start adds the GTIDs of the log to them. The
server would then claim transactions whose rows it lacks. Two runs therefore precede that start:

1. A recovery with the log, which commits the prepared transactions and aborts before it adds any GTID.
2. A run without the log, which writes InnoDB's own GTIDs to a file.

InnoDB has no GTID for a transaction that the first run has completed, so that run's counts are kept.
Only a proven loss discards the copy, because one power loss can bring every member here.
"""

import contextlib
import os
import re
from collections import Counter
from enum import Enum
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ackctl.engines import log_volumes
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.formats.clone_files import RECIPIENT_MARKER_NAME
from ackctl.engines.mysql.formats.sql_tokens import split_tokens
from ackctl.engines.mysql.server.log_directories import has_separate_page_files
from ackctl.engines.mysql.server.log_search import read_events_after_gtid
from ackctl.engines.suspect_file import SuspectFile
from ackctl.protocol.gtid import GtidSet
from ackctl.transport.files import sync_directory, write_private_file

STATE_FILE_NAME = ".ackctl-gtid-check"
"""In the data directory, so that it describes the files beside it after any restore."""

_SCRIPT_NAME, _OUTPUT_NAME = "stored-gtids.sql", "stored-gtids"
_UNUSABLE_LOG_BASE = "/dev/null/binlog"
"""The server aborts when it cannot create its next log file, which directly follows the recovery."""
_RECOVERY_END_CODE = "[MY-010822]"
_RECOVERY_REPORT_PATTERN = re.compile(r"\[MY-013911\].* InnoDB engine\.(.*)")
_COMMON_ARGUMENTS = (
    "--skip-networking",
    f"--socket={_OUTPUT_NAME}.sock",
    "--innodb-buffer-pool-load-at-startup=OFF",
    "--innodb-buffer-pool-dump-at-shutdown=OFF",
    "--innodb-fast-shutdown=1",
    "--log-error-services=log_filter_internal;log_sink_internal",
)
"""No client or agent finds the socket, and the list of cached pages stays as the crash has left it."""
_EXAMINED_EVENT_COUNT = 3
_MAX_UNREADABLE_COUNT = 10
"""Each search that fails can read a whole log file."""
_XID_PATTERN = re.compile(r"/\* xid=\d+ \*/\Z")
_ACCOUNT_PATTERN = re.compile(
    r"(?i)(?:^|` ; )(?:GRANT|REVOKE|SET|(?:CREATE|ALTER|DROP|RENAME) (?:USER|ROLE))\b"
)
_KEYS_PATTERN = re.compile(r"(?i)\b(?:DIS|EN)ABLE KEYS\b")
"""Both kinds have an XID, but InnoDB stores no GTID for a statement that changes nothing."""
_PAGE_FILES_REASON = (
    "it has crashed with its redo log or undo files on another volume, which may have been rolled back"
)
"""A redo log that is newer than the data files skips changes of any page, which no GTID shows."""
_SKIPPED_REASON = "something else has started it after a crash, without the check of its volumes"
_UNDECIDED_REASON = (
    "InnoDB has no GTID for its last logged transactions, and nothing shows whether its data volume was "
    "rolled back: they are account statements or unreadable, or its recovery was interrupted"
)


class _Phase(Enum):
    RECOVERY = "recovery"
    READ = "read"
    COMPARISON = "comparison"


class _Kind(Enum):
    INTERNAL = "internal"
    XA = "xa"
    WITHOUT_GTID = "without_gtid"
    """InnoDB need not store its GTID, as for FLUSH or an empty transaction."""
    ACCOUNT = "account"
    """Without a stored GTID, it has either changed nothing or been lost."""
    UNREADABLE = "unreadable"
    """Its GTID has a tag, or the key of its log is on a key server."""


class _State(msgspec.Struct, frozen=True):
    phase: _Phase = _Phase.RECOVERY
    commit_count: int = 0
    """The internal transactions that the recovery has committed."""
    branch_count: int = 0
    """The XA branches that it has prepared or ended."""
    recovery_run_count: int = 0
    """Above 1, an interrupted run may have completed transactions that the counts lack."""
    stored_set: str = ""


def _add_recovery_counts(state: _State, error_log: str) -> _State:
    """A repeated recovery finds none of the transactions again."""
    report = " ".join(_RECOVERY_REPORT_PATTERN.findall(error_log))
    commits = re.findall(r"Successfully committed (\d+)[^.]* internal", report)
    branches = re.findall(r"\d+", " ".join(re.findall(r"Successfully ([^.]*) XA", report)))
    return replace(
        state,
        commit_count=max(state.commit_count, sum(map(int, commits))),
        branch_count=max(state.branch_count, sum(map(int, branches))),
    )


def _classify_transaction(events: list[Row]) -> _Kind:
    if not events:
        return _Kind.UNREADABLE
    texts = [event["Info"] for event in events if event["Event_type"] != "Transaction_payload"]
    first, second, *_ = (*texts, "", "")
    if first.startswith("XA START"):
        return _Kind.WITHOUT_GTID if second.startswith("XA END") else _Kind.XA
    if not first or (first.startswith("BEGIN") and second != "COMMIT"):
        return _Kind.INTERNAL
    statement = " ".join(split_tokens(first))
    if not _XID_PATTERN.search(first) or _KEYS_PATTERN.search(statement):
        return _Kind.WITHOUT_GTID
    return _Kind.ACCOUNT if _ACCOUNT_PATTERN.search(statement) else _Kind.INTERNAL


class StoredGtidCheck:
    def __init__(self, context: InstanceContext) -> None:
        self._context = context
        self._state_path = context.data_directory / STATE_FILE_NAME
        self._output_path = context.runtime_directory.absolute() / _OUTPUT_NAME
        self._kinds: dict[tuple[str, int], _Kind] = {}
        """A comparison that has exceeded the timeout of a connection continues with these."""

    def _load_state(self) -> _State | None:
        with contextlib.suppress(FileNotFoundError):
            return msgspec.json.decode(self._state_path.read_bytes(), type=_State)
        return None

    def _store_state(self, state: _State) -> None:
        write_private_file(self._state_path, msgspec.json.encode(state), is_durable=True)

    def _read_error_log(self) -> str:
        """Return "" unless the last run was the recovery."""
        with contextlib.suppress(FileNotFoundError):
            text = (self._context.runtime_directory / files.ERROR_LOG_NAME).read_text(errors="replace")
            return text if _UNUSABLE_LOG_BASE in text else ""
        return ""

    def _read_output(self) -> str | None:
        with contextlib.suppress(FileNotFoundError):
            stored_set, is_complete, _ = self._output_path.read_text().partition(".")
            return stored_set if is_complete else None
        return None

    def _get_index_path(self) -> Path:
        options = files.get_server_options(self._context)
        log_base = Path(files.get_log_paths(self._context)["log_bin"])
        return self._context.data_directory / options.get("log_bin_index", log_base.with_suffix(".index"))

    def _copy_index(self) -> Path:
        """The server looks for a relative entry of its index in the directory of `log_bin`."""
        log_base = self._context.data_directory.absolute() / files.get_log_paths(self._context)["log_bin"]
        names = self._get_index_path().read_text().splitlines()
        paths = (
            name if os.path.isabs(name) else log_base.with_name(os.path.basename(name)) for name in names
        )
        copy_path = self._output_path.with_suffix(".index")
        write_private_file(copy_path, "".join(f"{path}\n" for path in paths))
        return copy_path

    def _has_several_volumes(self) -> bool:
        log_base = log_volumes.load_layout(self._context.runtime_directory).log_base
        return os.path.isabs(log_base) or has_separate_page_files(self._context)

    def record_skipped_check(self, suspect_file: SuspectFile) -> None:
        """Something else has started the server after a crash, and that start has added the log's GTIDs."""
        if self._has_several_volumes():
            suspect_file.add_suspect(None, _SKIPPED_REASON, blocks_promotion=True, doubts_reporter=True)

    def begin_check(self, suspect_file: SuspectFile) -> None:
        """Call before the start that follows a crash. A server with one volume needs no check."""
        is_recipient = (self._context.data_directory / RECIPIENT_MARKER_NAME).exists()
        if is_recipient or not self._has_several_volumes() or self._load_state():
            return
        # Only a server that has never run has no index.
        if self._get_index_path().exists():
            if has_separate_page_files(self._context):
                suspect_file.add_suspect(
                    None, _PAGE_FILES_REASON, blocks_promotion=True, doubts_reporter=True
                )
            self._output_path.unlink(missing_ok=True)
            self._store_state(_State())

    def has_finished_run(self) -> bool:
        """Return whether the process that has exited was a run of this check, and has succeeded."""
        if (state := self._load_state()) and state.phase is _Phase.RECOVERY:
            return _RECOVERY_END_CODE in self._read_error_log()
        return state is not None and state.phase is _Phase.READ and self._read_output() is not None

    def is_run_pending(self) -> bool:
        return (state := self._load_state()) is not None and state.phase is not _Phase.COMPARISON

    def prepare_run(self) -> tuple[str, ...]:
        """Return the arguments of the next run, or none if the regular start is next."""
        if (state := self._load_state()) is None or state.phase is _Phase.COMPARISON:
            return ()
        if state.phase is _Phase.RECOVERY:
            phase = _Phase.READ if self.has_finished_run() else _Phase.RECOVERY
            run_count = state.recovery_run_count + (phase is _Phase.RECOVERY)
            state = _add_recovery_counts(state, self._read_error_log())
            self._store_state(replace(state, phase=phase, recovery_run_count=run_count))
            if phase is _Phase.RECOVERY:
                index_path = self._copy_index()
                return (
                    *_COMMON_ARGUMENTS,
                    f"--log-bin={_UNUSABLE_LOG_BASE}",
                    f"--log-bin-index={index_path}",
                )
        elif (stored_set := self._read_output()) is not None:
            self._store_state(replace(state, phase=_Phase.COMPARISON, stored_set=stored_set))
            return ()
        self._output_path.unlink(missing_ok=True)
        script_path = self._output_path.with_name(_SCRIPT_NAME)
        path_literal = str(self._output_path).replace("\\", "\\\\").replace("'", "''")
        write_private_file(
            script_path,
            "SET sql_mode = '', sql_select_limit = 1;\n"
            f"SELECT CONCAT(@@global.gtid_executed, '.') INTO DUMPFILE '{path_literal}';\nSHUTDOWN;\n",
        )
        return (
            *_COMMON_ARGUMENTS,
            "--skip-log-bin",
            f"--secure-file-priv={script_path.parent}",
            f"--init-file={script_path}",
        )

    async def compare_sets(self, session: Session, suspect_file: SuspectFile) -> None:
        """Call before the first status. Raise EngineError, and mark the files, if the data lacks a commit."""
        if (state := self._load_state()) is None:
            return
        if state.phase is not _Phase.COMPARISON:
            self.record_skipped_check(suspect_file)
        elif gtid := await self._find_unexplained_gtid(session, state):
            if self._kinds[gtid] in (_Kind.INTERNAL, _Kind.XA) and state.recovery_run_count <= 1:
                error = (
                    f"data_directory={self._context.data_directory} and its logs are from different moments: "
                    f"InnoDB lacks logged transactions such as {gtid[0]}:{gtid[1]}; "
                    "a volume was restored or replaced"
                )
                log_volumes.store_volume_error(self._context, error)
                raise EngineError(error)
            suspect_file.add_suspect(None, _UNDECIDED_REASON, blocks_promotion=True, doubts_reporter=True)
        self._kinds.clear()
        self._state_path.unlink()
        sync_directory(self._state_path.parent)

    async def _find_unexplained_gtid(self, session: Session, state: _State) -> tuple[str, int] | None:
        """Return a transaction that exceeds the recovery's counts, or else one that may have been lost."""
        (server,) = await session.execute(
            "SELECT @@global.gtid_executed AS gtids, @@log_bin_index AS index_path"
        )
        stored_set = GtidSet.parse(state.stored_set)
        # Transactions commit in the order of the log, so an earlier gap is one without a stored GTID.
        tail_set = GtidSet.from_intervals(
            (origin, first, last)
            for origin, first, last in (GtidSet.parse(server["gtids"]) - stored_set).iterate_intervals()
            if first > stored_set.get_last_number(origin)
        )
        if len(tail_set) <= state.commit_count:
            return None
        counts: Counter[_Kind] = Counter()
        undecided_gtid = None
        for gtid in tail_set.iterate_gtids():
            if gtid not in self._kinds:
                self._kinds[gtid] = await self._read_kind(session, Path(server["index_path"]), gtid)
            counts[self._kinds[gtid]] += 1
            if counts[_Kind.INTERNAL] > state.commit_count or counts[_Kind.XA] > state.branch_count:
                return gtid
            if self._kinds[gtid] in (_Kind.ACCOUNT, _Kind.UNREADABLE):
                undecided_gtid = gtid
            if counts[_Kind.UNREADABLE] > _MAX_UNREADABLE_COUNT:
                break
        return undecided_gtid

    async def _read_kind(self, session: Session, index_path: Path, gtid: tuple[str, int]) -> _Kind:
        events: list[Row] = []
        try:
            keyring_path = self._context.keyring_path
            events = await read_events_after_gtid(
                session, index_path, keyring_path, gtid, _EXAMINED_EVENT_COUNT
            )
        except (EngineError, ValueError):
            if not session.is_open:
                raise
        return _classify_transaction(events)
