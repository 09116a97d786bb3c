"""Heartbeat and barrier transactions."""

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.credentials import MARKER_USER
from ackctl.engines.mysql.sessions import Connector, Session
from ackctl.protocol.gtid import GtidSet

IDLE_SESSION_COUNT = 2
PRUNING_INTERVAL = 256
"""Every marker with this period also deletes the committed ones, so the table stays small."""

# The condition holds the marker back while an account statement has lifted super_read_only on a replica.
_INSERT_MARKER = (
    "INSERT INTO ackctl.markers (written_at) SELECT UTC_TIMESTAMP(6) FROM DUAL WHERE NOT @@global.read_only; "
    "SELECT ROW_COUNT()"
)


class MarkerWriter:
    def __init__(self, connector: Connector) -> None:
        self._connector = connector
        self._idle_sessions: list[Session] = []
        self._marker_count = 0

    async def open_sessions(self) -> None:
        """Log in ahead of time, since logins hang while a logged account statement waits for acks."""
        while len(self._idle_sessions) < IDLE_SESSION_COUNT:
            self._idle_sessions.append(await self._connector.open_session(MARKER_USER))

    async def write_marker(self) -> GtidSet:
        """With binlog_order_commits, gtid_executed after the commit has every earlier transaction."""
        session = self._idle_sessions.pop() if self._idle_sessions else None
        session = session or await self._connector.open_session(MARKER_USER)
        self._marker_count += 1
        try:
            await session.execute("BEGIN")
            if self._marker_count % PRUNING_INTERVAL == 0:
                await self._delete_old_markers(session)
            if not await session.read_value(_INSERT_MARKER):
                raise EngineError("cannot write a marker: read_only is ON")
            gtid_set = GtidSet.parse(await session.read_value("COMMIT; SELECT @@global.gtid_executed"))
        except BaseException:
            session.close()
            raise
        if len(self._idle_sessions) < IDLE_SESSION_COUNT:
            self._idle_sessions.append(session)
        else:
            session.close()
        return gtid_set

    @staticmethod
    async def _delete_old_markers(session: Session) -> None:
        """SKIP LOCKED passes over the rows of commits that wait for acks."""
        rows = await session.execute(
            "SELECT id FROM ackctl.markers ORDER BY id LIMIT %s FOR UPDATE SKIP LOCKED", 4 * PRUNING_INTERVAL
        )
        if rows:
            await session.execute(
                "DELETE FROM ackctl.markers WHERE id IN %s", tuple(row["id"] for row in rows)
            )
