"""The modelled engine: semi-synchronous commit, replication and apply."""

from ackctl.lab.model import durations, safety
from ackctl.lab.model.state import (
    APPLIER_STALLED,
    ISOLATED,
    LOG_FAILED,
    PAUSED,
    Node,
    World,
    Write,
    create_transaction,
)
from ackctl.protocol.configuration import FENCED_ROLE, PrimaryRole, ReplicaRole
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.node.gate_policy import Open


def is_running(node: Node) -> bool:
    return node.incarnation is not None and PAUSED not in node.conditions


def can_log(node: Node) -> bool:
    return is_running(node) and LOG_FAILED not in node.conditions


def is_applier_stalled(node: Node) -> bool:
    return APPLIER_STALLED in node.conditions or bool(node.unreadable)


def can_reach(node: Node, peer: Node) -> bool:
    return is_running(peer) and (ISOLATED in node.conditions) == (ISOLATED in peer.conditions)


def get_connected_source(world: World, node: Node) -> Node | None:
    role = node.role
    if not isinstance(role, ReplicaRole) or role.source is None:
        return None
    source = world.nodes[role.source.instance]
    is_connected = (
        isinstance(source.role, PrimaryRole)
        and node.name in source.role.allowed_replicas
        and not source.purged & ~node.held
        and (not (node.conditions or source.conditions) or (can_log(node) and can_reach(node, source)))
    )
    return source if is_connected else None


def get_connected_replicas(world: World, primary: Node) -> list[Node]:
    return [node for node in world.nodes.values() if get_connected_source(world, node) is primary]


def is_acking(node: Node) -> bool:
    return isinstance(node.role, ReplicaRole) and node.role.acking


def has_ack_quorum(world: World, primary: Node, role: PrimaryRole) -> bool:
    return sum(map(is_acking, get_connected_replicas(world, primary))) >= role.ack_count


def append_transactions(world: World, node: Node, transactions: int) -> None:
    assert node.incarnation is not None
    node.held |= transactions
    node.ever_held |= node.held
    world.received = {**world.received, node.incarnation: world.received.get(node.incarnation, 0) | node.held}


def write_transaction(world: World, node: Node, origin: str | None = None) -> int:
    assert node.incarnation is not None
    transaction, node.proven_commits = create_transaction(world, origin or node.incarnation), node.applied
    append_transactions(world, node, transaction)
    node.released |= transaction if isinstance(node.role, ReplicaRole) else 0
    return transaction


def mark_applied(node: Node, transactions: int) -> None:
    node.applied |= transactions
    if not node.is_unsynced:
        node.ever_applied |= node.applied


def close_gate(node: Node) -> None:
    """The waiting clients get an unknown outcome, and their commits go on waiting."""
    node.is_gate_open, node.has_lease, node.waiting_writes = False, False, ()


def release_commits(node: Node) -> None:
    """Disable semi-sync behind a closed gate, which also discards the acks."""
    close_gate(node)
    node.released |= node.held & ~node.applied & ~node.prepared
    mark_applied(node, node.held)
    node.counted_acks, node.acks_in_transit = {}, {}


def end_process(node: Node) -> None:
    if isinstance(node.role, PrimaryRole):
        # Recovery commits the transactions that were waiting, unless they are cut first.
        node.crashed_primary, node.prepared = node.incarnation, node.held & ~node.applied
        release_commits(node)
    node.incarnation = node.confirmed_version = node.released_at = None
    node.role, node.barrier, node.gate_phase = FENCED_ROLE, 0, Open()
    node.conditions -= {PAUSED}
    node.no_ops = 0


def commit_transactions(world: World, primary: Node, ack_count: int) -> None:
    # Each ack covers a prefix of the primary's log, so numeric order is log order.
    positions = sorted(primary.counted_acks.values(), reverse=True)
    committed = positions[ack_count - 1] if len(positions) >= ack_count else 0
    mark_applied(primary, committed)
    waiting_writes, primary.waiting_writes = primary.waiting_writes, ()
    for transaction, earlier_ack_count in waiting_writes:
        write = Write(transaction, min(earlier_ack_count, ack_count))
        if transaction & committed:
            safety.record_success(world, primary, write)
        else:
            primary.waiting_writes += (write,)


def submit_write(world: World, name: str, has_foreign_gtid: bool = False) -> bool:
    """A client writes to any server whose gate is open, also to a deposed primary."""
    node = world.nodes[name]
    if not (node.is_gate_open and isinstance(node.role, PrimaryRole) and can_log(node)):
        return False
    origin = f"foreign{world.transaction_count}" if has_foreign_gtid else None
    node.waiting_writes += (Write(write_transaction(world, node, origin), node.role.ack_count),)
    return True


def receive_transactions(world: World, name: str) -> bool:
    """An ack for transactions that the replica already holds stands for the agent's heartbeat."""
    node = world.nodes[name]
    source = get_connected_source(world, node)
    if source is None:
        return False
    is_changed = bool(source.held & ~node.held)
    if is_changed:
        append_transactions(world, node, source.held)
    if (
        source.held != source.applied
        and is_acking(node)
        and source.held not in (source.acks_in_transit.get(name), source.counted_acks.get(name))
    ):
        source.acks_in_transit = {**source.acks_in_transit, name: source.held}
        return True
    return is_changed


def count_acks(world: World, name: str) -> bool:
    """An ack that was sent arrives even if its replica has since been fenced or has crashed."""
    node = world.nodes[name]
    if not (node.acks_in_transit and isinstance(node.role, PrimaryRole) and is_running(node)):
        return False
    node.counted_acks, node.acks_in_transit = node.counted_acks | node.acks_in_transit, {}
    commit_transactions(world, node, node.role.ack_count)
    return True


def apply_transactions(world: World, name: str) -> bool:
    node = world.nodes[name]
    if node.held == node.applied or not isinstance(node.role, ReplicaRole):
        return False
    if not can_log(node) or is_applier_stalled(node):
        return False
    if node.held & ~node.applied & world.long_transaction:
        has_begun = durations.begin_work(world, node, ActivityKind.APPLY, node.start_count)
        if durations.is_working(world, node):
            return has_begun
    mark_applied(node, node.held)
    if node.role.source and node.applied >> node.attached_at:
        world.caught_up_incarnations |= {str(node.incarnation)}
    return True
