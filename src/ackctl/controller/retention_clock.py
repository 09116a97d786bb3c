"""Measures `removal_retention` on the monotonic clock, so that no step of the wall clock shortens it."""

import math
import time

from ackctl.protocol.record import ClusterRecord


class RetentionClock:
    """A stop from before the start of this process counts from the first read of its record."""

    def __init__(self) -> None:
        self._first_read_times: dict[str, dict[float, float]] = {}
        """By cluster and `stopped_at`."""

    def track_record(self, cluster: str, record: ClusterRecord | None) -> None:
        previous, now = self._first_read_times.pop(cluster, {}), time.monotonic()
        if record:
            self._first_read_times[cluster] = {
                item.stopped_at: previous.get(item.stopped_at, now)
                for item in (record.decommission, *record.instances.values())
                if item and item.stopped_at is not None
            }

    def get_stop_duration(self, cluster: str, stopped_at: float) -> float:
        first_read_at = self._first_read_times.get(cluster, {}).get(stopped_at, math.inf)
        return max(0.0, time.monotonic() - first_read_at)
