"""Measures how long the commits of a primary wait for their acks."""

from ackctl.agent.timing import RateMeter
from ackctl.protocol.node.engine_status import EngineStatus


class AckWaitMeter:
    def __init__(self) -> None:
        self.has_acknowledged_commits = False
        self._count_meter, self._seconds_meter = RateMeter(), RateMeter()

    def add_status(self, status: EngineStatus, now: float) -> None:
        self._count_meter.add_sample(now, status.ack_wait_count)
        self._seconds_meter.add_sample(now, status.ack_wait_seconds)
        self.has_acknowledged_commits |= status.ack_wait_count > 0

    def get_recent_latency(self) -> float | None:
        return self._seconds_meter.rate / self._count_meter.rate if self._count_meter.rate else None
