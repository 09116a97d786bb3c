"""Detects writes that no permit covers, before the device's counters show them. It has no I/O.

A clone ends by filling its last redo file with zeros. Those writes are buffered, so they run at memory speed.
"""

from ackctl.engines.disk.budget import CATCH_UP_FACTOR, MAX_WRITE_SIZE
from ackctl.engines.disk.rate_limit import MAX_DEBT_DURATION

MAX_EXCESS_DURATION = 0.005
"""Of the rate. It is allowed in addition to one write of `MAX_WRITE_SIZE`."""


class WriteBurstDetector:
    """A leaky bucket that drains at the highest rate of permits, or at the budget after an overflow.

    Its cap bounds the duration of a suspension.
    """

    def __init__(self) -> None:
        self.has_burst = False
        """True from the bucket's overflow until it is empty."""
        self._excess_size = 0.0

    def add_writes(self, size: int, elapsed: float, rate: float) -> None:
        """`size` bytes were written in `elapsed` seconds, under a budget of `rate` bytes per second."""
        drain_rate = rate if self.has_burst else CATCH_UP_FACTOR * rate
        excess_size = max(0.0, self._excess_size + size - drain_rate * elapsed)
        self._excess_size = min(excess_size, 4 * MAX_WRITE_SIZE + rate * MAX_DEBT_DURATION)
        max_size = 0.0 if self.has_burst else MAX_WRITE_SIZE + rate * MAX_EXCESS_DURATION
        self.has_burst = self._excess_size > max_size
