"""The delay of flow control. The guard ends it if this module stops renewing its link."""

import asyncio
import os

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.syscall_guard.settings import COMMIT_DELAY_NAME

_VARIABLE = "binlog_group_commit_sync_delay"


async def set_delay(control: SerialSession, context: InstanceContext, delay: float) -> None:
    """A file operation can block on a stalled disk, so `control` is not held during one."""
    link = context.runtime_directory / COMMIT_DELAY_NAME
    if not await asyncio.to_thread(link.is_symlink):
        async with control.acquire() as session:
            user_delay = await session.read_value(f"SELECT @@global.{_VARIABLE}")
        await asyncio.to_thread(link.symlink_to, str(user_delay))
    await asyncio.to_thread(os.utime, link, follow_symlinks=False)
    user_delay = int(await asyncio.to_thread(os.readlink, link))
    async with control.acquire() as session:
        await session.execute(f"SET GLOBAL {_VARIABLE} = %s", max(round(delay * 1e6), user_delay))
    if not delay:
        await asyncio.to_thread(link.unlink, missing_ok=True)


async def remove_delay(session: Session, context: InstanceContext) -> None:
    """End the delay of an earlier connection or agent."""
    if (link := context.runtime_directory / COMMIT_DELAY_NAME).is_symlink():
        await session.execute(f"SET GLOBAL {_VARIABLE} = %s", int(os.readlink(link)))
        link.unlink()
