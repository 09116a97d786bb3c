"""How one transfer follows the latency verdicts of the clusters that it can slow. No I/O.

It protects commits from contention for disks and CPUs. journal/clone-throttle.md compares it with other laws.
"""

from collections.abc import Mapping

from ackctl.agent.transfer.latency import LatencyState, LatencyVerdict

MIN_SHARE = 1 / 64
"""A clone never stops, so it finishes and does not reach its stall timeout."""
BACK_OFF_FACTOR = 0.7
SAFE_FACTOR = 0.85
"""After a back-off the share returns quickly to this part of the share that caused it."""
MAX_GROWTH_RATE = 1.5
MIN_GROWTH_RATE = 0.01
"""Relative growth per second. Each episode of back-offs cuts it, so a real limit is rarely reached."""
ACCELERATION = 0.1
REFUTED_ACCELERATION = 2.0
"""Relative growth of the growth rate, once the share is at the cap or beyond that of the last episode."""
REFUTATION_FACTOR = 1.02


class RateController:
    """A share is a part of the transfer's cap, from `MIN_SHARE` to 1."""

    def __init__(self, start_share: float) -> None:
        self.share = self._start_share = start_share
        self.is_paused = False
        self._growth_rate = MAX_GROWTH_RATE
        self._congested_share = 0.0
        self._is_backing_off = False
        self._verdicts: Mapping[str, LatencyVerdict] = {}

    def update_share(self, verdicts: Mapping[str, LatencyVerdict], used_share: float, elapsed: float) -> None:
        """`verdicts` omits unreachable primaries. Another limit can keep `used_share` below the share."""
        changes = [(self._verdicts.get(name, verdict), verdict) for name, verdict in verdicts.items()]
        states, self._verdicts = {verdict.state for verdict in verdicts.values()}, verdicts
        self.is_paused = LatencyState.MEASURING_BASELINE in states
        if not states:
            self.share = max(self.share, self._start_share)
        elif states == {LatencyState.IDLE}:
            self.share, self._growth_rate = 1.0, MAX_GROWTH_RATE
        elif any(current.back_off_count > previous.back_off_count for previous, current in changes):
            self._lower_share(min(self.share, max(used_share, self.share / 8)))
        elif any(current.refutation_count > previous.refutation_count for previous, current in changes):
            self.share, self._growth_rate = max(self.share, self._congested_share), MAX_GROWTH_RATE
        elif states <= {LatencyState.IDLE, LatencyState.NORMAL}:
            self.raise_share(elapsed)

    def raise_share(self, elapsed: float) -> None:
        safe_share = min(self.share * (1 + MAX_GROWTH_RATE * elapsed), SAFE_FACTOR * self._congested_share)
        self.share = max(safe_share, min(1.0, self.share * (1 + self._growth_rate * elapsed)))
        self._is_backing_off = False
        is_beyond_limit = self.share >= min(1.0, REFUTATION_FACTOR * self._congested_share)
        acceleration = REFUTED_ACCELERATION if is_beyond_limit else ACCELERATION
        self._growth_rate = min(MAX_GROWTH_RATE, self._growth_rate * (1 + acceleration * elapsed))

    def _lower_share(self, share: float) -> None:
        if not self._is_backing_off:
            self._congested_share, self._growth_rate = share, max(MIN_GROWTH_RATE, self._growth_rate / 3)
        self._is_backing_off = True
        self.share = max(MIN_SHARE, share * BACK_OFF_FACTOR)
