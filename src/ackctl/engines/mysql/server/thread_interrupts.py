"""Ends the poll or sleep of one thread of mysqld with a signal."""

import asyncio
import contextlib
import ctypes
import re
import signal
from collections.abc import Iterator
from pathlib import Path

from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL

MAX_INTERRUPT_DURATION = 0.2
_LIBC = ctypes.CDLL(None)


def _can_interrupt(pid: int | None, thread_id: int | None) -> bool:
    """mysqld interrupts its own threads with SIGALRM, whose handler is empty."""
    if pid is None or thread_id is None or not hasattr(_LIBC, "tgkill"):
        return False
    try:
        match = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{pid}/task/{thread_id}/status").read_text())
    except OSError:
        return False
    return bool(match and int(match[1], 16) >> (signal.SIGALRM - 1) & 1)


async def interrupt_thread(pid: int | None, thread_id: int | None) -> None:
    """Repeat until cancelled."""
    if _can_interrupt(pid, thread_id):
        while True:
            await asyncio.sleep(POLL_INTERVAL)
            _LIBC.tgkill(pid, thread_id, signal.SIGALRM)


@contextlib.contextmanager
def interrupt_polls(server_pid: int | None, os_thread_id: int | None) -> Iterator[None]:
    """The thread sees a change only after its poll, whose timeout is 1 s."""
    interrupts = asyncio.create_task(interrupt_thread(server_pid, os_thread_id))
    try:
        yield
    finally:
        interrupts.cancel()
