"""Stores a rollout with its events."""

import time

from msgspec.structs import replace

from ackctl.controller.rollouts.schedule import find_deadline_problem
from ackctl.controller.rollouts.state import Rollout
from ackctl.controller.rollouts.status import create_rollout_events
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.event_log import MAX_EVENTS_PER_REVISION, create_event_batch
from ackctl.controller.state.schema import ROLLOUT_PREFIX, StoredRollout, create_put


def get_event_cursor(cache: StoreCache) -> int:
    """Return a sequence after every event that `cache` has, and before every later one."""
    return (cache.revision + 1) * MAX_EVENTS_PER_REVISION - 1


async def commit_rollout(cache: StoreCache, before: Rollout | None, after: Rollout, actor: str) -> bool:
    """Return False unless `before` is still the stored value."""
    stored, now = cache.rollouts.values.get(after.name), time.time()
    if (stored.rollout if stored else None) != before:
        return False
    after = replace(after, is_behind_schedule=find_deadline_problem(after, now) is not None)
    if after == before:
        return True
    key, events = ROLLOUT_PREFIX + after.name, create_rollout_events(before, after, now)
    return await cache.commit_transaction(
        {key: cache.rollouts.get_revision(after.name)},
        [create_put(key, StoredRollout(rollout=after))],
        create_event_batch(None, actor, events) if events else None,
    )
