"""Steps of a rolling restart."""

from typing import ClassVar

from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.record import ClusterRecord, RestartPhase, Switchover
from ackctl.protocol.steps.base import Step
from ackctl.protocol.steps.promotion import StartSwitchover


def _set_phase(record: ClusterRecord, name: str, phase: RestartPhase) -> ClusterRecord:
    assert record.restart
    if phase is RestartPhase.DONE and name in record.restart.repeated_names:
        phase = RestartPhase.PENDING
    restart = replace(
        record.restart,
        phases=record.restart.phases | {name: phase},
        repeated_names=tuple(other for other in record.restart.repeated_names if other != name),
    )
    return replace(record, restart=restart)


class SetRestartSpare(Step, frozen=True):
    has_spare: bool

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, restart=record.restart and replace(record.restart, has_spare=self.has_spare))

    def describe(self) -> str:
        if self.has_spare:
            return "the restart needs a temporary replica, because ack_count requires every acker"
        return "the restart no longer needs a temporary replica"


class DetachForRestart(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.detach_instance(record, self.instance, now)
        return _set_phase(record, self.instance, RestartPhase.DETACHED)

    def describe(self) -> str:
        return f"stop the acks of {self.instance} and detach it for its restart"


class PostponeRestart(Step, frozen=True):
    instance: str
    cause: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return _set_phase(record, self.instance, RestartPhase.PENDING)

    def describe(self) -> str:
        return f"the restart of {self.instance} is postponed: {self.cause}"


class RestartInstance(Step, frozen=True):
    """Rule 16."""

    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        incarnation = record.instances[self.instance].configuration.incarnation
        record = record_updates.configure_instance(record, self.instance, restarted_incarnation=incarnation)
        return _set_phase(record, self.instance, RestartPhase.REJOINING)

    def describe(self) -> str:
        return f"shut {self.instance} down and start it again"


class FinishRestart(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return _set_phase(record, self.instance, RestartPhase.DONE)

    def describe(self) -> str:
        return f"{self.instance} serves again after its restart"


class SkipRestart(FinishRestart, frozen=True):
    @property
    def kind(self) -> str:
        return "finish_restart"

    def describe(self) -> str:
        return f"{self.instance} lost its unsynced copy; the restart continues after its replacement"


class StartRestartSwitchover(StartSwitchover, frozen=True):
    instance: str
    target: str

    @property
    def kind(self) -> str:
        return "start_switchover"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = replace(
            record, switchover=Switchover(requested_at=now, target=self.target, is_automatic=True)
        )
        return _set_phase(record, self.instance, RestartPhase.DEMOTING)

    def describe(self) -> str:
        return f"switchover to {self.target} starts, so that {self.instance} can restart"


class HaltRestart(Step, frozen=True):
    instance: str
    cause: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = _set_phase(record, self.instance, RestartPhase.PENDING)
        failure = self.instance, self.cause
        return replace(record, restart=record.restart and replace(record.restart, failure=failure))

    def describe(self) -> str:
        return f"the restart halts at {self.instance}: {self.cause}"


class CompleteRestart(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, restart=None)

    def describe(self) -> str:
        return "every instance has restarted"
