"""The Store implementation for SQLite.

Reads run on the event loop: in WAL mode they wait for no writer. Writes go to the writer process.
"""

import asyncio
import contextlib
import sqlite3
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Self

import structlog

from ackctl.store.interface import (
    Changes,
    Delete,
    Entry,
    LeaseExpiredError,
    Put,
    Snapshot,
    Store,
    StoreFullError,
    StoreUnavailableError,
    get_key_ranges,
    get_prefix_end,
    validate_transaction,
)
from ackctl.store.settings import StoreSettings
from ackctl.store.sqlite.notifications import Subscription, create_notification_directory
from ackctl.store.sqlite.schema import connect, read_position, run_transaction
from ackctl.store.sqlite.writer import GrantLease, RenewLease, Request, RevokeLease, Transact
from ackctl.store.sqlite.writer_process import WriterProcess

# Covers commits without a notification: a restore, or a writer killed between its commit and notifying.
POLL_INTERVAL_SECONDS = 0.5

logger = structlog.get_logger()


class SqliteStore(Store):
    def __init__(self, path: Path, timeout_seconds: float, writer: WriterProcess) -> None:
        self._path = path
        self._timeout_seconds = timeout_seconds
        self._writer = writer
        self._restart_lock = asyncio.Lock()
        self._is_closed = False
        self._connection = connect(path, timeout_seconds)
        self._next_commit = asyncio.Event()
        self._subscription = Subscription(create_notification_directory(path))
        asyncio.get_running_loop().add_reader(self._subscription.descriptor, self._wake_watches)

    @classmethod
    async def open(cls, settings: StoreSettings) -> Self:
        assert settings.path is not None
        path = Path(settings.path).resolve()
        timeout_seconds = settings.request_timeout_seconds
        return cls(path, timeout_seconds, await WriterProcess.start(path, timeout_seconds))

    async def read_key(self, key: str) -> Entry | None:
        with self._begin_read():
            row = self._connection.execute(
                "SELECT value, revision FROM entries WHERE key = ? AND value IS NOT NULL", (key.encode(),)
            ).fetchone()
        return Entry(key, *row) if row else None

    async def read_prefix(
        self, prefix: str, *, start_key: str = "", limit: int | None = None, reverse: bool = False
    ) -> Snapshot:
        with self._begin_read():
            key_range = (max(prefix, start_key).encode(), get_prefix_end(prefix.encode()))
            return self._select_snapshot([key_range], limit, reverse)

    async def compare_and_swap(
        self, expected_revisions: Mapping[str, int], writes: Sequence[Put | Delete]
    ) -> int | None:
        validate_transaction(expected_revisions, writes)
        puts = [write for write in writes if isinstance(write, Put)]
        deleted_keys = [write.key for write in writes if isinstance(write, Delete)]
        return await self._send_request(Transact(dict(expected_revisions), puts, deleted_keys))

    async def watch_prefix(
        self, prefix: str, *, omitted_prefixes: Sequence[str] = ()
    ) -> AsyncGenerator[Snapshot | Changes]:
        position = (0, 0)
        while not self._is_closed:
            next_commit = self._next_commit
            try:
                with self._begin_read():
                    update = self._select_update(prefix, omitted_prefixes, position)
                    position = read_position(self._connection)
            except StoreUnavailableError as error:
                logger.warning("store watch failed", prefix=prefix, error=str(error))
            else:
                if isinstance(update, Snapshot) or update.entries or update.deleted_keys:
                    yield update
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POLL_INTERVAL_SECONDS):
                    await next_commit.wait()

    async def grant_lease(self, ttl_seconds: int) -> int:
        lease_id = await self._send_request(GrantLease(ttl_seconds))
        assert lease_id is not None
        return lease_id

    async def renew_lease(self, lease_id: int) -> None:
        await self._send_request(RenewLease(lease_id))

    async def revoke_lease(self, lease_id: int) -> None:
        await self._send_request(RevokeLease(lease_id))

    async def compact_history(self) -> None:
        """Only the last value of a key is stored, and the writer drops old tombstones with each batch."""

    async def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        asyncio.get_running_loop().remove_reader(self._subscription.descriptor)
        self._subscription.close()
        async with self._restart_lock:
            await self._writer.stop()
        self._connection.close()

    def _wake_watches(self) -> None:
        self._subscription.drain_notifications()
        self._next_commit.set()
        self._next_commit = asyncio.Event()

    def _create_error(self, reason: object) -> StoreUnavailableError:
        return StoreUnavailableError(f"store at path={self._path} is unavailable: {reason}")

    @contextlib.contextmanager
    def _begin_read(self) -> Iterator[None]:
        try:
            with run_transaction(self._connection):
                yield
        except sqlite3.Error as error:
            raise self._create_error(error) from error

    def _select_snapshot(
        self, key_ranges: Sequence[tuple[bytes, bytes]], limit: int | None = None, reverse: bool = False
    ) -> Snapshot:
        """`limit` and `reverse` apply to each range."""
        query = (
            "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? AND value IS NOT NULL "
            f"ORDER BY key {'DESC' if reverse else 'ASC'} LIMIT {-1 if limit is None else limit:d}"
        )
        entries = tuple(
            Entry(key.decode(), value, revision)
            for key_range in key_ranges
            for key, value, revision in self._connection.execute(query, key_range)
        )
        return Snapshot(entries, read_position(self._connection)[0])

    def _select_update(
        self, prefix: str, omitted_prefixes: Sequence[str], position: tuple[int, int]
    ) -> Snapshot | Changes:
        execute = self._connection.execute
        if execute("SELECT 1 FROM revisions WHERE revision = ? AND token = ?", position).fetchone() is None:
            return self._select_snapshot(get_key_ranges(prefix.encode(), map(str.encode, omitted_prefixes)))
        rows = execute(
            "SELECT key, value, revision FROM entries INDEXED BY entries_by_revision "
            "WHERE revision > ? AND key >= ? AND key < ? ORDER BY revision",
            (position[0], prefix.encode(), get_prefix_end(prefix.encode())),
        ).fetchall()
        return Changes(
            tuple(Entry(key.decode(), value, revision) for key, value, revision in rows if value is not None),
            tuple(key.decode() for key, value, _ in rows if value is None),
            read_position(self._connection)[0],
        )

    async def _send_request(self, request: Request) -> int | None:
        try:
            async with asyncio.timeout(self._timeout_seconds):
                response = await (await self._ensure_writer()).send_request(request)
        except TimeoutError as error:
            raise self._create_error(f"no answer in {self._timeout_seconds} s") from error
        if response.is_full:
            raise StoreFullError(f"store at path={self._path} has no space: {response.error}")
        if response.error is not None:
            raise self._create_error(response.error)
        if response.expired_lease_id is not None:
            raise LeaseExpiredError(f"lease_id={response.expired_lease_id} has expired")
        return response.value

    async def _ensure_writer(self) -> WriterProcess:
        async with self._restart_lock:
            if self._is_closed:
                raise self._create_error("it is closed")
            if not self._writer.is_running:
                await self._writer.stop()
                self._writer = await WriterProcess.start(self._path, self._timeout_seconds)
            return self._writer
