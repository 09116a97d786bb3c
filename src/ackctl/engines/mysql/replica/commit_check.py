"""Exempts a primary from the guard's check of commits, with which every server starts.

The guard chooses for each file of the binary log, so a change needs a rotation.
"""

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.syscall_guard.settings import CHECKED_LOG_NAME, EXEMPTION_FILE_NAME


def _is_log_checked(context: InstanceContext) -> bool | None:
    """Return None for a server without the guard's hooks, whose link is missing or cannot be followed."""
    link = context.runtime_directory / CHECKED_LOG_NAME
    try:
        return link.exists() if link.is_symlink() else None
    except PermissionError:
        return None


async def enable_check(session: Session, context: InstanceContext) -> None:
    """Call before the server receives a transaction, which may be an XA PREPARE."""
    (context.runtime_directory / EXEMPTION_FILE_NAME).unlink(missing_ok=True)
    if _is_log_checked(context) is False:
        await session.execute("FLUSH LOCAL BINARY LOGS")


async def enable_check_on_replica(session: Session, context: InstanceContext) -> None:
    """Call before the gate opens, because an interrupted promotion can have disabled the check."""
    if await session.read_value(
        "SELECT @@global.super_read_only AND NOT @@global.rpl_semi_sync_source_enabled"
    ):
        await enable_check(session, context)


async def disable_check(session: Session, context: InstanceContext) -> None:
    """Call before the server becomes writable, after which a waiting commit could block the rotation."""
    if _is_log_checked(context) and await session.read_value("SELECT @@global.super_read_only"):
        (context.runtime_directory / EXEMPTION_FILE_NAME).touch()
        await session.execute("FLUSH LOCAL BINARY LOGS")
