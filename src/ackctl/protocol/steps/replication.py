"""Steps that record what instances report, and that attach replicas to the primary."""

from typing import ClassVar

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from ackctl.config.host_classes import resolve_engine_settings
from ackctl.protocol import record_updates
from ackctl.protocol.configuration import FENCED_ROLE, PrimaryRole, ReplicaRole
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.tail import FindMarkers
from ackctl.protocol.observation import Notice
from ackctl.protocol.record import CRASH_LOOP_RESTART_COUNT, ClusterRecord, GtidDifference
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.steps.base import Step


class RecordNotice(Step, frozen=True):
    instance: str
    notice: Notice

    @property
    def kind(self) -> str:
        return self.notice.kind

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(record, self.instance, notice_sequence=self.notice.sequence)

    def describe(self) -> str:
        return f"{self.instance}: {self.notice.message}"


class RegisterIncarnation(Step, frozen=True):
    """Rule 3. The predecessor becomes a failed copy, and the new incarnation is fenced."""

    member: Member
    peer_address: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        name = self.member.instance
        record = record_updates.clear_ack_failures(record_updates.detach_instance(record, name, now), name)
        record = record_updates.update_instance(record, name, has_data=True, peer_address=self.peer_address)
        restart_times = (*record.instances[name].restart_times[: CRASH_LOOP_RESTART_COUNT - 1], now)
        record = record_updates.update_instance(
            record, name, needs_settings_check=True, restart_times=restart_times
        )
        return record_updates.configure_instance(
            record, name, incarnation=self.member.incarnation, provisioning=None
        )

    def describe(self) -> str:
        return f"{self.member.instance} has restarted fenced, as incarnation {self.member.incarnation}"


class IdentifyIncarnation(RegisterIncarnation, frozen=True):
    def describe(self) -> str:
        return (
            f"{self.member.instance} missed the recovery, and runs as incarnation {self.member.incarnation}"
        )


class FinishProvisioning(RegisterIncarnation, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_instance(
            record,
            self.member.instance,
            unhealthy_since=None,
            clone_error=None,
            clone_started_at=0.0,
            may_have_unknown_clone=False,
            clone_stalled_since=None,
            failover_checkpoint=record.get_pending_checkpoint(self.member.instance),
        )
        return super().apply(replace(record, provisioning_failure_count=0), now)

    def describe(self) -> str:
        return f"{self.member.instance} has its data"


class MarkErrant(Step, frozen=True):
    instance: str
    errant_set: GtidSet

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        defect = Defect(DefectKind.ERRANT, self.errant_set)
        record = record_updates.record_defect(record, self.instance, defect, now)
        return record_updates.configure_instance(record, self.instance, errant_set=self.errant_set)

    def describe(self) -> str:
        return f"{self.instance} is errant: the primary does not hold {self.errant_set}"


class ExamineTransactions(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    gtid_set: GtidSet

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.detach_instance(record, self.instance, now)
        return record_updates.configure_instance(record, self.instance, tail_order=FindMarkers(self.gtid_set))

    def describe(self) -> str:
        return f"fence {self.instance} and check whether {self.gtid_set} are markers"


class MarkLogRead(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(record, self.instance, has_unread_log=False)

    def describe(self) -> str:
        return f"the transactions of {self.instance} are known"


class RecordGtidDifference(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    gtid_set: GtidSet

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        difference = GtidDifference(self.gtid_set, record.version, now)
        return record_updates.update_instance(record, self.instance, gtid_difference=difference)

    def describe(self) -> str:
        return f"the reports of {self.instance} and the primary differ by {self.gtid_set}"


class AcceptNoOps(Step, frozen=True):
    instance: str
    gtid_set: GtidSet

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, no_op_set=record.no_op_set | self.gtid_set)

    def describe(self) -> str:
        return f"{self.instance} has logged {self.gtid_set}, which changes no data; it is not errant"


class UpdateHealth(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    is_healthy: bool

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(
            record, self.instance, unhealthy_since=None if self.is_healthy else now
        )

    def describe(self) -> str:
        return f"{self.instance} is {'healthy' if self.is_healthy else 'unhealthy'}"


class AllowReplica(Step, frozen=True):
    """Rule 8, for a replica that is confirmed as not acking."""

    is_reported: ClassVar[bool] = False

    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_instance(record, self.instance, pending_fence=None)
        return record_updates.allow_replica(record, self.instance, now)

    def describe(self) -> str:
        return f"admit {self.instance} without acks"


class ConfigureReplica(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    role: ReplicaRole

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        instance = record.instances[self.instance]
        if instance.configuration.role == FENCED_ROLE and instance.unhealthy_since is not None:
            # The grace period for connecting starts when the replica is given a source.
            record = record_updates.update_instance(record, self.instance, unhealthy_since=now)
        if self.role.serving:
            record = record_updates.update_instance(record, self.instance, needs_settings_check=False)
        return record_updates.configure_instance(record, self.instance, role=self.role)

    def describe(self) -> str:
        if self.role.source is None:
            return f"fence {self.instance}"
        return f"{self.instance} replicates from {self.role.source.instance} with acking={self.role.acking}"


class DrainReaders(ConfigureReplica, frozen=True):
    is_reported: ClassVar[bool] = True

    def describe(self) -> str:
        return f"{self.instance} refuses readers: it exceeds max_replica_lag, and a fresher replica serves"


class ReadmitReaders(ConfigureReplica, frozen=True):
    is_reported: ClassVar[bool] = True

    def describe(self) -> str:
        return f"{self.instance} serves readers again"


class EndUnsyncedCatchUp(ConfigureReplica, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_instance(record, self.instance, has_caught_up_unsynced=True)
        return ConfigureReplica.apply(self, record, now)


class SkipFsyncs(ConfigureReplica, frozen=True):
    is_reported: ClassVar[bool] = True

    @property
    def kind(self) -> str:
        return "relax_syncs"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_instance(record, self.instance, has_caught_up_unsynced=False)
        return ConfigureReplica.apply(self, record, now)

    def describe(self) -> str:
        return f"{self.instance} catches up without fsyncs, and does not count as a copy meanwhile"


class MarkDurable(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(record, self.instance, is_unsynced=False)

    def describe(self) -> str:
        return f"{self.instance} has flushed its data and syncs every commit again"


class MarkCaughtUp(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(
            record,
            self.instance,
            is_caught_up=True,
            has_caught_up_unsynced=False,
            restart_times=(),
            required_barrier=None,
            retained_set=None,
            reuse=None,
        )

    def describe(self) -> str:
        return f"{self.instance} has caught up"


class ConfigurePrimary(Step, frozen=True):
    """Change the settings of the primary on which the invariant does not depend."""

    is_reported: ClassVar[bool] = False

    role: PrimaryRole

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_primary(
            record,
            now,
            commit_timeout=self.role.commit_timeout,
            max_failover_lag=self.role.max_failover_lag,
            unpromotable_replicas=self.role.unpromotable_replicas,
            is_donor=self.role.is_donor,
            no_op_set=self.role.no_op_set,
            passed_barrier=self.role.passed_barrier,
        )

    def describe(self) -> str:
        return "update the primary's settings"


class UpdateEngineSettings(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    host_labels: dict[str, str] | UnsetType = UNSET

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        settings = resolve_engine_settings(record.spec, self.host_labels)
        return record_updates.configure_instance(
            record, self.instance, engine_settings=settings, backup=record.spec.backup
        )

    def describe(self) -> str:
        return f"update the engine settings of {self.instance}"


class SetKeyRotation(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    is_withheld: bool

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_instance(
            record, self.instance, withholds_key_rotation=self.is_withheld or UNSET
        )

    def describe(self) -> str:
        return f"{'withhold' if self.is_withheld else 'permit'} key rotations on {self.instance}"


class CompleteResize(Step, frozen=True):
    generation: int

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, completed_generation=self.generation)

    def describe(self) -> str:
        return f"generation {self.generation} is complete"
