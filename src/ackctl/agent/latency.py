"""The primary's ack-wait latency, as its agent measures it."""

from ackctl.agent.timing import RateMeter


class AckWaitHistory:
    def __init__(self) -> None:
        self._count_meter = RateMeter()
        self._seconds_meter = RateMeter()

    def add_sample(self, now: float, wait_count: int, wait_seconds: float) -> None:
        self._count_meter.add_sample(now, wait_count)
        self._seconds_meter.add_sample(now, wait_seconds)

    def get_recent_latency(self) -> float | None:
        return self._seconds_meter.rate / self._count_meter.rate if self._count_meter.rate else None
