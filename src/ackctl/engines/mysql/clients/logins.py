"""Ends the logins that can still succeed with the former state of an account."""

import asyncio

from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Session

LOGIN_TIMEOUT = 0.5
"""How long a login that began before an account was changed may take before it is killed."""


async def end_pending_logins(session: Session) -> None:
    """A login copies its account before the handshake, so it can succeed after that account is locked."""
    is_pending = "user = 'unauthenticated user'"
    thread_ids = await session.list_threads(is_pending)
    deadline = asyncio.get_running_loop().time() + LOGIN_TIMEOUT
    while thread_ids and asyncio.get_running_loop().time() < deadline:
        await asyncio.sleep(POLL_INTERVAL)
        thread_ids &= await session.list_threads(is_pending)
    await session.kill_threads(thread_ids)
