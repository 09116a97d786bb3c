"""The source's decisions, without I/O: the members' order, their merged requests, and who must leave."""

import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass

from ackctl.protocol.pacing import Limit, LimitKind
from ackctl.relay.bottleneck import BottleneckMonitor, Interval, StreamLimits
from ackctl.relay.messages import MemberReport

REPORT_TIMEOUT = 1.0
"""The stream bypasses a member that has not reported for this long. It can return until it is removed."""
MAX_REQUEST_TIMEOUT = 900.0
"""A MySQL donor aborts the clone of every member when it has waited 30 minutes for an ACK."""
MAX_FIRST_REQUEST_TIMEOUT = 500.0
"""A MySQL recipient aborts its clone when it has waited 10 minutes for the reply to INIT."""
_NO_REPORT = MemberReport()


@dataclass
class Member:
    report: MemberReport = _NO_REPORT
    reported_at: float = -math.inf


class Chain:
    def __init__(self, names: Iterable[str]) -> None:
        self.members = {name: Member() for name in names}
        self.removal_causes: dict[str, str] = {}
        self._request_count = 0
        self._request_pending_since: float | None = None
        self._monitor = BottleneckMonitor()

    def add_report(self, report: MemberReport, now: float) -> None:
        if member := self.members.get(report.member):
            member.report, member.reported_at = report, now
            self._monitor.add_report(report, now)

    def remove_member(self, name: str, cause: str) -> None:
        if self.members.pop(name, None):
            self.removal_causes[name] = cause
            self._monitor.cancel_trial()

    def get_order(self, now: float) -> list[str]:
        names = [name for name, member in self.members.items() if now < member.reported_at + REPORT_TIMEOUT]
        moved_names = [name for name in self._monitor.list_moved_members() if name in names]
        return [name for name in names if name not in moved_names] + moved_names

    def get_read_ahead_size(self, limits: StreamLimits, now: float) -> int:
        return limits.buffer_size + (limits.probe_size if self._monitor.is_probing(now) else 0)

    def get_retained_offset(self) -> int:
        return min((member.report.consumed_offset for member in self.members.values()), default=0)

    def get_share(self, now: float) -> float:
        return min((self.members[name].report.share for name in self.get_order(now)), default=1.0)

    def select_limit(self, source_limit: Limit | None, now: float) -> Limit | None:
        """A stream that another resource holds back can also wait for a link, during its bursts."""
        limits = filter(
            None, [*(self.members[name].report.limit for name in self.get_order(now)), source_limit]
        )
        return min(limits, key=lambda limit: limit.kind == LimitKind.LINK, default=None)

    def merge_request(self, timeout: float, now: float) -> bytes | None:
        """Return the next request once every member has sent it, or has been removed after `timeout`."""
        index = self._request_count
        timeout = min(timeout, MAX_REQUEST_TIMEOUT if index else MAX_FIRST_REQUEST_TIMEOUT)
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

    def evaluate_interval(self, interval: Interval, limits: StreamLimits, now: float) -> None:
        """Move or remove the members that delay the others."""
        if not self.members:
            return
        reports = {name: member.report for name, member in self.members.items()}
        decision = self._monitor.evaluate_interval(reports, self.get_order(now), interval, limits, now)
        for name in decision.moved_members:
            self.members[name] = self.members.pop(name)
        for name, cause in decision.removal_causes.items():
            self.remove_member(name, cause)
