"""The budget for one counter of a device, which learns that counter's limit from stalls. It has no I/O."""

import math

MAX_GROWTH = 0.35
"""Per second. A throttle with slices of 100 ms then stalls for about 10 ms when the rate passes its limit."""
PROBE_GROWTH = 0.05
"""Replaces `MAX_GROWTH` after a stall. A throttle's saved tokens hide an excess until it has grown."""
MAX_EXCESS_FACTOR = 1.3
"""Saved tokens and a low estimate explain a second's throughput up to this multiple of the stall rate."""
CRUISE_SHARE = 0.87
BURST_DURATION = 0.01
MAX_DEBT_DURATION = 0.25
BINDING_DURATION = 0.05
"""The rate grows only this long after it has delayed a job."""
USAGE_DURATION = 0.1
MAX_HEADROOM = 1.2
"""A rate that is further above the usage would permit bursts that the device has never served."""
HOLD_PER_STALL_SECOND = 300
MIN_HOLD_DURATION, MAX_UNCONFIRMED_HOLD_DURATION, MAX_HOLD_DURATION = 1.0, 4.0, 30.0
MAX_HOLD_FACTOR = 64.0
RECURRENCE_TOLERANCE = 0.12
BURST_INTERVAL = 0.5
MIN_SHARE_OF_BURST = 0.4
"""A stall after a burst that exceeds the rate by more than the inverse would also occur without jobs."""


class _RecentRate:
    def __init__(self) -> None:
        self.rate = 0.0

    def add_amount(self, amount: float, elapsed: float) -> None:
        self.rate = self.rate * math.exp(-elapsed / USAGE_DURATION) + amount / USAGE_DURATION


class RateLimit:
    """A token bucket that is charged for every process, so jobs pause after a database's burst."""

    def __init__(self, start_rate: float, capacity: float, now: float) -> None:
        self.capacity = capacity
        """Declared or recurring. 0 means unknown."""
        self.is_declared = False
        self.rate = CRUISE_SHARE * capacity or start_rate
        self.balance = 0.0
        self.stall_rate = capacity
        """The estimate of the limit from the last stall."""
        self._hold_until = now + MAX_HOLD_DURATION / 2 if capacity else -math.inf
        self._hold_factor = 1.0
        self._bound_at = self._stalled_at = -math.inf
        self._usage, self._permits = _RecentRate(), _RecentRate()

    def declare_capacity(self, capacity: float) -> None:
        if capacity and (capacity != self.capacity or not self.is_declared):
            self.capacity, self.rate = capacity, CRUISE_SHARE * capacity
        elif self.is_declared and not capacity:
            self.capacity = 0.0
        self.is_declared = capacity > 0

    def charge_usage(self, amount: float, elapsed: float, now: float) -> None:
        self._usage.add_amount(amount, elapsed)
        self._permits.add_amount(0.0, elapsed)
        is_used = self.rate < MAX_HEADROOM * max(self._usage.rate, self._permits.rate)
        if is_used and now > self._hold_until and now - self._bound_at < BINDING_DURATION:
            growth = PROBE_GROWTH if self.stall_rate else MAX_GROWTH
            self.rate *= math.exp(min(elapsed, BINDING_DURATION) * growth)
        if self.is_declared:
            self.rate = min(self.rate, CRUISE_SHARE * self.capacity)
        balance = min(self.balance + self.rate * elapsed - amount, self.rate * BURST_DURATION)
        self.balance = max(balance, -self.rate * MAX_DEBT_DURATION)

    def record_delay(self, now: float) -> None:
        """Call while this limit delays a job."""
        self._bound_at = now

    def record_permit(self, amount: float) -> None:
        """The counters miss a transfer that the page cache serves."""
        self._permits.add_amount(amount, 0.0)

    def get_permitted_rate(self) -> float:
        return self._permits.rate

    def record_throughput(self, throughput: float) -> None:
        """`throughput` was sustained for a second without a stall."""
        if self.stall_rate and throughput > MAX_EXCESS_FACTOR * self.stall_rate:
            self.forget_limit()
        self.raise_start_rate(throughput)

    def raise_start_rate(self, throughput: float) -> None:
        """Without a known limit, assume that the device sustains `throughput`."""
        if not self.stall_rate and not self.is_declared:
            self.rate = max(self.rate, CRUISE_SHARE * throughput)

    def forget_limit(self) -> None:
        self.stall_rate, self._hold_until, self._hold_factor = 0.0, -math.inf, 1.0
        self.capacity *= self.is_declared

    def record_stall(self, throughput: float, duration: float, now: float) -> None:
        """The device has refused more than `throughput` for `duration` seconds."""
        is_same_burst = throughput > self.rate and now - self._stalled_at < BURST_INTERVAL
        if is_same_burst or self.rate < MIN_SHARE_OF_BURST * throughput:
            return
        estimate = max(min(throughput, self.rate), self.rate / 4)
        recurs = abs(estimate - self.stall_rate) < RECURRENCE_TOLERANCE * estimate
        if not self.is_declared:
            self.capacity = estimate if recurs else self.capacity
        self._hold_factor = min(MAX_HOLD_FACTOR, 4 * self._hold_factor) if recurs else 1.0
        max_duration = MAX_HOLD_DURATION if recurs else MAX_UNCONFIRMED_HOLD_DURATION
        hold_duration = HOLD_PER_STALL_SECOND * self._hold_factor * duration
        self._hold_until = now + min(max_duration, max(MIN_HOLD_DURATION, hold_duration))
        self.stall_rate, self._stalled_at = estimate, now
        self.rate = CRUISE_SHARE * estimate
        # The requests that the stall has delayed need the next tokens.
        self.balance = min(self.balance, -self.rate * min(duration, MAX_DEBT_DURATION))
