"""What the relays of a backup and of a restore share."""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Coroutine
from time import monotonic
from typing import Any, Generic, TypeVar

from ackctl.backup.chunks import StoredBlock
from ackctl.backup.errors import BackupError, ObjectNotFoundError, StorageError
from ackctl.engines.disk.client import DiskClient
from ackctl.protocol.grant import Grant, GrantHolder, Usage
from ackctl.relay import codec
from ackctl.relay.codec import Delta
from ackctl.relay.messages import RelaySettings, RelayStatus, RelayUpdate, StorageStatus
from ackctl.relay.pacing import TokenBucket
from ackctl.relay.page_codec import decode_block
from ackctl.relay.tls_offload import Offload, TlsOffloader
from ackctl.relay.worker_pool import WorkerPool

RETRY_DELAY = 1.0
BURST_DURATION = 0.05
MAX_SLEEP_DURATION = 0.1
"""A higher rate takes effect within this time."""

ValueT = TypeVar("ValueT")


def decode_delta(block: StoredBlock) -> Delta:
    delta = codec.decode_frame(block.frame)
    assert isinstance(delta, Delta)
    return delta


async def decode_stored_block(block: StoredBlock, workers: WorkerPool) -> memoryview:
    """`block` must have no spans."""
    content = workers.memory.allocate_buffer((delta := decode_delta(block)).block_size)
    await workers.run_job(decode_block, delta, content, [])
    return content


class RateLimiter:
    def __init__(self, get_rate: Callable[[], float]) -> None:
        self._get_rate = get_rate
        self._bucket = TokenBucket()

    async def acquire(self, size: int) -> None:
        """Return when the earlier sizes have had their time."""
        while True:
            rate = self._get_rate()
            if (token_count := self._bucket.refill_tokens(rate, rate * BURST_DURATION, monotonic())) >= 0:
                break
            await asyncio.sleep(min(-token_count / rate, MAX_SLEEP_DURATION))
        self._bucket.token_count -= size


class ObjectCache(Generic[ValueT]):
    """Keeps the results of the last `capacity` names, and reads each only once at a time."""

    def __init__(self, read_value: Callable[[str], Coroutine[Any, Any, ValueT]], capacity: int) -> None:
        self._read_value = read_value
        self._capacity = capacity
        self._tasks: OrderedDict[str, asyncio.Task[ValueT]] = OrderedDict()

    def get_value(self, name: str) -> asyncio.Task[ValueT]:
        self._tasks[name] = task = self._tasks.pop(name, None) or asyncio.create_task(self._read_value(name))
        if len(self._tasks) > self._capacity:
            self._tasks.popitem(last=False)
        return task


class StorageRelay:
    def __init__(self, settings: RelaySettings, disk: DiskClient, offload_tls: Offload) -> None:
        assert settings.storage is not None
        self._settings, self._storage, self._limits = settings, settings.storage, settings.limits
        self._disk = disk
        self._grants = GrantHolder(monotonic(), can_expire=settings.is_paced)
        self._workers = WorkerPool(lambda: self.get_grant().core_count)
        self._tls_offloader = TlsOffloader(offload_tls, lambda: self.get_grant().core_count)
        self._link_limiter = RateLimiter(self.get_max_rate)
        self._data_size = self._stored_size = 0
        self._status = StorageStatus()

    def get_grant(self) -> Grant:
        return self._grants.get_grant(monotonic())

    def get_max_rate(self) -> float:
        return self._limits.max_rate * self.get_grant().get_share(self._limits.max_rate)

    def apply_update(self, update: RelayUpdate) -> RelayStatus:
        if update.disk_socket is not None:
            self._disk.socket_path = update.disk_socket
        if update.grant:
            self._grants.renew_grant(update.grant, monotonic())
        self._limits = update.limits or self._limits
        return RelayStatus(
            offset=self._data_size,
            link_bytes=self._stored_size,
            max_rate=self._limits.max_rate,
            rate_limit=self.get_max_rate(),
            usage=Usage(
                cpu_seconds=self._workers.get_cpu_seconds() + self._tls_offloader.get_cpu_seconds(),
                disk_wait_seconds=self._disk.wait_seconds,
            ),
            storage=self._status,
        )

    async def run(self) -> None:
        self._repository = self._storage.open_repository()
        await self._transfer_data()

    async def _transfer_data(self) -> None:
        raise NotImplementedError

    async def close(self) -> None:
        return

    async def _repeat_request(self, send_request: Callable[[], Awaitable[ValueT]]) -> ValueT:
        """Wait for the end of an outage of the storage. The status has its error meanwhile."""
        while True:
            try:
                result = await send_request()
            except ObjectNotFoundError:
                raise
            except StorageError as error:
                self._status.blocker = str(error)
                await asyncio.sleep(RETRY_DELAY)
                # The credentials may have expired and been replaced.
                with contextlib.suppress(BackupError):
                    self._repository = self._storage.open_repository()
            else:
                self._status.blocker = None
                return result
