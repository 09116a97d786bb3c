"""Modelled logs that are purged, and disks under pressure. Each applied transaction is one log file."""

from ackctl.lab.model import database
from ackctl.lab.model.state import (
    AGENT_DOWN,
    AGENT_UNREACHABLE,
    CONFIGURATIONS_HELD,
    Node,
    ViolationError,
    World,
    convert_to_sparse_set,
    convert_to_transactions,
)
from ackctl.protocol.disk import DiskPressure, FileSystem, HostDisk, InstanceDisk
from ackctl.protocol.eligibility import has_promotable_rows
from ackctl.protocol.log import purge, retention
from ackctl.protocol.log.purge import LogFacts, LogHold, PurgeDecision
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord, InstanceRecord, ReplacementCause
from ackctl.protocol.steps import DeleteInstance, Promote, ReuseInstance, Step
from ackctl.protocol.view import ClusterView

CAPACITY = 8 * 1000**4


def get_host_disk(world: World, node: Node) -> HostDisk:
    reserve = FileSystem(CAPACITY, 0, CAPACITY).get_reserve()
    usage = InstanceDisk(cluster=world.record.name, is_stopped=node.incarnation is None)
    return HostDisk(FileSystem(CAPACITY, reserve >> node.disk_pressure, CAPACITY), 0, {node.name: usage})


def send_log_hold(world: World, name: str, controller_index: int) -> bool:
    node, controller = world.nodes[name], world.controllers[controller_index]
    if (node.log_hold and not node.awaits_log_hold) or world.store or not world.record.is_managed:
        return False
    instance = world.record.instances.get(name)
    if instance is None or instance.is_removed or not database.is_running(node):
        return False
    usage = InstanceDisk(
        cluster=world.record.name,
        max_log_size=node.log_hold.max_size if node.log_hold else None,
        awaits_log_hold=node.awaits_log_hold,
    )
    view = ClusterView(world.record, controller.observations, world.now + controller.clock_offset)
    if (hold := retention.create_log_hold(view, instance, usage)) is None:
        return False
    world.has_ended_hold |= any(_may_lose_hold(world, view, member) for member in view.instances)
    return deliver_log_hold(world, hold)


def deliver_log_hold(world: World, hold: LogHold) -> bool:
    """`hold` is any that was ever sent."""
    node = world.nodes[hold.instance]
    if node.configuration is None or node.conditions & {AGENT_DOWN, AGENT_UNREACHABLE, CONFIGURATIONS_HELD}:
        return False
    previous, node.log_hold = node.log_hold, purge.select_hold(node.log_hold, hold)
    return node.log_hold != previous


def purge_log_files(world: World, name: str) -> bool:
    """The agent's scan. The schedule decides whether a newer hold arrives before the wait for it ends."""
    node = world.nodes[name]
    if node.configuration is None or AGENT_DOWN in node.conditions or not database.is_running(node):
        return False
    previous, decision = (node.purged, node.awaits_log_hold), PurgeDecision.KEEP
    while files := node.applied & ~node.purged:
        oldest_file, file_count = files & -files, files.bit_count()
        log = LogFacts(
            hold=node.log_hold,
            pressure=node.disk_pressure,
            later_file_count=file_count,
            later_size=(file_count - 1) * world.log_file_size,
            wait_duration=purge.HOLD_RENEWAL_TIMEOUT * node.awaits_log_hold,
        )
        decision = purge.decide_purge(convert_to_sparse_set(world, oldest_file), log, node.configuration)
        if decision in (PurgeDecision.KEEP, PurgeDecision.AWAIT_HOLD):
            break
        # The engine keeps a file that a connected replica has not received.
        if any(oldest_file & ~replica.held for replica in database.get_connected_replicas(world, node)):
            break
        _check_purge(world, node, oldest_file)
        node.purged |= oldest_file
    node.awaits_log_hold = decision in (PurgeDecision.AWAIT_HOLD, PurgeDecision.PURGE_HELD)
    return (node.purged, node.awaits_log_hold) != previous


def set_disk_pressure(world: World, name: str, pressure: DiskPressure) -> bool:
    node = world.nodes[name]
    previous, node.disk_pressure = node.disk_pressure, pressure
    world.has_faults |= pressure >= DiskPressure.CRITICAL
    for controller in world.controllers:
        controller.outcome = None
    return pressure is not previous


def apply_in_batches(world: World, name: str) -> bool:
    """An unsynced copy discards its relay log, and has no log of what it has applied."""
    node = world.nodes[name]
    if not (node.is_unsynced and database.is_running(node)) or node.held == node.purged:
        return False
    node.held = node.purged = node.applied
    node.unreadable = 0
    world.received = {**world.received, str(node.incarnation): node.held}
    return True


def _may_lose_hold(world: World, view: ClusterView, instance: InstanceRecord) -> bool:
    since = instance.unhealthy_since
    is_lost = since is not None and view.now - since >= view.record.spec.replace_after
    # A second fault can reset `unhealthy_since` of a replica whose applier has failed for that long.
    is_lost |= (
        (instance.detected_cause is ReplacementCause.LOST or instance.defect is not None)
        and database.is_applier_stalled(world.nodes[instance.name])
        and not view.is_acker(instance)
    )
    return (
        is_lost or instance.is_defective or (instance.is_leaving and instance.name not in view.observations)
    )


def _check_purge(world: World, node: Node, transaction: int) -> None:
    """Unless the disk is nearly full, a purge takes nothing that an intact member or clone lacks."""
    gtid_set = convert_to_sparse_set(world, transaction)
    if node.configuration and gtid_set & node.configuration.errant_set:
        raise ViolationError("purge", f"{node.name} purges the errant {gtid_set} before its export")
    is_exempt = node.disk_pressure >= DiskPressure.CRITICAL or world.has_ended_hold or world.is_recovered
    if is_exempt or world.has_accepted_data_loss or any(other.lost for other in world.nodes.values()):
        return
    for name, instance in world.record.instances.items():
        other = world.nodes[name]
        order, clone = instance.clone_order, other.clone
        is_cloning = order and clone and clone.attempt == order.attempt and not clone.error
        position = other.clone_snapshot if is_cloning else other.applied
        if position and transaction & ~position and not (instance.is_leaving or instance.is_removed):
            raise ViolationError("purge", f"{node.name} purges {gtid_set}, which {name} has not applied")


def _check_election(record: ClusterRecord, name: str, observations: dict[str, Observation]) -> None:
    """No replica with the same transactions has a longer log that serves a further replica."""
    reports = {
        instance.name: report
        for instance in record.instances.values()
        if instance is not record.primary_instance and not (instance.is_defective or instance.is_removed)
        if (report := observations.get(instance.name))
        and report.confirmed_version == instance.configuration.version
        and instance.configuration.incarnation == report.incarnation
    }
    if (elected := reports.get(name)) is None:
        return
    for other in reports.values():
        if other.is_log_failed or other.is_applier_failed or not other.purged_set <= elected.purged_set:
            continue
        is_promotable = has_promotable_rows(record.instances[other.instance])
        if not (is_promotable and other.applied_set == other.held_set == elected.held_set):
            continue
        for replica in reports.values():
            is_served = other.purged_set <= replica.held_set <= other.held_set
            if is_served and not elected.purged_set <= replica.held_set:
                raise ViolationError(
                    "election",
                    f"{name} is promoted, although only {other.instance} has the log for {replica.instance}",
                )


def check_step(
    world: World, step: Step, record: ClusterRecord, observations: dict[str, Observation], now: float
) -> None:
    """Only disk pressure shortens `removal_retention`, and no copy is started that cannot catch up.

    `record` is the one to which `step` applies. Earlier steps of the same decision can change the primary.
    """
    if isinstance(step, Promote) and record.failover and not record.failover.target:
        _check_election(record, step.member.instance, observations)
    if isinstance(step, ReuseInstance) and record.primary:
        report, node = observations.get(record.primary.instance), world.nodes[step.instance]
        if report and not node.lost and convert_to_transactions(world, report.purged_set) & ~node.held:
            raise ViolationError("reuse", f"{node.name} is started, although its backlog is known as purged")
    if isinstance(step, DeleteInstance) and not world.nodes[step.instance].disk_pressure:
        instance = world.record.instances[step.instance]
        if (
            instance.stopped_at is not None
            and now < instance.stopped_at + world.record.spec.removal_retention
        ):
            raise ViolationError("eviction", f"{step.instance} is deleted early, although its disk has room")
