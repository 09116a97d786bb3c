"""Steps that create, clone, replace and remove instances."""

from typing import ClassVar

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import asdict, replace

from ackctl.config.host_classes import resolve_engine_settings
from ackctl.protocol import record_updates
from ackctl.protocol.configuration import Bootstrap, CloneOrder, Configuration, Lifecycle, derive_id
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import CloneTiming
from ackctl.protocol.record import (
    ClusterRecord,
    InstanceRecord,
    PartialCopy,
    Placement,
    ReplacementCause,
    RequestedReplacement,
    StoredCloneTiming,
)
from ackctl.protocol.steps.base import Step

MIN_PROGRESS_FACTOR = 1.05
"""Attempts that all fail at their end copy slightly more each time, because the data grows."""


class AddInstance(Step, frozen=True):
    instance: str
    placement: Placement
    is_repair: bool = False
    host_labels: dict[str, str] | UnsetType = UNSET

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.issue_version(record)
        configuration = Configuration(
            cluster=record.name,
            instance=self.instance,
            instance_id=derive_id(record.cluster_secret, f"{self.placement.host}/{tuple(record.version)}"),
            version=record.version,
            engine_settings=resolve_engine_settings(record.spec, self.host_labels),
            backup=record.spec.backup,
            account_secrets=record.account_secrets,
            cluster_secret=record.cluster_secret,
            provisioning=None if record.primary else Bootstrap(record.restore),
        )
        added = InstanceRecord(
            placement=self.placement,
            configuration=configuration,
            is_repair=self.is_repair,
            added_generation=record.generation,
        )
        return replace(
            record,
            instances={**record.instances, self.instance: added},
            last_instance_number=record.last_instance_number + 1,
        )

    def describe(self) -> str:
        return f"create {self.instance} on {self.placement.host}"


class StartClone(Step, frozen=True):
    instance: str
    order: CloneOrder

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        if record.instances[self.instance].clone_order is None:
            rows, donor = record.instances[self.instance].rows, record.instances[self.order.donor.instance]
            # No client has seen a write succeed before the first barrier passes.
            if rows.is_cloned or record.established_ack_count > 0:
                rows = rows.inherit_rows(donor.name, donor.rows)
            for check in donor.rows.suspicions:
                rows = rows.add_check(check)
            record = record_updates.update_instance(
                record,
                self.instance,
                rows=rows,
                clone_started_at=now,
                may_have_unknown_clone=False,
                cloned_from=self.order.donor.instance,
                has_followed_primary=record.has_current_history(self.order.donor.instance),
                failover_checkpoint=record.get_pending_checkpoint(self.order.donor.instance),
            )
        return record_updates.configure_instance(record, self.instance, provisioning=self.order)

    def describe(self) -> str:
        names = [member.instance for member in self.order.chain.members] if self.order.chain else []
        index = names.index(self.instance) if names else 0
        route = f" through {names[index - 1]}" if index else ""
        seed = (
            f", with the unchanged pages from backup {self.order.seed.backup_id}" if self.order.seed else ""
        )
        return f"clone {self.instance} from {self.order.donor.instance}{route}{seed}"


class UpdateClone(StartClone, frozen=True):
    is_reported: ClassVar[bool] = False

    def describe(self) -> str:
        return f"update the limits and the chain of the clone of {self.instance}"


class RecordCloneBase(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str
    base_set: GtidSet

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(record, self.instance, clone_base_set=self.base_set)

    def describe(self) -> str:
        return f"the clone of {self.instance} needs no log of {self.base_set}"


class RecordCloneTiming(Step, frozen=True):
    is_reported: ClassVar[bool] = False
    instance: str
    timing: CloneTiming

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = replace(record, clone_timing=StoredCloneTiming(**asdict(self.timing)))
        return record_updates.update_instance(record, self.instance, is_timing_recorded=True)

    def describe(self) -> str:
        return f"the clone of {self.instance} copied {self.timing.copy_rate:.0f} bytes/s"


class UpdateCloneStall(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    is_stalled: bool

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        since = now if self.is_stalled else None
        return record_updates.update_instance(record, self.instance, clone_stalled_since=since)

    def describe(self) -> str:
        return f"{'start' if self.is_stalled else 'stop'} the stall timer of the clone of {self.instance}"


def _abandon_clone_at_donor(record: ClusterRecord, recipient: str, now: float) -> ClusterRecord:
    order = record.instances[recipient].clone_order
    donor = record.instances.get(order.donor.instance) if order else None
    other_orders = (item.clone_order for item in record.instances.values() if item.name != recipient)
    if (
        donor is None
        or donor.is_removed
        or donor.name in {item.donor.instance for item in other_orders if item}
    ):
        return record
    return record_updates.configure_member(record, donor.name, now, clones_abandoned_at=record.version)


class FailClone(Step, frozen=True):
    instance: str
    donor: str
    error: str
    copied_bytes: int = 0
    is_confirmed: bool = False
    """The recipient has reported the failure. Otherwise the attempt can still finish, and needs its log."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = _abandon_clone_at_donor(record, self.instance, now)
        recipient = record.instances[self.instance]
        failed_donors, partial_copy = (*recipient.failed_donors, self.donor), recipient.partial_copy
        if self.copied_bytes > (partial_copy.copied_bytes * MIN_PROGRESS_FACTOR if partial_copy else 0):
            partial_copy = PartialCopy(len(failed_donors), self.copied_bytes)
        record = record_updates.update_instance(
            record,
            self.instance,
            failed_donors=failed_donors,
            partial_copy=partial_copy,
            clone_failed_at=now,
            clone_error=self.error,
            clone_started_at=0.0,
            clone_base_set=None if self.is_confirmed else recipient.clone_base_set,
            clone_stalled_since=None,
        )
        return record_updates.configure_instance(record, self.instance, provisioning=None)

    def describe(self) -> str:
        return f"the clone of {self.instance} from {self.donor} failed: {self.error}"


class ScheduleReplacement(Step, frozen=True):
    instance: str
    cause: ReplacementCause
    detail: str | None = None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        if self.cause is ReplacementCause.PROVISIONING_FAILED:
            record = replace(record, provisioning_failure_count=record.provisioning_failure_count + 1)
            host = record.instances[self.instance].placement.host
            for name, instance in record.instances.items():
                if instance.replacement_host == host:
                    request = RequestedReplacement(host, has_host_failed=True, donor=instance.requested_donor)
                    record = record_updates.update_instance(record, name, request=request)
        return record_updates.update_instance(record, self.instance, detected_cause=self.cause)

    def describe(self) -> str:
        return _describe_replacement(self.instance, self.cause, self.detail)


class RecordDefect(Step, frozen=True):
    instance: str
    cause: DefectKind
    detail: str | None = None
    gtid_set: GtidSet = EMPTY_GTID_SET
    may_still_ack: bool = False

    @property
    def kind(self) -> str:
        return "schedule_replacement"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        defect = Defect(self.cause, self.gtid_set, self.may_still_ack)
        return record_updates.record_defect(record, self.instance, defect, now)

    def describe(self) -> str:
        return _describe_replacement(self.instance, self.cause, self.detail)


def _describe_replacement(instance: str, cause: str, detail: str | None) -> str:
    return f"replace {instance}: {cause.replace('_', ' ')}" + (f" ({detail})" if detail else "")


class CancelReplacement(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.clear_defect(record, self.instance)
        return record_updates.update_instance(record, self.instance, detected_cause=None)

    def describe(self) -> str:
        return f"keep {self.instance}: the cause of its replacement has ended"


class BeginRemoval(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.detach_instance(record, self.instance, now)
        return record_updates.update_instance(record, self.instance, is_leaving=True)

    def describe(self) -> str:
        return f"stop the acks of {self.instance} and detach it"


class CancelRemoval(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.update_instance(record, self.instance, is_leaving=False, required_barrier=None)

    def describe(self) -> str:
        return f"attach {self.instance} again: the cluster needs it"


class RemovalProof(Struct, frozen=True):
    """Rule 10: a barrier later than the instance's last ack, and the instances that have applied it."""

    barrier: GtidSet
    holders: tuple[str, ...]

    def describe(self) -> str:
        return f"barrier {self.barrier} is applied on {', '.join(self.holders)}"


class StopInstance(Step, frozen=True):
    instance: str
    proof: RemovalProof
    retained_set: GtidSet | None = None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_instance(
            record,
            self.instance,
            stopped_at=now,
            required_barrier=None,
            retained_set=self.retained_set,
            reuse=None,
        )
        is_reusable = (
            self.retained_set is not None
            and record.spec.removal_retention > 0
            and not record.instances[self.instance].reuse_obstacle
        )
        return record_updates.configure_instance(
            record, self.instance, lifecycle=Lifecycle.STOPPED, is_reusable=is_reusable
        )

    def describe(self) -> str:
        return f"stop {self.instance}: {self.proof.describe()}"


class DeleteInstance(Step, frozen=True):
    instance: str
    proof: RemovalProof

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_instance(record, self.instance, lifecycle=Lifecycle.DELETED)

    def describe(self) -> str:
        return f"delete the data of {self.instance}: {self.proof.describe()}"


class EvictInstance(DeleteInstance, frozen=True):
    @property
    def kind(self) -> str:
        return "delete_instance"

    def describe(self) -> str:
        return f"delete the data of {self.instance} early, as its disk is low: {self.proof.describe()}"


class DiscardInstance(Step, frozen=True):
    """Delete an instance that was never a member."""

    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = _abandon_clone_at_donor(record, self.instance, now)
        return record_updates.configure_instance(
            record, self.instance, lifecycle=Lifecycle.DELETED, provisioning=None
        )

    def describe(self) -> str:
        return f"discard {self.instance}, which never joined"


class ForgetInstance(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(
            record,
            instances={name: value for name, value in record.instances.items() if name != self.instance},
        )

    def describe(self) -> str:
        return f"drop {self.instance} from the record"
