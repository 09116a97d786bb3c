"""Drains the readers of a replica. offline_mode would end its backups too."""

import time

from ackctl.engines.mysql.clients.locks import IS_OPEN_TRANSACTION, list_explicit_lock_holders
from ackctl.engines.mysql.clients.operators import OPERATORS_QUERY, read_privileges
from ackctl.engines.mysql.connection.sessions import Session

UNLOCKED_BACKUP_TIMEOUT = 10.0
"""mysqldump holds no lock between two databases."""

_REFUSAL_PREFIX = "SET /* ackctl: draining */"
_READERS_QUERY = f"""
    SELECT processlist_id AS id, processlist_user AS user, processlist_host AS host
    FROM performance_schema.threads
    WHERE connection_type IS NOT NULL AND processlist_user IS NOT NULL
        AND thread_id NOT IN (
            SELECT thread_id FROM performance_schema.events_transactions_current
            WHERE {IS_OPEN_TRANSACTION} AND timer_wait / 1e12 > %s
                AND (autocommit = 'YES' OR isolation_level IN ('REPEATABLE READ', 'SERIALIZABLE')))
        AND thread_id NOT IN (
            SELECT thread_id FROM performance_schema.events_statements_current
            WHERE end_event_id IS NULL AND timer_wait / 1e12 > %s)
"""
"""Omits each session whose statement or snapshot is older than the parameter, in seconds."""


def is_draining(init_connect: str) -> bool:
    return init_connect.startswith(_REFUSAL_PREFIX)


def remove_refusal(init_connect: str) -> str:
    return init_connect.partition(";")[2] if is_draining(init_connect) else init_connect


async def _create_refusal(session: Session) -> str:
    """Return a statement that fails for a reader. The server skips init_connect for CONNECTION_ADMIN."""
    rows = await session.execute(
        f"SELECT HEX(CONCAT(user, '@', host)) AS account FROM ({OPERATORS_QUERY}) AS accounts ORDER BY 1"
    )
    accounts = ", ".join(f"'{row['account']}'" for row in rows)
    # That table shows a grant at once, but none of a role. It can show other accounts too.
    condition = (
        f"HEX(CURRENT_USER()) NOT IN ({accounts}) AND NOT EXISTS (SELECT 1 "
        "FROM information_schema.user_privileges WHERE privilege_type IN ('PROCESS', 'RELOAD') "
        "AND BINARY REPLACE(grantee, CHAR(39 USING ascii), '') = CURRENT_USER())"
    )
    return f"{_REFUSAL_PREFIX} @ackctl_draining = (SELECT 1 UNION SELECT 2 WHERE {condition});"


class ReaderDrain:
    """Valid for one run of the server."""

    def __init__(self) -> None:
        self._started_at: float | None = None
        self._lock_times: dict[int, float] = {}
        """By session ID: when it last held a table lock."""

    async def set_draining(self, session: Session, *, is_enabled: bool) -> None:
        init_connect = await session.read_value("SELECT @@global.init_connect") or ""
        refusal = await _create_refusal(session) if is_enabled else ""
        if (expected_value := refusal + remove_refusal(init_connect)) != init_connect:
            await session.execute("SET GLOBAL init_connect = %s", expected_value)
        if not is_enabled:
            self._started_at, self._lock_times = None, {}
            return
        self._started_at = self._started_at or time.monotonic()
        duration = time.monotonic() - self._started_at
        threads = await session.execute(_READERS_QUERY, duration, duration)
        privileges = await read_privileges(session, threads)
        readers = [row for row in threads if not privileges[row["user"], row["host"]].is_operator]
        now = time.monotonic()
        self._lock_times |= dict.fromkeys(await list_explicit_lock_holders(session), now)
        backup_ids = {
            key for key, locked_at in self._lock_times.items() if now - locked_at <= UNLOCKED_BACKUP_TIMEOUT
        }
        await session.kill_threads({reader["id"] for reader in readers} - backup_ids)
