"""The modelled agent. It follows the contracts in protocol/configuration.py and protocol/observation.py."""

from msgspec.structs import replace

from ackctl.lab.model import database, durations, log_tail, relay_log, rows, safety
from ackctl.lab.model.gate import decide_node_gate
from ackctl.lab.model.state import (
    ACKS_FAIL,
    AGENT_DOWN,
    ISOLATED,
    LOG_FAILED,
    PAUSED,
    START_FAILS,
    Node,
    World,
    convert_to_gtid_set,
    convert_to_sparse_set,
    convert_to_transactions,
    create_transaction,
)
from ackctl.protocol.configuration import (
    FENCED_ROLE,
    Bootstrap,
    CloneOrder,
    Configuration,
    Lifecycle,
    PreparationKind,
    PrimaryRole,
    ReplicaRole,
    WriteMode,
)
from ackctl.protocol.instance.activity import Activity, ActivityKind
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.node.gate_policy import (
    Closed,
    CloseGate,
    GateAction,
    Open,
    OpenGate,
    ReleaseCommits,
    WriteMarker,
)
from ackctl.protocol.observation import CloneProgress, InstanceState, Observation
from ackctl.protocol.recovery import identity

FULL_SIZE_LAG = 600.0
"""The reported lag of a replica that has not applied everything."""


def is_agent_up(node: Node) -> bool:
    return not node.is_destroyed and AGENT_DOWN not in node.conditions


def accept_configuration(node: Node, configuration: Configuration) -> bool:
    previous = node.configuration
    if previous is not None and configuration.version <= previous.version:
        return False
    if previous is not None and identity.find_identity_conflict(previous, configuration):
        return False
    if previous is not None and identity.is_promotion_in_epoch(previous, configuration, node.closed_epoch):
        return False
    if previous is not None and previous.lifecycle is Lifecycle.DELETED:
        configuration = replace(previous, version=configuration.version)
    node.configuration = configuration
    return True


def create_incarnation_id(node: Node) -> str:
    return f"{node.name}-run{node.start_count}"


def supervise_instance(world: World, name: str) -> bool:
    """Take the next step toward the accepted configuration."""
    node = world.nodes[name]
    configuration = node.configuration
    if configuration is None or not is_agent_up(node):
        return False
    if relay_log.repair_relay_log(world, node):
        return True
    if node.confirmed_version == configuration.version:
        return rows.compare_rows(world, node)
    if not configuration.is_supervised:
        return _remove_instance(world, node, configuration)
    if node.incarnation is not None and node.incarnation == configuration.restarted_incarnation:
        database.end_process(node)
        return True
    if not node.has_had_data:
        return _provision_instance(world, node, configuration)
    if node.incarnation is None:
        if not node.held or START_FAILS in node.conditions or log_tail.is_recovery_deferred(node):
            return False
        if has_fingerprint_mismatch(node):
            return False
        log_tail.begin_recovery(world, node, configuration.tail_order)
        has_begun = durations.begin_work(world, node, ActivityKind.START, node.start_count)
        if durations.is_working(world, node):
            return has_begun
        node.start_count += 1
        node.fingerprint = None
        node.incarnation = create_incarnation_id(node)
        relay_log.continue_log(world, node)
        log_tail.track_commits(world, node, configuration.tail_order)
        database.append_transactions(world, node, 0)
        return True
    return PAUSED not in node.conditions and _apply_configuration(world, node, configuration)


def has_fingerprint_mismatch(node: Node) -> bool:
    return node.fingerprint not in (None, (node.held, node.is_corrupt))


def _remove_instance(world: World, node: Node, configuration: Configuration) -> bool:
    if node.incarnation is not None:
        node.fingerprint = node.held, node.is_corrupt
        database.end_process(node)
        log_tail.examine_tail(world, node, configuration.tail_order)
        return True
    if configuration.lifecycle is Lifecycle.DELETED and node.held:
        node.held = node.applied = node.purged = 0
        return True
    lost_commits = node.lost_commits
    log_tail.examine_tail(world, node, configuration.tail_order)
    return node.lost_commits != lost_commits


def _provision_instance(world: World, node: Node, configuration: Configuration) -> bool:
    order = configuration.provisioning
    if node.clone and node.clone.attempt != (order.attempt if isinstance(order, CloneOrder) else None):
        # A copy in its page check outlives its order.
        if node.clone_snapshot and not node.clone.error:
            _install_data(node, node.clone_snapshot)
        node.clone, node.clone_snapshot = None, 0
        return True
    if isinstance(order, CloneOrder):
        return _advance_clone(world, node, order)
    if not isinstance(order, Bootstrap) or START_FAILS in node.conditions:
        return False
    # A second first copy abandons the earlier one, whose history has nothing in common with it.
    world.failure_count += world.transaction_count > 0
    _install_data(node, create_transaction(world, f"seed{world.transaction_count}"))
    return True


def _install_data(node: Node, transactions: int) -> None:
    """A copy has data but no log."""
    node.held = node.purged = transactions
    database.mark_applied(node, transactions)
    node.has_had_data, node.clone, node.clone_snapshot = True, None, 0


def _advance_clone(world: World, node: Node, order: CloneOrder) -> bool:
    if node.clone is None:
        node.clone = CloneProgress(attempt=order.attempt)
    elif node.clone.error:
        return False
    donor = world.nodes[order.donor.instance]
    if START_FAILS in node.conditions or not database.can_reach(node, donor):
        node.clone = CloneProgress(attempt=order.attempt, error="the clone copied no byte")
    elif durations.begin_work(world, node, ActivityKind.CLONE, order.attempt):
        return True
    elif durations.is_working(world, node):
        return False
    elif node.clone_snapshot:
        _install_data(node, node.clone_snapshot)
    elif isinstance(donor.role, PrimaryRole) and donor.held != donor.applied:
        # Waiting commits block a clone from a primary.
        return False
    else:
        node.clone_snapshot, node.row_faults = donor.applied, donor.row_faults
    return True


def _apply_configuration(world: World, node: Node, configuration: Configuration) -> bool:
    log_tail.track_commits(world, node, configuration.tail_order)
    if log_tail.needs_stop_for_demotion(node, configuration.tail_order):
        # The isolation that has led to this stop is a failure of the primary, even if it has ended.
        world.failure_count += ISOLATED in node.conditions or node.is_closed_by_isolation
        node.is_closed_by_isolation = False
        database.end_process(node)
        return True
    if configuration.incarnation not in (None, node.incarnation):
        # A configuration for another incarnation leaves this one fenced and is never confirmed.
        return _fence_without_confirmation(world, node)
    role = configuration.role
    if _is_configuration_failing(node, configuration):
        return _fence_without_confirmation(world, node)
    if isinstance(role, ReplicaRole):
        _apply_replica_role(world, node, role)
    elif isinstance(node.role, ReplicaRole) and node.held != node.applied:
        # A promotion stops the receiver and waits for the applier.
        return _fence_without_confirmation(world, node)
    elif node.is_gate_open and _is_prepared_demotion(configuration, role):
        # Waiting writes can still succeed. The next step stands for their end, or for the timeout.
        node.is_gate_open, node.has_lease, node.confirmed_version = False, False, None
        return True
    else:
        safety.record_effective_ack_count(world, node, configuration.version, role)
        apply_primary_role(world, node, role)
    node.confirmed_version = configuration.version
    relay_log.store_position(world, node)
    return True


def _is_prepared_demotion(configuration: Configuration, role: PrimaryRole) -> bool:
    kind = configuration.preparation.kind if configuration.preparation else None
    return role.write_mode is WriteMode.READ_ONLY and kind is PreparationKind.DEMOTION


def _is_configuration_failing(node: Node, configuration: Configuration) -> bool:
    role = configuration.role
    is_pending = node.confirmed_version != configuration.version
    return ACKS_FAIL in node.conditions and is_pending and isinstance(role, ReplicaRole) and role.acking


def _fence_without_confirmation(world: World, node: Node) -> bool:
    if node.role == FENCED_ROLE and node.confirmed_version is None:
        return False
    _apply_replica_role(world, node, FENCED_ROLE)
    node.confirmed_version = None
    return True


def _apply_replica_role(world: World, node: Node, role: ReplicaRole) -> None:
    if isinstance(node.role, PrimaryRole):
        if role.serving and node.role.write_mode is WriteMode.READ_ONLY:
            # It held the whole history when the switchover ended.
            world.caught_up_incarnations |= {str(node.incarnation)}
            # The sessions stay open while semi-sync is disabled, so a write that still waited would succeed.
            for write in node.waiting_writes:
                safety.record_success(world, node, write)
        release_waiting_commits(node)
    if not isinstance(node.role, ReplicaRole) or node.role.source != role.source:
        node.attached_at = world.transaction_count
    node.role, node.barrier, node.gate_phase = role, 0, Open()
    set_skips_fsync(node, role.skips_fsync)


def set_skips_fsync(node: Node, skips_fsync: bool) -> None:
    node.is_unsynced = skips_fsync
    database.mark_applied(node, 0)


def apply_primary_role(world: World, node: Node, role: PrimaryRole) -> None:
    # A prepared demotion's waiting writes have ended or timed out before the next role, also a writable one.
    if role.write_mode is not WriteMode.WRITABLE or not node.is_gate_open:
        database.close_gate(node)
    if role.write_mode is WriteMode.READ_ONLY:
        release_waiting_commits(node)
    node.acks_in_transit = {
        name: position for name, position in node.acks_in_transit.items() if name in role.allowed_replicas
    }
    node.role, node.barrier = role, 0
    database.commit_transactions(world, node, role.ack_count)


def release_waiting_commits(node: Node) -> None:
    if node.held != node.applied and node.configuration is not None:
        node.released_at = node.configuration.version
    if node.barrier & ~node.applied:
        node.barrier = 0
    database.release_commits(node)


def enforce_write_policy(world: World, name: str) -> bool:
    """Run the agent's `decide_gate`. Only its phase is kept, since the schedule decides when timeouts end."""
    node = world.nodes[name]
    role = node.role
    if not isinstance(role, PrimaryRole) or role.write_mode is WriteMode.READ_ONLY:
        return False
    if node.confirmed_version is None or not is_agent_up(node) or PAUSED in node.conditions:
        return False
    if node.is_gate_open and _commit_no_ops(world, node, role):
        return True
    previous = node.gate_phase, node.has_lease
    phase, actions = decide_node_gate(world, node, role)
    for action in actions:
        _run_gate_action(world, node, action)
    node.gate_phase, node.has_lease = phase, node.is_gate_open
    return bool(actions) or (node.gate_phase, node.has_lease) != previous


def _commit_no_ops(world: World, node: Node, role: PrimaryRole) -> bool:
    missing = convert_to_transactions(world, role.no_op_set) & ~node.held
    if missing and database.can_log(node):
        database.append_transactions(world, node, missing)
    return bool(missing & node.held)


def _run_gate_action(world: World, node: Node, action: GateAction) -> None:
    match action:
        case CloseGate():
            safety.check_gate_closure(world, node)
            database.close_gate(node)
            node.is_closed_by_isolation = ISOLATED in node.conditions
        case OpenGate():
            node.is_gate_open, node.is_closed_by_isolation = True, False
        case ReleaseCommits():
            release_waiting_commits(node)
        case WriteMarker():
            world.markers |= database.write_transaction(world, node)
            # The barrier is reported before it commits, which is the least that the contract guarantees.
            node.barrier = node.barrier or node.held


def _get_state(node: Node, configuration: Configuration) -> InstanceState:
    if node.incarnation is not None:
        return InstanceState.UNRESPONSIVE if PAUSED in node.conditions else InstanceState.RUNNING
    if configuration.lifecycle is Lifecycle.DELETED and not node.held:
        return InstanceState.DELETED
    if not configuration.is_supervised:
        return InstanceState.STOPPED
    if node.held and not has_fingerprint_mismatch(node):
        return InstanceState.DOWN
    return (
        InstanceState.WIPED if node.has_had_data or configuration.incarnation else InstanceState.PROVISIONING
    )


def _is_lease_granted(world: World) -> bool:
    """A forced failover can leave the primary its ackers, which renew a lease after the other grants end."""
    is_forced = world.record.failover is not None and world.record.failover.accepts_data_loss
    return not is_forced and any(node.has_lease for node in world.nodes.values())


def _get_phase(node: Node) -> ProvisioningPhase:
    if not node.has_had_data:
        return ProvisioningPhase.COPYING if node.clone else ProvisioningPhase.EMPTY
    return ProvisioningPhase.READY if node.start_count else ProvisioningPhase.RECOVERING


def _get_provisioning_activities(
    world: World, node: Node, state: InstanceState, clone: CloneProgress | None
) -> dict[ActivityKind, Activity]:
    if state is InstanceState.DOWN:
        return durations.get_activities(world, node, ActivityKind.START)
    return durations.get_activities(world, node, ActivityKind.CLONE) if clone and not clone.error else {}


def observe_unknown_instance(configuration: Configuration) -> Observation | None:
    """Return the report of an agent that has `configuration`, and no other state of a member."""
    if not (configuration.is_supervised and configuration.incarnation):
        return None
    return Observation(
        cluster=configuration.cluster,
        instance=configuration.instance,
        instance_id=configuration.instance_id,
        state=InstanceState.WIPED,
        accepted_version=configuration.version,
        is_unknown=True,
        provisioning_phase=ProvisioningPhase.EMPTY,
    )


def observe_instance(world: World, node: Node) -> Observation | None:
    """Return None if the agent does not know the instance."""
    configuration = node.configuration
    if configuration is None:
        return None
    state = _get_state(node, configuration)
    if state is not InstanceState.RUNNING:
        has_sets = state in (InstanceState.UNRESPONSIVE, InstanceState.STOPPED)
        clone = node.clone if isinstance(configuration.provisioning, CloneOrder) else None
        has_fingerprint = (
            state is InstanceState.STOPPED
            and node.fingerprint is not None
            and not has_fingerprint_mismatch(node)
        )
        has_start_failed = START_FAILS in node.conditions and state is not InstanceState.UNRESPONSIVE
        return Observation(
            cluster=configuration.cluster,
            instance=node.name,
            instance_id=configuration.instance_id,
            state=state,
            accepted_version=configuration.version,
            confirmed_version=configuration.version if state is InstanceState.STOPPED else None,
            incarnation=node.incarnation,
            held_set=convert_to_gtid_set(world.origins, node.held if has_sets else 0),
            applied_set=convert_to_gtid_set(world.origins, node.applied if has_fingerprint else 0),
            has_fingerprint=has_fingerprint,
            is_unknown=state is InstanceState.WIPED and not node.has_had_data,
            exposure=node.exposure,
            lost_set=convert_to_sparse_set(world, node.lost_commits),
            clone=clone,
            is_recovery_deferred=state is InstanceState.DOWN and log_tail.is_recovery_deferred(node),
            provisioning_phase=_get_phase(node),
            activities=_get_provisioning_activities(world, node, state, clone),
            error="the process cannot start" if has_start_failed else clone.error if clone else None,
        )
    is_primary = isinstance(node.role, PrimaryRole)
    replicas = database.get_connected_replicas(world, node) if is_primary else ()
    origins, source = world.origins, database.get_connected_source(world, node)
    return Observation(
        cluster=configuration.cluster,
        instance=node.name,
        instance_id=configuration.instance_id,
        state=state,
        accepted_version=configuration.version,
        confirmed_version=node.confirmed_version,
        incarnation=node.incarnation,
        peer_address=node.name,
        lacks_shutdown_guard=node.incarnation in world.unguarded_incarnations,
        continued_incarnations=node.continuity.predecessors if node.continuity else (),
        is_lease_granted=node.role == FENCED_ROLE and _is_lease_granted(world),
        late_replicas=node.gate_phase.late_replicas if isinstance(node.gate_phase, Closed) else frozenset(),
        data_size=durations.DATA_SIZE * world.is_full_size,
        held_set=convert_to_gtid_set(origins, node.held),
        applied_set=convert_to_gtid_set(origins, node.applied),
        purged_set=convert_to_gtid_set(origins, node.purged),
        error="acks cannot be enabled" if _is_configuration_failing(node, configuration) else None,
        is_log_failed=LOG_FAILED in node.conditions,
        exposure=node.exposure,
        lost_set=convert_to_sparse_set(world, node.lost_commits),
        no_op_set=convert_to_gtid_set(origins, node.no_ops)
        | log_tail.find_markers(world, node, configuration.tail_order),
        is_source_connected=source is not None,
        lag_seconds=FULL_SIZE_LAG * bool(world.is_full_size and source.held & ~node.applied)
        if source
        else None,
        is_applier_failed=database.is_applier_stalled(node) and not is_primary and node.held != node.applied,
        is_relay_log_damaged=bool(node.unreadable),
        barrier_set=convert_to_gtid_set(origins, node.barrier) if node.barrier else None,
        connected_replicas=frozenset([replica.name for replica in replicas]),
        connected_acker_count=sum(map(database.is_acking, replicas)),
        is_gate_open=node.is_gate_open,
        verification=rows.get_report(node),
        released_at=node.released_at,
    )
