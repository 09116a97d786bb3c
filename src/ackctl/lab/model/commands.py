"""What an operator can do to a cluster, through the real commands. Each function is an action."""

from collections.abc import Callable
from typing import Concatenate, ParamSpec

from msgspec.structs import replace

from ackctl.lab.model import controller
from ackctl.lab.model.state import World
from ackctl.protocol import commands, lifecycle_commands
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.rows import ALL_TABLES
from ackctl.protocol.safety.guard import Command, check_transition

Arguments = ParamSpec("Arguments")


def _run_command(
    world: World,
    command: Callable[Concatenate[ClusterRecord, Arguments], ClusterRecord],
    *arguments: Arguments.args,
    **keyword_arguments: Arguments.kwargs,
) -> bool:
    if world.store:
        return False
    try:
        record = command(world.record, *arguments, **keyword_arguments)
    except commands.CommandError:
        return False
    if record == world.record:
        return False
    check_transition(world.record, record, Command())
    controller.store_record(world, record)
    return True


def resize_cluster(world: World, replicas: int, ack_count: int, ack_floor: int) -> bool:
    spec = replace(world.record.spec, replicas=replicas, ack_count=ack_count, ack_floor=ack_floor)
    return _run_command(world, commands.declare_spec, spec)


def replace_instance(world: World, name: str) -> bool:
    instance = world.record.instances.get(name)
    world.has_accepted_difference |= instance is not None and instance.has_disputed_rows
    return _run_command(world, commands.request_replacement, name)


def request_verification(world: World) -> bool:
    return _run_command(world, commands.request_verification, ALL_TABLES, world.now)


def cancel_resize(world: World) -> bool:
    return _run_command(world, lifecycle_commands.cancel_change)


def request_restart(world: World) -> bool:
    return _run_command(world, lifecycle_commands.request_restart)


def request_deletion(world: World) -> bool:
    is_requested = _run_command(world, lifecycle_commands.request_decommission, Disposition.DELETION)
    # Its effect is that of a power loss of every host.
    world.has_faults |= is_requested
    world.failure_count += is_requested * len(world.record.instances)
    return is_requested


def retire_host(world: World, name: str) -> bool:
    """The operator gives up a destroyed host whose instance is removed, or stopped for a deletion."""
    node, instance = world.nodes[name], world.record.instances.get(name)
    if instance is None or node.is_retired or not node.is_destroyed or world.store:
        return False
    if not (instance.is_removed or _run_command(world, lifecycle_commands.give_up_hosts, [name])):
        return False
    node.is_retired = True
    controller.invalidate_outcomes(world)
    return True


def set_paused(world: World, is_paused: bool) -> bool:
    return _run_command(world, commands.set_paused, is_paused)


def request_switchover(world: World, target: str | None) -> bool:
    return _run_command(world, commands.request_switchover, target, world.now)


def order_failover(world: World, accepts_data_loss: bool) -> bool:
    # Fencing stops writes, as a fault does.
    is_ordered = _run_command(world, commands.order_failover, accepts_data_loss, world.now)
    world.has_faults |= is_ordered
    return is_ordered


def toggle_drain(world: World, name: str) -> bool:
    world.nodes[name].is_draining = not world.nodes[name].is_draining
    controller.invalidate_outcomes(world)
    return True
