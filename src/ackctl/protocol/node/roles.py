"""How an engine changes to a role, and when that role is confirmed. Only settings that differ are written.

A transition is a generator. It yields each action, and receives the latest status once the agent has run it.
"""

from collections.abc import Generator
from enum import Enum, auto

from ackctl.protocol.configuration import PrimaryRole, ReplicaRole, Role, WriteMode
from ackctl.protocol.node.engine_status import EngineStatus


class RoleAction(Enum):
    """The values of the settings come from the role. The first four actions end with a new status."""

    CLOSE_GATE = auto()
    STOP_RECEIVER = auto()
    SET_READ_ONLY = auto()
    DRAIN_COMMITS = auto()
    """Become read-only behind the closed gate. Commits that get no acks in time are released."""
    OPEN_GATE = auto()
    AWAIT_ROUTING = auto()
    SET_FSYNC_MODE = auto()
    ORDER_APPLIER = auto()
    END_BLOCKING_SESSIONS = auto()
    END_BLOCKING_SESSIONS_AND_SET_ALLOW_LIST = auto()
    END_DRAINING = auto()
    AWAIT_APPLIER = auto()
    """Start the applier and give up, so that the agent repeats the transition."""
    SET_ALLOW_LIST = auto()
    SET_ACK_COUNT = auto()
    DISABLE_SEMI_SYNC = auto()
    FENCE_PREDECESSOR = auto()
    ADMIT_MARKERS = auto()
    """Become writable behind a closed gate, and keep the readers."""
    SET_WRITABLE = auto()
    SET_SOURCE = auto()
    SWITCH_SOURCE = auto()
    """After a switchover, a replica gets its new source while that source is still being promoted."""
    RETAIN_LOGS = auto()
    RESTORE_SAFE_SETTINGS = auto()


Transition = Generator[RoleAction, EngineStatus, None]


def skips_fsync(role: Role) -> bool:
    return isinstance(role, ReplicaRole) and role.skips_fsync


def _has_clients(role: Role) -> bool:
    return isinstance(role, PrimaryRole) or role.serving


def may_open_gate(role: ReplicaRole, status: EngineStatus) -> bool:
    """A transaction manager repeats a commit where it has prepared, and must reach the successor."""
    return role.serving and not status.own_branch_count


def get_allowed_replicas(role: Role) -> frozenset[str]:
    return role.allowed_replicas if isinstance(role, PrimaryRole) else frozenset()


def is_quiescent(status: EngineStatus) -> bool:
    """No commit waits and none can start, so no client gets a success when semi-sync is disabled."""
    if status.is_gate_open and status.may_commit_read_only:
        return False
    return status.is_read_only and not status.has_waiting_commits and not status.unsafe_settings


def find_role_differences(role: Role, source_address: str | None, status: EngineStatus) -> list[str]:
    """Describe each effective value that prevents the confirmation of `role`."""
    values: dict[str, tuple[object, object]] = {"retains_logs": (status.retains_logs, True)}
    if _has_clients(role):
        values["commit_order"] = (status.is_applier_ordered, True)
    if status.skips_fsync is not None:
        values["skips_fsync"] = (status.skips_fsync, skips_fsync(role))
    # A receiver that has stopped with an error is a reported failure, not a changed setting.
    if status.source_address is not None or status.replication_error is None:
        values["source"] = (status.source_address, source_address)
    if isinstance(role, PrimaryRole):
        is_read_only = role.write_mode is WriteMode.READ_ONLY
        values["read_only"] = (status.is_read_only, is_read_only)
        values["draining"] = (bool(status.is_draining), False)
        if role.write_mode is WriteMode.GATED or (is_read_only and status.may_commit_read_only):
            values["gate_open"] = (status.is_gate_open, False)
        if is_read_only:
            values["waiting_commits"] = (status.has_waiting_commits, False)
        else:
            values["ack_count"] = (status.ack_count, role.ack_count)
    else:
        # With semi-sync enabled, a replica's applier would wait for acks.
        values["ack_count"] = (status.ack_count, None)
        values["read_only"] = (status.is_read_only, True)
        values["gate_open"] = (status.is_gate_open, may_open_gate(role, status))
        values["waiting_commits"] = (status.has_waiting_commits, False)
        if status.source_address is not None:
            values["acking"] = (status.is_acking, role.acking)
    values["allowed_replicas"] = (
        sorted(status.allowed_replicas | status.connected_replicas),
        sorted(get_allowed_replicas(role)),
    )
    differences = [
        f"{name}={actual} (expected {expected})"
        for name, (actual, expected) in values.items()
        if actual != expected
    ]
    return [*differences, *status.unsafe_settings]


def plan_transition(
    role: Role, source_address: str | None, status: EngineStatus, *, is_demotion_prepared: bool
) -> Transition:
    """Never opens the gate of a writable engine: `decide_gate` does that."""
    if status.skips_fsync not in (None, skips_fsync(role)):
        yield RoleAction.SET_FSYNC_MODE
    if _has_clients(role) and not status.is_applier_ordered:
        yield RoleAction.ORDER_APPLIER
    if isinstance(role, PrimaryRole):
        yield from _plan_primary_role(role, status, is_demotion_prepared)
    else:
        yield from _plan_replica_role(role, source_address, status)
    if not status.retains_logs:
        yield RoleAction.RETAIN_LOGS
    if status.unsafe_settings:
        yield RoleAction.RESTORE_SAFE_SETTINGS


def _has_allow_list(role: Role, status: EngineStatus) -> bool:
    allowed_replicas = get_allowed_replicas(role)
    return status.allowed_replicas == allowed_replicas and status.connected_replicas <= allowed_replicas


def _needs_closed_gate(role: PrimaryRole, status: EngineStatus, is_demotion_prepared: bool) -> bool:
    if role.write_mode is not WriteMode.WRITABLE:
        keeps_sessions = status.is_gate_open and is_demotion_prepared and is_quiescent(status)
        return bool(status.is_gate_open or status.keeps_readers) and not keeps_sessions
    is_promotion = status.is_read_only or status.ack_count is None
    return status.is_gate_open and is_promotion and (status.keeps_readers is None or not status.is_read_only)


def _is_replica(status: EngineStatus) -> bool:
    return status.is_read_only and status.ack_count is None


def _plan_primary_role(role: PrimaryRole, status: EngineStatus, is_demotion_prepared: bool) -> Transition:
    is_read_only = role.write_mode is WriteMode.READ_ONLY
    if _is_replica(status):
        # In a switchover the source commits no more, and the replicas log in while the receiver stops.
        is_handover = status.is_gate_open and status.source_address and status.held_set == status.applied_set
        if is_handover and not _has_allow_list(role, status):
            yield RoleAction.END_BLOCKING_SESSIONS_AND_SET_ALLOW_LIST
        else:
            yield RoleAction.END_BLOCKING_SESSIONS
    if status.is_draining:
        yield RoleAction.END_DRAINING
    if _needs_closed_gate(role, status, is_demotion_prepared):
        status = yield RoleAction.CLOSE_GATE
    if status.source_address is not None:
        status = yield RoleAction.STOP_RECEIVER
    if _is_replica(status) and not status.held_set <= status.applied_set:
        yield RoleAction.AWAIT_APPLIER
        return
    if is_read_only and not is_quiescent(status):
        status = yield RoleAction.DRAIN_COMMITS
    # Rule 7: a replica is denied before a lower K takes effect.
    if not _has_allow_list(role, status):
        yield RoleAction.SET_ALLOW_LIST
    if is_read_only:
        return
    if status.ack_count != role.ack_count:
        yield RoleAction.SET_ACK_COUNT
    if status.is_read_only:
        if role.predecessor and role.predecessor.may_be_reachable and status.ack_count is None:
            yield RoleAction.FENCE_PREDECESSOR
        yield RoleAction.ADMIT_MARKERS if status.is_gate_open else RoleAction.SET_WRITABLE


def _plan_replica_role(role: ReplicaRole, source_address: str | None, status: EngineStatus) -> Transition:
    is_demotion = not _is_replica(status) or status.has_waiting_commits
    keeps_sessions = may_open_gate(role, status) and (not is_demotion or is_quiescent(status))
    if (status.is_gate_open or status.keeps_readers) and not keeps_sessions:
        status = yield RoleAction.CLOSE_GATE
    has_xa_clients = status.may_commit_read_only
    if is_demotion:
        yield RoleAction.DISABLE_SEMI_SYNC
        status = yield RoleAction.SET_READ_ONLY
    if not _has_allow_list(role, status):
        yield RoleAction.SET_ALLOW_LIST
    is_new_source = status.source_address != source_address
    if is_new_source and source_address and role.serving and status.is_gate_open:
        yield RoleAction.SWITCH_SOURCE
    elif is_new_source or (source_address and status.is_acking != role.acking):
        yield RoleAction.SET_SOURCE
    if may_open_gate(role, status) and not status.is_gate_open:
        if has_xa_clients:
            # A transaction manager reconnects at once to repeat its commit, and must reach the successor.
            yield RoleAction.AWAIT_ROUTING
        yield RoleAction.OPEN_GATE
