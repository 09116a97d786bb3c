"""The latency controller: one transfer follows the feedback of the clusters that it can slow. No I/O.

It protects commits from contention for disks and CPUs, which the link controller cannot see.
"""

from collections.abc import Mapping

from ackctl.agent.resources.latency import LatencyFeedback, LatencyState
from ackctl.relay.rate_law import RateLaw

MIN_SHARE = 1 / 256
"""A clone never stops, so it finishes and does not reach its stall timeout."""
RETRY_POLL_COUNT = 3
TAIL_RETRY_WINDOW_COUNT = 10


def _is_congested(law: RateLaw, previous: LatencyFeedback, current: LatencyFeedback) -> bool:
    """One slow window is noise, unless `law` expects it."""
    is_overshoot = current.state is LatencyState.SLOW and law.expects_congestion()
    return is_overshoot or current.back_off_count > previous.back_off_count


class TailRateLaw(RateLaw):
    """A probe is far past a disk's capacity when the congestion shows.

    journal/bugs/clones/resize-does-not-yield.md has the measurements.
    """

    back_off_factor = 0.6
    cruise_factor = 0.7
    confirmation_tolerance = 0.3


class TailController:
    """Bounds the share by the commits' p99, in steps of one window.

    Buffers and a disk's burst allowance delay the congestion by several polls. A law that takes a step for
    each poll therefore takes a rate above the disk's capacity for harmless.
    """

    def __init__(self, *, can_pause: bool) -> None:
        """Without `can_pause`, the transfer backs off while a primary measures its baseline."""
        self.law = TailRateLaw(1.0, MIN_SHARE, TAIL_RETRY_WINDOW_COUNT)
        self.is_paused = False
        self._can_pause = can_pause
        self._tails: Mapping[str, LatencyFeedback] = {}
        self._normal_clusters: set[str] = set()
        """Those with a normal window since the law's last step."""

    def update_bound(self, feedback_by_cluster: Mapping[str, LatencyFeedback]) -> None:
        tails = {
            name: feedback.tail
            for name, feedback in feedback_by_cluster.items()
            if feedback.tail and LatencyState.IDLE not in (feedback.state, feedback.tail.state)
        }
        is_congested = False
        for name, tail in tails.items():
            if tail.window_count != (previous := self._tails.get(name, tail)).window_count:
                is_congested |= _is_congested(self.law, previous, tail)
                is_congested |= tail.state is LatencyState.MEASURING_BASELINE and not self._can_pause
                if tail.state is LatencyState.NORMAL:
                    self._normal_clusters.add(name)
        self._tails = {**self._tails, **tails}
        states = {tail.state for tail in tails.values()}
        self.is_paused = self._can_pause and LatencyState.MEASURING_BASELINE in states
        if is_congested:
            self.law.lower_rate(self.law.rate)
            self._normal_clusters.clear()
        elif tails.keys() <= self._normal_clusters:
            self.law.raise_rate(1.0)
            self._normal_clusters.clear()


class LatencyController:
    """The law's rate is a share of the transfer's cap, from `MIN_SHARE` to 1."""

    def __init__(self, start_share: float, *, can_pause_for_tail: bool = True) -> None:
        self.law = RateLaw(start_share, MIN_SHARE, RETRY_POLL_COUNT)
        self.is_paused = False
        self._tail = TailController(can_pause=can_pause_for_tail)
        self._start_share = start_share
        self._feedback_by_cluster: Mapping[str, LatencyFeedback] = {}

    def update_share(self, feedback_by_cluster: Mapping[str, LatencyFeedback]) -> None:
        """Take one step for each poll. `feedback_by_cluster` omits unreachable primaries."""
        previous, self._feedback_by_cluster = self._feedback_by_cluster, feedback_by_cluster
        states = {feedback.state for feedback in feedback_by_cluster.values()}
        self._tail.update_bound(feedback_by_cluster)
        self.is_paused = LatencyState.MEASURING_BASELINE in states or self._tail.is_paused
        if not states:
            self.law.rate = max(self.law.rate, self._start_share)
        elif states == {LatencyState.IDLE}:
            self.law.rate = 1.0
            return
        elif any(
            _is_congested(self.law, previous.get(name, feedback), feedback)
            for name, feedback in feedback_by_cluster.items()
        ):
            self.law.lower_rate(self.law.rate)
        elif states <= {LatencyState.IDLE, LatencyState.NORMAL}:
            self.law.raise_rate(1.0)
        self.law.rate = min(self.law.rate, self._tail.law.rate)

    def raise_share(self, min_share: float) -> None:
        for law in (self.law, self._tail.law):
            law.rate = min(1.0, max(law.rate, min_share))
