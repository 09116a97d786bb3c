"""Finds accounts that have a user name of ackctl, but are not ackctl's.

No privilege restricts the names in CREATE USER. Such an account is locked and not dropped, because the log
has its creation, and a later statement that names it would stop the applier of a server that lacks it.
"""

from ackctl.engines.mysql.accounts.privileges import AccountName
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    CLONE_USER,
    DBA_USER,
    IS_OWN_USER,
    IS_REPLICA_USER,
    MARKER_USER,
    SUPERUSER,
)
from ackctl.engines.mysql.connection.sessions import Session

_LOCAL_USERS = (ADMIN_USER, DBA_USER, MARKER_USER, SUPERUSER)
# The agent creates a replica's account locked, and unlocks it after its grants.
_QUERY = f"""
    SELECT user AS user, host AS host, account_locked = 'Y' AS is_locked FROM mysql.user AS account
    WHERE ({IS_OWN_USER} OR user IN {_LOCAL_USERS}) AND (
        host != IF(user IN {_LOCAL_USERS}, 'localhost', '%') AND (user, host) != ('{CLONE_USER}', 'localhost')
        OR {IS_REPLICA_USER} AND account_locked = 'N' AND NOT EXISTS (
            SELECT 1 FROM mysql.global_grants WHERE (user, host, priv)
                = (account.user, account.host, 'CONNECTION_ADMIN')))
    ORDER BY user, host
"""


async def read_look_alikes(session: Session) -> dict[AccountName, bool]:
    """Return whether each is locked."""
    return {
        AccountName(row["user"], row["host"]): bool(row["is_locked"]) for row in await session.execute(_QUERY)
    }
