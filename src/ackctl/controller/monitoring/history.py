"""The latency history of one cluster, in the memory of each controller that has owned it."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from ackctl.api.types import OUTAGE_STATES, HistoryPoint
from ackctl.controller.monitoring.writes import get_write_state
from ackctl.protocol.commit_statistics import get_bucket_bound, get_bucket_index
from ackctl.protocol.view import ClusterView


class Resolution(NamedTuple):
    interval: int
    duration: int


RESOLUTIONS = (Resolution(2, 900), Resolution(30, 12 * 3600))
SLOT_SIZE = 3
"""One byte each for the state, p99 and the ack wait. Zero is unknown, and a slot keeps the maximums."""
ACCEPTED, OUTAGE = 1, 2


def choose_resolution(duration: float) -> Resolution:
    return next((item for item in RESOLUTIONS if duration <= item.duration), RESOLUTIONS[-1])


def _encode_latency(latency: float | None) -> int:
    return 0 if latency is None else get_bucket_index(latency) + 1


def _decode_latency(value: int) -> float | None:
    return get_bucket_bound(value - 1) if value else None


class _Series:
    def __init__(self, resolution: Resolution) -> None:
        self._interval = resolution.interval
        self._max_slot_count = resolution.duration // resolution.interval
        self._slots = bytearray()
        self._last_slot_number = 0

    def add_sample(self, time: float, sample: bytes) -> None:
        slots, slot_number = self._slots, math.floor(time / self._interval)
        added_count, self._last_slot_number = slot_number - self._last_slot_number, slot_number
        if added_count < 0:  # The clock was set back.
            del slots[added_count * SLOT_SIZE :]
        else:
            slots += bytes(min(added_count, self._max_slot_count) * SLOT_SIZE)
        slots[-SLOT_SIZE:] = bytes(map(max, slots[-SLOT_SIZE:] or sample, sample))
        del slots[: -self._max_slot_count * SLOT_SIZE]

    def read_points(self, start_time: float) -> list[HistoryPoint]:
        samples = zip(*(self._slots[offset::SLOT_SIZE] for offset in range(SLOT_SIZE)), strict=True)
        first_slot_number = self._last_slot_number + 1 - len(self._slots) // SLOT_SIZE
        return [
            HistoryPoint(
                time=slot_number * self._interval,
                has_outage=state == OUTAGE,
                commit_p99=_decode_latency(p99),
                commit_latency=_decode_latency(ack_wait),
            )
            for slot_number, (state, p99, ack_wait) in enumerate(samples, first_slot_number)
            if state and slot_number * self._interval >= start_time
        ]


class LatencyHistory:
    def __init__(self) -> None:
        self._series = {resolution: _Series(resolution) for resolution in RESOLUTIONS}

    def add_view(self, view: ClusterView) -> None:
        state, primary = get_write_state(view), view.get_live_observation(view.primary)
        if state in OUTAGE_STATES:
            sample = bytes((OUTAGE, 0, 0))
        elif state == "accepted" and primary:
            p99 = primary.commit_statistics.recent_p99 if primary.commit_statistics else None
            sample = bytes((ACCEPTED, _encode_latency(p99), _encode_latency(primary.commit_latency)))
        else:
            return
        for series in self._series.values():
            series.add_sample(view.now, sample)

    def read_points(self, duration: float, now: float) -> list[HistoryPoint]:
        return self._series[choose_resolution(duration)].read_points(now - duration)


def merge_points(points: Iterable[HistoryPoint]) -> tuple[HistoryPoint, ...]:
    """Sort the points of several controllers. Of two at the same time, keep the worse one."""
    ordered = sorted(points, key=lambda point: (point.time, point.has_outage, point.commit_p99 or 0.0))
    return tuple({point.time: point for point in ordered}.values())
