"""The write gate: offline_mode, and the end of the sessions that it spares."""

from ackctl.engines.mysql.connection.credentials import ADMIN_USER, MARKER_USER
from ackctl.engines.mysql.connection.sessions import Session

_COMMIT_STATES = (
    "Waiting for semi-sync ACK from replica",
    "Waiting for semi-sync ACK from slave",
    "waiting for handler commit",
)
_INTERNAL_USERS = ("system user", "unauthenticated user", "event_scheduler", "mysql.session")
_PRIVILEGED_USERS_QUERY = (
    "SELECT user FROM mysql.user GROUP BY user HAVING MIN(account_locked = 'N' AND (super_priv = 'Y' "
    "OR (user, host) IN (SELECT user, host FROM mysql.global_grants WHERE priv = 'CONNECTION_ADMIN')))"
)
"""The user names of which every account may pass the gate without a role."""


async def set_offline_mode(session: Session, *, is_enabled: bool) -> None:
    # Each assignment of ON kills the logins in progress, those of replicas too.
    if bool(await session.read_value("SELECT @@global.offline_mode")) != is_enabled:
        await session.execute("SET GLOBAL offline_mode = %s", int(is_enabled))


async def end_spared_sessions(session: Session) -> None:
    # offline_mode spares a session that had CONNECTION_ADMIN at its login, also after a REVOKE.
    await session.kill_threads(
        await session.list_threads(
            "command != 'Killed' AND user NOT IN %s "
            f"AND (state IN %s OR user NOT IN ({_PRIVILEGED_USERS_QUERY}))",
            (ADMIN_USER, MARKER_USER, *_INTERNAL_USERS),
            _COMMIT_STATES,
        )
    )
