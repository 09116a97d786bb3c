"""Finds out, on demand, whether a connected controller would still announce a failover.

An open stream proves nothing: its controller may be partitioned, paused, or cut off from the store.
"""

import math
from collections.abc import Set

from ackctl.protocol.timeouts import TIMEOUTS


class ControllerProbe:
    """For one stream. No ping is sent until an answer is needed, so a healthy host pays nothing."""

    def __init__(self, clusters: Set[str]) -> None:
        self.clusters = clusters
        """The stream's subscriptions."""
        self._requested_at: float | None = None
        self._sent_at = self._answered_request_at = -math.inf

    def check_responsiveness(self, now: float, since: float = -math.inf) -> bool:
        """Request an answer. Return False if a request is overdue, or none from `since` on has an answer."""
        if self._requested_at is None:
            self._requested_at = now
        return now - self._requested_at < TIMEOUTS.controller_probe and self._answered_request_at >= since

    def take_ping(self, now: float) -> bool:
        """Return whether to send a ping. It is repeated, because a controller without a lease drops it."""
        if self._requested_at is None or now - self._sent_at < TIMEOUTS.keepalive_interval:
            return False
        self._sent_at = now
        return True

    def record_answer(self) -> None:
        if self._requested_at is not None:
            self._answered_request_at, self._requested_at = self._requested_at, None
