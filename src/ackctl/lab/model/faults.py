"""What the environment can do to a cluster. Each function is an action."""

from ackctl.lab.model import agent, controller, database
from ackctl.lab.model.state import (
    AGENT_DOWN,
    AGENT_UNREACHABLE,
    ISOLATED,
    PAUSED,
    STATE_UNMOUNTED,
    Node,
    World,
    Write,
    convert_to_gtid_set,
)
from ackctl.protocol.configuration import PrimaryRole, ReplicaRole
from ackctl.protocol.log.continuity import RelayLogEnd, interrupt_continuity, verify_relay_log_end
from ackctl.protocol.observation import Exposure


def add_condition(world: World, name: str, condition: str) -> bool:
    node = world.nodes[name]
    if condition in node.conditions or (condition == PAUSED and node.incarnation is None):
        return False
    node.conditions |= {condition}
    node.has_lease &= condition not in (AGENT_DOWN, PAUSED)
    if condition == AGENT_DOWN:
        # The next agent confirms the configuration again and writes a new barrier for the same version.
        node.confirmed_version, node.barrier, node.log_hold = None, 0, None
        node.continuity = node.continuity and interrupt_continuity(node.continuity)
    world.has_faults = True
    node.has_had_fault = True
    return True


def partition_host(world: World, name: str) -> bool:
    return add_condition(world, name, ISOLATED) | add_condition(world, name, AGENT_UNREACHABLE)


def unmount_state_volume(world: World, name: str) -> bool:
    """The agent restarts without its state. The process and its data are unaffected."""
    return add_condition(world, name, AGENT_DOWN) | add_condition(world, name, STATE_UNMOUNTED)


def split_cluster(world: World, isolated_names: tuple[str, ...], unreachable_names: tuple[str, ...]) -> bool:
    """Partition the databases into two sides, and cut some agents off from the controllers."""
    changes = [add_condition(world, name, ISOLATED) for name in isolated_names]
    changes += [add_condition(world, name, AGENT_UNREACHABLE) for name in unreachable_names]
    return any(changes)


def heal_node(world: World, name: str) -> bool:
    node = world.nodes[name]
    healed_conditions = node.conditions - node.permanent_conditions
    node.conditions -= healed_conditions
    return bool(healed_conditions)


def add_permanent_condition(world: World, name: str, condition: str) -> bool:
    """At most one instance stays faulty for ever, and the cluster must converge without it."""
    if any(node.permanent_conditions for node in world.nodes.values()) or not add_condition(
        world, name, condition
    ):
        return False
    world.nodes[name].permanent_conditions = frozenset({condition})
    world.failure_count += 1
    return True


def kill_process(world: World, name: str) -> bool:
    node = world.nodes[name]
    if node.incarnation is None:
        return False
    _fail_node(world, node)
    return True


def _fail_node(world: World, node: Node) -> None:
    database.end_process(node)
    node.has_had_fault = True
    world.has_faults, world.failure_count = True, world.failure_count + 1


def _truncate_disk(world: World, node: Node, retained: int) -> None:
    _fail_node(world, node)
    node.lost |= node.held & ~retained
    node.has_token, node.observed_commits = False, 0
    node.proven_commits &= retained
    node.unreadable &= retained
    node.relay_log_base &= retained
    node.held, node.applied, node.purged = (
        node.held & retained,
        node.applied & retained,
        node.purged & retained,
    )


def cut_power(world: World, name: str) -> bool:
    """A replica loses what it has acked but not applied. A primary syncs its log before it sends it."""
    node = world.nodes[name]
    if node.incarnation is None:
        return False
    retained = node.held if isinstance(node.role, PrimaryRole) else node.applied
    _truncate_disk(world, node, 0 if node.is_unsynced else retained)
    return True


def cut_all_power(world: World) -> bool:
    return sum(cut_power(world, name) for name in world.nodes) > 0


def restore_old_disk(world: World, name: str, lost_count: int) -> bool:
    """Lose the last `lost_count` transactions, but never the initial data."""
    node = world.nodes[name]
    retained = node.held
    while retained.bit_count() > max(1, node.held.bit_count() - lost_count):
        retained ^= 1 << (retained.bit_length() - 1)
    if retained == node.held:
        return False
    _truncate_disk(world, node, retained)
    return True


def roll_back_log(world: World, name: str) -> bool:
    """A replica loses its last transactions to a snapshot of its machine, with its guard's memory."""
    node = world.nodes[name]
    has_token, held = node.has_token, node.held
    if isinstance(node.role, PrimaryRole) or not restore_old_disk(world, name, 2):
        return False
    node.has_token = has_token
    if node.continuity and node.continuity.logged_set <= convert_to_gtid_set(world.origins, node.held):
        node.undetected_loss |= held & ~node.held
    return True


def roll_back_files(world: World, name: str) -> bool:
    """A replica loses its last transactions to a snapshot of its files that is rolled back in place."""
    node = world.nodes[name]
    written_size, undetected_loss = node.held.bit_count(), node.undetected_loss
    if not roll_back_log(world, name):
        return False
    end, node.undetected_loss = RelayLogEnd(written_size, node.held.bit_count()), undetected_loss
    node.continuity = node.continuity and verify_relay_log_end(node.continuity, end)
    return True


def wipe_disk(world: World, name: str) -> bool:
    if not world.nodes[name].held:
        return False
    _truncate_disk(world, world.nodes[name], 0)
    return True


def wipe_host(world: World, name: str) -> bool:
    """The agent loses its state too, so it accepts any delayed configuration."""
    node = world.nodes[name]
    if node.configuration is None:
        return False
    _truncate_disk(world, node, 0)
    node.configuration = node.summary = node.exposure = node.clone = node.crashed_primary = None
    node.fingerprint, node.lost_commits = None, 0
    node.is_corrupt = False
    node.has_had_data, node.clone_snapshot, node.exposed_writes = False, 0, ()
    return True


def destroy_host(world: World, name: str) -> bool:
    """The host never returns."""
    if not wipe_host(world, name):
        return False
    world.nodes[name].is_destroyed = True
    return True


def corrupt_retained_copy(world: World, name: str) -> bool:
    """The files of a stopped copy change in a way that no GTID shows."""
    node = world.nodes[name]
    if node.fingerprint is None or node.is_corrupt or not node.held:
        return False
    node.is_corrupt, node.lost = True, node.lost | node.held
    _fail_node(world, node)
    return True


def write_errant_transaction(world: World, name: str) -> bool:
    node = world.nodes[name]
    if node.fingerprint:
        return corrupt_retained_copy(world, name)
    if not isinstance(node.role, ReplicaRole) or not database.can_log(node):
        return False
    database.mark_applied(node, database.write_transaction(world, node))
    world.has_errant_write = True
    world.has_faults, world.failure_count = True, world.failure_count + 1
    return True


def write_no_op(world: World, name: str) -> bool:
    """A replica logs a FLUSH. That is errant only if its process ends before a controller has the report."""
    node = world.nodes[name]
    written = dict(world.origins).get(str(node.incarnation), 0)
    is_recorded_primary = world.record.primary and world.record.primary.instance == name
    if (
        not isinstance(node.role, ReplicaRole)
        or not database.can_log(node)
        or is_recorded_primary
        or written & ~node.no_ops
    ):
        return False
    node.no_ops |= database.write_transaction(world, node)
    database.mark_applied(node, node.no_ops)
    world.has_faults = world.has_errant_write = True
    return True


def disable_semi_sync(world: World, name: str) -> bool:
    """A write succeeds without acks before the agent closes the gate and restores the setting."""
    node = world.nodes[name]
    if node.configuration is None or not agent.is_agent_up(node) or not database.submit_write(world, name):
        return False
    node.exposed_writes += tuple(Write(write.transaction, 0) for write in node.waiting_writes)
    node.exposure = Exposure(node.configuration.version, f"semi-sync was off at {world.transaction_count}")
    database.release_commits(node)
    node.confirmed_version, node.barrier = None, 0
    world.has_faults = True
    return True


def shut_down_primary(world: World, name: str) -> bool:
    """A signal reaches a process without a shutdown guard, which reports success for its waiting commits."""
    node = world.nodes[name]
    if node.configuration is None or node.incarnation not in world.unguarded_incarnations:
        return False
    if not database.submit_write(world, name):
        return False
    node.exposed_writes += tuple(Write(write.transaction, 0) for write in node.waiting_writes)
    node.exposure = Exposure(node.configuration.version, f"it was shut down at {world.transaction_count}")
    database.release_commits(node)
    _fail_node(world, node)
    node.crashed_primary = None
    return True


def release_stuck_commits(world: World, name: str) -> bool:
    """The commits time out, and then block the log, so the agent releases them."""
    node = world.nodes[name]
    if not isinstance(node.role, PrimaryRole) or node.held == node.applied:
        return False
    if not agent.is_agent_up(node) or not database.is_running(node):
        return False
    agent.release_waiting_commits(node)
    world.has_faults = True
    return True


def purge_log(world: World, name: str) -> bool:
    """An administrator purges the whole log, whatever the hold."""
    node = world.nodes[name]
    if node.purged == node.applied or not database.is_running(node):
        return False
    node.purged, world.has_faults = node.applied, True
    return True


def skip_time(world: World, seconds: float) -> bool:
    """Time passes while no message moves."""
    world.now, world.has_faults = world.now + seconds, True
    return True


def skew_clock(world: World, controller_index: int, offset_seconds: float) -> bool:
    world.controllers[controller_index].clock_offset, world.has_faults = offset_seconds, True
    controller.invalidate_outcomes(world)
    return True


def restart_controller(world: World, controller_index: int) -> bool:
    """It plans again before every agent has reported."""
    restarted = world.controllers[controller_index]
    restarted.observations, restarted.outcome = {}, None
    return True


def wake_controller(world: World, controller_index: int) -> bool:
    """A controller that was stopped reads the current record, and plans with its old observations."""
    previous_record = world.record
    if not controller.run_planner(world, controller_index):
        return False
    world.has_faults |= world.record is not previous_record
    return True


def toggle_capacity(world: World) -> bool:
    world.has_capacity = not world.has_capacity
    controller.invalidate_outcomes(world)
    return True


NODE_FAULTS = (
    partition_host,
    kill_process,
    cut_power,
    roll_back_log,
    roll_back_files,
    wipe_disk,
    wipe_host,
    destroy_host,
    write_errant_transaction,
    disable_semi_sync,
    release_stuck_commits,
    purge_log,
)
