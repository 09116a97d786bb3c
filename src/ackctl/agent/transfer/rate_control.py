"""The latency controller: one transfer follows the feedback of the clusters that it can slow. No I/O.

It protects commits from contention for disks and CPUs, which the link controller cannot see.
"""

from collections.abc import Mapping

from ackctl.agent.transfer.latency import LatencyFeedback, LatencyState
from ackctl.agent.transfer.relay.rate_law import RateLaw

MIN_SHARE = 1 / 64
"""A clone never stops, so it finishes and does not reach its stall timeout."""
RETRY_POLL_COUNT = 3


class LatencyController:
    """The law's rate is a share of the transfer's cap, from `MIN_SHARE` to 1."""

    def __init__(self, start_share: float) -> None:
        self.law = RateLaw(start_share, MIN_SHARE, RETRY_POLL_COUNT)
        self.is_paused = False
        self._start_share = start_share
        self._feedback_by_cluster: Mapping[str, LatencyFeedback] = {}

    def update_share(self, feedback_by_cluster: Mapping[str, LatencyFeedback]) -> None:
        """Take one step for each poll. `feedback_by_cluster` omits unreachable primaries."""
        changes = [
            (self._feedback_by_cluster.get(name, feedback), feedback)
            for name, feedback in feedback_by_cluster.items()
        ]
        states, self._feedback_by_cluster = (
            {feedback.state for feedback in feedback_by_cluster.values()},
            feedback_by_cluster,
        )
        self.is_paused = LatencyState.MEASURING_BASELINE in states
        # One slow window is noise, unless the law expects it.
        is_overshoot = LatencyState.SLOW in states and self.law.expects_congestion()
        if not states:
            self.law.rate = max(self.law.rate, self._start_share)
        elif states == {LatencyState.IDLE}:
            self.law.rate = 1.0
        elif is_overshoot or any(
            current.back_off_count > previous.back_off_count for previous, current in changes
        ):
            self.law.lower_rate(self.law.rate)
        elif states <= {LatencyState.IDLE, LatencyState.NORMAL}:
            self.law.raise_rate(1.0)
