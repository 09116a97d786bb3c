"""Deletion of old revisions, events and idempotency keys."""

import asyncio
import contextlib
import time

from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import EVENT_PREFIX, REQUEST_PREFIX, StoredRequest, decode_entry
from ackctl.store.interface import Delete, Store, StoreError, write_batches

IDEMPOTENCY_KEY_RETENTION = 24 * 3600.0
PRUNE_INTERVAL = 2.0
SCAN_PAGE_SIZE = 512


async def prune_periodically(cache: StoreCache, membership: Membership, settings: ControllerSettings) -> None:
    start_key = ""
    while True:
        await asyncio.sleep(PRUNE_INTERVAL)
        if not membership.is_owned(EVENT_PREFIX):
            continue
        with contextlib.suppress(StoreError):
            await cache.store.compact_history()
            if cache.events.is_complete:
                excess_keys = cache.events.get_excess_keys(
                    settings.max_event_batches, settings.max_event_bytes
                )
                await write_batches(cache.store, [Delete(key) for key in excess_keys])
            start_key = await delete_expired_requests(cache.store, start_key)


async def delete_expired_requests(store: Store, start_key: str) -> str:
    """Scan from `start_key` until a page has no expired key. Return the start key of the next scan."""
    expiry_time = time.time() - IDEMPOTENCY_KEY_RETENTION
    while True:
        page = (await store.read_prefix(REQUEST_PREFIX, start_key=start_key, limit=SCAN_PAGE_SIZE)).entries
        expired_keys = [entry.key for entry in page if decode_entry(entry, StoredRequest).time <= expiry_time]
        await write_batches(store, [Delete(key) for key in expired_keys])
        start_key = page[-1].key + "\0" if len(page) == SCAN_PAGE_SIZE else ""
        if not (expired_keys and start_key):
            return start_key
