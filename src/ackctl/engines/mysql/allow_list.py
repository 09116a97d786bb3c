"""The allow list: one account per replica, which is unlocked only while that replica is allowed."""

import asyncio
from collections.abc import Collection

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.credentials import derive_password
from ackctl.engines.mysql.options import REPLICA_USER_PREFIX
from ackctl.engines.mysql.sessions import POLL_INTERVAL, Session

LOGIN_TIMEOUT = 0.5
"""How long a login that began before an account was locked may take before it is killed."""

UNLOCKED_USERS_QUERY = (
    "SELECT user AS user FROM mysql.user "
    f"WHERE LEFT(user, {len(REPLICA_USER_PREFIX)}) = '{REPLICA_USER_PREFIX}' AND account_locked = 'N'"
)
IS_DUMP_THREAD = "command IN ('Binlog Dump', 'Binlog Dump GTID')"


async def list_unlocked_users(session: Session) -> set[str]:
    return {row["user"] for row in await session.execute(UNLOCKED_USERS_QUERY)}


async def update_accounts(
    session: Session, context: InstanceContext, *, to_lock: Collection[str], to_unlock: Collection[str]
) -> None:
    if to_lock:
        await session.execute(f"ALTER USER {', '.join(['%s'] * len(to_lock))} ACCOUNT LOCK", *to_lock)
    if to_unlock:
        users = ", ".join(["%s"] * len(to_unlock))
        definitions = ", ".join(["%s IDENTIFIED BY %s"] * len(to_unlock))
        credentials = [value for user in to_unlock for value in (user, derive_password(context, user))]
        await session.execute(
            f"CREATE USER IF NOT EXISTS {definitions} REQUIRE SSL ACCOUNT LOCK", *credentials
        )
        # CONNECTION_ADMIN lets a replica stay attached, and attach, while the gate is closed.
        await session.execute(f"GRANT REPLICATION SLAVE, CONNECTION_ADMIN ON *.* TO {users}", *to_unlock)
        await session.execute(f"ALTER USER {users} PASSWORD EXPIRE NEVER ACCOUNT UNLOCK", *to_unlock)


async def _end_pending_logins(session: Session) -> None:
    """A login copies its account before the handshake, so it can succeed after that account is locked."""
    is_pending = "user = 'unauthenticated user'"
    thread_ids = await session.list_threads(is_pending)
    deadline = asyncio.get_running_loop().time() + LOGIN_TIMEOUT
    while thread_ids and asyncio.get_running_loop().time() < deadline:
        await asyncio.sleep(POLL_INTERVAL)
        thread_ids &= await session.list_threads(is_pending)
    await session.kill_threads(thread_ids)


async def disconnect_other_replicas(session: Session, allowed_users: Collection[str]) -> None:
    """Kill the sessions of denied replica accounts, and the dump threads of all other accounts.

    KILL closes the socket before it returns, so the replica receives no later transaction. The thread
    itself can need another second to exit, until the ack receiver's poll times out.
    """
    await _end_pending_logins(session)
    await session.kill_threads(
        await session.list_threads(
            f"(user LIKE %s OR {IS_DUMP_THREAD}) AND user NOT IN %s",
            f"{REPLICA_USER_PREFIX}%",
            ("", *allowed_users),
        )
    )
