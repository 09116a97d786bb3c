"""The modelled rule 15: a deferred recovery, and the cut of a deposed primary's tail."""

from ackctl.lab.model.state import (
    AGENT_UNREACHABLE,
    Node,
    ViolationError,
    World,
    combine_writes,
    convert_to_gtid_set,
    get_gtid,
)
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.tail import CutTail, FindMarkers, HoldTail, TailOrder


def is_recovery_deferred(node: Node) -> bool:
    """Without a controller, the schedule decides when the agent's timeout ends."""
    if node.crashed_primary is None or node.configuration is None or AGENT_UNREACHABLE in node.conditions:
        return False
    return node.configuration.defers_recovery(node.crashed_primary)


def needs_stop_for_demotion(node: Node, order: TailOrder | None) -> bool:
    has_waiting_commits = isinstance(node.role, PrimaryRole) and node.held != node.applied
    return has_waiting_commits and isinstance(order, HoldTail | CutTail)


def _select_held(world: World, node: Node, gtid_set: GtidSet) -> int:
    transactions = (1 << index for index in range(node.held.bit_length()) if node.held >> index & 1)
    return sum(item for item in transactions if get_gtid(world, item) in gtid_set)


def find_markers(world: World, node: Node, order: TailOrder | None) -> GtidSet:
    if not isinstance(order, FindMarkers):
        return EMPTY_GTID_SET
    marker_count = (_select_held(world, node, order.gtid_set) & world.markers).bit_count()
    return order.gtid_set if marker_count == len(order.gtid_set) else EMPTY_GTID_SET


def may_be_committed(node: Node, tail: int) -> bool:
    return bool(tail & node.released)


def begin_recovery(world: World, node: Node, order: TailOrder | None) -> None:
    if isinstance(order, CutTail) and order.incarnation == node.crashed_primary:
        tail = _select_held(world, node, order.select_tail(convert_to_gtid_set(world.origins, node.held)))
        if not may_be_committed(node, tail):
            _check_cut(world, node, tail)
            # The storage engine keeps the GTIDs of what it has committed.
            node.purged |= tail & ~node.prepared
            node.held &= ~(tail & node.prepared)
            node.applied &= node.held
    node.crashed_primary, node.prepared, node.released = None, 0, 0


def _check_cut(world: World, node: Node, tail: int) -> None:
    """A successor can lack a committed transaction only if a fault has destroyed an acker's copy of it."""
    unexplained = tail & ~node.prepared
    for other in world.nodes.values():
        unexplained &= ~other.lost
    if unexplained or tail & combine_writes(world.acknowledged_writes):
        raise ViolationError("promise 1", f"{node.name} cuts a committed transaction from its log")
