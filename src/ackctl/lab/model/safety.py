"""The safety properties. They judge by what the modelled databases really hold, never by observations."""

import functools
import operator
from collections.abc import Mapping

from ackctl.lab.model.state import (
    Node,
    ViolationError,
    World,
    Write,
    combine_writes,
    convert_to_transactions,
    get_gtid,
)
from ackctl.protocol.configuration import FENCED_ROLE, Lifecycle, PrimaryRole, Version, WriteMode
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord, InstanceRecord


def _describe_write(world: World, transaction: int) -> str:
    origin, number = get_gtid(world, transaction)
    return f"acknowledged write {origin}:{number}"


def _get_remaining_nodes(world: World) -> list[Node]:
    return [
        world.nodes[name]
        for name, instance in world.record.instances.items()
        if instance.configuration.lifecycle is Lifecycle.RUNNING
    ]


def record_success(world: World, primary: Node, write: Write) -> None:
    """Promise 1, at the moment at which a client sees a success."""
    transaction, ack_count = write
    if world.has_accepted_data_loss and world.record.is_ended:
        return  # The record no longer names the successor of a primary that was deposed by force.
    recorded_incarnation = world.record.primary.incarnation if world.record.primary else ""
    # A recovery can leave the primary's incarnation unknown. The next promotion is then checked.
    if not transaction & world.received.get(recorded_incarnation, transaction):
        if world.has_accepted_data_loss:
            return
        raise ViolationError(
            "promise 1", f"{_describe_write(world, transaction)} is on {primary.name}, a deposed primary"
        )
    # A recovery leaves the instances on silent hosts out of the record, but their copies exist.
    nodes = world.nodes.values() if world.is_recovered else _get_remaining_nodes(world)
    copy_count = sum(bool(node.ever_held & transaction) for node in nodes)
    if copy_count <= ack_count and primary.incarnation == recorded_incarnation:
        raise ViolationError(
            "promise 1", f"{_describe_write(world, transaction)} has {copy_count} copies at K={ack_count}"
        )
    world.acknowledged_writes += (write,)
    check_invariant(world, (write,))


def record_reported_exposure(world: World, observations: Mapping[str, Observation]) -> None:
    """Writes that succeeded without acks are protected from when a controller hears of them, at K=0."""
    node = world.nodes[world.record.primary.instance] if world.record.primary else None
    if node is None or not node.exposed_writes:
        return
    if (observation := observations.get(node.name)) and observation.exposure == node.exposure:
        world.acknowledged_writes, node.exposed_writes = world.acknowledged_writes + node.exposed_writes, ()


def check_gate_closure(world: World, primary: Node) -> None:
    """Promise 4: without a fault, no resize takes the quorum from a primary that accepts writes."""
    if not world.has_faults:
        raise ViolationError("promise 4", f"{primary.name} refuses writes although no fault has occurred")


def record_effective_ack_count(world: World, primary: Node, version: Version, role: PrimaryRole) -> None:
    """Promise 4, before an engine applies `role`: a primary starts above the last K only with K replicas."""
    previous_version, previous_ack_count = world.effective_ack_count or (version, role.ack_count)
    if role.write_mode is WriteMode.READ_ONLY or version < previous_version:
        return
    world.effective_ack_count = version, role.ack_count
    is_committing = (
        isinstance(primary.role, PrimaryRole) and primary.role.write_mode is not WriteMode.READ_ONLY
    )
    if is_committing or role.ack_count <= previous_ack_count:
        return
    transactions = primary.held & ~primary.no_ops
    caught_up_count = sum(
        not transactions & ~node.ever_applied for node in world.nodes.values() if node is not primary
    )
    if caught_up_count < role.ack_count:
        raise ViolationError(
            "promise 4",
            f"K rises from {previous_ack_count} to {role.ack_count} as {primary.name} starts to commit, "
            f"with {caught_up_count} replicas caught up",
        )


def check_stored_record(world: World, previous_record: ClusterRecord) -> None:
    record = world.record
    if record.is_ended:
        return
    if record.primary != previous_record.primary:
        _check_promotion(world, previous_record)
    if record.ack_count != previous_record.ack_count:
        _check_ack_count(world, previous_record)
    for name, previous_instance in previous_record.instances.items():
        instance = record.instances.get(name)
        if instance is None:
            continue
        if (
            instance.is_removed
            and instance.configuration.lifecycle is not previous_instance.configuration.lifecycle
        ):
            _check_removal(world, instance)
        if world.nodes[name].is_corrupt and instance.configuration.role != FENCED_ROLE:
            raise ViolationError("promise 1", f"{name} gets a role although its data is corrupt")
    if record.durability is not previous_record.durability:
        check_invariant(world, world.acknowledged_writes)


def check_invariant(world: World, writes: tuple[Write, ...]) -> None:
    """The protocol's invariant. It fails at the faulty step, before further faults lose a write."""
    durability = world.record.durability
    if durability.is_exposed:
        return
    for transaction, _ in writes:
        members = {
            item for item in durability.ack_set if world.received.get(item.incarnation, 0) & transaction
        }
        if (degradation := durability.degradation) and len(members) < degradation.previous_ack_count:
            members -= degradation.denied
        member_count, gtid = len(members), get_gtid(world, transaction)
        if member_count < durability.min_ack_count and (
            gtid not in durability.checkpoint or gtid in durability.unacknowledged_set
        ):
            raise ViolationError(
                "invariant",
                f"{_describe_write(world, transaction)} is outside the checkpoint and reached {member_count} "
                f"members of ack_set, with min_ack_count={durability.min_ack_count}",
            )


def _check_log_readers(world: World, incarnation: str, held: int) -> None:
    """Rule 21: without a mark, a reader of the old primary's log has nothing that the successor lacks."""
    destroyed = functools.reduce(operator.or_, (node.lost | node.no_ops for node in world.nodes.values()))
    if discarded := world.received.get(incarnation, 0) & ~held & ~destroyed:
        origin, number = get_gtid(world, discarded & -discarded)
        raise ViolationError(
            "rule 21", f"a reader of the log can resume with the discarded {origin}:{number}"
        )


def _check_promotion(world: World, previous_record: ClusterRecord) -> None:
    """Promise 1: a promotion drops a write only if faults have destroyed more than K copies, and all."""
    assert world.record.primary is not None
    held = world.received[world.record.primary.incarnation]
    is_forced = previous_record.failover is not None and previous_record.failover.accepts_data_loss
    world.has_accepted_data_loss |= is_forced
    if is_forced and world.record.primary_role and (abandoned_set := world.record.primary_role.abandoned_set):
        held &= ~convert_to_transactions(world, abandoned_set)
    if previous_record.primary and world.nodes[previous_record.primary.instance].has_lease and not is_forced:
        raise ViolationError(
            "promise 6", f"{previous_record.primary.instance} still serves as its successor is promoted"
        )
    if previous_record.primary and world.record.failover_marks == previous_record.failover_marks:
        _check_log_readers(world, previous_record.primary.incarnation, held)
    role = previous_record.primary_role
    is_handover = previous_record.switchover and role and role.write_mode is WriteMode.READ_ONLY
    world.failure_count += previous_record.primary is not None and not is_handover
    primary = world.nodes[previous_record.primary.instance] if previous_record.primary else None
    has_primary_failed = primary and primary.has_had_fault and not is_handover
    if primary and previous_record.primary and previous_record.primary[1] in world.unguarded_incarnations:
        # Such a failover needs the agent's report or the primary's log, so it misses no exposure.
        world.acknowledged_writes += primary.exposed_writes
    for transaction, ack_count in world.acknowledged_writes:
        if transaction & held or is_forced:
            continue
        damaged_nodes = [node for node in world.nodes.values() if node.lost & transaction]
        lost_count, damaged_ackers = (
            len(damaged_nodes),
            [node for node in damaged_nodes if node is not primary],
        )
        # K ackers and the primary have failed, and one of those ackers looks as if it had only restarted.
        is_undetected = any(node.undetected_loss & transaction for node in damaged_ackers)
        if is_undetected and 0 < ack_count <= len(damaged_ackers) and has_primary_failed:
            continue
        holders = [node.name for node in _get_remaining_nodes(world) if node.held & transaction]
        # A write that succeeded without acks has no guaranteed copy but the primary's.
        if lost_count <= ack_count or (holders and ack_count > 0):
            raise ViolationError(
                "promise 1",
                f"{world.record.primary.instance} is promoted without {_describe_write(world, transaction)}; "
                f"K={ack_count}, destroyed copies={lost_count}, holders={holders}",
            )
    world.acknowledged_writes = tuple(
        write for write in world.acknowledged_writes if write.transaction & held
    )
    for node in world.nodes.values():
        node.exposed_writes = ()


def _check_ack_count(world: World, previous_record: ClusterRecord) -> None:
    record = world.record
    world.lowest_ack_count = min(world.lowest_ack_count, record.ack_count)
    if record.ack_count < min(previous_record.ack_count, record.spec.ack_floor):
        raise ViolationError(
            "promise 2", f"ack_count falls to {record.ack_count}, below ack_floor={record.spec.ack_floor}"
        )
    if record.ack_count < previous_record.ack_count:
        return
    caught_up_count = sum(
        instance.configuration.incarnation in world.caught_up_incarnations
        for instance in record.instances.values()
        if instance is not record.primary_instance
    )
    is_restoration = record.ack_count <= previous_record.established_ack_count
    # The promise is about the new replicas. An older one that has failed is repaired separately.
    failed_count = sum(
        instance.added_generation <= previous_record.completed_generation
        and instance.unhealthy_since is not None
        and ((node := world.nodes[instance.name]).has_had_fault or node.was_unreachable_at_restore)
        and instance.configuration.incarnation not in world.caught_up_incarnations
        and not (instance.is_removed or instance.replacement_cause)
        for instance in record.instances.values()
    )
    required_count = max(record.ack_count, 0 if is_restoration else record.spec.replicas - failed_count)
    if caught_up_count < required_count:
        raise ViolationError(
            "promise 4",
            f"K rises to {record.ack_count} with {caught_up_count} of {required_count} replicas caught up",
        )


def _check_discard(world: World, node: Node) -> None:
    """Promise 3 for a complete clone that never joined. The others need only have received its writes."""
    writes = combine_writes(world.acknowledged_writes) & node.held
    holders = [other.name for other in _get_remaining_nodes(world) if not writes & ~other.ever_held]
    if writes and not node.is_corrupt and len(holders) <= world.record.ack_count:
        raise ViolationError(
            "promise 3",
            f"{node.name} is discarded at K={world.record.ack_count}, "
            f"but only {holders} have received its acknowledged writes",
        )


def _check_removal(world: World, instance: InstanceRecord) -> None:
    """Promise 3: a primary and K replicas that remain have applied every write that the instance held."""
    node = world.nodes[instance.name]
    if not instance.has_data:
        _check_discard(world, node)
        return
    is_deleted = instance.configuration.lifecycle is Lifecycle.DELETED
    if is_deleted and node.lost_commits & node.held & ~world.markers and not instance.is_loss_accepted:
        raise ViolationError(
            "promise 1", f"{instance.name} is deleted with the last copy of a committed write"
        )
    writes = combine_writes(world.acknowledged_writes) & world.nodes[instance.name].ever_held
    holders = [node.name for node in _get_remaining_nodes(world) if not writes & ~node.ever_applied]
    if len(holders) <= world.record.ack_count:
        raise ViolationError(
            "promise 3",
            f"{instance.name} is {instance.configuration.lifecycle} at K={world.record.ack_count}, "
            f"but only {holders} have applied its acknowledged writes",
        )
