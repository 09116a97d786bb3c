"""Ends the wait of a receiver that has found its disk full, once space is free again.

MySQL repeats the write only after 60 sleeps of 1 s. A signal ends one sleep. A KILL would drop bytes.
"""

import asyncio
import time

from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Session
from ackctl.engines.mysql.server.thread_interrupts import MAX_INTERRUPT_DURATION, interrupt_polls

SPACE_WAIT_STATE = "Waiting for disk space"
_WAITING_RECEIVER_QUERY = (
    "SELECT thread_os_id FROM performance_schema.threads "
    f"WHERE name = 'thread/sql/replica_io' AND processlist_state = '{SPACE_WAIT_STATE}'"
)


async def shorten_space_wait(session: Session, server_pid: int | None) -> None:
    """Return after `MAX_INTERRUPT_DURATION` at the latest. The next call ends the remaining sleeps."""
    deadline = time.monotonic() + MAX_INTERRUPT_DURATION
    with interrupt_polls(server_pid, await session.read_value(_WAITING_RECEIVER_QUERY)):
        while time.monotonic() < deadline and await session.read_value(_WAITING_RECEIVER_QUERY):
            await asyncio.sleep(POLL_INTERVAL)
