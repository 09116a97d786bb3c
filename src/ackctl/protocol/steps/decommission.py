"""Steps that delete a whole cluster, or release it from ackctl."""

from typing import ClassVar

from msgspec.structs import replace

from ackctl.config.units import format_duration
from ackctl.protocol import record_updates
from ackctl.protocol.configuration import FENCED_ROLE, Disposition, Lifecycle
from ackctl.protocol.record import ClusterRecord, Decommission, Failover
from ackctl.protocol.steps.base import Step


class StopCluster(Step, frozen=True):
    """The instances stay members and keep their slots, so that nothing prevents a `ReviveCluster`."""

    retention: float

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        for name, instance in record.instances.items():
            if not instance.is_removed:
                record = record_updates.configure_instance(
                    record, name, role=FENCED_ROLE, disposition=Disposition.DELETION
                )
        return replace(record, decommission=Decommission(Disposition.DELETION, now), switchover=None)

    def describe(self) -> str:
        return f"stop every instance, and keep the data for {format_duration(self.retention)}"


class ReviveCluster(Step, frozen=True):
    """The cluster returns as it does from a power loss."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        for name, instance in record.instances.items():
            if instance.configuration.disposition:
                record = record_updates.configure_instance(record, name, disposition=None)
                record = record_updates.update_instance(record, name, unhealthy_since=None)
        failover = Failover(started_at=now, cause="the deletion was cancelled")
        return replace(record, failover=failover if record.primary else None)

    def describe(self) -> str:
        return "start every instance again: the deletion is cancelled"


class DeleteCluster(Step, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        for name, instance in record.instances.items():
            if not instance.configuration.is_final:
                record = record_updates.configure_instance(
                    record, name, lifecycle=Lifecycle.DELETED, provisioning=None
                )
        decommission = Decommission(Disposition.DELETION, is_final=True)
        return replace(record, decommission=decommission, primary=None, failover=None)

    def describe(self) -> str:
        return "delete the data of every instance"


class PrepareRelease(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str
    disposition: Disposition | None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        # A replica gets the later version, because this barrier can reach it before it reconnects.
        record = record_updates.configure_primary(record, now)
        return record_updates.configure_instance(record, self.instance, disposition=self.disposition)

    def describe(self) -> str:
        return f"prepare {self.instance} for {'the release' if self.disposition else 'further management'}"


class ReleaseCluster(Step, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        for name, instance in record.instances.items():
            if not instance.configuration.is_final:
                record = record_updates.configure_instance(record, name, lifecycle=Lifecycle.RELEASED)
        return replace(record, decommission=Decommission(Disposition.RELEASE, is_final=True))

    def describe(self) -> str:
        return "release every instance: it keeps its role, and ackctl no longer changes or restarts it"


class FreeClusterName(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_instance(record, self.instance, disposition=Disposition.DELETION)

    def describe(self) -> str:
        return f"end the health checks that the released {self.instance} passes under the cluster's name"
