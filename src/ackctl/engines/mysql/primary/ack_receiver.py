"""The thread of a primary that reads the acks of all replicas, and the ways to end a session that it reads.

KILL CONNECTION marks a TLS connection as shut down. If the thread has then read only the header of an ack,
each further read fails while the payload stays buffered. It repeats that read and reads no other ack.
Disabling semi-sync is no repair, because the dump thread then frees the connection that is being read.
"""

import asyncio
import contextlib
import math
import signal
import struct
import time
from collections.abc import Callable, Set
from pathlib import Path

from asyncmy.constants import COMMAND

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Connector, Session
from ackctl.engines.mysql.server.dump_threads import ReplicaThreadCache, read_dump_threads
from ackctl.engines.mysql.server.thread_interrupts import (
    _LIBC,
    MAX_INTERRUPT_DURATION,
    _can_interrupt,
    interrupt_polls,
)
from ackctl.protocol.node.engine_status import EngineStatus

DUMP_EXIT_TIMEOUT = 0.5
"""A dump thread that outlasts this many seconds is blocked on a replica that neither reads nor acks."""
GATE_CLOSURE_DELAY = 0.1
"""The lease assumes that the gate closes within 0.25 s."""
STUCK_READ_TIMEOUT = 0.5
MIN_STUCK_SAMPLE_COUNT = 4
"""Two samples could enclose a pause of the whole server."""
PARTIAL_ACK_TIMEOUT = 0.2
MARKER_WRITE_TIMEOUT = 0.05
"""Seconds for which a stalled volume may delay an interrupt."""
MIN_REFRESH_INTERVAL = 3.0
"""Seconds between refreshes while commits progress. After each, a slow link can block the receiver again."""
IS_KILLED_DUMP_THREAD = "command = 'Killed' AND state = 'Waiting to finalize termination'"

_FROM_ACK_RECEIVER = "FROM performance_schema.threads WHERE name = 'thread/semisync/Ack_receiver'"
_IS_READING_QUERY = f"SELECT LEFT(processlist_state, 7) = 'Reading' {_FROM_ACK_RECEIVER}"
_FIRST_EVENT_REQUEST = struct.pack("<IHI", 4, 0, 0)
"""Position, flags and server ID. A dump begins with an ack of that position, here in no file."""


async def read_os_thread_id(session: Session) -> int | None:
    """Return None while semi-sync is disabled."""
    thread_id: int | None = await session.read_value(f"SELECT thread_os_id {_FROM_ACK_RECEIVER}")
    return thread_id


async def disconnect_sessions(
    session: Session, thread_ids: Set[int], server_pid: int | None, *, timeout: float = DUMP_EXIT_TIMEOUT
) -> None:
    """Close the sessions, of which any may be an acker's. None of them receives a later transaction.

    After KILL QUERY a dump thread unregisters from the ack receiver, and only then closes its connection.
    """
    if thread_ids and (os_thread_id := await read_os_thread_id(session)):
        threads = await read_dump_threads(session)
        acker_ids = thread_ids & {thread_id for thread_id, thread in threads.items() if thread.is_acking}
        await session.kill_threads(acker_ids, scope="QUERY")
        await session.kill_threads(thread_ids - acker_ids)
        with interrupt_polls(server_pid, os_thread_id):
            thread_ids = await session.wait_for_exit(acker_ids, timeout=timeout)
    await session.kill_threads(thread_ids)


async def disconnect_foreign_ackers(
    session: Session, thread_cache: ReplicaThreadCache, server_pid: int | None
) -> None:
    """Call before offline_mode is enabled, which ends their sessions as KILL CONNECTION does."""
    await disconnect_sessions(
        session, thread_cache.retain_foreign_ackers(), server_pid, timeout=GATE_CLOSURE_DELAY
    )


class PollInterrupter:
    """The ack receiver adds a new connection only after its poll, which lasts 1 s if no other acker sends."""

    def __init__(self) -> None:
        self._replica_ports: frozenset[int] = frozenset()
        self._applied_count: int | None = None
        """The applied count when the latest connection was first seen."""

    async def interrupt_outdated_poll(
        self, session: Session, status: EngineStatus, find_pid: Callable[[], int | None]
    ) -> None:
        """Interrupt it while commits wait and none has completed since a new connection appeared."""
        has_new_connection = not status.replica_ports <= self._replica_ports
        self._replica_ports = status.replica_ports
        if has_new_connection:
            self._applied_count = len(status.applied_set)
        elif status.has_waiting_commits and self._applied_count == len(status.applied_set):
            pid, thread_id = find_pid(), await read_os_thread_id(session)
            # A signal during a read could make the receiver ignore that acker.
            if _can_interrupt(pid, thread_id) and not await session.read_value(_IS_READING_QUERY):
                _LIBC.tgkill(pid, thread_id, signal.SIGALRM)


class PartialAckBreaker:
    """While the ack receiver waits for the rest of one replica's ack, it reads no other."""

    def __init__(self, connector: Connector, runtime_directory: Path) -> None:
        self._connector = connector
        self._marker_path = runtime_directory / "ack-read-interrupted"
        """It exists after the first interrupt, because a connection can end before its refresh."""
        self._has_ignored_acker = self._marker_path.exists()
        self._refresh_task: asyncio.Task[None] | None = None
        self._refresh_request: asyncio.Event | None = None
        """Exists while `_refresh_task` has logged in and waits."""
        self._refreshed_at = -math.inf
        self._progress: tuple[int, float] | None = None
        """The applied count at which commits wait, and since when."""
        self._interrupted_progress: tuple[int, float] | None = None

    async def interrupt_blocked_read(
        self, session: Session, status: EngineStatus, find_pid: Callable[[], int | None]
    ) -> None:
        """The receiver then ignores that replica until `_refresh_ackers`, so it needs a spare."""
        now, applied_count = time.monotonic(), len(status.applied_set)
        has_spare_acker = status.ack_count is not None and status.connected_acker_count > status.ack_count
        if status.ack_count is None:
            # Enabling semi-sync starts a receiver that polls every acker.
            self._has_ignored_acker = False
        if not status.has_waiting_commits:
            self._progress = None
        elif self._progress is None or self._progress[0] != applied_count:
            self._progress = (applied_count, now)
        is_stalled = self._progress is not None and now - self._progress[1] >= PARTIAL_ACK_TIMEOUT
        if (
            is_stalled
            and has_spare_acker
            # One attempt for each wait, because no signal ends the reads that `StuckReadDetector` reports.
            and self._progress != self._interrupted_progress
            and (self._refresh_request or not self._has_ignored_acker)
            and await session.read_value(_IS_READING_QUERY)
        ):
            self._interrupted_progress = self._progress
            with contextlib.suppress(OSError, TimeoutError):
                async with asyncio.timeout(MARKER_WRITE_TIMEOUT):
                    await asyncio.to_thread(self._marker_path.touch)
            deadline = time.monotonic() + MAX_INTERRUPT_DURATION
            try:
                with interrupt_polls(find_pid(), await read_os_thread_id(session)):
                    while time.monotonic() < deadline and await session.read_value(_IS_READING_QUERY):
                        await asyncio.sleep(POLL_INTERVAL)
            finally:
                self._has_ignored_acker = True
        elif is_stalled and self._refresh_request:
            self._refresh_request.set()
        if self._has_ignored_acker and (self._refresh_task is None or self._refresh_task.done()):
            # An account statement that waits for acks blocks the login.
            self._refresh_task = asyncio.create_task(self._refresh_ackers())

    async def _refresh_ackers(self) -> None:
        """The receiver polls every acker again when one connects or leaves. This one acks nothing."""
        try:
            with contextlib.closing(await self._connector.open_session(ADMIN_USER)) as session:
                await session.execute(
                    "SET @rpl_semi_sync_replica = 1, @source_binlog_checksum = @@global.binlog_checksum"
                )
                self._refresh_request = asyncio.Event()
                delay = max(0, self._refreshed_at + MIN_REFRESH_INTERVAL - time.monotonic())
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._refresh_request.wait(), delay)
                self._refresh_request, self._has_ignored_acker = None, False
                await session.send_command(COMMAND.COM_BINLOG_DUMP, _FIRST_EVENT_REQUEST)
                self._refreshed_at = time.monotonic()
        except EngineError:
            self._has_ignored_acker = True


class StuckReadDetector:
    """A killed dump thread exits as soon as the ack receiver has finished one round of reads."""

    def __init__(self) -> None:
        self._samples: dict[int, tuple[float, int]] = {}
        """By thread ID: the time of the first sample in which it waited for a read, and the sample count."""

    async def is_stuck(self, session: Session, killed_thread_ids: Set[int]) -> bool:
        now, previous_samples, self._samples = time.monotonic(), self._samples, {}
        if killed_thread_ids and await session.read_value(_IS_READING_QUERY):
            for thread_id in killed_thread_ids:
                started_at, sample_count = previous_samples.get(thread_id, (now, 0))
                self._samples[thread_id] = started_at, sample_count + 1
        return any(
            now - started_at >= STUCK_READ_TIMEOUT and sample_count >= MIN_STUCK_SAMPLE_COUNT
            for started_at, sample_count in self._samples.values()
        )
