"""A store that is restored from a backup, and the real adoption that follows. Each function is an action."""

from msgspec.structs import replace

from ackctl.lab.model import agent, controller
from ackctl.lab.model.state import Node, World
from ackctl.protocol.commands import CommandError
from ackctl.protocol.configuration import Version
from ackctl.protocol.record import ClusterRecord, Placement
from ackctl.protocol.recovery import rebuild
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry


def restore_store(world: World, backup: ClusterRecord) -> bool:
    """`World.record` keeps the lost record: the checks use it, and its configurations may still arrive."""
    world.restored_record = replace(backup, needs_adoption=True, version=Version(backup.version.epoch + 1, 0))
    world.has_faults = True
    return True


def adopt_cluster(world: World) -> bool:
    if world.restored_record is None:
        return False
    nodes = world.nodes.values()
    inventory = Inventory(
        placements={node.name: Placement(node.name, node.zone, node.name) for node in nodes},
        entries={node.name: _list_entries(world, node) for node in nodes if controller.is_reachable(node)},
        lost_hosts=[node.name for node in nodes if node.is_destroyed or node.permanent_conditions],
    )
    try:
        world.record = rebuild.adopt_cluster(world.restored_record, inventory, world.now)
    except CommandError:
        return False
    world.restored_record, world.is_adopted = None, True
    controller.invalidate_outcomes(world)
    return True


def _list_entries(world: World, node: Node) -> list[InventoryEntry]:
    observation = agent.observe_instance(world, node)
    return [InventoryEntry(node.configuration, observation)] if node.configuration and observation else []
