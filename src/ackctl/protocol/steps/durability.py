"""Steps that change who acks, how many acks a commit needs, and what barriers have proved."""

from typing import ClassVar

from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.configuration import Version
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import Exposure
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.safety.invariant import Degradation, Member
from ackctl.protocol.steps.base import Step


class StartAcking(Step, frozen=True):
    """Rule 4. A later `ConfigureReplica` enables the acks."""

    member: Member

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        durability = record.durability
        degradation = durability.degradation
        record = record_updates.update_durability(
            record,
            ack_set=durability.ack_set | {self.member},
            retiring=durability.retiring - {self.member},
            degradation=degradation and replace(degradation, denied=degradation.denied - {self.member}),
        )
        record = record_updates.update_instance(
            record, self.member.instance, unhealthy_since=None, acking_started_at=now
        )
        return record_updates.allow_replica(record, self.member.instance, now)

    def describe(self) -> str:
        return f"{self.member.instance} starts acking"


class StopAcking(Step, frozen=True):
    """The first half of rule 5. `PassBarrier` is the second."""

    instance: str
    cause: str
    has_failed: bool = False

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        if self.has_failed:
            count = record.instances[self.instance].ack_failure_count + 1
            record = record_updates.update_instance(
                record, self.instance, ack_failure_count=count, ack_failed_at=now
            )
        return record_updates.detach_instance(record, self.instance, now)

    def describe(self) -> str:
        return f"{self.instance} stops acking: {self.cause}"


class ClearAckFailures(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.clear_ack_failures(record, self.instance)

    def describe(self) -> str:
        return f"{self.instance} has confirmed that it acks"


class RaiseAckCount(Step, frozen=True):
    """The first half of rule 6. `PassBarrier` is the second."""

    ack_count: int

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = replace(record, ack_count=self.ack_count)
        return record_updates.configure_primary(record, now, ack_count=self.ack_count)

    def describe(self) -> str:
        return f"raise ack_count to {self.ack_count}"


class RestoreAckCount(RaiseAckCount, frozen=True):
    def describe(self) -> str:
        return f"restore ack_count to {self.ack_count}: enough ackers are caught up again"


class LowerAckCount(Step, frozen=True):
    """Rule 7. Both values change in one record, which is stored before the configuration is sent."""

    ack_count: int

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        min_ack_count = min(record.durability.min_ack_count, self.ack_count)
        record = replace(
            record_updates.update_durability(record, min_ack_count=min_ack_count),
            ack_count=self.ack_count,
            established_ack_count=min(record.established_ack_count, record.spec.ack_count),
        )
        return record_updates.configure_primary(record, now, ack_count=self.ack_count)

    def describe(self) -> str:
        return f"lower ack_count to {self.ack_count}"


class DegradeAckCount(LowerAckCount, frozen=True):
    """The failed ackers are denied, so the lower K does not make a failover depend on them."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        durability = record.durability
        if durability.retiring and self.ack_count < durability.min_ack_count:
            degradation = Degradation(durability.min_ack_count, durability.retiring)
            record = record_updates.update_durability(record, degradation=degradation)
        return super().apply(record, now)

    def describe(self) -> str:
        return f"lower ack_count to {self.ack_count}: only {self.ack_count} ackers are available"


class WithdrawRaise(LowerAckCount, frozen=True):
    def describe(self) -> str:
        return f"keep ack_count at {self.ack_count}: ackers failed before the raise reached the primary"


class RequestBarrier(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str | None = None
    """The instance whose next step needs this barrier or a later one."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.configure_primary(record, now)
        if self.instance is None:
            return record
        return record_updates.update_instance(record, self.instance, required_barrier=record.version)

    def describe(self) -> str:
        return "write a barrier"


class PassBarrier(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    version: Version
    gtid_set: GtidSet

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_durability(
            record,
            ack_set=record.durability.active_members,
            retiring=frozenset(),
            min_ack_count=record.ack_count,
            checkpoint=record.durability.checkpoint | self.gtid_set,
            passed_barrier=self.version,
            is_exposed=False,
            degradation=None,
            unacknowledged_set=EMPTY_GTID_SET,
        )
        for name, instance in record.instances.items():
            if instance.isolation_count:
                record = record_updates.update_instance(record, name, isolation_count=0)
        return replace(record, established_ack_count=max(record.established_ack_count, record.ack_count))

    def describe(self) -> str:
        return f"barrier {self.gtid_set} passed"


class RecordShutdownGuard(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    lacks_shutdown_guard: bool

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(
            record, self.instance, lacks_shutdown_guard=self.lacks_shutdown_guard
        )

    def describe(self) -> str:
        return f"{self.instance} has {'no' if self.lacks_shutdown_guard else 'a'} shutdown guard"


class MarkExposed(Step, frozen=True):
    instance: str
    exposure: Exposure

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_primary(
            record_updates.update_durability(record, is_exposed=True), now
        )

    def describe(self) -> str:
        scope = f"transactions {self.exposure.gtid_set}" if self.exposure.gtid_set else "recent transactions"
        return (
            f"{self.instance}: {self.exposure.cause}; {scope} may lack acks, "
            f"so a failover needs its log until a barrier passes"
        )
