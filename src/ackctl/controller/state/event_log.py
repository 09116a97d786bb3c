"""The event log: one store key for each commit's events, ordered by revision and then by key."""

import bisect
import itertools
import math
import re
import secrets
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.api.types import Event
from ackctl.controller.state.schema import EVENT_PREFIX, NewEvent, StoredEvents, create_put, decode_entry
from ackctl.store.interface import Entry, Put

MAX_EVENTS_PER_REVISION = 1000
"""An event's sequence is its revision times this value, plus its index in the transaction."""


class EventBatch(NamedTuple):
    key: str
    value: StoredEvents


def create_event_batch(cluster: str | None, actor: str, events: Sequence[NewEvent]) -> EventBatch:
    value = StoredEvents(time=time.time(), actor=actor, events=tuple(events[-MAX_EVENTS_PER_REVISION:]))
    return EventBatch(f"{EVENT_PREFIX}{cluster or ''}/{secrets.token_hex(8)}", value)


def create_event_puts(batches: Iterable[EventBatch]) -> Iterator[Put]:
    """Number the events of one transaction in the order of their keys."""
    first_index = 0
    for key, value in sorted(batches):
        yield create_put(key, replace(value, first_index=first_index))
        first_index += len(value.events)


def get_entry_order(entry: Entry) -> tuple[int, str]:
    return entry.revision, entry.key


def _get_cluster(key: str) -> str | None:
    return key.split("/")[1] or None


def _decode_events(entry: Entry) -> list[Event]:
    batch = decode_entry(entry, StoredEvents)
    return [
        Event(
            sequence=entry.revision * MAX_EVENTS_PER_REVISION + index,
            time=batch.time,
            cluster=_get_cluster(entry.key),
            kind=event.kind,
            message=event.message,
            actor=batch.actor,
            details=event.details,
        )
        for index, event in enumerate(batch.events, batch.first_index)
    ]


class EventLog:
    """A copy of the log. Entries stay encoded until a client reads them."""

    def __init__(self) -> None:
        self.is_complete = False
        """Until the history is added, the copy has only the entries after `_history_revision`."""
        self._entries: dict[str, Entry] = {}
        self._history_revision = 0
        self._removed_keys: set[str] = set()

    def restart_after(self, revision: int) -> None:
        self.is_complete, self._history_revision = False, revision
        self._entries.clear()
        self._removed_keys.clear()

    def add_history(self, entries: Iterable[Entry]) -> None:
        """`entries` were read after `restart_after`. Newer ones, and removals, arrive through the watch."""
        history = {
            entry.key: entry
            for entry in sorted(entries, key=get_entry_order)
            if entry.revision <= self._history_revision and entry.key not in self._removed_keys
        }
        self.is_complete, self._entries = True, history | self._entries
        self._removed_keys.clear()

    def add_entry(self, entry: Entry) -> None:
        """The caller adds entries in the order of `get_entry_order`."""
        self._entries[entry.key] = entry

    def remove_entry(self, key: str) -> None:
        self._entries.pop(key, None)
        if not self.is_complete:
            self._removed_keys.add(key)

    def get_excess_keys(self, max_batch_count: int, max_bytes: int) -> list[str]:
        """Return the oldest keys beyond either limit. Events hold GTID sets, which promotions enlarge."""
        total_sizes = list(
            itertools.accumulate(len(entry.value) for entry in reversed(self._entries.values()))
        )
        retained_count = min(max_batch_count, bisect.bisect_right(total_sizes, max_bytes))
        return list(itertools.islice(self._entries, len(self._entries) - retained_count))

    def read_events(
        self,
        cluster: str | None,
        after: int | None,
        limit: int,
        *,
        before: int | None = None,
        kinds: Collection[str] = (),
        rollout: str | None = None,
    ) -> list[Event]:
        """Return the first `limit` events after the sequence `after`, or the last ones if it is None."""
        end = math.inf if before is None else before
        # Most entries are excluded without being decoded.
        kind_pattern = re.compile(f'"kind":"({"|".join(map(re.escape, kinds))})'.encode(errors="replace"))
        entries = (
            entry
            for entry in self._iterate_backward(cluster, (after or 0) // MAX_EVENTS_PER_REVISION)
            if entry.revision * MAX_EVENTS_PER_REVISION < end
            and (not kinds or kind_pattern.search(entry.value))
            and (rollout is None or rollout.encode() in entry.value)
        )

        def is_selected(event: Event) -> bool:
            return (
                (after or -1) < event.sequence < end
                and (not kinds or event.kind in kinds)
                and rollout in (None, event.details.get("rollout"))
            )

        if after is None:
            newest_first = (event for entry in entries for event in reversed(_decode_events(entry)))
            return list(itertools.islice(filter(is_selected, newest_first), limit))[::-1]
        oldest_first = (event for entry in reversed(list(entries)) for event in _decode_events(entry))
        return list(itertools.islice(filter(is_selected, oldest_first), limit))

    def _iterate_backward(self, cluster: str | None, min_revision: int) -> Iterator[Entry]:
        prefix = f"{EVENT_PREFIX}{cluster}/" if cluster else EVENT_PREFIX
        for entry in reversed(self._entries.values()):
            if entry.revision < min_revision:
                return
            if entry.key.startswith(prefix):
                yield entry
