"""The source's decisions, without I/O: the members' order, their merged requests, and who must leave."""

import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from ackctl.agent.transfer.relay.messages import MemberReport

REPORT_TIMEOUT = 1.0
"""The stream bypasses a member that has not reported for this long. It can return until it is removed."""
MIN_SLOWDOWN = 1.5
"""A member delays the others only while they could be this many times as fast without it."""
DELAY_DECAY_RATE = 0.02
"""Seconds of delay that expire each second, so that rare pauses never add up to a removal."""
MAX_REQUEST_TIMEOUT = 900.0
"""A MySQL donor aborts the clone of every member when it has waited 30 minutes for an ACK."""
MIN_TRIAL_DURATION = 2.0
THROUGHPUT_GAIN = 0.4
_NO_REPORT = MemberReport()


@dataclass
class Member:
    report: MemberReport = _NO_REPORT
    reported_at: float = -math.inf
    evaluated_busy_seconds: float = 0.0
    delay_seconds: float = 0.0
    """By how much the member has delayed the others."""
    hop_delay_seconds: float = 0.0
    """By how much the hop that leads to it has."""


class Interval(NamedTuple):
    """What limited the source since the last evaluation."""

    duration: float
    blocked_seconds: float
    """The buffer was full."""
    link_seconds: float
    """The link to the first member was full."""
    permitted_rate: float


class Trial(NamedTuple):
    """Either end of a slow hop can be its cause. Moving one of them to the end of the chain shows which."""

    moved_member: str
    receiver: str
    started_at: float
    start_offset: int
    throughput: float


class Chain:
    def __init__(self, names: Iterable[str]) -> None:
        self.members = {name: Member() for name in names}
        self.removal_causes: dict[str, str] = {}
        self._request_count = 0
        self._request_pending_since: float | None = None
        self._trial: Trial | None = None
        self._evaluated_offset = 0
        self._throughput = 0.0
        self._common_throughput = math.inf
        """A trial has shown that no single member keeps the chain at this rate."""

    def add_report(self, report: MemberReport, now: float) -> None:
        if member := self.members.get(report.member):
            member.report, member.reported_at = report, now

    def remove_member(self, name: str, cause: str) -> None:
        if self.members.pop(name, None):
            self.removal_causes[name], self._trial = cause, None

    def get_order(self, now: float) -> list[str]:
        names = [name for name, member in self.members.items() if now < member.reported_at + REPORT_TIMEOUT]
        return sorted(names, key=lambda name: self._trial is not None and name == self._trial.moved_member)

    def get_retained_offset(self) -> int:
        return min((member.report.consumed_offset for member in self.members.values()), default=0)

    def get_share(self, now: float) -> float:
        return min((self.members[name].report.share for name in self.get_order(now)), default=1.0)

    def merge_request(self, timeout: float, now: float) -> bytes | None:
        """Return the next request once every member has sent it, or has been removed after `timeout`."""
        index, timeout = self._request_count, min(timeout, MAX_REQUEST_TIMEOUT)
        requests = {
            name: member.report.requests[index]
            for name, member in self.members.items()
            if len(member.report.requests) > index
        }
        # One fast member must not cost the copies of the majority.
        if not requests or (index > 0 and 2 * len(requests) < len(self.get_order(now))):
            self._request_pending_since = None
            return None
        if self._request_pending_since is None:
            self._request_pending_since = now
        if len(requests) < len(self.members) and now < self._request_pending_since + timeout:
            return None
        request = statistics.mode(requests.values())
        for name in list(self.members):
            if name not in requests:
                self.remove_member(name, f"the other recipients waited {timeout:.0f} s for it")
            elif index == 0 and requests[name] != request:
                self.remove_member(name, "its clone protocol differs from that of the other recipients")
        self._request_count, self._request_pending_since = index + 1, None
        return request

    def evaluate_interval(self, interval: Interval, buffer_size: int, max_delay: float, now: float) -> None:
        """Remove a member that has delayed the others by `max_delay` seconds."""
        offset, order = self.get_retained_offset(), self.get_order(now)
        throughput, self._evaluated_offset = (offset - self._evaluated_offset) / interval.duration, offset
        self._throughput += THROUGHPUT_GAIN * (throughput - self._throughput)
        self._common_throughput = max(self._common_throughput, self._throughput)
        busy_seconds, decay = {}, DELAY_DECAY_RATE * interval.duration
        for name, member in self.members.items():
            busy_seconds[name] = member.report.busy_seconds - member.evaluated_busy_seconds
            member.evaluated_busy_seconds = member.report.busy_seconds
            member.delay_seconds = max(0.0, member.delay_seconds - decay)
            member.hop_delay_seconds = max(0.0, member.hop_delay_seconds - decay)
        if not order or len(self.members) == 1:
            return
        slowest, is_hop_slow = self._find_slowest_member(order, buffer_size)
        other_busy_seconds = [busy_seconds[name] for name in order if name != slowest] or [interval.duration]
        delay = min(interval.blocked_seconds, interval.duration - statistics.median(other_busy_seconds))
        is_blocked = delay > interval.duration * (1 - 1 / MIN_SLOWDOWN)
        if self._trial:
            age = now - self._trial.started_at
            is_conclusive = is_blocked or offset > self._trial.start_offset + 2 * buffer_size
            if age >= (MIN_TRIAL_DURATION if is_conclusive else max_delay):
                self._end_trial(self._trial, slowest if is_blocked else None, order[0])
            return
        possible_rate = min(interval.permitted_rate, self._common_throughput)
        if not is_blocked:
            slowest, is_hop_slow = order[0], True
            delay = interval.link_seconds * (1 - self._throughput / interval.permitted_rate)
        if is_hop_slow and self._throughput * MIN_SLOWDOWN >= possible_rate:
            return
        member = self.members[slowest]
        if is_hop_slow:
            member.hop_delay_seconds += delay
        else:
            member.delay_seconds += delay
        if is_hop_slow and member.hop_delay_seconds >= max_delay / 2:
            moved_member, member.hop_delay_seconds = order[max(0, order.index(slowest) - 1)], 0.0
            self._trial = Trial(moved_member, slowest, now, offset, self._throughput)
        elif member.delay_seconds >= max_delay:
            cause = "it stores the data too slowly" if slowest in order else "its relay was unreachable"
            self.remove_member(slowest, f"{cause}, which delayed the other recipients by {max_delay:.0f} s")

    def _find_slowest_member(self, order: list[str], buffer_size: int) -> tuple[str, bool]:
        """Return where most of the buffered data waits, and whether that is in the hop to that member."""
        reports = {name: member.report for name, member in self.members.items()}
        last = min(reports, key=lambda name: (reports[name].consumed_offset, name in order))
        if (
            last not in order
            or reports[last].received_offset - reports[last].consumed_offset > buffer_size / 2
        ):
            return last, False
        offsets = [reports[name].received_offset for name in order]
        index = max(range(len(order)), key=lambda index: offsets[max(0, index - 1)] - offsets[index])
        return order[index], True

    def _end_trial(self, trial: Trial, slowest: str | None, first_member: str) -> None:
        is_faster = self._throughput > trial.throughput * MIN_SLOWDOWN
        if slowest is None and not is_faster:
            slowest = first_member
        if slowest in (trial.receiver, trial.moved_member):
            self.remove_member(slowest, "its link receives too slowly for the other recipients")
        elif is_faster and trial.moved_member != trial.receiver:
            self.remove_member(trial.moved_member, "its link sends too slowly for the other recipients")
        else:
            self._trial, self._common_throughput = None, max(self._throughput, trial.throughput)
