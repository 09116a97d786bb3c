"""`FallbackControl` for MySQL."""

import contextlib
from collections.abc import AsyncIterator, Callable, Sequence

from ackctl.engines.fallback_control import FallbackControl
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Session
from ackctl.engines.mysql.primary.gate import set_offline_mode
from ackctl.engines.mysql.replica.readers import ReaderDrain
from ackctl.engines.mysql.syscall_guard.watchdog import ACKER_COLUMNS, has_responsive_ackers

_POSITIONS_QUERY = """
    SELECT GROUP_CONCAT(CRC32(received_transaction_set)) AS received, @@global.gtid_executed AS applied
    FROM performance_schema.replication_connection_status
"""
_SERVING_REPLICA_QUERY = """
    SELECT @@global.read_only AND NOT @@global.rpl_semi_sync_source_enabled AND NOT @@global.offline_mode
"""


class MysqlFallbackControl(FallbackControl):
    def __init__(
        self, context: InstanceContext, secrets: Sequence[str], kill_server: Callable[[str], None]
    ) -> None:
        self._context = context
        self._secrets = secrets
        self._kill_server = kill_server
        self._reader_drain = ReaderDrain()
        self._ackers: tuple[int, int, str | None] = (0, 0, None)
        """The last values of `ACKER_COLUMNS`."""

    @contextlib.asynccontextmanager
    async def _open_session(self) -> AsyncIterator[Session]:
        with contextlib.closing(Connector(self._context, self._secrets)) as connector:
            yield await connector.open_session(ADMIN_USER)

    async def has_responsive_ackers(self, max_ack_age: float) -> bool:
        """The kernel alone confirms the known connections, so a slow server does not lose its lease."""
        if has_responsive_ackers(*self._ackers, max_ack_age):
            return True
        async with self._open_session() as session:
            (row,) = await session.execute(f"SELECT {ACKER_COLUMNS}")
        self._ackers = tuple(row.values())
        return has_responsive_ackers(*self._ackers, max_ack_age)

    async def read_replica_positions(self) -> tuple[str, str]:
        async with self._open_session() as session:
            (row,) = await session.execute(_POSITIONS_QUERY)
        return row["received"] or "", row["applied"]

    async def close_gate(self) -> bool:
        async with self._open_session() as session:
            was_open = not await session.read_value("SELECT @@global.offline_mode")
            await set_offline_mode(session, is_enabled=True)
        return was_open

    async def drain_readers(self) -> bool:
        async with self._open_session() as session:
            if is_serving := bool(await session.read_value(_SERVING_REPLICA_QUERY)):
                await self._reader_drain.set_draining(session, is_enabled=True)
        return is_serving

    def kill_server(self, cause: str) -> None:
        self._kill_server(cause)
