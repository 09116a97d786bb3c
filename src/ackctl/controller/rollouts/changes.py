"""What a rollout does to one record. Repeating a change has no effect."""

from collections.abc import Iterable

import msgspec

from ackctl.config.spec import ClusterSpec
from ackctl.config.validation import ValidationError, validate_cluster
from ackctl.controller.rollouts.state import Change, HostDrain, SpecChange, SpecValues
from ackctl.protocol import commands
from ackctl.protocol.lifecycle_commands import is_stopped_for_deletion
from ackctl.protocol.record import ClusterRecord, InstanceRecord, Rebalance


def read_values(spec: ClusterSpec, fields: Iterable[str] = ClusterSpec.__struct_fields__) -> SpecValues:
    document = msgspec.json.decode(msgspec.json.encode(spec))
    return {field: document.get(field) for field in fields}


def replace_values(spec: ClusterSpec, values: SpecValues) -> ClusterSpec:
    document = {field: value for field, value in (read_values(spec) | values).items() if value is not None}
    return msgspec.convert(document, ClusterSpec)


def compare_specs(before: ClusterSpec, after: ClusterSpec) -> SpecChange:
    old_values = read_values(before)
    new_values = {field: value for field, value in read_values(after).items() if value != old_values[field]}
    return SpecChange({field: old_values[field] for field in new_values}, new_values)


def list_drained_instances(record: ClusterRecord, drain: HostDrain) -> list[InstanceRecord]:
    """The stopped instances of a deleted cluster stay on their hosts, like retained copies."""
    if drain.primaries_only:
        primary = record.primary_instance if record.is_managed and not record.decommission else None
        return [primary] if primary and primary.placement.host in drain.hosts else []
    return [
        instance
        for instance in (() if is_stopped_for_deletion(record) else record.instances.values())
        if instance.placement.host in drain.hosts and not instance.is_removed
    ]


def apply_change(record: ClusterRecord, change: Change) -> ClusterRecord:
    """Raise `ValidationError` if `change` no longer fits the spec of `record`."""
    if isinstance(change, Rebalance):
        return commands.request_rebalance(record, change)
    if isinstance(change, HostDrain) and change.primaries_only:
        return commands.request_primary_drain(record) if list_drained_instances(record, change) else record
    if isinstance(change, HostDrain):
        for instance in list_drained_instances(record, change):
            if not (instance.replacement_cause or instance.is_leaving):
                record = commands.request_replacement(record, instance.name, is_drain=True)
        return record
    values = read_values(record.spec, change.after)
    if values == change.after:
        return record
    for field, value in values.items():
        if value not in (change.before[field], change.after[field]):
            raise ValidationError(f"another command has changed {field}")
    spec = replace_values(record.spec, change.after)
    validate_cluster(record.name, spec)
    return commands.declare_spec(record, spec)


def is_change_complete(record: ClusterRecord, change: Change) -> bool:
    if record.completed_generation < record.generation:
        return False
    if isinstance(change, Rebalance):
        return commands.has_rebalance(record, change)
    if isinstance(change, HostDrain):
        return not list_drained_instances(record, change)
    return read_values(record.spec, change.after) == change.after


def describe_change(change: Change) -> str:
    if isinstance(change, Rebalance):
        move = f"primary to {change.primary_host or f'zone {change.primary_zone}'}"
        return " and ".join(["replicas"] * change.moves_replicas + [move] * bool(change.primary_zone))
    if isinstance(change, HostDrain):
        return ("the primaries of " if change.primaries_only else "") + ", ".join(change.hosts)
    return ", ".join(
        f"{field} {change.before[field]}->{value}" if isinstance(value, int | float) else field
        for field, value in change.after.items()
    )
