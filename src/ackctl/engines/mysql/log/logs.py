"""Lists and purges binary logs."""

import asyncio
import contextlib
import os
from pathlib import Path

from ackctl.engines.interface import EngineError, LogFile, LogInventory
from ackctl.engines.mysql.clients.locks import list_backup_lock_holders
from ackctl.engines.mysql.connection.credentials import IS_OWN_USER
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.server.dump_threads import IDLE_DUMP_STATE, IS_DUMP_THREAD
from ackctl.protocol.gtid import GtidSet


def _list_indexed_files(data_directory: Path, index_path: str) -> tuple[LogFile, ...]:
    """Read the index file, because SHOW BINARY LOGS opens every file under a lock that a rotation needs."""
    files = []
    with contextlib.suppress(FileNotFoundError):
        for line in (data_directory / index_path).read_text().splitlines():
            path = os.path.join(data_directory, line)
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(path)
                files.append(LogFile(path, status.st_size, status.st_mtime))
    return tuple(files)


async def read_inventory(session: Session, data_directory: Path) -> LogInventory:
    (row,) = await session.execute(
        "SELECT @@log_bin_index AS log_index, @@relay_log_index AS relay_index, "
        "@@binlog_expire_logs_seconds AS expiry"
    )
    relay_files = await asyncio.to_thread(_list_indexed_files, data_directory, row["relay_index"])
    return LogInventory(
        files=await asyncio.to_thread(_list_indexed_files, data_directory, row["log_index"]),
        expiry=row["expiry"] or None,
        relay_log_size=sum(file.size for file in relay_files),
        # An applier without a backlog leaves two files.
        backlog_size=sum(file.size for file in relay_files[2:]),
    )


async def read_previous_set(session: Session, file: LogFile) -> GtidSet:
    for event in await session.execute("SHOW BINLOG EVENTS IN %s LIMIT 2", os.path.basename(file.path)):
        if event["Event_type"] == "Previous_gtids":
            return GtidSet.parse(event["Info"])
    raise EngineError(f"{file.path} has no Previous_gtids event")


async def purge_relay_log(session: Session) -> None:
    """The applier purges only as it changes files, and skips that while a backup lock is held."""
    if not await list_backup_lock_holders(session):
        await session.execute("FLUSH LOCAL RELAY LOGS")


async def end_log_holders(session: Session, *, includes_backups: bool) -> int:
    """The server does not show which file a reader has open, so each one that is behind ends."""
    session_ids = await list_backup_lock_holders(session)
    if session_ids and not includes_backups:
        return 0
    session_ids = session_ids or await session.list_threads(
        f"{IS_DUMP_THREAD} AND NOT {IS_OWN_USER} AND NOT INSTR(COALESCE(state, ''), %s)", IDLE_DUMP_STATE
    )
    await session.kill_threads(session_ids)
    return len(session_ids)


async def purge_log(session: Session, first_retained_file: LogFile) -> None:
    await session.execute("PURGE BINARY LOGS TO %s", os.path.basename(first_retained_file.path))
