"""Heartbeat and barrier transactions. Each inserts a row and deletes it, so it changes no data."""

import contextlib
from pathlib import Path

from asyncmy.constants import ER

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.clients.locks import require_no_backup_lock
from ackctl.engines.mysql.configuration.files import MARKER_TABLE_STATEMENTS
from ackctl.engines.mysql.connection.credentials import MARKER_USER
from ackctl.engines.mysql.connection.sessions import (
    Connector,
    SerialSession,
    Session,
    StatementError,
)
from ackctl.engines.mysql.server.log_search import read_events_after_gtid
from ackctl.protocol.failover_marks import exclude_failover_marks
from ackctl.protocol.gtid import GtidSet

IDLE_SESSION_COUNT = 2

# The condition holds the marker back on a replica whose super_read_only is OFF.
_INSERT_MARKER = (
    "INSERT INTO ackctl.markers (written_at) SELECT UTC_TIMESTAMP(6) FROM DUAL "
    "WHERE %s OR NOT @@global.read_only; SELECT ROW_COUNT()"
)
_COMMIT_MARKER = (
    "DELETE FROM ackctl.markers WHERE id = LAST_INSERT_ID(); COMMIT; SELECT @@global.gtid_executed"
)
_MARKER_EVENT_TYPES = ["Query", "Table_map", "Write_rows", "Table_map", "Delete_rows", "Xid"]
_OPTIONAL_EVENT_TYPES = ("Rows_query", "Transaction_payload")


class MarkerWriter:
    def __init__(self, connector: Connector) -> None:
        self._connector = connector
        self._idle_sessions: list[Session] = []

    async def open_sessions(self) -> None:
        """Log in ahead of time, since logins hang while a logged account statement waits for acks."""
        while len(self._idle_sessions) < IDLE_SESSION_COUNT:
            self._idle_sessions.append(await self._connector.open_session(MARKER_USER))

    async def create_table(self, control: SerialSession) -> None:
        """Repair a DROP. The replicas need the table too, so a marker session logs it and waits for acks."""
        async with control.acquire() as session:
            await require_no_backup_lock(session)
            await session.execute(f"GRANT CREATE ON ackctl.* TO {MARKER_USER}@localhost")
        with contextlib.closing(await self._connector.open_session(MARKER_USER)) as session:
            await session.execute("; ".join(MARKER_TABLE_STATEMENTS))

    async def write_marker(self, *, passes_read_only: bool) -> GtidSet:
        """With binlog_order_commits, gtid_executed after the commit has every earlier transaction."""
        session = self._idle_sessions.pop() if self._idle_sessions else None
        session = session or await self._connector.open_session(MARKER_USER)
        try:
            await session.execute("BEGIN")
            if not await session.read_value(_INSERT_MARKER, passes_read_only):
                raise EngineError("cannot write a marker: read_only is ON")
            gtid_set = exclude_failover_marks(GtidSet.parse(await session.read_value(_COMMIT_MARKER)))
        except BaseException:
            session.close()
            raise
        if len(self._idle_sessions) < IDLE_SESSION_COUNT:
            self._idle_sessions.append(session)
        else:
            session.close()
        return gtid_set


async def are_markers(session: Session, gtid_set: GtidSet, keyring_path: Path) -> bool:
    index_path = Path(await session.read_value("SELECT @@log_bin_index"))
    for gtid in gtid_set.iterate_gtids():
        try:
            events = await read_events_after_gtid(
                session, index_path, keyring_path, gtid, 2 * len(_MARKER_EVENT_TYPES)
            )
        except StatementError as error:
            if error.code != ER.ERROR_WHEN_EXECUTING_COMMAND:
                raise
            # An event is damaged or exceeds max_allowed_packet, so a retry would fail too.
            return False
        events = [event for event in events if event["Event_type"] not in _OPTIONAL_EVENT_TYPES]
        if [event["Event_type"] for event in events[: len(_MARKER_EVENT_TYPES)]] != _MARKER_EVENT_TYPES:
            return False
        if not all(table_map["Info"].endswith(" (ackctl.markers)") for table_map in (events[1], events[3])):
            return False
    return True
