"""Drains the readers of a replica. offline_mode would end its backups too."""

import time

from ackctl.engines.mysql.clients.locks import list_explicit_lock_holders
from ackctl.engines.mysql.connection.sessions import Session

_REFUSAL = (
    "SET /* ackctl: draining */ @ackctl_draining = (SELECT 1 UNION SELECT 2 WHERE NOT EXISTS (SELECT 1 "
    "FROM information_schema.user_privileges WHERE privilege_type IN ('PROCESS', 'RELOAD')));"
)
"""As a prefix of init_connect, it fails for a reader. The server skips it for CONNECTION_ADMIN and SUPER."""

OPERATOR_USERS_QUERY = (
    "SELECT user FROM (SELECT user FROM mysql.user WHERE 'Y' IN (process_priv, reload_priv, super_priv) "
    "UNION SELECT user FROM mysql.global_grants WHERE priv = 'CONNECTION_ADMIN') AS operators"
)
"""Without the derived table, the server would run the UNION once for each session."""
_READERS_QUERY = f"""
    SELECT processlist_id AS id
    FROM performance_schema.threads
    WHERE connection_type IS NOT NULL AND processlist_user NOT IN ({OPERATOR_USERS_QUERY})
        AND thread_id NOT IN (
            SELECT thread_id FROM performance_schema.events_transactions_current
            WHERE state = 'ACTIVE' AND timer_wait / 1e12 > %s
                AND (autocommit = 'YES' OR isolation_level IN ('REPEATABLE READ', 'SERIALIZABLE')))
"""
"""Omits each session whose statement or snapshot is older than the parameter, in seconds."""


def is_draining(init_connect: str) -> bool:
    return init_connect.startswith(_REFUSAL)


def remove_refusal(init_connect: str) -> str:
    return init_connect.removeprefix(_REFUSAL)


class ReaderDrain:
    """Valid for one run of the server."""

    def __init__(self) -> None:
        self._started_at: float | None = None
        self._backup_session_ids: set[int] = set()
        """These have locked tables. mysqldump holds no lock between two databases."""

    async def set_draining(self, session: Session, *, is_enabled: bool) -> None:
        init_connect = await session.read_value("SELECT @@global.init_connect") or ""
        if is_draining(init_connect) != is_enabled:
            prefix = _REFUSAL if is_enabled else ""
            await session.execute("SET GLOBAL init_connect = %s", prefix + remove_refusal(init_connect))
        if not is_enabled:
            self._started_at, self._backup_session_ids = None, set()
            return
        self._started_at = self._started_at or time.monotonic()
        readers = await session.execute(_READERS_QUERY, time.monotonic() - self._started_at)
        self._backup_session_ids |= await list_explicit_lock_holders(session)
        await session.kill_threads({reader["id"] for reader in readers} - self._backup_session_ids)
