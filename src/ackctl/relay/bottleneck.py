"""Finds the members that slow a chain, and decides whether to move or remove them. No I/O.

A removed member copies again from offset 0, so a removal needs a measurement: in a trial the source reads
further ahead, which shows how fast the others are without the suspects. See journal/decisions/relay-clone.md.
"""

import math
from collections import defaultdict, deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from ackctl.relay.messages import MemberReport

MIN_DELAY_LIMIT = 5.0
MAX_DELAY_SHARE = 0.05
"""One member may always delay the others by this part of the clone's duration."""
TARGET_DELAY_FACTOR = 2
"""A member stays if its total delay until the end of the clone is at most this multiple of that limit."""
DELAY_DECAY_RATE = 0.02
"""Seconds of delay that expire each second, so that rare pauses never add up to a removal."""
MIN_SLOWDOWN = 1.5
"""A member delays the others only while they could be this many times as fast without it."""
DEFECT_SLOWDOWN = 3.0
"""From this factor on, the others do not wait for a member, whatever its second copy costs."""
LOSS_WEIGHT = 2.0
"""Below it, the others must gain this multiple of what the member loses, because that delays the growth."""
PROBE_DURATION = 2.5
PEAK_RATE_DURATION = 1.0
PEAK_RATE_SIZE = 24 * 1024**2
"""A member's rate is measured over this many bytes or `PEAK_RATE_DURATION`, whichever ends first."""
THROUGHPUT_GAIN = 0.4


class Interval(NamedTuple):
    """What limited the source since the last evaluation."""

    duration: float
    link_seconds: float
    """The link to the first member was full."""
    permitted_rate: float


class StreamLimits(NamedTuple):
    data_size: int
    max_rate: float
    buffer_size: int
    probe_size: int
    """A trial adds this to `buffer_size`."""
    stall_limit: float
    """The planner fails the waiting members for a stall some time after this."""

    def get_max_delay(self, rate: float = math.inf) -> float:
        """`rate` is that of the other members, which their links can keep below `max_rate`."""
        duration = self.data_size / min(rate, self.max_rate)
        return max(MIN_DELAY_LIMIT, min(MAX_DELAY_SHARE * duration, self.stall_limit))


class Bottleneck(NamedTuple):
    member: str
    sender: str | None
    """The member whose hop to `member` is slow. None for the donor's hop, and for a slow disk."""
    is_disk: bool = False


class Decision(NamedTuple):
    removal_causes: Mapping[str, str] = {}
    moved_members: tuple[str, ...] = ()
    """These send too slowly, and stay at the end of the chain."""


@dataclass
class Trial:
    """Either end of a slow hop can be its cause. The sender is suspected first, then the receiver."""

    start_throughput: float
    suspects: dict[str, Bottleneck] = field(default_factory=dict)
    probe_ends_at: float = -math.inf
    ends_at: float = -math.inf

    def add_suspect(self, bottleneck: Bottleneck, now: float) -> None:
        earlier = [name for name, cause in self.suspects.items() if cause.member == bottleneck.member]
        for name in earlier:
            del self.suspects[name]
        self.suspects[bottleneck.member if earlier else bottleneck.sender or bottleneck.member] = bottleneck
        self.extend_probe(now)

    def extend_probe(self, now: float) -> None:
        self.probe_ends_at = self.ends_at = now + PROBE_DURATION


class PeakRateMeter:
    def __init__(self) -> None:
        self.rate = 0.0
        self._start: tuple[float, int] | None = None

    def add_offset(self, offset: int, now: float) -> None:
        if self._start:
            duration, size = now - self._start[0], offset - self._start[1]
            if duration <= 0 or (duration < PEAK_RATE_DURATION and size < PEAK_RATE_SIZE):
                return
            self.rate = max(self.rate, size / duration)
        self._start = (now, offset)


def find_bottleneck(reports: list[MemberReport], min_size: float) -> Bottleneck | None:
    """Return where most of the buffered data waits, if that is at least `min_size` bytes."""
    sizes = {}
    for upstream, report in zip([None, *reports], reports, strict=False):
        if upstream:
            sizes[Bottleneck(report.member, upstream.member)] = (
                upstream.received_offset - report.received_offset
            )
        sizes[Bottleneck(report.member, None, is_disk=True)] = report.received_offset - report.consumed_offset
    bottleneck = max(sizes, key=sizes.__getitem__)
    return bottleneck if sizes[bottleneck] >= min_size else None


def is_removal_justified(
    limits: StreamLimits, offset: int, delay: float, rate: float, other_rate: float, others_per_suspect: float
) -> bool:
    """The chain runs at `rate`, and would at `other_rate`. A suspect has delayed it by `delay` seconds."""
    rate, remaining_size = max(1.0, rate), max(limits.data_size - offset, limits.buffer_size)
    gain = remaining_size / rate - remaining_size / other_rate
    if delay + gain <= TARGET_DELAY_FACTOR * limits.get_max_delay(other_rate):
        return False
    # At worst the second copy waits for this chain's donor, and is as slow as the first.
    loss = max(limits.data_size, offset) / rate - gain
    return other_rate >= DEFECT_SLOWDOWN * rate or others_per_suspect * gain > LOSS_WEIGHT * loss


class BottleneckMonitor:
    def __init__(self) -> None:
        self._trial: Trial | None = None
        self._delays = defaultdict[str, float](float)
        """By how many seconds each member, or the hop to it, has delayed the others."""
        self._peak_meters = defaultdict[str, PeakRateMeter](PeakRateMeter)
        self._offsets: deque[tuple[float, int]] = deque()
        """The time and the slowest member's offset, for as long as a member may delay the others."""
        self._throughput = 0.0
        self._accepted_throughput = math.inf
        """The last trial found nothing to gain at this rate."""
        self._retrial_at = self._retrial_delay = 0.0

    def add_report(self, report: MemberReport, now: float) -> None:
        self._peak_meters[report.member].add_offset(report.consumed_offset, now)

    def cancel_trial(self) -> None:
        self._trial = None

    def is_probing(self, now: float) -> bool:
        return self._trial is not None and now < self._trial.probe_ends_at

    def list_moved_members(self) -> list[str]:
        """A slow disk does not delay what its relay forwards, so that member keeps its index."""
        suspects = self._trial.suspects if self._trial else {}
        return [name for name, cause in suspects.items() if not cause.is_disk]

    def evaluate_interval(
        self,
        reports: Mapping[str, MemberReport],
        order: list[str],
        interval: Interval,
        limits: StreamLimits,
        now: float,
    ) -> Decision:
        """`order` omits the members that are unreachable."""
        last = min(reports, key=lambda name: (reports[name].consumed_offset, name in order))
        self._add_offset(reports[last].consumed_offset, limits.get_max_delay(), now)
        for name, delay in self._delays.items():
            self._delays[name] = max(0.0, delay - DELAY_DECAY_RATE * interval.duration)
        if not order or len(reports) == 1:
            return Decision()
        ordered_reports = [reports[name] for name in order]
        backlog_size = max(item.received_offset for item in ordered_reports) - reports[last].consumed_offset
        is_backlogged = backlog_size >= limits.buffer_size / 2
        if last not in order:
            self._delays[last] += interval.duration * is_backlogged
            if self._delays[last] < limits.get_max_delay():
                return Decision()
            return Decision({last: self._describe_delay(last, "its relay was unreachable")})
        bottleneck = find_bottleneck(ordered_reports, 0) if is_backlogged else None
        if self._trial:
            return self._continue_trial(self._trial, ordered_reports, bottleneck, interval, limits, now)
        # A trial of the first hop restarts the measurement of the donor's link, so it has no retrial.
        is_accepted = bottleneck is None or now < self._retrial_at
        possible_rate = min(interval.permitted_rate, self._accepted_throughput if is_accepted else math.inf)
        seconds = interval.duration if bottleneck else interval.link_seconds
        bottleneck = bottleneck or Bottleneck(order[0], None)
        if self._add_delay(bottleneck.member, seconds, possible_rate) >= limits.get_max_delay() / 2:
            # Members that still wait at the end of the last probe cannot show their rates again.
            if backlog_size < limits.buffer_size + limits.probe_size / 2:
                self._peak_meters.clear()
            self._trial = Trial(self._throughput)
            self._trial.add_suspect(bottleneck, now)
        return Decision()

    def _add_offset(self, offset: int, max_age: float, now: float) -> None:
        if self._offsets:
            previous_time, previous_offset = self._offsets[-1]
            throughput = max(0, offset - previous_offset) / (now - previous_time)
            self._throughput += THROUGHPUT_GAIN * (throughput - self._throughput)
        self._accepted_throughput = max(self._accepted_throughput, self._throughput)
        self._offsets.append((now, offset))
        while len(self._offsets) > 2 and self._offsets[0][0] < now - max_age:
            self._offsets.popleft()

    def _add_delay(self, name: str, seconds: float, possible_rate: float) -> float:
        """Return the member's total delay, or 0 if the chain is not slow now."""
        if not seconds or self._throughput * MIN_SLOWDOWN >= possible_rate:
            return 0.0
        self._delays[name] += seconds * (1 - self._throughput / possible_rate)
        return self._delays[name]

    def _describe_delay(self, name: str, cause: str) -> str:
        return f"{cause}, which delayed the other recipients by {self._delays[name]:.0f} s"

    def _continue_trial(
        self,
        trial: Trial,
        reports: list[MemberReport],
        bottleneck: Bottleneck | None,
        interval: Interval,
        limits: StreamLimits,
        now: float,
    ) -> Decision:
        # Nothing can be faster while the throttle keeps the source near the chain's rate.
        if interval.permitted_rate < MIN_SLOWDOWN * min(trial.start_throughput, self._throughput):
            trial.extend_probe(now)
        others = [report for report in reports if report.member not in trial.suspects]
        other_rate = min((self._peak_meters[report.member].rate for report in others), default=0.0)
        possible_rate = min(interval.permitted_rate, other_rate)
        if (
            bottleneck
            and bottleneck.member in trial.suspects
            and (delay := self._add_delay(bottleneck.member, interval.duration, possible_rate))
        ):
            trial.ends_at = now + PROBE_DURATION
            if now < trial.probe_ends_at or delay < limits.get_max_delay(other_rate):
                return Decision()
            (start_time, start_offset), (_, offset) = self._offsets[0], self._offsets[-1]
            rate = (offset - start_offset) / (now - start_time)
            if is_removal_justified(
                limits, offset, delay, rate, other_rate, len(others) / len(trial.suspects)
            ):
                text = "it stores the data too slowly" if bottleneck.is_disk else "its link is too slow"
                return Decision({bottleneck.member: self._describe_delay(bottleneck.member, text)})
            return self._end_trial(trial, limits, now)
        if now < trial.ends_at:
            return Decision()
        if others and self._throughput <= MIN_SLOWDOWN * trial.start_throughput:
            cause = find_bottleneck(others, limits.buffer_size / 4) or Bottleneck(others[0].member, None)
            is_replacement = any(item.member == cause.member for item in trial.suspects.values())
            is_first_hop = not (cause.sender or cause.is_disk)
            # One fast member must not cost the copies of the majority.
            if is_replacement or (not is_first_hop and 2 * (len(trial.suspects) + 1) <= len(reports)):
                trial.add_suspect(cause, now)
                return Decision()
        return self._end_trial(trial, limits, now)

    def _end_trial(self, trial: Trial, limits: StreamLimits, now: float) -> Decision:
        self._trial, self._accepted_throughput = None, max(self._throughput, trial.start_throughput)
        if self._throughput > MIN_SLOWDOWN * trial.start_throughput:
            for name in self._delays.keys() - trial.suspects.keys():
                del self._delays[name]
            return Decision(moved_members=tuple(name for name, item in trial.suspects.items() if item.sender))
        self._delays.clear()
        self._retrial_delay = max(limits.get_max_delay(), 2 * self._retrial_delay)
        self._retrial_at = now + self._retrial_delay
        return Decision()
