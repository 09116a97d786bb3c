"""Ends the session that fills the tmpfs of the temporary tablespaces.

MySQL keeps a session's space until it disconnects, also after a failed statement. On a full volume the
agent could not read its status, because information_schema.processlist needs such a tablespace too.
"""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path

import structlog

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.configuration import temporary_tablespaces
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import SerialSession, Session

logger = structlog.get_logger()

RESERVED_SHARE = 0.2
"""The part of the volume that absorbs the growth between two checks."""
MIN_TABLESPACE_SIZE = 2 * 1024**2
"""Spares ordinary sessions on a volume that something else has filled."""
TRUNCATION_TIMEOUT = 0.2
POLL_INTERVAL = 0.01

# Neither query needs a temporary tablespace.
_OWNER_QUERY = "SELECT id AS id, path AS path FROM information_schema.innodb_session_temp_tablespaces"
_USER_QUERY = (
    "SELECT processlist_user FROM performance_schema.threads "
    "WHERE processlist_id = %s AND name IN ('thread/sql/one_connection', 'thread/sql/event_worker')"
)


def _find_excessive_file(context: InstanceContext) -> Path | None:
    """Return the largest session tablespace of a nearly full volume, if it is this instance's."""
    directory = temporary_tablespaces.find_directory(context)
    if directory is None or not directory.is_dir():
        return None
    usage = shutil.disk_usage(directory)
    if usage.free >= RESERVED_SHARE * usage.total:
        return None
    sizes = {}
    for path in directory.parent.glob(f"{temporary_tablespaces.DIRECTORY_PREFIX}*/**/temp_*.ibt"):
        with contextlib.suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    path = max(sizes, key=sizes.__getitem__, default=directory.parent)
    return path if path.is_relative_to(directory) and sizes[path] >= MIN_TABLESPACE_SIZE else None


async def free_temporary_space(session: Session, context: InstanceContext) -> None:
    """End at most one session. Each instance on the volume ends only its own."""
    if (path := _find_excessive_file(context)) is None:
        return
    owners = {Path(row["path"]).name: row["id"] for row in await session.execute(_OWNER_QUERY)}
    if await session.read_value(_USER_QUERY, owners.get(path.name)) in (None, ADMIN_USER):
        return
    logger.warning("temporary_space_freed", instance=context.instance, session_id=owners[path.name])
    await session.kill_threads([owners[path.name]])
    deadline = time.monotonic() + TRUNCATION_TIMEOUT
    while _find_excessive_file(context) == path and time.monotonic() < deadline:
        await asyncio.sleep(POLL_INTERVAL)


async def check_temporary_space(serial_session: SerialSession, context: InstanceContext) -> list[str]:
    async with serial_session.acquire() as session:
        await free_temporary_space(session, context)
    return []
