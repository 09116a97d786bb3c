"""Deletion of old events and idempotency keys."""

import asyncio
import contextlib
import time

from ackctl.controller.cache import StoreCache
from ackctl.controller.membership import Membership
from ackctl.controller.schema import EVENT_PREFIX, REQUEST_PREFIX
from ackctl.store.interface import MAX_TRANSACTION_OPERATIONS, Delete, StoreError

IDEMPOTENCY_KEY_RETENTION = 24 * 3600.0
PRUNE_INTERVAL = 2.0


async def prune_periodically(cache: StoreCache, membership: Membership, max_event_batches: int) -> None:
    while True:
        await asyncio.sleep(PRUNE_INTERVAL)
        if not membership.is_owned(EVENT_PREFIX):
            continue
        keys = cache.events.get_excess_keys(max_event_batches)
        expiry_time = time.time() - IDEMPOTENCY_KEY_RETENTION
        for name, request in cache.requests.values.items():
            if request.time > expiry_time:
                break
            keys.append(REQUEST_PREFIX + name)
        with contextlib.suppress(StoreError):
            for start in range(0, len(keys), MAX_TRANSACTION_OPERATIONS):
                deletes = [Delete(key) for key in keys[start : start + MAX_TRANSACTION_OPERATIONS]]
                await cache.store.compare_and_swap({}, deletes)
