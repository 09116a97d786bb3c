"""Modelled relay logs that are damaged or discarded, and the agent's record of what was received."""

import functools

from msgspec.structs import replace

from ackctl.lab.model import database
from ackctl.lab.model.gate import EMPTY_ENGINE_STATUS
from ackctl.lab.model.state import AGENT_DOWN, Node, World, convert_to_gtid_set
from ackctl.protocol.configuration import PrimaryRole, ReplicaRole
from ackctl.protocol.log import continuity
from ackctl.protocol.log.continuity import LogContinuity
from ackctl.protocol.node.engine_status import EngineStatus

TOKEN_IDENTITY = "token"


@functools.lru_cache(maxsize=4096)
def _create_status(
    origins: tuple[tuple[str, int], ...], sets: tuple[int, int, int], flags: tuple[bool, bool, bool]
) -> EngineStatus:
    held_set, applied_set, base_set = (convert_to_gtid_set(origins, item) for item in sets)
    is_primary, is_unsynced, is_acking = flags
    return replace(
        EMPTY_ENGINE_STATUS,
        held_set=held_set,
        applied_set=applied_set,
        relay_log_set=held_set - base_set,
        is_read_only=not is_primary,
        skips_fsync=is_unsynced,
        is_acking=is_acking,
    )


def _read_status(world: World, node: Node) -> EngineStatus:
    flags = isinstance(node.role, PrimaryRole), node.is_unsynced, database.is_acking(node)
    return _create_status(world.origins, (node.held, node.applied, node.relay_log_base), flags)


def continue_log(world: World, node: Node) -> None:
    """Call when an incarnation starts."""
    status = _read_status(world, node)
    world.has_unobserved_exit |= node.continuity is not None and node.continuity.is_outdated
    predecessors = continuity.find_predecessors(
        node.continuity, TOKEN_IDENTITY * node.has_token, status.held_set, status.relay_log_set
    )
    node.continuity = LogContinuity(str(node.incarnation), predecessors, TOKEN_IDENTITY)
    node.has_token = True
    store_position(world, node)


def store_position(world: World, node: Node) -> None:
    """Call with each status that the agent reads."""
    if node.continuity and database.is_running(node):
        node.continuity = continuity.update_continuity(node.continuity, _read_status(world, node), 0.0)
        node.is_discard_unobserved = False
        if isinstance(node.role, PrimaryRole):
            node.observed_commits = node.applied & ~node.released


def awaits_status(node: Node) -> bool:
    """The agent compares each status with the previous one before it reports it."""
    return node.is_discard_unobserved and database.is_running(node)


def repair_relay_log(world: World, node: Node) -> bool:
    """The agent's handling of a status, before it applies a configuration."""
    previous, was_awaited = node.continuity, awaits_status(node)
    if not (previous and (was_awaited or node.unreadable or previous.has_loss)):
        return False
    if node.configuration is None or not database.is_running(node):
        return False
    store_position(world, node)
    assert node.continuity is not None
    if continuity.needs_restart(node.continuity, node.configuration.role):
        database.end_process(node)
        return True
    source = database.get_connected_source(world, node)
    if node.continuity.has_unknown_loss and source and AGENT_DOWN not in source.conditions:
        source_set = convert_to_gtid_set(world.origins, source.held)
        node.continuity = continuity.bound_unknown_loss(node.continuity, source_set)
    status = replace(
        _read_status(world, node),
        incarnation=str(node.incarnation),
        is_relay_log_damaged=bool(node.unreadable),
        source_address=node.role.source.instance
        if isinstance(node.role, ReplicaRole) and node.role.source
        else None,
        is_source_connected=source is not None,
    )
    if continuity.should_discard_relay_log(status, node.configuration):
        backlog = status.held_set - status.applied_set
        node.continuity = continuity.expect_discard(node.continuity, backlog, node.configuration.role)
        _drop_backlog(node)
        return True
    return was_awaited or node.continuity != previous


def _drop_backlog(node: Node) -> None:
    node.lost |= node.held & ~node.applied
    node.held = node.relay_log_base = node.applied
    node.unreadable = 0


def _fail_backlog(world: World, node: Node) -> int:
    """Return what a running replica has received and not applied, and count its loss as a failed copy."""
    if not isinstance(node.role, ReplicaRole) or not database.is_running(node) or node.is_unsynced:
        return 0
    if backlog := node.held & ~node.applied:
        node.lost, node.has_had_fault = node.lost | backlog, True
        world.has_faults, world.failure_count = True, world.failure_count + 1
    return backlog


def damage_relay_log(world: World, name: str) -> bool:
    """The applier cannot read its backlog, which the replica still reports as received."""
    node = world.nodes[name]
    backlog = _fail_backlog(world, node)
    node.unreadable |= backlog
    return bool(backlog)


def discard_relay_log(world: World, name: str) -> bool:
    """An administrator resets a replica, whose agent has seen its relay log since the previous reset."""
    node = world.nodes[name]
    if node.continuity is None or (node.relay_log_base and not node.continuity.relay_log_set):
        return False
    if backlog := _fail_backlog(world, node):
        node.is_discard_unobserved = True
        _drop_backlog(node)
    return bool(backlog)
