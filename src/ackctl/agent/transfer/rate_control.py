"""How one transfer follows the latency verdicts of the clusters that it can slow. No I/O.

It protects commits from contention for disks and CPUs. journal/clone-throttle.md compares it with other laws.
"""

from collections.abc import Mapping

from ackctl.agent.transfer.latency import LatencyFeedback, LatencyState

MIN_SHARE = 1 / 64
"""A clone never stops, so it finishes and does not reach its stall timeout."""
BACK_OFF_FACTOR = 0.7
SAFE_FACTOR = 0.85
"""After a confirmed limit the share returns quickly to this part of it."""
MAX_GROWTH_RATE = 1.5
MIN_GROWTH_RATE = 0.01
"""Relative growth per second. Each confirmation of a limit cuts it, so that limit is rarely reached."""
GROWTH_RATE_FACTOR = 3.0
"""Divides the growth rate when a retry confirms a limit, and multiplies it when a retry does not."""
ACCELERATION = 0.1
REFUTED_ACCELERATION = 2.0
"""Relative growth of the growth rate, once the share is at the cap or beyond that of the last episode."""
REFUTATION_FACTOR = 1.02
BASELINE_RATE_SHARE = 2 * MIN_SHARE
"""A back-off at this share or below has another cause."""
USAGE_HALF_LIFE = 1.0
"""Seconds. The other end of a transfer may already have obeyed the same back-off, or be in a pause."""
RETRY_DURATION = 0.5
"""A share is a limit only if it causes a second episode of back-offs within this many seconds of a retry."""


class RateController:
    """A share is a part of the transfer's cap, from `MIN_SHARE` to 1."""

    def __init__(self, start_share: float) -> None:
        self.share = self._start_share = start_share
        self.is_paused = False
        self._growth_rate = MAX_GROWTH_RATE
        self._congested_share = self._used_share = 0.0
        self._suspect_share = 0.0
        """Had one episode of back-offs, and is being tried again. 0 if there is none."""
        self._retry_seconds = 0.0
        self._is_backing_off = False
        self._verdicts: Mapping[str, LatencyFeedback] = {}

    def update_share(
        self, verdicts: Mapping[str, LatencyFeedback], used_share: float, elapsed: float
    ) -> None:
        """`verdicts` omits unreachable primaries. Another limit can keep `used_share` below the share."""
        changes = [(self._verdicts.get(name, verdict), verdict) for name, verdict in verdicts.items()]
        states, self._verdicts = {verdict.state for verdict in verdicts.values()}, verdicts
        self.is_paused = LatencyState.MEASURING_BASELINE in states
        self._used_share = max(used_share, self._used_share * 0.5 ** (elapsed / USAGE_HALF_LIFE))
        if not states:
            self.share = max(self.share, self._start_share)
        elif states == {LatencyState.IDLE}:
            self.share, self._growth_rate = 1.0, MAX_GROWTH_RATE
        elif any(current.back_off_count > previous.back_off_count for previous, current in changes):
            self._lower_share(min(self.share, max(self._used_share, self.share / 8)))
        elif any(current.refutation_count > previous.refutation_count for previous, current in changes):
            self.share = max(self.share, self._congested_share, self._suspect_share)
            self._growth_rate, self._suspect_share = MAX_GROWTH_RATE, 0.0
        elif states <= {LatencyState.IDLE, LatencyState.NORMAL}:
            self.raise_share(elapsed)

    def raise_share(self, elapsed: float) -> None:
        self._is_backing_off = False
        max_share = self.share * (1 + MAX_GROWTH_RATE * elapsed)
        if self._suspect_share:
            self._retry_share(max_share, elapsed)
            return
        safe_share = min(max_share, SAFE_FACTOR * self._congested_share)
        self.share = max(safe_share, min(1.0, self.share * (1 + self._growth_rate * elapsed)))
        is_beyond_limit = self.share >= min(1.0, REFUTATION_FACTOR * self._congested_share)
        acceleration = REFUTED_ACCELERATION if is_beyond_limit else ACCELERATION
        self._growth_rate = min(MAX_GROWTH_RATE, self._growth_rate * (1 + acceleration * elapsed))

    def _retry_share(self, max_share: float, elapsed: float) -> None:
        if self.share < self._suspect_share:
            self.share = min(self._suspect_share, max_share)
            return
        self._retry_seconds += elapsed
        if self._retry_seconds >= RETRY_DURATION:
            self._suspect_share = 0.0
            self._growth_rate = min(MAX_GROWTH_RATE, self._growth_rate * GROWTH_RATE_FACTOR)

    def _lower_share(self, share: float) -> None:
        if not self._is_backing_off:
            self._enter_congestion_state(share)
        self._is_backing_off = True
        self.share = max(MIN_SHARE, share * BACK_OFF_FACTOR)

    def _enter_congestion_state(self, share: float) -> None:
        if share <= BASELINE_RATE_SHARE:
            self._growth_rate, self._suspect_share = MAX_GROWTH_RATE, 0.0
        elif self._suspect_share:
            self._congested_share, self._suspect_share = share, 0.0
            self._growth_rate = max(MIN_GROWTH_RATE, self._growth_rate / GROWTH_RATE_FACTOR)
        else:
            self._suspect_share, self._retry_seconds = share, 0.0
