"""A lost or restored store, and the real `apply`, recovery and orphan scan. Each function is an action.

`World.record` keeps the lost record until the recovery: the checks use it, and its configurations may still
arrive. The operator's fleet file lists every host, and the operator gives up only hosts that have lost data.
"""

from msgspec.structs import replace

from ackctl.lab.model import agent, controller, safety
from ackctl.lab.model.state import (
    AGENT_UNREACHABLE,
    ClusterLostError,
    Node,
    UnmanagedStore,
    ViolationError,
    World,
    combine_writes,
)
from ackctl.protocol import steps
from ackctl.protocol.commands import CommandError, create_record
from ackctl.protocol.configuration import INITIAL_VERSION, Lifecycle, Version
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.record import ClusterRecord, Placement, Recovering
from ackctl.protocol.recovery import histories, identity, modes, orphans, rebuild
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry
from ackctl.protocol.safety.guard import check_transition
from ackctl.protocol.safety.guard.recovery import Rebuild, Suspension

FOREIGN_HOST = "foreign"


def restore_store(
    world: World,
    backup: ClusterRecord | None,
    unreachable_names: tuple[str, ...] | None = None,
    has_stale_sender: bool = True,
) -> bool:
    """Without `backup` the store is empty. `unreachable_names` replaces the set of unreachable agents."""
    world.store = UnmanagedStore(
        backup and replace(backup, mode=Recovering(needs_fleet_file=True)), has_stale_sender
    )
    world.unregistered_hosts = frozenset(
        name
        for name in world.nodes
        if backup is None or int(name.rpartition("-")[2]) > backup.last_instance_number
    )
    if unreachable_names is not None:
        for name, node in world.nodes.items():
            node.conditions -= {AGENT_UNREACHABLE}
            node.conditions |= {AGENT_UNREACHABLE} if name in unreachable_names else set()
            node.was_unreachable_at_restore |= name in unreachable_names
    # A restore takes longer than the millisecond that separates two epochs.
    world.now, world.has_faults = world.now + 0.01, True
    return True


def roll_back_store(world: World, backup: ClusterRecord, summary_number: int) -> bool:
    """Rule R5: the store returns to `backup` by other means than `ackctl restore`.

    Only a rollback that a reachable member reveals has an effect. Any other must be harmless if a
    reachable member has the newest summary.
    """
    if world.store or world.summary_number is None:
        return False
    newest_version = Version(world.record.version.epoch, world.summary_number)
    observations = [
        replace(
            observation,
            summary_version=node.summary.version if node.summary else INITIAL_VERSION,
            closed_epoch=node.closed_epoch,
        )
        for name in backup.instances
        if controller.is_reachable(node := world.nodes[name])
        and (observation := agent.observe_instance(world, node))
    ]
    version = Version(backup.version.epoch, summary_number)
    if any(modes.proves_record_outdated(backup, version, item) for item in observations):
        check_transition(backup, replace(backup, mode=Recovering(needs_fleet_file=True)), Suspension())
        return restore_store(world, backup, has_stale_sender=False)
    if any(item.summary_version == newest_version for item in observations):
        safety.check_invariant(
            replace(world, record=backup), tuple(item for item in world.acknowledged_writes if item.ack_count)
        )
        if backup.spec.ack_floor < world.record.spec.ack_floor:
            raise ViolationError("promise 2", f"a rollback to ack_floor={backup.spec.ack_floor} is unnoticed")
    return False


def reveal_foreign_cluster(world: World, version_number: int) -> bool:
    """A host that was given up when the cluster was created returns with an earlier cluster of that name."""
    if world.foreign_entry or not any(node.configuration for node in world.nodes.values()):
        return False
    record = replace(
        create_record(world.record.name, world.record.spec, "foreign secret"),
        version=Version(1, version_number),
    )
    name = f"{record.name}-1"
    record = steps.AddInstance(name, Placement(FOREIGN_HOST, "a", FOREIGN_HOST)).apply(record, world.now)
    observation = Observation(
        cluster=record.name,
        instance=name,
        state=InstanceState.RUNNING,
        incarnation="foreign-run1",
        accepted_version=record.version,
    )
    world.foreign_entry, world.has_faults = (
        InventoryEntry(identity.attach_manifest(record, name), observation),
        True,
    )
    return True


def apply_fleet_file(world: World) -> bool:
    """A repeated `apply` also stands for the controller's update of a deferred creation."""
    world.unregistered_hosts = frozenset()
    if world.store is None:
        return False
    inventory, spec = _read_inventory(world), world.record.spec
    if record := world.store.record:
        record = modes.declare_stored_cluster(record, spec)
        record = replace(record, mode=modes.choose_next_mode(record, inventory))
    else:
        record = modes.declare_new_cluster(world.record.name, spec, f"secret of {world.now}", inventory)
    if record.is_managed:
        _resume_management(world, record)
    else:
        world.store = world.store._replace(record=record)
    return True


def recover_cluster(world: World, kept_history_id: str | None = None) -> bool:
    if world.store is None or world.store.record is None:
        return False
    inventory = _read_inventory(world)
    try:
        record = rebuild.recover_cluster(world.store.record, inventory, world.now, kept_history_id)
    except CommandError:
        return False
    check_transition(world.store.record, record, Rebuild(inventory, kept_history_id is not None))
    for instance in inventory.list_instances():
        if node := world.nodes.get(instance.placement.host):
            node.closed_epoch = instance.configuration.version.epoch
    _check_recovered_floor(record, inventory)
    world.has_chosen_history |= kept_history_id is not None
    _resume_management(world, record)
    return True


def _check_recovered_floor(record: ClusterRecord, inventory: Inventory) -> None:
    """Rule R5, unless the summaries come from several epochs, which may be separate histories."""
    summaries = [
        item.summary for item in inventory.list_instances() if item.summary and item.name in record.instances
    ]
    if len({summary.version.epoch for summary in summaries}) == 1:
        ack_floor = max(summaries, key=lambda summary: summary.version).spec.ack_floor
        if record.spec.ack_floor < ack_floor:
            raise ViolationError("promise 2", f"a recovery lowers ack_floor={ack_floor}")


def choose_history(world: World, index: int) -> bool:
    """The operator keeps one of the histories that have the cluster's own ID."""
    if world.store is None or world.store.record is None:
        return False
    found = histories.find_histories(world.store.record, _read_inventory(world))
    ids = [history.history_id for history in found if history.cluster_id == world.record.cluster_id]
    return len(found) > 1 and any(
        recover_cluster(world, history_id) for history_id in ids[index:] + ids[:index]
    )


def review_hosts(world: World) -> bool:
    inventory, previous_record = _read_inventory(world), world.record
    for instance in () if world.store else inventory.list_instances():
        host = instance.placement.host
        record = orphans.review_host(world.record, host, [instance])
        if not record.is_managed:
            world.store = UnmanagedStore(record)
            return True
        world.record = record
        if configuration := orphans.create_orphan_configuration(record, instance):
            if host != FOREIGN_HOST:
                _check_orphan_deletion(world.nodes[host], configuration.lifecycle)
                agent.accept_configuration(world.nodes[host], configuration)
            elif not world.has_chosen_history:
                raise ViolationError("promise 1", "another cluster is stopped before an operator has chosen")
    _check_forked_writes(world)
    return world.record != previous_record


def _check_orphan_deletion(node: Node, lifecycle: Lifecycle) -> None:
    if lifecycle is Lifecycle.DELETED and node.held:
        raise ViolationError("promise 3", f"the orphan {node.name} is deleted without a proof or an order")


def _is_in_current_epoch(world: World, node: Node) -> bool:
    return node.configuration is not None and node.configuration.version.epoch == world.record.version.epoch


def _check_forked_writes(world: World) -> None:
    """A copy that holds writes of another history accepts nothing from this one until an operator chooses."""
    for node in () if world.has_chosen_history else world.nodes.values():
        if _is_in_current_epoch(world, node) and node.held & node.forked_transactions:
            raise ViolationError("promise 1", f"{node.name} loses its history before an operator has chosen")


def _resume_management(world: World, record: ClusterRecord) -> None:
    """Promise 1: a recovery continues the same cluster, with a primary that has had every write."""
    copies = [node.name for node in world.nodes.values() if node.held]
    if record.cluster_id != world.record.cluster_id:
        if copies and not world.record.is_ended:
            raise ViolationError("promise 1", f"another cluster takes the name while {copies} hold the first")
        raise ClusterLostError
    if record.is_ended and world.record.is_ended:
        world.acknowledged_writes = ()
    held = world.received[record.primary.incarnation] if record.primary else 0
    missing = tuple(write for write in world.acknowledged_writes if not write.transaction & held)
    for transaction, ack_count in () if world.has_accepted_data_loss else missing:
        if sum(bool(node.lost & transaction) for node in world.nodes.values()) <= ack_count:
            raise ViolationError(
                "promise 1", f"the recovery continues with the deposed primary {record.primary}"
            )
    for node in world.nodes.values():
        # To an agent that the last recovery never reached, a primary that was deposed by force stays deposed.
        if _is_in_current_epoch(world, node):
            node.forked_transactions |= combine_writes(missing)
        node.forked_transactions &= ~held
    world.acknowledged_writes = tuple(write for write in world.acknowledged_writes if write not in missing)
    world.record, world.store, world.is_recovered = record, None, True
    controller.invalidate_outcomes(world)


def _read_inventory(world: World) -> Inventory:
    nodes = [node for node in world.nodes.values() if node.name not in world.unregistered_hosts]
    entries = {node.name: _list_entries(world, node) for node in nodes if controller.is_reachable(node)}
    placements = {node.name: Placement(node.name, node.zone, node.name) for node in nodes}
    if world.foreign_entry:
        entries = {FOREIGN_HOST: [world.foreign_entry]} | entries
        placements[FOREIGN_HOST] = Placement(FOREIGN_HOST, "a", FOREIGN_HOST)
    # The operator gives up no host before the fleet file is applied.
    lost_hosts = [node.name for node in nodes if _is_lost(node) and not world.unregistered_hosts]
    return Inventory(placements, entries, lost_hosts)


def _is_lost(node: Node) -> bool:
    """A host that is wiped after its copy's deletion has lost the tombstone."""
    has_lost_state = node.ever_held and node.configuration is None
    return node.is_destroyed or bool((node.lost or has_lost_state) and not node.held)


def _list_entries(world: World, node: Node) -> list[InventoryEntry]:
    observation = agent.observe_instance(world, node)
    return (
        [InventoryEntry(node.configuration, observation, node.summary)]
        if node.configuration and observation
        else []
    )
