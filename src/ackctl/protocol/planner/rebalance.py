"""Carry out `rebalance` and `drain --primaries-only`: move replicas between zones, and then the primary."""

import zlib
from collections import Counter
from typing import NamedTuple

from ackctl.protocol import record_updates
from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.planner.departures import explain_switchover_wait
from ackctl.protocol.planner.primary_zones import (
    adds_candidate,
    confine_targets,
    count_other_members,
    is_needed_as_candidate,
    is_outside_primary_zones,
)
from ackctl.protocol.planner.sizing import get_desired_size, get_max_zone_size, would_restore_zone
from ackctl.protocol.planner.switchover import get_switchover_targets
from ackctl.protocol.reasons import Blocked, NoSwitchoverTarget, NoUncordonedReplica, Wait
from ackctl.protocol.record import VOLUNTARY_CAUSES, InstanceRecord, ReplacementCause
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps import CancelReplacement, ScheduleReplacement
from ackctl.protocol.steps.zones import MovePrimary
from ackctl.protocol.view import ClusterView


class ReplicaMove(NamedTuple):
    instance: str
    zone: str


def _find_better_zone(view: ClusterView, replica: InstanceRecord, resources: Resources) -> str | None:
    """Return the zone of `replica`'s successor, if it is empty, adds a candidate or relieves a full zone."""
    record = record_updates.update_instance(
        view.record, replica.name, detected_cause=ReplacementCause.REBALANCED
    )
    engine_version = view.primary_observation.engine_version if view.primary_observation else ""
    if (placement := resources.choose_host(record, None, engine_version)) is None:
        return None
    sizes, max_size = count_other_members(view, replica), get_max_zone_size(record.spec)
    is_target_candidate = adds_candidate(record.spec, sizes, placement.zone)
    if is_target_candidate != is_needed_as_candidate(view, replica):
        return placement.zone if is_target_candidate else None
    source_size, target_size = sizes[replica.placement.zone], sizes[placement.zone]
    is_better = target_size == 0 < source_size or target_size < max_size <= source_size
    return placement.zone if is_better else None


def find_replica_move(view: ClusterView, resources: Resources) -> ReplicaMove | None:
    """Return the next move out of the fullest zone. A merely uneven spread is not worth a clone."""
    retained = view.get_retained_instances()
    if view.record.restart or len(retained) != get_desired_size(view):
        return None
    if any(would_restore_zone(view, instance) for instance in view.instances):
        return None
    sizes = Counter(instance.placement.zone for instance in retained)
    replicas = [item for item in retained if item is not view.primary]
    crowded = [item for item in replicas if sizes[item.placement.zone] > 1]
    outside = [item for item in replicas if is_outside_primary_zones(view, item)]
    return _find_move(view, outside, sizes, resources) or _find_move(view, crowded, sizes, resources)


def _find_move(
    view: ClusterView, replicas: list[InstanceRecord], sizes: Counter[str], resources: Resources
) -> ReplicaMove | None:
    replica = max(
        replicas,
        key=lambda item: (
            not is_needed_as_candidate(view, item),
            sizes[item.placement.zone],
            not item.has_data,
            view.is_past_grace_period(item),
            not item.configuration.is_held,
            not view.is_acker(item),
            not item.rows.is_verified,
        ),
        default=None,
    )
    zone = _find_better_zone(view, replica, resources) if replica else None
    return ReplicaMove(replica.name, zone) if replica and zone else None


def plan_replica_moves(view: ClusterView, resources: Resources) -> Decisions:
    request = view.record.pending_rebalance
    for instance in view.instances:
        if instance.replacement_cause is not ReplacementCause.REBALANCED or instance.is_leaving:
            continue
        lacks_successor = len(view.get_retained_instances()) < get_desired_size(view)
        is_pointless = lacks_successor and not _find_better_zone(view, instance, resources)
        if not request or instance is view.primary or is_pointless:
            yield CancelReplacement(instance.name)
    if request and request.moves_replicas and (move := find_replica_move(view, resources)):
        yield ScheduleReplacement(move.instance, ReplacementCause.REBALANCED, f"it moves to zone {move.zone}")


def _is_drained(view: ClusterView, primary: InstanceRecord, resources: Resources) -> bool:
    return view.record.has_primary_drain and resources.is_cordoned(primary.placement.host)


def list_primary_targets(
    view: ClusterView, primary: InstanceRecord, resources: Resources
) -> list[InstanceRecord]:
    """Return the replicas to which an operator's request would move the primary, healthy or not."""
    replicas = [
        replica
        for replica in view.replicas
        if not (
            replica.replacement_cause or replica.is_leaving or resources.is_cordoned(replica.placement.host)
        )
    ]
    if _is_drained(view, primary, resources):
        return replicas
    if (request := view.record.pending_rebalance) is None:
        return []

    def is_requested(instance: InstanceRecord) -> bool:
        placement = instance.placement
        is_match = placement.zone == request.primary_zone and request.primary_host in (None, placement.host)
        return is_match and not is_outside_primary_zones(view, instance)

    # The switchover comes last, so that a failover during the clones causes no further one.
    is_moving = any(item.replacement_cause in VOLUNTARY_CAUSES for item in view.instances)
    return [] if is_moving or is_requested(primary) else list(filter(is_requested, replicas))


def choose_move_target(
    view: ClusterView, targets: list[InstanceRecord], resources: Resources
) -> InstanceRecord:
    return min(
        targets,
        key=lambda item: (
            view.is_lagging(item),
            item.configuration.is_held,
            resources.count_commit_neighbors(view.record, item.placement.host),
            zlib.crc32(item.name.encode()),
        ),
    )


def plan_primary_move(view: ClusterView, primary: InstanceRecord, resources: Resources) -> Decisions:
    """A drain waits for a target. A rebalance ends without a switchover if its target is unfit."""
    record, host = view.record, primary.placement.host
    if not (record.pending_rebalance or record.has_primary_drain) or record.switchover or record.restart:
        return
    is_drained = _is_drained(view, primary, resources)
    replicas = list_primary_targets(view, primary, resources)
    targets = [target for target in get_switchover_targets(view) if target in replicas]
    if targets := confine_targets(view, targets, replicas):
        target = choose_move_target(view, targets, resources)
        cause = f"{host} is drained of primaries" if is_drained else "the primaries are rebalanced"
        yield explain_switchover_wait(view, primary) or MovePrimary(target.name, cause)
    elif is_drained:
        yield Wait(NoSwitchoverTarget()) if replicas else Blocked(NoUncordonedReplica(host))


def defer_completion(
    view: ClusterView, primary: InstanceRecord, resources: Resources, decisions: Decisions
) -> Decisions:
    """A completed generation would end the request for which the primary has yet to move."""
    if next(iter(plan_primary_move(view, primary, resources)), None) is None:
        yield from decisions
