"""Operators' changes to a record. They declare intent only; the planner takes the steps."""

from collections.abc import Collection

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec
from ackctl.protocol import record_updates
from ackctl.protocol.record import (
    ClusterRecord,
    Failover,
    InstanceRecord,
    Rebalance,
    Recovering,
    RequestedRemoval,
    RequestedReplacement,
    Switchover,
)
from ackctl.protocol.rows import Tables, Verification, merge_tables
from ackctl.protocol.safety.invariant import Durability
from ackctl.protocol.throttle import Throttle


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


def _choose_previous_spec(record: ClusterRecord) -> ClusterSpec:
    """Return what `cancel` declares after the next command.

    If the command follows an incomplete one, `cancel` neither leaves a count that the earlier command has
    lowered, nor lowers a floor that it has raised.
    """
    earlier, current = record.previous_spec, record.spec
    if earlier is None or record.completed_generation == record.generation:
        return current
    return raise_counts(
        current, replicas=earlier.replicas, ack_count=earlier.ack_count, ack_floor=earlier.ack_floor
    )


def raise_counts(
    spec: ClusterSpec, *, replicas: int = 1, ack_count: int = 1, ack_floor: int = 1
) -> ClusterSpec:
    """Return `spec` with at least these counts, and with ack_floor <= ack_count <= replicas."""
    ack_floor = max(spec.ack_floor, ack_floor)
    ack_count = max(spec.ack_count, ack_count, ack_floor)
    replicas = max(spec.replicas, replicas, ack_count)
    return replace(spec, replicas=replicas, ack_count=ack_count, ack_floor=ack_floor)


def start_generation(record: ClusterRecord, spec: ClusterSpec) -> ClusterRecord:
    return replace(
        record,
        spec=spec,
        previous_spec=_choose_previous_spec(record),
        generation=record.generation + 1,
        established_ack_count=min(record.established_ack_count, spec.ack_count),
    )


def _require_in_service(record: ClusterRecord) -> None:
    if record.is_managed and record.decommission:
        advice = "that is final" if record.is_ended else f"`ackctl cancel {record.name}` withdraws that"
        raise CommandError(f"{record.name}: an operator has ordered its {record.disposition}; {advice}")


def declare_spec(record: ClusterRecord, spec: ClusterSpec) -> ClusterRecord:
    """Supersede the current spec. An equal spec changes nothing."""
    _require_in_service(record)
    if spec.engine != record.spec.engine:
        if isinstance(record.mode, Recovering) and not record.instances:
            return replace(start_generation(record, spec), previous_spec=None)
        raise CommandError(
            f"{record.name}: engine cannot change from {record.spec.engine} to {spec.engine}; "
            f"create a new cluster"
        )
    return record if spec == record.spec else start_generation(record, spec)


def require_managed(record: ClusterRecord) -> None:
    """A recovery rebuilds the instances, the failover and the switchover, and would drop the command."""
    _require_in_service(record)
    if not record.is_managed:
        raise CommandError(
            f"{record.name}: the cluster is not managed yet; see `ackctl status {record.name}`"
        )


def _get_instance(record: ClusterRecord, name: str) -> InstanceRecord:
    require_managed(record)
    instance = record.instances.get(name)
    if instance is None or instance.is_removed:
        names = ", ".join(other.name for other in record.instances.values() if not other.is_removed)
        raise CommandError(f"{record.name}: no instance is named {name}; its instances are {names}")
    return instance


def is_in_declared_size(record: ClusterRecord, name: str) -> bool:
    """Return False if an earlier request has already lowered the replica count for this instance."""
    instance = _get_instance(record, name)
    is_surplus = instance.is_leaving and not instance.replacement_cause
    return not (is_surplus or isinstance(instance.request, RequestedRemoval))


def _store_request(
    record: ClusterRecord, name: str, request: RequestedReplacement | RequestedRemoval
) -> ClusterRecord:
    if _get_instance(record, name).request == request:
        return record
    return start_generation(record_updates.update_instance(record, name, request=request), record.spec)


def request_removal(record: ClusterRecord, instance: str) -> ClusterRecord:
    """The caller lowers the replica count if `is_in_declared_size` held before this call."""
    return _store_request(record, instance, RequestedRemoval())


def _check_donor(record: ClusterRecord, replaced: InstanceRecord, name: str) -> None:
    donor = _get_instance(record, name)
    if donor.defect or donor.is_leaving or not donor.has_data:
        state = f"is {donor.defect_kind}" if donor.defect else "is being cloned or removed"
        raise CommandError(f"{record.name}: the donor {name} {state}; choose another donor")
    for other in record.instances.values():
        if other is replaced or other.is_removed:
            continue
        if other.requested_donor not in (None, name) and not other.is_leaving:
            raise CommandError(
                f"{record.name}: the replacement of {other.name} has donor={other.requested_donor}; "
                "choose the same donor, or wait until it is complete"
            )
        is_new = other.added_generation > record.completed_generation or other.is_repair
        has_other_donor = other.cloned_from not in (None, name) and (other.clone_order or other.has_data)
        if replaced.replacement_cause and is_new and has_other_donor and not other.is_caught_up:
            raise CommandError(
                f"{record.name}: the successor {other.name} has donor={other.cloned_from} already; "
                f"run `ackctl replace {record.name} {other.name} --donor {name}`"
            )


def request_replacement(
    record: ClusterRecord,
    instance: str,
    to_host: str | None = None,
    *,
    is_drain: bool = False,
    donor: str | None = None,
) -> ClusterRecord:
    if (holder := record.instances.get(instance)) and holder.needs_deletion_permit:
        require_managed(record)
        record = record_updates.update_instance(record, instance, is_loss_accepted=True)
        return start_generation(record, record.spec)
    if holder and holder.has_unconfirmed_values and not (is_drain or holder.has_disputed_rows):
        require_managed(record)
        record = record_updates.update_instance(record, instance, is_difference_accepted=True)
        record = start_generation(record, record.spec)
        if holder.is_removed or holder.is_leaving:
            return record
    replaced, request = (
        _get_instance(record, instance),
        RequestedReplacement(to_host, is_drain=is_drain, donor=donor),
    )
    if replaced.has_disputed_rows and not is_drain:
        record = record_updates.update_instance(record, instance, is_difference_accepted=True)
        record = start_generation(record, record.spec)
        if replaced.request and not (to_host or donor):
            return record
    if donor and replaced.request != request:
        _check_donor(record, replaced, donor)
    if not is_in_declared_size(record, instance):
        raise CommandError(
            f"{record.name}: {instance} is being removed; raise replicas to add a new instance"
        )
    if to_host and replaced.request != request:
        if replaced.is_leaving:
            raise CommandError(f"{record.name}: {instance} has a successor already; replace that instead")
        for other in record.instances.values():
            is_reserved = (
                other is not replaced
                and not other.is_leaving
                and not other.is_removed
                and other.replacement_host == to_host
            )
            if is_reserved or (other.holds_slot and other.placement.host == to_host):
                usage = "is requested for the successor of" if is_reserved else "already runs"
                raise CommandError(f"{record.name}: host {to_host} {usage} {other.name}; choose another host")
    return _store_request(record, instance, request)


def withdraw_drain(record: ClusterRecord, hosts: Collection[str]) -> ClusterRecord:
    """Withdraw the replacements that a rollout has requested on `hosts`, unless their removal has begun."""
    updated = record
    for name, instance in record.instances.items() if record.is_managed and not record.decommission else ():
        is_drained = isinstance(instance.request, RequestedReplacement) and instance.request.is_drain
        if (
            is_drained
            and instance.placement.host in hosts
            and not (instance.is_leaving or instance.is_removed)
        ):
            updated = record_updates.update_instance(updated, name, request=None)
            if (
                instance is record.primary_instance
                and record.switchover
                and record.switchover.gated_at is None
            ):
                updated = replace(updated, switchover=None)
    return record if updated is record else start_generation(updated, record.spec)


def has_rebalance(record: ClusterRecord, request: Rebalance) -> bool:
    return record.rebalance is not UNSET and record.rebalance.requested_at == request.requested_at


def request_rebalance(record: ClusterRecord, request: Rebalance) -> ClusterRecord:
    if has_rebalance(record, request):
        return record
    _require_primary(record)
    record = start_generation(record, record.spec)
    return replace(record, rebalance=replace(request, generation=record.generation))


def request_primary_drain(record: ClusterRecord) -> ClusterRecord:
    """Ask for a switchover to an uncordoned host, if the primary's host is cordoned."""
    if record.has_primary_drain:
        return record
    _require_primary(record)
    record = start_generation(record, record.spec)
    return replace(record, primary_drain_generation=record.generation)


def cancel_resize(record: ClusterRecord) -> ClusterRecord:
    """Declare the previous spec again, and withdraw the requested replacements that are not finished."""
    if record.previous_spec is None or record.completed_generation == record.generation:
        raise CommandError(
            f"{record.name}: no resize is in progress; declare a new spec with `ackctl resize`"
        )
    if record.instances:
        require_managed(record)
    previous_spec = record.previous_spec
    for name, instance in record.instances.items():
        if instance.request and not instance.is_removed:
            record = record_updates.update_instance(record, name, request=None)
    if record.switchover and record.switchover.gated_at is None:
        record = replace(record, switchover=None)
    rebalance = replace(record.rebalance, generation=0) if record.rebalance else UNSET
    record = replace(record, rebalance=rebalance, primary_drain_generation=UNSET)
    return replace(start_generation(record, previous_spec), previous_spec=None)


def request_verification(record: ClusterRecord, tables: Tables, now: float) -> ClusterRecord:
    """A request during a verification extends it. Empty `tables` stands for all tables."""
    _require_primary(record)
    verification = Verification(requested_at=now, tables=tables)
    if (current := record.verification) and current.finished_at is None:
        tables = merge_tables(tables, current.tables)
        verification = replace(current, requested_at=now, tables=tables, is_started=False)
    return replace(record, verification=verification, is_verification_waived=False)


def waive_verification(record: ClusterRecord) -> ClusterRecord:
    _require_primary(record)
    return replace(record, is_verification_waived=True)


def set_paused(record: ClusterRecord, is_paused: bool) -> ClusterRecord:
    return replace(record, is_paused=is_paused)


def set_throttle(record: ClusterRecord, throttle: Throttle | None) -> ClusterRecord:
    """Supersede the current throttle. None ends it."""
    if throttle:
        _require_in_service(record)
    return replace(record, throttle=throttle or UNSET)


def _require_primary(record: ClusterRecord) -> InstanceRecord:
    require_managed(record)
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
        if instance.defect:
            raise CommandError(f"{record.name}: {target} is {instance.defect_kind}; choose another replica")
        if instance.is_leaving or instance.replacement_cause or not instance.has_data:
            raise CommandError(f"{record.name}: {target} is being cloned or removed; choose another replica")
    _check_switchover_zone(record, primary, target)
    return replace(record, switchover=Switchover(requested_at=now, target=target))


def _check_switchover_zone(record: ClusterRecord, primary: InstanceRecord, target: str | None) -> None:
    """The planner would undo a switchover that leaves `primary_zones`."""
    spec = record.spec
    if not spec.primary_zones:
        return
    setting = f"primary_zones={list(spec.primary_zones)}"
    if target is not None and not spec.is_primary_zone(zone := record.instances[target].placement.zone):
        raise CommandError(
            f"{record.name}: {target} is in zone {zone}, outside {setting}; choose another replica, "
            "change primary_zones, or run `ackctl drain --primaries-only`"
        )
    has_candidate = any(
        item is not primary and not item.is_removed and spec.is_primary_zone(item.placement.zone)
        for item in record.instances.values()
    )
    if spec.is_primary_zone(primary.placement.zone) and not has_candidate:
        raise CommandError(
            f"{record.name}: no replica is in {setting}; run `ackctl rebalance {record.name}`, "
            "change primary_zones, or run `ackctl drain --primaries-only`"
        )


def hold_instance(record: ClusterRecord, name: str, duration: float, now: float) -> ClusterRecord:
    """A `duration` of 0 ends the hold."""
    if _get_instance(record, name) is record.primary_instance and duration:
        raise CommandError(f"{record.name}: {name} is the primary, and only a replica can be held")
    holds = {other: until for other, until in record.holds.items() if other != name and until > now}
    return replace(record, holds=holds | ({name: now + duration} if duration else {}))


def skip_waits(record: ClusterRecord, now: float) -> ClusterRecord:
    is_waiting = any(
        item.configuration.preparation for item in record.instances.values() if not item.is_removed
    )
    return replace(record, waits_skipped_at=now) if is_waiting else record


def order_failover(record: ClusterRecord, accepts_data_loss: bool, now: float) -> ClusterRecord:
    _require_primary(record)
    failover = Failover(
        started_at=now, cause="an operator ordered it", is_ordered=True, accepts_data_loss=accepts_data_loss
    )
    return replace(record, failover=failover)
