"""Steps that prepare a cluster for the loss of a zone."""

from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.record import ClusterRecord, Switchover
from ackctl.protocol.steps.durability import StopAcking
from ackctl.protocol.steps.promotion import StartSwitchover


class StandBy(StopAcking, frozen=True):
    """The replica is healthy, so it keeps its readers while it attaches again, as after a switchover."""

    @property
    def kind(self) -> str:
        return "stop_acking"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        replica, record = record.instances[self.instance], super().apply(record, now)
        if not (replica.is_caught_up and isinstance(role := replica.configuration.role, ReplicaRole)):
            return record
        role = ReplicaRole(serving=role.serving, draining=role.draining)
        record = record_updates.configure_instance(record, self.instance, role=role)
        return record_updates.update_instance(record, self.instance, is_caught_up=True)


class MovePrimary(StartSwitchover, frozen=True):
    target: str
    cause: str

    @property
    def kind(self) -> str:
        return "start_switchover"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, switchover=Switchover(requested_at=now, target=self.target, is_automatic=True))

    def describe(self) -> str:
        return f"switchover to {self.target} starts, because {self.cause}"


class ReturnPrimary(MovePrimary, frozen=True):
    attempt_count: int

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = super().apply(record, now)
        return replace(record, primary_return_at=now, primary_return_count=self.attempt_count)
