"""Promise 5: once faults stop, the cluster reaches its spec, or stops for a cause that needs an operator."""

import functools

from ackctl.config.spec import ClusterSpec
from ackctl.lab.model import commands, controller, database, disk, faults, restore
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.state import Controller, ViolationError, World, combine_writes, copy_world
from ackctl.protocol.commands import create_record
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.disk import DiskPressure
from ackctl.protocol.lifecycle_reasons import NoRestartTarget, NoSpareAcker
from ackctl.protocol.reasons import (
    Blocked,
    CandidateCannotApply,
    Converged,
    FailoverUnsafe,
    NoCapacity,
    PrimaryUnreachable,
    TooFewCrossZoneReplicas,
)

MAX_ROUND_COUNT = 600


def create_world(replicas: int, ack_count: int, ack_floor: int, cross_zone_acks: bool = False) -> World:
    spec = ClusterSpec(
        engine="sim",
        replicas=replicas,
        ack_count=ack_count,
        ack_floor=ack_floor,
        cross_zone_acks=cross_zone_acks,
    )
    return World(
        create_record("db", spec, "secret"), (Controller(), Controller()), lowest_ack_count=ack_count
    )


def create_ready_world(replicas: int, ack_count: int, ack_floor: int, cross_zone_acks: bool = False) -> World:
    return copy_world(_create_ready_world(replicas, ack_count, ack_floor, cross_zone_acks))


@functools.cache
def _create_ready_world(replicas: int, ack_count: int, ack_floor: int, cross_zone_acks: bool) -> World:
    world = create_world(replicas, ack_count, ack_floor, cross_zone_acks)
    check_completion(Execution(world))
    world.controllers[1].observations = dict(world.controllers[0].observations)
    return world


def run_until_idle(execution: Execution) -> None:
    """Run fair rounds. Time advances only when nothing else can happen."""
    for _ in range(MAX_ROUND_COUNT):
        if not (
            execution.run_actions(list_system_actions(execution.world))
            or execution.run_action((controller.wait_for_work, ()))
            or execution.run_action((controller.wait_for_timer, ()))
        ):
            return
    raise ViolationError("liveness", f"the cluster is still changing after {MAX_ROUND_COUNT} fair rounds")


def remove_shutdown_guards(execution: Execution) -> None:
    """Make the running processes those of an adopted cluster."""
    world = execution.world
    world.unguarded_incarnations = frozenset(
        filter(None, (node.incarnation for node in world.nodes.values()))
    )
    run_until_idle(execution)
    world.controllers[1].observations = dict(world.controllers[0].observations)


def check_completion(execution: Execution) -> str:
    """End all faults, run the cluster, and return how it ends."""
    world = execution.world
    execution.run_actions([(faults.heal_node, (name,)) for name in world.nodes])
    execution.run_actions(
        [(disk.set_disk_pressure, (name, DiskPressure.NONE)) for name in _list_full_disks(world)]
    )
    if not world.has_capacity:
        execution.run_action((faults.toggle_capacity, ()))
    if (world.store or world.is_recovered or world.foreign_entry) and not _complete_recovery(execution):
        return "recovery refused without a copy"
    execution.run_action((commands.set_paused, (False,)))
    if world.record.decommission:
        execution.run_action((commands.cancel_resize, ()))
    run_until_idle(execution)
    if world.record.is_ended:
        if names := [name for name in world.record.instances if not world.nodes[name].is_destroyed]:
            raise ViolationError("liveness", f"the deletion leaves {names}")
        return "deleted"
    ending = "ready"
    if _is_failover_blocked(world) and _has_lost_too_many_copies(world):
        if not _has_usable_copy(world):
            return "no usable copy"
        execution.run_action((commands.order_failover, (True,)))
        run_until_idle(execution)
        ending = "ready after accepted data loss"
    for name, instance in world.record.instances.items():
        if instance.has_unread_log and not world.has_accepted_data_loss:
            raise ViolationError("liveness", f"{name} has has_unread_log=True without an accepted data loss")
        if instance.needs_deletion_permit and name in world.controllers[0].observations:
            execution.run_action((commands.replace_instance, (name,)))
            run_until_idle(execution)
            ending = "ready after reported data loss"
    if world.row_fault_count:
        _resolve_differences(execution)
    # Each faulty instance can halt a restart once.
    for _ in range(len(world.nodes) * world.has_faults):
        if world.record.restart and world.record.restart.failure:
            execution.run_action((commands.request_restart, ()))
            run_until_idle(execution)
    outcome = world.controllers[0].outcome
    assert outcome is not None
    lacks_zone_capacity = world.has_single_spare_host and world.record.spec.cross_zone_acks
    if isinstance(outcome.reason, TooFewCrossZoneReplicas) or (
        lacks_zone_capacity and isinstance(outcome.reason, NoCapacity)
    ):
        return "too few zones"
    if world.record.spec.cross_zone_acks and isinstance(outcome.reason, NoSpareAcker | NoRestartTarget):
        return "too few zones"
    if not isinstance(outcome.reason, Converged):
        raise ViolationError("liveness", f"{type(outcome).__name__}: {outcome.reason.describe()}")
    _check_ready_cluster(execution)
    return ending


def _resolve_differences(execution: Execution) -> None:
    """Verify the cluster, and keep the primary's rows wherever no other copy decides."""
    world = execution.world
    for _ in range(len(world.nodes)):
        execution.run_action((commands.request_verification, ()))
        run_until_idle(execution)
        for name in [name for name, item in world.record.instances.items() if item.has_disputed_rows]:
            execution.run_action((commands.replace_instance, (name,)))
        run_until_idle(execution)
        if (verification := world.record.verification) and not (
            verification.differences or verification.error
        ):
            break


def _list_full_disks(world: World) -> list[str]:
    """Lower pressure may last for ever."""
    return [name for name, node in world.nodes.items() if node.disk_pressure >= DiskPressure.CRITICAL]


def _complete_recovery(execution: Execution) -> bool:
    """Follow docs/recovery.md. Return whether the cluster is managed afterward."""
    world = execution.world
    if world.store:
        run_until_idle(execution)
    execution.run_action((restore.apply_fleet_file, ()))
    execution.run_action((restore.review_hosts, ()))
    execution.run_action((restore.recover_cluster, ()))
    execution.run_action((restore.choose_history, (0,)))
    execution.run_action((restore.review_hosts, ()))
    if world.store and _has_usable_copy(world):
        raise ViolationError("liveness", "the recovery is refused although a copy is usable")
    return world.store is None


def _is_failover_blocked(world: World) -> bool:
    outcome = world.controllers[0].outcome
    return isinstance(outcome, Blocked) and isinstance(
        outcome.reason, FailoverUnsafe | PrimaryUnreachable | CandidateCannotApply
    )


def _needs_diverged_copy(world: World) -> bool:
    """Return whether no replica without a defect holds all the transactions of some diverged copy."""
    replicas = [item for item in world.record.instances.values() if item is not world.record.primary_instance]
    held_sets = [world.nodes[item.name].held for item in replicas if not (item.defect or item.is_removed)]
    return any(
        all(world.nodes[item.name].held & ~held for held in held_sets)
        for item in replicas
        if item.rows.difference
    )


def _has_lost_too_many_copies(world: World) -> bool:
    """Blocking is correct only if data was destroyed or diverged, and more than K instances have failed.

    One failure suffices while only the primary is sure to hold its whole log: when the cluster is exposed,
    and until the first barrier of a new cluster passes.
    """
    record = world.record
    if _needs_diverged_copy(world):
        return True
    # A resumed primary ends the exposure, but its writes without acks have no other copy until a barrier.
    has_lost_exposed_write = any(
        ack_count == 0
        and not any(node.held & transaction for node in world.nodes.values() if node.incarnation)
        for transaction, ack_count in world.acknowledged_writes
    )
    is_exposed = record.durability.is_exposed or has_lost_exposed_write
    is_protected = record.established_ack_count > 0 and not is_exposed
    is_damaged = (
        world.has_errant_write
        or world.has_unobserved_exit
        or any(node.lost or node.is_destroyed or node.permanent_conditions for node in world.nodes.values())
        or any(instance.is_defective for instance in record.instances.values())
    )
    # By rule R3, a recovered record proves only one ack until a barrier passes.
    ack_count = world.lowest_ack_count
    if world.is_recovered:
        ack_count = min(ack_count, record.durability.min_ack_count)
    return is_damaged and world.failure_count > (ack_count if is_protected else 0)


def _has_usable_copy(world: World) -> bool:
    return any(
        world.nodes[name].incarnation and not world.nodes[name].conditions and not instance.is_defective
        for name, instance in world.record.instances.items()
    )


def _check_ready_cluster(execution: Execution) -> None:
    """Compare the databases with the spec, and commit a write."""
    world, record = execution.world, execution.world.record
    assert record.primary is not None
    primary = world.nodes[record.primary.instance]
    replicas = database.get_connected_replicas(world, primary)
    # A recovery leaves out the instances on hosts that did not answer.
    orphan_hosts = {orphan.host for orphan in record.orphans}
    names = [name for name in record.instances if name not in orphan_hosts]
    copies = [name for name in (names if world.is_recovered else world.nodes) if world.nodes[name].held]
    ack_count = primary.role.ack_count if isinstance(primary.role, PrimaryRole) else None
    if (len(copies) - 1, len(replicas), ack_count) != (*[record.spec.replicas] * 2, record.spec.ack_count):
        raise ViolationError(
            "liveness",
            f"ready with {len(copies)} copies, {len(replicas)} connected replicas and K={ack_count}",
        )
    if requested := [
        name
        for name in names
        if world.nodes[name].held
        and (record.instances[name].replacement_cause or world.nodes[name].is_draining)
    ]:
        raise ViolationError("liveness", f"ready although {requested} await their replacement")
    success_count = len(world.acknowledged_writes)
    execution.run_actions(
        [
            (database.submit_write, (primary.name,)),
            *((database.receive_transactions, (replica.name,)) for replica in replicas),
            (database.count_acks, (primary.name,)),
        ]
    )
    if len(world.acknowledged_writes) == success_count:
        raise ViolationError("liveness", f"ready, but a write to {primary.name} does not succeed")
    if (
        any((node.held, node.row_faults) != (primary.held, primary.row_faults) for node in replicas)
        or combine_writes(world.acknowledged_writes) & ~primary.held
    ):
        raise ViolationError("promise 1", "ready, but the copies differ or lack an acknowledged write")
