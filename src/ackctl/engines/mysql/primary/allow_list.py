"""The allow list: one account per replica, which exists only while that replica is allowed."""

from collections.abc import Collection, Set

from ackctl.config.mysql_options import UNLIMITED_CONNECTIONS
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.accounts.password_rotation import add_second_password
from ackctl.engines.mysql.clients.locks import list_backup_lock_holders
from ackctl.engines.mysql.clients.logins import end_pending_logins
from ackctl.engines.mysql.connection.credentials import IS_OWN_USER, IS_REPLICA_USER, derive_password
from ackctl.engines.mysql.connection.password_hash import format_identification
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.primary.ack_receiver import disconnect_sessions
from ackctl.engines.mysql.server.dump_threads import (
    IS_DUMP_THREAD,
    DumpThread,
    ReplicaThreadCache,
    read_replica_threads,
)
from ackctl.engines.mysql.server.read_only import StatementWriter, open_local_writer

UNLOCKED_USERS_QUERY = f"SELECT user AS user FROM mysql.user WHERE {IS_REPLICA_USER} AND account_locked = 'N'"
"""A start locks every replica account."""
_ACCOUNT_QUERY = f"""
    SELECT user AS user, host AS host, account_locked = 'Y' AS is_locked
        FROM mysql.user WHERE {IS_REPLICA_USER}
"""


async def list_unlocked_users(session: Session) -> set[str]:
    return {row["user"] for row in await session.execute(UNLOCKED_USERS_QUERY)}


async def list_blocking_backups(
    session: Session, users: Set[str], thread_cache: ReplicaThreadCache
) -> set[int]:
    """Return the holders of the backup lock, unless allowing only `users` needs no account statement."""
    if not (session_ids := await list_backup_lock_holders(session)):
        return set()
    is_current = await list_unlocked_users(session) == users
    return set() if is_current and not await _read_foreign_ackers(session, thread_cache) else session_ids


async def _read_foreign_ackers(session: Session, thread_cache: ReplicaThreadCache) -> dict[int, DumpThread]:
    return (await read_replica_threads(session)).foreign_ackers | thread_cache.retained_ackers


async def update_accounts(session: Session, context: InstanceContext, users: Set[str]) -> bool:
    """Make `users` the only replica accounts, and return whether any changed. Running dumps stay."""
    rows = await session.execute(_ACCOUNT_QUERY)
    obsolete_rows = [row for row in rows if row["user"] not in users or row["is_locked"]]
    new_users = users - {row["user"] for row in rows if row not in obsolete_rows}
    if not obsolete_rows and not new_users:
        return False
    async with open_local_writer(session) as writer:
        await _drop_accounts(writer, obsolete_rows)
        if new_users:
            await _create_accounts(session, writer, context, new_users)
            await _unlock_accounts(writer, new_users)
    return True


async def _drop_accounts(writer: StatementWriter, rows: list[Row]) -> None:
    if rows:
        await writer.execute(
            f"DROP USER {', '.join(['%s@%s'] * len(rows))}",
            *(row[column] for row in rows for column in ("user", "host")),
        )


async def _create_accounts(
    session: Session, writer: StatementWriter, context: InstanceContext, users: Collection[str]
) -> None:
    names = ", ".join(["%s"] * len(users))
    accounts = ", ".join(f"%s {format_identification(derive_password(context, user))}" for user in users)
    await writer.execute(
        f"CREATE USER {accounts} REQUIRE SSL {UNLIMITED_CONNECTIONS} PASSWORD EXPIRE NEVER ACCOUNT LOCK",
        *users,
    )
    # A session of a dropped account with the same name would gain the privileges. A dump ends its session.
    stale_ids = await session.list_threads(f"user IN %s AND NOT {IS_DUMP_THREAD}", tuple(users))
    await session.kill_threads(stale_ids)
    for user in users:
        await add_second_password(writer, context, user)
    # CONNECTION_ADMIN lets a replica stay attached, and attach, while the gate is closed.
    await writer.execute(f"GRANT REPLICATION SLAVE, CONNECTION_ADMIN, SYSTEM_USER ON *.* TO {names}", *users)


async def create_locked_accounts(session: Session, context: InstanceContext, users: Set[str]) -> None:
    async with open_local_writer(session) as writer:
        await _drop_accounts(writer, await session.execute(_ACCOUNT_QUERY))
        await _create_accounts(session, writer, context, users)


async def unlock_accounts(session: Session, users: Collection[str]) -> None:
    async with open_local_writer(session) as writer:
        await _unlock_accounts(writer, users)


async def _unlock_accounts(writer: StatementWriter, users: Collection[str]) -> None:
    await writer.execute(f"ALTER USER {', '.join(['%s'] * len(users))} ACCOUNT UNLOCK", *users)


async def disconnect_other_replicas(
    session: Session, allowed_users: Collection[str], thread_cache: ReplicaThreadCache, server_pid: int | None
) -> None:
    """End the sessions of denied replica accounts, and those of foreign ackers."""
    foreign_ackers = await _read_foreign_ackers(session, thread_cache)
    if foreign_ackers and not await session.read_value("SELECT @@global.read_only"):
        # A receiver reconnects at once, and a session keeps the privileges that it had at its login.
        await _revoke_log_access(session, {thread.user for thread in foreign_ackers.values()})
    await end_pending_logins(session)
    denied_ids = await session.list_threads(f"{IS_REPLICA_USER} AND user NOT IN %s", ("", *allowed_users))
    await disconnect_sessions(session, denied_ids | foreign_ackers.keys(), server_pid)
    thread_cache.retained_ackers.clear()


async def disconnect_users(session: Session, users: Collection[str], server_pid: int | None) -> None:
    await disconnect_sessions(session, await session.list_threads("user IN %s", tuple(users)), server_pid)


async def _revoke_log_access(session: Session, users: Set[str]) -> None:
    """MySQL counts any reader's acks, so each reconnect would close the gate."""
    rows = await session.execute(
        "SELECT user AS user, host AS host FROM mysql.user "
        f"WHERE user IN %s AND repl_slave_priv = 'Y' AND NOT {IS_OWN_USER}",
        tuple(users),
    )
    for row in rows:
        await session.execute("REVOKE REPLICATION SLAVE ON *.* FROM %s@%s", row["user"], row["host"])
