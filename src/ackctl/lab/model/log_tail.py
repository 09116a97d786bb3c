"""The modelled rule 15: a deferred recovery, and the cut of a deposed primary's tail."""

import functools
import operator

from ackctl.lab.model.state import (
    AGENT_UNREACHABLE,
    Node,
    ViolationError,
    World,
    combine_writes,
    convert_to_sparse_set,
    convert_to_transactions,
)
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log import tail
from ackctl.protocol.log.tail import CutTail, FindMarkers, HoldTail, LoggedTail, SemiSyncPeriod, TailOrder


def is_recovery_deferred(node: Node) -> bool:
    """Without a controller, the schedule decides when the agent's timeout ends."""
    if node.crashed_primary is None or node.configuration is None or AGENT_UNREACHABLE in node.conditions:
        return False
    return node.configuration.defers_recovery(node.crashed_primary)


def needs_stop_for_demotion(node: Node, order: TailOrder | None) -> bool:
    has_waiting_commits = isinstance(node.role, PrimaryRole) and node.held != node.applied
    return has_waiting_commits and isinstance(order, HoldTail | CutTail)


def find_markers(world: World, node: Node, order: TailOrder | None) -> GtidSet:
    if not isinstance(order, FindMarkers):
        return EMPTY_GTID_SET
    marker_count = (convert_to_transactions(world, order.gtid_set) & node.held & world.markers).bit_count()
    return order.gtid_set if marker_count == len(order.gtid_set) else EMPTY_GTID_SET


def track_commits(world: World, node: Node, order: TailOrder | None) -> None:
    if isinstance(order, CutTail) and node.configuration:
        sets = (
            convert_to_sparse_set(world, item) for item in (node.observed_commits, node.cut, node.applied)
        )
        _add_lost_commits(world, node, tail.find_lost_set(order, node.configuration.incarnation, *sets))


def examine_tail(world: World, node: Node, order: TailOrder | None) -> int:
    """Record the lost commits of a crashed primary, and return the transactions that may be cut."""
    if not isinstance(order, CutTail) or order.incarnation != node.crashed_primary:
        return 0
    held_set, proven_set, released_set, observed_set = (
        convert_to_sparse_set(world, item)
        for item in (node.held, node.proven_commits, node.released, node.observed_commits)
    )
    if not (tail_set := order.select_tail(held_set)):
        return 0
    period = SemiSyncPeriod(order.incarnation, 0, released_set)
    decision = tail.decide_tail(order, LoggedTail(tail_set, tail_set & proven_set), period, observed_set)
    _add_lost_commits(world, node, decision.lost_set)
    return 0 if decision.cut_error else convert_to_transactions(world, tail_set)


def begin_recovery(world: World, node: Node, order: TailOrder | None) -> None:
    if transactions := examine_tail(world, node, order):
        _check_cut(world, node, transactions)
        # The storage engine keeps the GTIDs of what it has committed.
        node.purged |= transactions & ~node.prepared
        node.held &= ~(transactions & node.prepared)
        node.applied &= node.held
        node.cut = transactions
    node.crashed_primary, node.prepared, node.released = None, 0, 0


def _get_destroyed_transactions(world: World) -> int:
    return functools.reduce(operator.or_, (node.lost for node in world.nodes.values()))


def _add_lost_commits(world: World, node: Node, lost_set: GtidSet) -> None:
    """A successor can lack a commit only if a fault has destroyed an acker's copy of it."""
    transactions = convert_to_transactions(world, lost_set)
    if transactions & ~world.markers & ~_get_destroyed_transactions(world):
        raise ViolationError(
            "promise 1", f"{node.name} reports the loss of {lost_set}, which no fault explains"
        )
    node.lost_commits |= transactions


def _check_cut(world: World, node: Node, transactions: int) -> None:
    """A lost commit may be cut only if neither the log nor the agent has witnessed it."""
    committed = transactions & ~node.prepared
    witnessed = node.proven_commits | node.observed_commits | node.released
    is_unexplained = committed & (witnessed | ~_get_destroyed_transactions(world))
    if is_unexplained or transactions & combine_writes(world.acknowledged_writes):
        raise ViolationError("promise 1", f"{node.name} cuts a committed transaction from its log")
