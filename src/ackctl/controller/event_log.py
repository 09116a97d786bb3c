"""The event log: one store key for each transaction's events, ordered by the transaction's revision."""

import itertools
import secrets
import time
from collections.abc import Iterator, Sequence

import msgspec

from ackctl.api.types import Event
from ackctl.controller.schema import EVENT_PREFIX, NewEvent, StoredEvents, create_put
from ackctl.store.interface import Entry, Put

MAX_BATCH_SIZE = 1000
"""An event's sequence is its revision times this value, plus its index in the batch."""

_DECODER = msgspec.json.Decoder(StoredEvents)


def create_event_put(cluster: str | None, actor: str, events: Sequence[NewEvent]) -> Put:
    batch = StoredEvents(time=time.time(), actor=actor, events=tuple(events[-MAX_BATCH_SIZE:]))
    return create_put(f"{EVENT_PREFIX}{cluster or ''}/{secrets.token_hex(8)}", batch)


def _get_cluster(key: str) -> str | None:
    return key.split("/")[1] or None


def _decode_events(entry: Entry) -> list[Event]:
    batch = _DECODER.decode(entry.value)
    return [
        Event(
            sequence=entry.revision * MAX_BATCH_SIZE + index,
            time=batch.time,
            cluster=_get_cluster(entry.key),
            kind=event.kind,
            message=event.message,
            actor=batch.actor,
            details=event.details,
        )
        for index, event in enumerate(batch.events)
    ]


class EventLog:
    """A copy of the log. Entries stay encoded until a client reads them."""

    def __init__(self) -> None:
        self._entries: dict[str, Entry] = {}

    def add_entry(self, entry: Entry) -> None:
        """The caller adds entries in the order of their revisions."""
        self._entries[entry.key] = entry

    def remove_entry(self, key: str) -> None:
        self._entries.pop(key, None)

    def clear_entries(self) -> None:
        self._entries.clear()

    def get_excess_keys(self, max_batch_count: int) -> list[str]:
        return list(itertools.islice(self._entries, max(0, len(self._entries) - max_batch_count)))

    def read_events(self, cluster: str | None, after: int | None, limit: int) -> list[Event]:
        """Return the first `limit` events after the sequence `after`, or the last ones if it is None."""
        entries = self._iterate_backward(cluster, (after or 0) // MAX_BATCH_SIZE)
        if after is None:
            newest_first = (event for entry in entries for event in reversed(_decode_events(entry)))
            return list(itertools.islice(newest_first, limit))[::-1]
        oldest_first = (event for entry in reversed(list(entries)) for event in _decode_events(entry))
        return list(itertools.islice((event for event in oldest_first if event.sequence > after), limit))

    def _iterate_backward(self, cluster: str | None, min_revision: int) -> Iterator[Entry]:
        prefix = f"{EVENT_PREFIX}{cluster}/" if cluster else EVENT_PREFIX
        for entry in reversed(self._entries.values()):
            if entry.revision < min_revision:
                return
            if entry.key.startswith(prefix):
                yield entry
