"""Enables and disables the primary's wait for acks."""

import asyncio

from ackctl.config.mysql_options import DURABILITY_OPTIONS
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Session
from ackctl.engines.mysql.primary import ack_receiver
from ackctl.engines.mysql.server.manual_changes import ChangeTracker
from ackctl.engines.mysql.server.thread_interrupts import interrupt_polls

_MANUAL_CHANGE_QUERY = f"""
    SELECT UNIX_TIMESTAMP(MAX(set_time)) FROM performance_schema.variables_info
    WHERE set_user != '{ADMIN_USER}' AND variable_name IN ('rpl_semi_sync_source_wait_point',
        IF(@@global.rpl_semi_sync_source_wait_for_replica_count > 1,
            'rpl_semi_sync_source_wait_for_replica_count', ''))
"""
"""The plugin counts a fallback for every other change that releases a commit too early."""


def create_change_tracker(context: InstanceContext) -> ChangeTracker:
    return ChangeTracker(context.runtime_directory / "semi-sync-changes", _MANUAL_CHANGE_QUERY)


async def set_ack_count(session: Session, ack_count: int | None, server_pid: int | None) -> None:
    status, (plugin,) = await session.execute_batch(
        "SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_source_status'; "
        "SELECT @@global.rpl_semi_sync_source_enabled AS is_enabled"
    )
    if ack_count is None and status[0]["Value"] == "ON":
        await _require_no_x_protocol_commit(session)
    # After a fallback nothing waits, and only enabling the plugin again ends the fallback at once.
    if ack_count is None or (plugin["is_enabled"] and status[0]["Value"] != "ON"):
        await _disable_plugin(session, server_pid)
    if ack_count is not None:
        await session.execute(
            "SET GLOBAL rpl_semi_sync_source_timeout = %s; "
            "SET GLOBAL rpl_semi_sync_source_wait_for_replica_count = %s; "
            "SET GLOBAL rpl_semi_sync_source_enabled = ON",
            int(DURABILITY_OPTIONS["rpl_semi_sync_source_timeout"]),
            ack_count,
        )


async def _disable_plugin(session: Session, server_pid: int | None) -> None:
    """The statement blocks every login until the ack receiver leaves its poll, whose timeout is 1 s."""
    with interrupt_polls(server_pid, await ack_receiver.read_os_thread_id(session)):
        await session.execute("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
    # A released commit waits again if the plugin is enabled before its thread has run.
    while await session.list_threads("state LIKE %s", "Waiting for semi-sync ACK%"):
        await asyncio.sleep(POLL_INTERVAL)


async def _require_no_x_protocol_commit(session: Session) -> None:
    """Neither offline_mode nor KILL closes an X Protocol socket. Only an imported server can have one."""
    # information_schema.processlist omits an X Protocol session that has been killed.
    if session_count := await session.read_value(
        "SELECT COUNT(*) FROM performance_schema.threads "
        "WHERE name = 'thread/mysqlx/worker' AND processlist_info IS NOT NULL"
    ):
        raise EngineError(
            f"cannot disable semi-sync: {session_count} X Protocol sessions could get a success without "
            "acks; end mysqld with SIGKILL, and it restarts without the X plugin"
        )
