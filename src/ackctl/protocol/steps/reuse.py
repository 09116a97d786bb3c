"""Steps that bring a retained copy back."""

from typing import ClassVar

from ackctl.protocol import record_updates
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.record import ClusterRecord, ReuseProgress
from ackctl.protocol.steps.base import Step


class ReuseInstance(Step, frozen=True):
    """The agent checks the fingerprint again and starts a new incarnation, to which rule 3 applies."""

    instance: str
    reason: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_instance(
            record,
            self.instance,
            added_generation=record.generation,
            reuse=ReuseProgress(now),
            request=None,
            detected_cause=None,
            is_leaving=False,
            stopped_at=None,
            required_barrier=None,
            unhealthy_since=None,
            restart_times=(),
        )
        return record_updates.configure_instance(
            record, self.instance, lifecycle=Lifecycle.RUNNING, is_reusable=False
        )

    def describe(self) -> str:
        return f"reuse the retained data of {self.instance}: {self.reason}"


class SampleBacklog(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str
    backlog_count: int | None
    """None suspends the measurement."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        progress = ReuseProgress(now, self.backlog_count)
        return record_updates.update_instance(record, self.instance, reuse=progress)

    def describe(self) -> str:
        if self.backlog_count is None:
            return f"{self.instance} has the same delay as its donors"
        return f"{self.instance} has a backlog of {self.backlog_count} transactions"
