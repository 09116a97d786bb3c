"""The Store implementation for etcd."""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, Mapping, Sequence
from typing import NoReturn

import structlog

from ackctl.store.etcd.gateway import (
    Body,
    Gateway,
    LeaderChangedError,
    MemberError,
    ResponseTooLargeError,
    cancel_tasks,
)
from ackctl.store.etcd.messages import (
    Event,
    KeepAliveResponse,
    KeyValue,
    LeaseResponse,
    RangeResponse,
    Response,
    TransactionResponse,
    WatchResponse,
)
from ackctl.store.interface import (
    Changes,
    Delete,
    Entry,
    LeaseExpiredError,
    Put,
    Snapshot,
    Store,
    StoreError,
    get_key_ranges,
    get_prefix_end,
    validate_transaction,
)
from ackctl.store.settings import StoreSettings

FIRST_PAGE_SIZE = 512
MAX_PAGE_SIZE = 8192
TARGET_PAGE_BYTES = 2 * 1024**2
"""For each page etcd 3.4 visits every remaining key of the range, so small pages take quadratic time."""
WATCH_RETRY_DELAY_SECONDS = 0.2
WATCH_PROBE_INTERVAL_SECONDS = 1.0
MIN_RETAINED_BYTES = 16 * 1024**2
MIN_RETAINED_SECONDS = 30.0
"""A compaction keeps at least this much history, for paged reads and for watches that lag."""

logger = structlog.get_logger()


class EtcdStore(Store):
    def __init__(self, settings: StoreSettings) -> None:
        self._gateway = Gateway(settings)
        self._namespace = settings.namespace.encode()
        self._watched_revision = self._marked_revision = 0
        self._marked_at = time.monotonic()
        self._bytes_since_mark = 0

    async def read_key(self, key: str) -> Entry | None:
        response = await self._gateway.send_request("kv/range", {"key": self._encode_key(key)}, RangeResponse)
        return self._convert_entry(response.kvs[0]) if response.kvs else None

    async def read_prefix(
        self, prefix: str, *, start_key: str = "", limit: int | None = None, reverse: bool = False
    ) -> Snapshot:
        body = {**self._encode_range(prefix, start_key), "sort_order": "DESCEND" if reverse else "NONE"}
        return await self._read_pages(body, limit=limit)

    async def compare_and_swap(
        self, expected_revisions: Mapping[str, int], writes: Sequence[Put | Delete]
    ) -> int | None:
        validate_transaction(expected_revisions, writes)
        body = {
            "compare": [
                {"key": self._encode_key(key), "target": "MOD", "mod_revision": revision}
                for key, revision in expected_revisions.items()
            ],
            "success": [self._encode_write(write) for write in writes],
        }
        # Repeating a transaction that committed would report its own write as a conflict.
        response = await self._gateway.send_request("kv/txn", body, TransactionResponse, is_repeatable=False)
        return response.header.revision if response.succeeded else None

    async def watch_prefix(
        self, prefix: str, *, omitted_prefixes: Sequence[str] = ()
    ) -> AsyncGenerator[Snapshot | Changes]:
        # A restore restarts every member and so ends the stream. Revisions from before it are
        # meaningless afterwards, so a watch never resumes: it always starts from a new snapshot.
        while not self._gateway.is_closed:
            url = self._gateway.current_url
            try:
                snapshot = await self._read_snapshot(prefix, omitted_prefixes)
                url = self._gateway.current_url
                yield snapshot
                async with contextlib.aclosing(
                    self._stream_changes(url, prefix, snapshot.revision)
                ) as stream:
                    async for changes in stream:
                        yield changes
            except (MemberError, StoreError) as error:
                logger.warning("store watch failed", prefix=prefix, error=str(error))
                self._gateway.skip_member(url)
            await asyncio.sleep(WATCH_RETRY_DELAY_SECONDS)

    async def grant_lease(self, ttl_seconds: int) -> int:
        return (await self._gateway.send_request("lease/grant", {"TTL": ttl_seconds}, LeaseResponse)).lease_id

    async def renew_lease(self, lease_id: int) -> None:
        response = await self._gateway.send_request(
            "lease/keepalive", {"ID": str(lease_id)}, KeepAliveResponse
        )
        if response.result.ttl_seconds <= 0:
            raise LeaseExpiredError(f"lease_id={lease_id} has expired")

    async def revoke_lease(self, lease_id: int) -> None:
        with contextlib.suppress(LeaseExpiredError):
            await self._gateway.send_request("lease/revoke", {"ID": str(lease_id)}, LeaseResponse)

    async def compact_history(self) -> None:
        """etcd's own compaction counts revisions or time, and a revision can hold 512 KiB."""
        now = time.monotonic()
        if self._bytes_since_mark < MIN_RETAINED_BYTES or now < self._marked_at + MIN_RETAINED_SECONDS:
            return
        revision, self._marked_revision = self._marked_revision, self._watched_revision
        self._marked_at, self._bytes_since_mark = now, 0
        if revision and not await self._has_foreign_keys():
            await self._gateway.send_request("kv/compaction", {"revision": revision}, Response)

    async def close(self) -> None:
        await self._gateway.close()

    async def _has_foreign_keys(self) -> bool:
        """A compaction drops the history of every key. etcd refuses this read to a restricted account."""
        for start, end in get_key_ranges(b"", [self._namespace]) if self._namespace else ():
            body = {"key": start or b"\0", "range_end": end, "limit": 1, "keys_only": True}
            if (await self._gateway.send_request("kv/range", body, RangeResponse)).kvs:
                return True
        return False

    async def _read_snapshot(self, prefix: str, omitted_prefixes: Sequence[str]) -> Snapshot:
        entries: list[Entry] = []
        revision = 0
        for start, end in get_key_ranges(self._encode_key(prefix), map(self._encode_key, omitted_prefixes)):
            part = await self._read_pages({"key": start or b"\0", "range_end": end}, revision=revision)
            entries += part.entries
            revision = part.revision
        return Snapshot(tuple(entries), revision)

    async def _read_pages(self, key_range: Body, *, revision: int = 0, limit: int | None = None) -> Snapshot:
        body = dict(key_range)
        pairs: list[KeyValue] = []
        page_size = FIRST_PAGE_SIZE
        while True:
            # etcd reads limit=0 as unlimited, and revision=0 as the latest.
            body["limit"] = page_size if limit is None else max(1, min(page_size, limit - len(pairs)))
            body["revision"] = revision
            try:
                page = await self._gateway.send_request("kv/range", body, RangeResponse)
            except ResponseTooLargeError:
                if page_size == 1:
                    raise
                page_size //= 2
                continue
            pairs += page.kvs
            revision = revision or page.header.revision
            if not page.more or (limit is not None and len(pairs) >= limit):
                return Snapshot(tuple(map(self._convert_entry, pairs[:limit])), revision)
            is_descending = body.get("sort_order") == "DESCEND"
            body |= {"range_end": pairs[-1].key} if is_descending else {"key": pairs[-1].key + b"\0"}
            page_bytes = sum(len(pair.key) + len(pair.value) for pair in page.kvs)
            page_size = max(1, min(MAX_PAGE_SIZE, len(page.kvs) * TARGET_PAGE_BYTES // page_bytes))

    async def _stream_changes(self, url: str, prefix: str, revision: int) -> AsyncGenerator[Changes]:
        """Yield changes after revision. Return if etcd cancels the watch, as it does after compaction."""
        body = {
            "create_request": {**self._encode_range(prefix), "start_revision": revision + 1, "fragment": True}
        }
        events: list[Event] = []
        async with contextlib.aclosing(
            self._gateway.stream_responses(url, "watch", body, WatchResponse)
        ) as stream:
            while (responses := await self._receive_responses(url, stream, revision)) is not None:
                for response in responses:
                    if response.result.canceled:
                        return
                    events += response.result.events
                    self._bytes_since_mark += sum(len(event.kv.value) for event in response.result.events)
                    if events and not response.result.fragment:
                        changes = self._merge_events(events)
                        revision, events = changes.revision, []
                        self._watched_revision = revision
                        yield changes

    async def _receive_responses(
        self, url: str, stream: AsyncGenerator[list[WatchResponse]], revision: int
    ) -> list[WatchResponse] | None:
        """Probe the member while the stream is idle: a paused or partitioned one closes no connection."""
        receiver = asyncio.ensure_future(anext(stream, None))
        prober = asyncio.create_task(self._probe_revision(url, revision))
        try:
            await asyncio.wait([receiver, prober], return_when=asyncio.FIRST_COMPLETED)
            return receiver.result() if receiver.done() else prober.result()
        finally:
            await cancel_tasks([receiver, prober])

    async def _probe_revision(self, url: str, revision: int) -> NoReturn:
        """Raise MemberError once the member at `url` fails or has lost `revision`."""
        gateway = self._gateway
        while True:
            await asyncio.sleep(WATCH_PROBE_INTERVAL_SECONDS)
            with contextlib.suppress(LeaderChangedError):
                response = await gateway.send_member_request(url, "kv/range", gateway.probe, RangeResponse)
                if response.header.revision < revision:
                    raise MemberError(url, f"revision fell from {revision} to {response.header.revision}")

    def _merge_events(self, events: Sequence[Event]) -> Changes:
        latest_events = sorted(
            {event.kv.key: event for event in events}.values(), key=lambda event: event.kv.mod_revision
        )
        return Changes(
            tuple(self._convert_entry(event.kv) for event in latest_events if event.type == "PUT"),
            tuple(self._convert_entry(event.kv).key for event in latest_events if event.type == "DELETE"),
            events[-1].kv.mod_revision,
        )

    def _encode_key(self, key: str) -> bytes:
        return self._namespace + key.encode()

    def _encode_range(self, prefix: str, start_key: str = "") -> Body:
        return {
            "key": self._encode_key(max(prefix, start_key)) or b"\0",
            "range_end": get_prefix_end(self._encode_key(prefix)),
        }

    def _encode_write(self, write: Put | Delete) -> Body:
        key = self._encode_key(write.key)
        if isinstance(write, Delete):
            return {"request_delete_range": {"key": key}}
        return {"request_put": {"key": key, "value": write.value, "lease": str(write.lease_id or 0)}}

    def _convert_entry(self, pair: KeyValue) -> Entry:
        return Entry(pair.key.removeprefix(self._namespace).decode(), pair.value, pair.mod_revision)
