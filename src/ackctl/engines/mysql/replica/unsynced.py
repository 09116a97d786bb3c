"""The settings of a replica that applies without fsyncs (journal/decisions/fast-catch-up.md)."""

import asyncio
import contextlib
import os
from pathlib import Path

from ackctl.config.mysql_options import DURABILITY_OPTIONS
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.configuration.files import get_default_options, get_user_options
from ackctl.engines.mysql.connection.sessions import Session, StatementError
from ackctl.engines.mysql.replica.replication import read_channel

UNSYNCED_OPTIONS = {"sync_binlog": "0", "innodb_flush_log_at_trx_commit": "2"}
"""Both logs still reach the kernel in order, so a crash of the process alone loses nothing."""
MAX_WORKER_COUNT = 1024
STOP_TIMEOUT = 2
"""MySQL's minimum, in seconds. The applier then still finishes its statement, and the agent restarts it."""


async def skip_fsync(session: Session) -> None:
    for name, value in UNSYNCED_OPTIONS.items():
        await session.execute(f"SET GLOBAL {name} = {value}")


async def restore_syncs(session: Session) -> None:
    """Return when every applied transaction is on disk."""
    for name in UNSYNCED_OPTIONS:
        await session.execute(f"SET GLOBAL {name} = {DURABILITY_OPTIONS[name]}")
    index_path = await session.read_value("FLUSH LOCAL ENGINE LOGS; SELECT @@global.log_bin_index")
    await asyncio.to_thread(_sync_binary_logs, Path(index_path))


def _sync_binary_logs(index_path: Path) -> None:
    for name in index_path.read_text().splitlines():
        with contextlib.suppress(FileNotFoundError), (index_path.parent / name).open("rb") as file:
            os.fdatasync(file.fileno())


async def try_stop_applier(session: Session) -> bool:
    """Return whether it has stopped. A backup prevents the stop, and after a timeout the stop continues."""
    user_timeout = await session.read_value("SELECT @@global.rpl_stop_replica_timeout")
    with contextlib.suppress(StatementError):
        await session.execute(
            f"SET GLOBAL rpl_stop_replica_timeout = {STOP_TIMEOUT}; STOP REPLICA SQL_THREAD"
        )
    await session.execute("SET GLOBAL rpl_stop_replica_timeout = %s", user_timeout)
    return not await _is_applier_running(session)


async def restore_stop_timeout(session: Session) -> None:
    """Complete an interrupted `try_stop_applier`."""
    if await session.read_value("SELECT @@global.rpl_stop_replica_timeout") == STOP_TIMEOUT:
        await session.execute("SET GLOBAL rpl_stop_replica_timeout = DEFAULT")


async def restore_commit_order(session: Session, context: InstanceContext) -> None:
    """An administrator can have switched the order off."""
    if await session.read_value("SELECT @@global.replica_preserve_commit_order"):
        return
    if (was_running := await _is_applier_running(session)) and not await try_stop_applier(session):
        return
    worker_count = int((get_default_options(context) | get_user_options(context))["replica_parallel_workers"])
    await session.execute(
        "SET GLOBAL replica_parallel_workers = %s, GLOBAL replica_preserve_commit_order = ON",
        # A start clamps the option to the server's range, which excludes 0 on 9.x. SET GLOBAL would fail.
        min(max(worker_count, 1), MAX_WORKER_COUNT),
    )
    if was_running:
        await session.execute("START REPLICA SQL_THREAD")


async def _is_applier_running(session: Session) -> bool:
    channel = await read_channel(session)
    return channel is not None and channel["Replica_SQL_Running"] == "Yes"
