"""Operators' changes to a record. They declare intent only; the planner takes the steps."""

from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec
from ackctl.protocol import record_updates
from ackctl.protocol.record import (
    ClusterRecord,
    Durability,
    Failover,
    InstanceRecord,
    ReplacementCause,
    Switchover,
)


class CommandError(ValueError):
    """The command does not apply to the cluster in its present state. Nothing has changed."""


def create_record(name: str, spec: ClusterSpec, cluster_secret: str) -> ClusterRecord:
    return ClusterRecord(
        name=name,
        spec=spec,
        cluster_secret=cluster_secret,
        ack_count=spec.ack_count,
        established_ack_count=0,
        durability=Durability(min_ack_count=spec.ack_count),
    )


def _start_generation(record: ClusterRecord, spec: ClusterSpec) -> ClusterRecord:
    return replace(
        record,
        spec=spec,
        previous_spec=record.spec,
        generation=record.generation + 1,
        established_ack_count=min(record.established_ack_count, spec.ack_count),
    )


def declare_spec(record: ClusterRecord, spec: ClusterSpec) -> ClusterRecord:
    """Supersede the current spec. An equal spec changes nothing."""
    if spec.engine != record.spec.engine:
        raise CommandError(
            f"{record.name}: engine cannot change from {record.spec.engine} to {spec.engine}; "
            f"create a new cluster"
        )
    return record if spec == record.spec else _start_generation(record, spec)


def _get_instance(record: ClusterRecord, name: str) -> InstanceRecord:
    instance = record.instances.get(name)
    if instance is None or instance.is_removed:
        names = ", ".join(other.name for other in record.instances.values() if not other.is_removed)
        raise CommandError(f"{record.name}: no instance is named {name}; its instances are {names}")
    return instance


def request_replacement(record: ClusterRecord, instance: str, to_host: str | None = None) -> ClusterRecord:
    replaced = _get_instance(record, instance)
    for other in record.instances.values():
        if other.holds_slot and other.placement.host == to_host:
            raise CommandError(
                f"{record.name}: host {to_host} already runs {other.name}; choose another host"
            )
    if replaced.replacement_cause is ReplacementCause.REQUESTED and to_host == replaced.replacement_host:
        return record
    cause = replaced.replacement_cause if replaced.is_defective else ReplacementCause.REQUESTED
    record = record_updates.update_instance(
        record, instance, replacement_cause=cause, replacement_host=to_host
    )
    return _start_generation(record, record.spec)


def cancel_resize(record: ClusterRecord) -> ClusterRecord:
    """Declare the previous spec again, and withdraw the requested replacements that are not finished."""
    if record.previous_spec is None or record.completed_generation == record.generation:
        raise CommandError(
            f"{record.name}: no resize is in progress; declare a new spec with `ackctl resize`"
        )
    previous_spec = record.previous_spec
    for name, instance in record.instances.items():
        if instance.replacement_cause is ReplacementCause.REQUESTED and not instance.is_removed:
            record = record_updates.update_instance(
                record, name, replacement_cause=None, replacement_host=None
            )
    if record.switchover and record.switchover.gated_at is None:
        record = replace(record, switchover=None)
    return replace(_start_generation(record, previous_spec), previous_spec=None)


def set_paused(record: ClusterRecord, is_paused: bool) -> ClusterRecord:
    return replace(record, is_paused=is_paused)


def _require_primary(record: ClusterRecord) -> InstanceRecord:
    if record.primary_instance is None:
        raise CommandError(f"{record.name}: the cluster has no primary yet; wait until it is created")
    return record.primary_instance


def request_switchover(record: ClusterRecord, target: str | None, now: float) -> ClusterRecord:
    primary = _require_primary(record)
    if record.failover or (record.switchover and record.switchover.gated_at is not None):
        raise CommandError(f"{record.name}: a promotion is in progress; wait until it ends")
    if target is not None:
        instance = _get_instance(record, target)
        if instance is primary:
            raise CommandError(f"{record.name}: {target} is the primary already")
        if instance.is_leaving or instance.replacement_cause or not instance.has_data:
            raise CommandError(f"{record.name}: {target} is being cloned or removed; choose another replica")
    return replace(record, switchover=Switchover(requested_at=now, target=target))


def order_failover(record: ClusterRecord, accepts_data_loss: bool, now: float) -> ClusterRecord:
    _require_primary(record)
    failover = Failover(
        started_at=now, cause="an operator ordered it", is_ordered=True, accepts_data_loss=accepts_data_loss
    )
    return replace(record, failover=failover)
