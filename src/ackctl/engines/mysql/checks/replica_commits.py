"""Makes the guard of a serving replica check its commits, once that instance has seen an XA transaction."""

import asyncio
from pathlib import Path

from ackctl.engines.mysql.clients.xa import has_used_xa
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.syscall_guard.settings import COMMIT_CHECK_FILE_NAME

USE_FILE_NAME = "uses-xa"
"""It outlives the server, whose counters a restart resets."""

_ROLE_QUERY = """
    SELECT @@global.super_read_only AND NOT @@global.rpl_semi_sync_source_enabled AS is_replica,
        NOT @@global.read_only AS is_writable, NOT @@global.offline_mode AS is_gate_open
"""


class ReplicaCommitCheck:
    """Valid for one connection. The guard reads the request at each rotation of the binary log."""

    def __init__(self, runtime_directory: Path) -> None:
        self._use_path = runtime_directory / USE_FILE_NAME
        self._request_path = runtime_directory / COMMIT_CHECK_FILE_NAME
        self._uses_xa = self._use_path.exists()
        # An earlier agent may have stopped between its request and the rotation.
        self.is_enabled: bool | None = None if self._uses_xa else False
        self._lock = asyncio.Lock()

    async def follow_role(self, serial_session: SerialSession) -> list[str]:
        async with serial_session.acquire() as session:
            await self.reconcile_check(session)
        return []

    async def reconcile_check(self, session: Session, *, is_gate_opening: bool = False) -> None:
        async with self._lock:
            (role,) = await session.execute(_ROLE_QUERY)
            if role["is_replica"] and (role["is_gate_open"] or is_gate_opening):
                if not self._uses_xa and await has_used_xa(session):
                    self._use_path.touch()
                    self._uses_xa = True
                if self._uses_xa and not self.is_enabled:
                    await self._switch_check(session, is_enabled=True)
            # Behind the closed gate of a new primary, a waiting commit could block the rotation.
            elif role["is_writable"] and role["is_gate_open"] and self.is_enabled is not False:
                await self._switch_check(session, is_enabled=False)

    async def _switch_check(self, session: Session, *, is_enabled: bool) -> None:
        self.is_enabled = None
        if is_enabled:
            self._request_path.touch()
        else:
            self._request_path.unlink(missing_ok=True)
        await session.execute("FLUSH LOCAL BINARY LOGS")
        self.is_enabled = is_enabled
