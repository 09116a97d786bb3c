"""Group commit and semi-sync (MySQL's AFTER_SYNC): log, fsync, send, wait for acks, apply, reply."""

import asyncio
import contextlib
import logging
import math
import os
import signal
import time
from collections import deque
from collections.abc import Callable

from msgspec import Struct

from ackctl.protocol.gtid import GtidSet
from ackctl.sim import files
from ackctl.sim.records import Batch, encode_batch, take_rows
from ackctl.sim.replies import ReplyQueue, flush_queues
from ackctl.sim.resp import OK_REPLY, encode_error
from ackctl.sim.storage import Storage
from ackctl.sim.switches import Faults

MARKER_KEY = b"ackctl:marker"
MAX_GROUP_SIZE = 1024**2
"""A group is logged at once when its requests reach this size."""
MIN_LATENCY, BUCKETS_PER_DECADE = 1e-5, 25
"""The buckets of `commit_histogram`."""

logger = logging.getLogger(__name__)


Writers = list[tuple[ReplyQueue | None, bool]]
"""For each transaction its connection, None for a marker, and whether the reply names the GTID."""


class Group(Struct, gc=False):
    """A logged batch that waits for acks."""

    batch: Batch
    end_position: int
    opened_at: float
    logged_at: float
    lowest_ack_count: int
    writers: Writers
    completions: list[asyncio.Future[None]]
    failed_writes: list[tuple[Writers, bytes]]
    """Later groups that could not be logged, with their error reply. Replies keep the order of requests."""


class Committer:
    def __init__(self, storage: Storage, faults: Faults, incarnation: str, ack_timeout: float | None) -> None:
        self.ack_count: int | None = None
        self.ack_timeout = ack_timeout
        self.has_fallen_back = False
        self.fallback_count = 0
        self.ack_wait_count = 0
        self.ack_wait_seconds = 0.0
        self.commit_histogram: list[int] = []
        self.waiting_groups: deque[Group] = deque()
        self.send_record: Callable[[bytes], None] = lambda record: None
        self._storage = storage
        self._faults = faults
        self._incarnation = incarnation
        self._gtid_reply = b"+" + incarnation.encode() + b":%d %d\r\n"
        self._loop = asyncio.get_running_loop()
        self._next_number = 1
        self._committed_number = 0
        self._last_commit_descriptor: int | None = None
        self._opened_at = 0.0
        self._delay = self._delay_expires_at = 0.0
        self._keys: list[bytes] = []
        self._values: list[bytes] = []
        self._writers: Writers = []
        self._completions: list[asyncio.Future[None]] = []
        """Those of the group that a stalled disk keeps from being logged."""
        self._group_size = 0
        self._last_position = 0
        self._ack_positions: dict[str, int] = {}
        """As in MySQL, an ack still counts after its replica has disconnected."""
        self._fallback_timer: asyncio.TimerHandle | None = None
        self._delay_timer: asyncio.TimerHandle | None = None

    @property
    def effective_ack_count(self) -> int:
        return 0 if self.has_fallen_back else self.ack_count or 0

    @property
    def is_committing(self) -> bool:
        return bool(self._keys or self.waiting_groups)

    def set_delay(self, delay: float, lifetime: float) -> None:
        self._delay, self._delay_expires_at = delay, time.monotonic() + lifetime

    def get_delay(self) -> float:
        return self._delay if time.monotonic() < self._delay_expires_at else 0.0

    def submit_write(self, key: bytes, value: bytes, writer: ReplyQueue | None, names_gtid: bool) -> None:
        """Add a write to the group that is logged after this turn of the event loop, or after the delay."""
        if not self._keys:
            self._opened_at = time.monotonic()
            if delay := self.get_delay():
                self._delay_timer = self._loop.call_later(delay, self.flush_group)
            else:
                self._loop.call_soon(self.flush_group)
        self._keys.append(key)
        self._values.append(value)
        self._writers.append((writer, names_gtid))
        self._group_size += len(key) + len(value) + 16
        if self._group_size >= MAX_GROUP_SIZE:
            self.flush_group()

    async def write_marker(self) -> GtidSet:
        self.submit_write(MARKER_KEY, b"", None, False)
        await self._wait_for_flush()
        if self._storage.log.is_failed:
            raise OSError("cannot write the log")
        gtid_set = self._storage.log.held.get_set()
        await self.wait_for_commits()
        return gtid_set

    async def wait_for_commits(self) -> None:
        """Wait for the commits that have started."""
        await self._wait_for_flush()
        if self.waiting_groups:
            completion = self._loop.create_future()
            self.waiting_groups[-1].completions.append(completion)
            await completion

    async def _wait_for_flush(self) -> None:
        self.flush_group()
        if self._keys:
            self._completions.append(completion := self._loop.create_future())
            await completion

    def flush_group(self) -> None:
        """Log the pending writes. Those that queued behind a stalled disk can fill several groups."""
        if self._delay_timer:
            self._delay_timer.cancel()
            self._delay_timer = None
        while self._keys and not self._faults.stall_disk:
            _complete_futures(self._completions)
            keys, values, writers = self._keys, self._values, self._writers
            count = len(keys)
            if self._group_size >= MAX_GROUP_SIZE:
                count = len(take_rows(zip(keys, values, strict=True), MAX_GROUP_SIZE)[0])
            self._keys, self._values, self._writers = keys[count:], values[count:], writers[count:]
            if not self._keys:
                self._group_size = 0
            self._log_group(keys[:count], values[:count], writers[:count])

    def _log_group(self, keys: list[bytes], values: list[bytes], writers: Writers) -> None:
        batch = Batch(
            self._incarnation, self._next_number, len(keys), time.time(), time.monotonic(), keys, values
        )
        record = encode_batch(batch)
        self._store_last_commit()
        try:
            self._storage.append_records(record, [batch], is_synced=True)
        except OSError as error:
            self._fail_writes(
                writers, encode_error(f"IOERR cannot write the log; nothing was written: {error}")
            )
            return
        if self._faults.crash_before_send:
            os.kill(os.getpid(), signal.SIGKILL)
        self._next_number += batch.count
        self._replicate_batch(batch, record, writers)

    def _store_last_commit(self) -> None:
        with contextlib.suppress(OSError):
            if self._last_commit_descriptor is None:
                path = self._storage.directory / files.LAST_COMMIT_FILE
                self._last_commit_descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
            content = files.LAST_COMMIT.pack(self._incarnation.encode(), self._committed_number)
            os.pwrite(self._last_commit_descriptor, content, 0)

    def commit_empty_transaction(self, origin: str, number: int) -> None:
        """Log a marker under the given GTID, unless the log holds that GTID."""
        self.flush_group()
        if not (self._faults.stall_disk or self._storage.log.held.contains_gtid(origin, number)):
            batch = Batch(origin, number, 1, time.time(), time.monotonic(), [MARKER_KEY], [b""])
            record = encode_batch(batch)
            self._storage.append_records(record, [batch], is_synced=True)
            self._replicate_batch(batch, record, [])

    def _replicate_batch(self, batch: Batch, record: bytes, writers: Writers) -> None:
        self._last_position = self._storage.log.end_position
        ack_count = self.effective_ack_count
        self.waiting_groups.append(
            Group(batch, self._last_position, self._opened_at, time.monotonic(), ack_count, writers, [], [])
        )
        self.send_record(record)
        if not ack_count:
            self._release_groups()
        elif self.ack_timeout is not None and self._fallback_timer is None:
            self._check_ack_timeout()

    def _fail_writes(self, writers: Writers, reply: bytes) -> None:
        if self.waiting_groups:
            self.waiting_groups[-1].failed_writes.append((writers, reply))
        else:
            _send_errors(writers, reply)

    def record_ack(self, instance: str, position: int) -> None:
        self._ack_positions[instance] = position
        if self.has_fallen_back:
            if self._get_acked_position(self.ack_count or 0) >= self._last_position:
                self.has_fallen_back = False
                self._update_ack_count()
        elif self.waiting_groups and position >= self.waiting_groups[0].end_position:
            self._release_groups()

    def is_ack_outstanding(self, instance: str) -> bool:
        """Return whether the oldest waiting commit lacks the ack of `instance`."""
        groups = self.waiting_groups
        return bool(groups) and self._ack_positions.get(instance, 0) < groups[0].end_position

    def _get_acked_position(self, ack_count: int) -> int:
        if not ack_count:
            return self._last_position
        positions = sorted(self._ack_positions.values())
        return positions[-ack_count] if len(positions) >= ack_count else 0

    def _release_groups(self) -> None:
        position = self._get_acked_position(self.effective_ack_count)
        groups, storage = self.waiting_groups, self._storage
        answered: dict[ReplyQueue, None] = {}
        while groups and groups[0].end_position <= position:
            group = groups.popleft()
            storage.table.apply_batch(group.batch)
            storage.applied_position = group.end_position
            if group.batch.origin == self._incarnation:
                self._committed_number = group.batch.first_number + group.batch.count - 1
            ack_count = group.lowest_ack_count
            if ack_count:
                self.ack_wait_count += 1
                self.ack_wait_seconds += time.monotonic() - group.logged_at
            self._record_latency(group)
            for number, (writer, names_gtid) in enumerate(group.writers, group.batch.first_number):
                if writer is not None:
                    writer.replies.append(self._gtid_reply % (number, ack_count) if names_gtid else OK_REPLY)
                    answered[writer] = None
            for failed_writers, error_reply in group.failed_writes:
                _send_errors(failed_writers, error_reply)
            _complete_futures(group.completions)
        flush_queues(answered)

    def _record_latency(self, group: Group) -> None:
        """Every transaction of a group gets the latency of the first one."""
        latency, histogram = max(time.monotonic() - group.opened_at, MIN_LATENCY), self.commit_histogram
        index = math.ceil(BUCKETS_PER_DECADE * math.log10(latency / MIN_LATENCY))
        histogram += [0] * (index + 1 - len(histogram))
        histogram[index] += len(group.writers)

    def abandon_writers(self, reply: bytes) -> None:
        """Answer every waiting client with `reply`. The transactions go on waiting."""
        self.flush_group()
        for group in self.waiting_groups:
            _send_errors(group.writers, reply)
            for failed_writers, error_reply in group.failed_writes:
                _send_errors(failed_writers, error_reply)
            group.writers, group.failed_writes = [], []
        _send_errors(self._writers, reply)
        self._writers = [(None, False)] * len(self._keys)

    def set_ack_count(self, ack_count: int | None) -> None:
        """Waiting commits use the new count, and a fallback ends. None releases them as successes."""
        self.flush_group()
        if ack_count is None and self.effective_ack_count:
            self.fallback_count += 1
        self.ack_count, self.has_fallen_back = ack_count, False
        if ack_count is None:
            self._ack_positions.clear()
        self._update_ack_count()

    def _update_ack_count(self) -> None:
        self._storage.evidence.write_event("ack_count", self.effective_ack_count)
        for group in self.waiting_groups:
            group.lowest_ack_count = min(group.lowest_ack_count, self.effective_ack_count)
        self._release_groups()

    def set_ack_timeout(self, ack_timeout: float | None) -> None:
        self.ack_timeout = ack_timeout
        if self._fallback_timer is not None:
            self._fallback_timer.cancel()
        self._check_ack_timeout()

    def _check_ack_timeout(self) -> None:
        self._fallback_timer = None
        if self.ack_timeout is None or not self.waiting_groups:
            return
        remaining_time = self.waiting_groups[0].logged_at + self.ack_timeout - time.monotonic()
        if remaining_time > 0:
            self._fallback_timer = self._loop.call_later(remaining_time, self._check_ack_timeout)
            return
        logger.warning("no ack within ack_timeout=%s s; falling back to async", self.ack_timeout)
        self.has_fallen_back = True
        self.fallback_count += 1
        self._update_ack_count()


def _complete_futures(futures: list[asyncio.Future[None]]) -> None:
    while futures:
        if not (future := futures.pop(0)).done():
            future.set_result(None)


def _send_errors(writers: Writers, reply: bytes) -> None:
    for writer, _ in writers:
        if writer is not None:
            writer.replies.append(reply)
            writer.flush_replies()
