"""Keeps a process that has no rate within the cores of its grant."""

from ackctl.agent.jobs.scheduler import Job
from ackctl.agent.resources.meters import SmoothedRates
from ackctl.protocol.grant import Usage

MIN_REPORT_INTERVAL = 0.25


class DutyCycle:
    def __init__(self, job: Job, min_share: float) -> None:
        self._job = job
        self._min_share = min_share
        self._rates = SmoothedRates()
        self._share = self._running_core_count = 1.0
        """The second is what the process uses while it may run, up to one. It can be waiting for its disk."""
        self._running_seconds = 0.0
        self._reported_at: float | None = None

    def update_share(self, cpu_seconds: float, now: float) -> float:
        """Return the part of the time for which the process may run."""
        if self._reported_at is None or now - self._reported_at >= MIN_REPORT_INTERVAL:
            self._running_seconds += self._share * (now - (self._reported_at or now))
            self._reported_at = now
            self._job.report_usage(Usage(cpu_seconds=cpu_seconds))
            if (rates := self._rates.add_totals((cpu_seconds, self._running_seconds), now)) and all(rates):
                self._running_core_count = min(1.0, rates[0] / rates[1])
        self._share = min(1.0, max(self._min_share, self._job.grant.core_count / self._running_core_count))
        return self._share
