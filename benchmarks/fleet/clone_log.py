"""The clones of a resize, from the event log."""

import statistics
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from ackctl.api import types as api
from ackctl.api.client import Client

CLONE_END_KINDS = ("finish_provisioning", "fail_clone", "discard_instance")
WINDOW_COUNT = 10


class Clone(NamedTuple):
    started_at: float
    ended_at: float


def read_events(client: Client, kinds: tuple[str, ...], since: float) -> Iterator[api.Event]:
    """`since` is a Unix time."""
    cursor = 0
    while (
        response := client.call(api.EVENTS, api.EventsRequest(after=cursor, kinds=kinds, limit=10_000))
    ).events:
        yield from (event for event in response.events if event.time >= since)
        cursor = response.cursor


def read_clones(client: Client, since: float) -> Iterator[Clone]:
    """Yield the clones that started after the Unix time `since` and have ended."""
    start_times: dict[str, float] = {}
    for event in read_events(client, ("start_clone", *CLONE_END_KINDS), since):
        instance = event.details["member"][0] if "member" in event.details else event.details["instance"]
        if event.kind == "start_clone":
            start_times[instance] = event.time
        elif instance in start_times:
            yield Clone(start_times.pop(instance), event.time)


def describe_clones(clones: Sequence[Clone], budget: int) -> str:
    """Separate the two causes of a slow resize: long clones, and unused budget."""
    if not clones:
        return "none"
    durations = [clone.ended_at - clone.started_at for clone in clones]
    started_at = min(clone.started_at for clone in clones)
    duration = max(clone.ended_at for clone in clones) - started_at
    sample_times = (started_at + duration * (index + 0.5) / WINDOW_COUNT for index in range(WINDOW_COUNT))
    counts = [sum(clone.started_at <= time < clone.ended_at for clone in clones) for time in sample_times]
    return (
        f"{len(clones)}; mean {statistics.mean(durations):.1f} s, longest {max(durations):.0f} s; "
        f"{sum(durations) / duration / budget:.0%} of {budget} in use: {' '.join(map(str, counts))}"
    )
