"""Replaces a relay log that the applier cannot read, as after a power loss."""

import asyncio
import os
import shutil
from collections.abc import Awaitable, Callable
from pathlib import Path

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.log.export import list_log_files
from ackctl.engines.mysql.replica.replication import get_unapplied_set, read_channel, reset_channel
from ackctl.engines.mysql.replica.skipped_transactions import is_backlog_newest
from ackctl.protocol.gtid import GtidSet

COPY_DIRECTORY_NAME = ".ackctl-damaged-relay-logs"
_READ_FAILURE_ERROR = 13121
_INITIALIZATION_ERROR = 13124
"""The start has not found the file that the applier had reached. START REPLICA then fails with error 1872."""
_DAMAGE_MESSAGES = (
    "Binlog has bad magic number",
    "binlog truncated",
    "corrupted data in log event",
    "Event crc check failed",
    "Event too big",
    "Found invalid",
    "I/O error reading",
)
"""Damage before the applier's stored position has only a generic error code."""


def is_replaceable(channel: Row | None) -> bool:
    """Return whether the applier has failed to read the relay log, and has skipped no transaction.

    It silently skips the lost end of an older file. Applying that part later would overwrite newer rows.
    """
    if not channel or channel["Replica_SQL_Running"] != "No":
        return False
    error_code, message = channel["Last_SQL_Errno"], channel["Last_SQL_Error"]
    if error_code not in (_READ_FAILURE_ERROR, _INITIALIZATION_ERROR) and not message.startswith(
        _DAMAGE_MESSAGES
    ):
        return False
    return is_backlog_newest(channel)


def _link_files(base_path: Path, incarnation: str) -> None:
    directory = base_path.with_name(COPY_DIRECTORY_NAME) / incarnation
    directory.mkdir(parents=True, exist_ok=True)
    for path in list_log_files(base_path):
        (directory / path.name).unlink(missing_ok=True)
        os.link(path, directory / path.name)


async def discard_log(
    session: Session, base_path: Path, record_loss: Callable[[GtidSet], Awaitable[None]]
) -> None:
    incarnation = await session.read_value("STOP REPLICA; SELECT @@server_uuid")
    try:
        await asyncio.to_thread(_link_files, base_path, incarnation)
    except OSError as error:
        raise EngineError(f"cannot keep a copy of the damaged relay log {base_path}: {error}") from error
    await record_loss(get_unapplied_set(await read_channel(session)))
    await reset_channel(session)


async def delete_copies(base_path: Path) -> None:
    await asyncio.to_thread(shutil.rmtree, base_path.with_name(COPY_DIRECTORY_NAME), ignore_errors=True)
