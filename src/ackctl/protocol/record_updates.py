"""Copying edits of a record. `configure_instance` is the only way in which a configuration changes."""

from collections.abc import Collection
from typing import Any

from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, Version
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.rows import RowCheck


def issue_version(record: ClusterRecord) -> ClusterRecord:
    return replace(record, version=Version(record.version.epoch, record.version.number + 1))


def update_instance(record: ClusterRecord, name: str, **changes: Any) -> ClusterRecord:
    return replace(record, instances={**record.instances, name: replace(record.instances[name], **changes)})


def update_rows(record: ClusterRecord, name: str, **changes: Any) -> ClusterRecord:
    return update_instance(record, name, rows=replace(record.instances[name].rows, **changes))


def clear_ack_failures(record: ClusterRecord, name: str) -> ClusterRecord:
    return update_instance(record, name, ack_failure_count=0, ack_failed_at=None)


def update_durability(record: ClusterRecord, **changes: Any) -> ClusterRecord:
    return replace(record, durability=replace(record.durability, **changes))


def configure_instance(record: ClusterRecord, name: str, **changes: Any) -> ClusterRecord:
    record = issue_version(record)
    instance = record.instances[name]
    return update_instance(
        record,
        name,
        configuration=replace(instance.configuration, version=record.version, **changes),
        is_unsynced=not instance.is_durable,
        has_followed_primary=instance.follows_primary,
        failover_checkpoint=None if instance.follows_primary else instance.failover_checkpoint,
    )


def configure_primary(record: ClusterRecord, now: float, **role_changes: Any) -> ClusterRecord:
    """Give the primary a new version, which voids the current barrier and requests another."""
    if record.primary is None or record.primary_role is None:
        return record
    role = replace(record.primary_role, **role_changes)
    record = configure_instance(record, record.primary.instance, role=role)
    return replace(record, barrier_requested_at=now, barrier_generation=record.generation)


def configure_member(record: ClusterRecord, name: str, now: float, **changes: Any) -> ClusterRecord:
    """`configure_instance` for an instance that may be the primary, whose barrier is then requested anew."""
    record = configure_instance(record, name, **changes)
    return configure_primary(record, now) if record.primary and record.primary.instance == name else record


def request_table_scan(record: ClusterRecord) -> ClusterRecord:
    if record.primary is None:
        return record
    # A recovery raises the epoch by more than the numbers that the previous epoch has used.
    number = record.version.epoch + record.version.number
    return configure_instance(record, record.primary.instance, table_scan_number=number)


def fence_instance(record: ClusterRecord, name: str) -> ClusterRecord:
    if record.instances[name].configuration.role == FENCED_ROLE:
        return record
    return configure_instance(record, name, role=FENCED_ROLE)


def allow_replica(record: ClusterRecord, name: str, now: float) -> ClusterRecord:
    role = record.primary_role
    if role is None or name in role.allowed_replicas:
        return record
    return configure_primary(record, now, allowed_replicas=role.allowed_replicas | {name})


def record_defect(record: ClusterRecord, name: str, defect: Defect, now: float) -> ClusterRecord:
    if not defect.may_still_ack:
        record = detach_instance(record, name, now)
    return update_instance(record, name, defect=defect, detected_cause=None)


def clear_defect(record: ClusterRecord, name: str) -> ClusterRecord:
    """Another defect can have hidden that the copy has diverged."""
    is_diverged = record.instances[name].rows.difference is not None
    defect = Defect(DefectKind.DIVERGED, may_still_ack=True) if is_diverged else None
    return update_instance(record, name, defect=defect)


def clear_row_difference(record: ClusterRecord, name: str) -> ClusterRecord:
    instance = record.instances[name]
    is_only_defect = instance.defect == Defect(DefectKind.DIVERGED, may_still_ack=True)
    return update_instance(
        record,
        name,
        rows=replace(instance.rows, difference=None),
        defect=None if is_only_defect else instance.defect,
        is_difference_accepted=False,
    )


def add_row_check(
    record: ClusterRecord, check: RowCheck, names: Collection[str] | None = None
) -> ClusterRecord:
    """`names` defaults to every copy that has data or is being cloned, and is not known to differ."""
    for name, instance in record.instances.items():
        may_have_data = instance.has_data or instance.clone_order or instance.failed_donors
        is_selected = may_have_data and not instance.rows.difference if names is None else name in names
        if is_selected and not (
            instance.is_defective or (record.primary and record.primary.instance == name)
        ):
            record = update_instance(record, name, rows=instance.rows.add_check(check))
    return record


def detach_instance(record: ClusterRecord, name: str, now: float) -> ClusterRecord:
    """Fence the instance and deny it at the primary. Its members stay in `ack_set` until a barrier passes."""
    record = update_instance(
        fence_instance(record, name),
        name,
        is_caught_up=False,
        has_caught_up_unsynced=False,
        required_barrier=None,
    )
    members = {member for member in record.durability.ack_set if member.instance == name}
    record = update_durability(record, retiring=record.durability.retiring | members)
    role = record.primary_role
    if role and name in role.allowed_replicas:
        return configure_primary(record, now, allowed_replicas=role.allowed_replicas - {name})
    return record
