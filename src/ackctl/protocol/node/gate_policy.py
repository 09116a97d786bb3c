"""When a primary serves clients. No I/O and no clock: the agent and the model checker both run this.

    Closed -> Open    a transaction logged after the closure has its acks, and no `ClosureCause` holds
    Open -> Closed    a `ClosureCause` holds, or the engine's gate was closed by another operation

`lease.py` has the lease.
"""

import math
from collections.abc import Mapping
from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

from ackctl.protocol.configuration import PrimaryRole, Version, WriteMode
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityKind, extend_stall_timeout
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.lease import Lease, ReplicaProgress, StatusSample, advance_lease
from ackctl.protocol.timeouts import TIMEOUTS

LOST_ACK_TIMEOUT = 0.09
"""After this many seconds without a commit, a new marker asks the replicas for a new ack."""
MAX_MARKER_INTERVAL = 2.0
MAX_PENDING_MARKER_COUNT = 32
"""Each pending marker occupies a database session."""


class GateStatus(Struct, frozen=True, kw_only=True):
    engine: EngineStatus
    replicas: Mapping[str, ReplicaProgress]
    responsive_acker_count: int = 0
    """The ackers whose hosts acknowledge the replication stream. Needed only while the lease is overdue."""
    released_at: Version | None
    has_barrier: bool
    """A marker that began after the last confirmation has committed."""
    is_marker_pending: bool
    """A marker that began after the last confirmation has not returned."""
    marker_session_count: int = 0
    heartbeat_interval: float = math.inf
    is_controller_silent: bool = False
    """No controller of the cluster answers. Needed only behind the closed gate of a donor."""


class ClosureCause(StrEnum):
    TOO_FEW_ACKERS = "too_few_ackers"
    COMMIT_TIMEOUT = "commit_timeout"
    LEASE_EXPIRED = "lease_expired"
    LOG_FAILED = "log_failed"
    NOT_PERMITTED = "not_permitted"


class CommitReleaseCause(StrEnum):
    CLONE_BLOCKED = "clone_blocked"
    LOGINS_BLOCKED = "logins_blocked"
    LOG_BLOCKED = "log_blocked"
    TOO_MANY_MARKERS = "too_many_markers"


class Open(Struct, frozen=True):
    """Clients read and write."""


class Closed(Struct, frozen=True):
    held_set: GtidSet
    """Only the acks of a transaction outside this set show that commits work again."""
    cause: ClosureCause | None = None
    """None if the gate was found closed, as after a promotion."""
    late_replicas: frozenset[str] = frozenset()
    """The replicas for which commits were waiting when they last timed out."""


class Reception(Struct, frozen=True):
    """How far a connected replica that lacks a waiting commit has received the log."""

    position: int | None
    """None if its agent has never reported during the wait."""
    advanced_at: float


class AckWait(Struct, frozen=True, kw_only=True):
    """Commits wait for acks, and none has completed since `started_at`."""

    started_at: float
    earliest_start: float
    """The decision before `started_at`, which is long ago if the monitor was blocked."""
    held_set: GtidSet
    progressed_at: float
    received_positions: dict[str, int]
    """Of the replicas that hold every completed commit and are receiving the waiting ones."""
    unsynced_size: int
    receptions: dict[str, Reception]


class MarkerSchedule(Struct, frozen=True):
    allowed_at: float = -math.inf
    delay: float = 2 * LOST_ACK_TIMEOUT


class GateState(Struct, frozen=True, kw_only=True):
    phase: Open | Closed = Open()
    """The first decision corrects this to what the engine reports."""
    lease: Lease = Lease()
    ack_wait: AckWait | None = None
    marker_schedule: MarkerSchedule = MarkerSchedule()
    shortage_since: float | None = None
    read_only_since: float | None = None
    unlogged_marker_since: float | None = None
    committed_at: float = -math.inf
    decided_at: float = math.inf
    previous_status: EngineStatus | None = None
    isolated_at: float | None = None
    """The last time at which the agents of fewer than K ackers reported. None until the first report."""

    def reset_marker_schedule(self) -> "GateState":
        return replace(self, marker_schedule=MarkerSchedule())


class CloseGate(Struct, frozen=True):
    cause: ClosureCause


class OpenGate(Struct, frozen=True):
    ends_outage: bool


class ReleaseCommits(Struct, frozen=True):
    cause: CommitReleaseCause


class DisconnectReplicas(Struct, frozen=True):
    instances: frozenset[str]


class WriteMarker(Struct, frozen=True):
    pass


GateAction = CloseGate | OpenGate | ReleaseCommits | DisconnectReplicas | WriteMarker


def decide_gate(
    state: GateState, role: PrimaryRole, status: GateStatus, now: float
) -> tuple[GateState, list[GateAction]]:
    """`status.engine` confirms `role`, and `now` is a time before it was read. Actions run in order."""
    engine, actions = status.engine, list[GateAction]()
    state = _track_progress(state, role, status, now)
    phase, cause = state.phase, _find_closure_cause(state, role, status, now)
    takes_writes = engine.is_gate_open and not engine.is_read_only
    has_only_readers = engine.keeps_readers or (engine.is_gate_open and engine.is_read_only)
    # In a switchover both primaries serve reads, for as long as a replica would without its source.
    if has_only_readers and (state.lease.overdue_seconds or 0.0) >= TIMEOUTS.replication:
        phase = Closed(engine.held_set, ClosureCause.LEASE_EXPIRED)
        actions.append(CloseGate(ClosureCause.LEASE_EXPIRED))
    elif takes_writes and cause:
        phase = Closed(engine.held_set, cause, _find_late_replicas(state, role, status, cause))
        actions.append(CloseGate(cause))
    elif takes_writes:
        phase = Open()
    elif isinstance(phase, Open):
        phase = Closed(engine.held_set)
    elif state.shortage_since is not None or cause is ClosureCause.LOG_FAILED:
        phase = Closed(engine.held_set, phase.cause, phase.late_replicas - engine.connected_replicas)
    elif cause is ClosureCause.COMMIT_TIMEOUT or (cause is ClosureCause.LEASE_EXPIRED and phase.cause):
        phase = replace(phase, late_replicas=_find_late_replicas(state, role, status, cause))
    elif not cause and _has_working_quorum(state, status, now):
        actions.append(OpenGate(ends_outage=phase.cause is not None))
        phase = Open()
    state = replace(state, phase=phase)
    if role.write_mode is WriteMode.READ_ONLY:
        return state, actions
    if isinstance(phase, Closed) and (release_cause := _find_release_cause(state, role, status, now)):
        # The engine counts a lost host until TCP gives up, and a marker for it would block the clone again.
        if role.is_donor and (silent_replicas := _find_silent_replicas(state, now)):
            actions.append(DisconnectReplicas(silent_replicas))
        return replace(state, ack_wait=None, unlogged_marker_since=None), [
            *actions,
            ReleaseCommits(release_cause),
        ]
    if _needs_marker(state, role, status, now):
        return _schedule_marker(state, now), [*actions, WriteMarker()]
    return state, actions


def get_late_replicas(state: GateState, role: PrimaryRole, status: GateStatus) -> frozenset[str]:
    """Return the replicas that have closed the gate, and those whose round trip would close it."""
    timeout = min(role.commit_timeout, TIMEOUTS.lease_renewal)
    names = frozenset(name for name, replica in status.replicas.items() if replica.answer_delay >= timeout)
    if isinstance(state.phase, Open):
        return names
    return state.phase.late_replicas | (names if state.phase.cause else frozenset())


def _track_progress(state: GateState, role: PrimaryRole, status: GateStatus, now: float) -> GateState:
    engine, previous = status.engine, state.previous_status
    has_committed = previous is None or engine.applied_set != previous.applied_set
    has_logged = previous is None or engine.held_set != previous.held_set
    has_new_acker = previous is not None and engine.connected_acker_count > previous.connected_acker_count
    shortage_since = now if state.shortage_since is None else state.shortage_since
    read_only_since = now if state.read_only_since is None else state.read_only_since
    return GateState(
        phase=state.phase,
        read_only_since=read_only_since if role.write_mode is WriteMode.READ_ONLY else None,
        lease=_renew_lease(state, role, status, now),
        ack_wait=_track_ack_wait(None if has_committed else state.ack_wait, status, state.decided_at, now),
        marker_schedule=MarkerSchedule() if has_committed or has_new_acker else state.marker_schedule,
        shortage_since=shortage_since if engine.connected_acker_count < role.ack_count else None,
        unlogged_marker_since=(
            state.unlogged_marker_since if engine.has_waiting_commits and not has_logged else None
        ),
        committed_at=now if has_committed else state.committed_at,
        decided_at=now,
        previous_status=engine,
        isolated_at=_track_isolation(state.isolated_at, role, status, now),
    )


def _track_isolation(
    isolated_at: float | None, role: PrimaryRole, status: GateStatus, now: float
) -> float | None:
    if isolated_at is None:
        return -math.inf if status.replicas else None
    report_count = sum(
        replica.granted_at > -math.inf and replica.answer_delay < TIMEOUTS.lease_renewal
        for replica in status.replicas.values()
    )
    return isolated_at if report_count >= role.ack_count else now


def _renew_lease(state: GateState, role: PrimaryRole, status: GateStatus, now: float) -> Lease:
    # A switchover fences no acker, so their grants would outlast the promotion of a successor.
    is_abandoned = (
        role.write_mode is WriteMode.READ_ONLY and _get_age(state.read_only_since, now) >= TIMEOUTS.switchover
    )
    lease = advance_lease(
        state.lease, role, {} if is_abandoned else status.replicas, StatusSample(status.engine, now), now
    )
    # This evidence is weaker, because a proxy can supply it, so the lease stays overdue.
    if status.responsive_acker_count >= role.ack_count and is_marker_delayed_by_workload(state, status, now):
        return replace(
            lease,
            renewed_at=max(lease.renewed_at, now - TIMEOUTS.connection_evidence_age),
            overdue_seconds=lease.overdue_seconds and TIMEOUTS.blocked_marker,
        )
    return lease


def is_marker_delayed_by_workload(state: GateState, status: GateStatus, now: float) -> bool:
    """Return whether a lock or a large transaction explains why no commit renews the lease."""
    if (state.lease.overdue_seconds or 0.0) < TIMEOUTS.blocked_marker:
        return False
    if not status.engine.has_waiting_commits:
        return status.is_marker_pending
    wait = state.ack_wait
    return wait is not None and now - wait.earliest_start < extend_stall_timeout(0.0, wait.unsynced_size)


def _track_ack_wait(
    wait: AckWait | None, status: GateStatus, previous_decision_at: float, now: float
) -> AckWait | None:
    engine = status.engine
    if not engine.has_waiting_commits:
        return None
    held_set = wait.held_set if wait else engine.held_set
    # Markers advance a replica that holds the waiting commits, and a backlog one that is far from them.
    receivers = {
        name: replica
        for name, replica in status.replicas.items()
        if replica.granted_at > -math.inf
        and engine.applied_set <= replica.held_set
        and not held_set <= replica.held_set
    }
    positions = {name: replica.received_position for name, replica in receivers.items()}
    sample = engine.activities.get(ActivityKind.ACK)
    sizes = [source.unsynced_size for source in (wait, sample, *receivers.values()) if source is not None]
    is_unchanged = wait is not None and all(
        wait.received_positions.get(name, position) == position for name, position in positions.items()
    )
    return AckWait(
        started_at=wait.started_at if wait else now,
        earliest_start=wait.earliest_start if wait else min(previous_decision_at, now),
        held_set=held_set,
        progressed_at=wait.progressed_at if wait and is_unchanged else now,
        received_positions=positions,
        unsynced_size=max(sizes, default=0),
        receptions=_track_receptions(wait.receptions if wait else {}, held_set, status, now),
    )


def _track_receptions(
    previous: Mapping[str, Reception], waiting_set: GtidSet, status: GateStatus, now: float
) -> dict[str, Reception]:
    if status.is_controller_silent:
        # The primary itself may be cut off, and a release would cost it its tail cut. No silence counts.
        previous = {}
    receptions = {}
    for name in status.engine.connected_replicas:
        reception, replica = previous.get(name, Reception(None, now)), status.replicas.get(name)
        if replica and waiting_set <= replica.held_set:
            continue
        if replica and replica.received_position != reception.position:
            reception = Reception(replica.received_position, now)
        receptions[name] = reception
    return receptions


def _find_silent_replicas(state: GateState, now: float) -> frozenset[str]:
    if (wait := state.ack_wait) is None:
        return frozenset()
    timeout = extend_stall_timeout(TIMEOUTS.silent_replica, wait.unsynced_size)
    return frozenset(name for name, item in wait.receptions.items() if now - item.advanced_at >= timeout)


def _find_closure_cause(
    state: GateState, role: PrimaryRole, status: GateStatus, now: float
) -> ClosureCause | None:
    wait, lease = state.ack_wait, state.lease
    is_lease_expired = now >= lease.expires_at
    grace_period = 0.0 if is_lease_expired else min(TIMEOUTS.reconnect_grace_period, role.commit_timeout)
    if _get_age(state.shortage_since, now) >= grace_period:
        return ClosureCause.TOO_FEW_ACKERS
    if wait and now - wait.progressed_at >= extend_stall_timeout(role.commit_timeout, wait.unsynced_size):
        return ClosureCause.COMMIT_TIMEOUT
    if status.engine.is_log_failed:
        return ClosureCause.LOG_FAILED
    if lease.is_lost:
        return ClosureCause.LEASE_EXPIRED
    return None if _is_opening_permitted(role, status) else ClosureCause.NOT_PERMITTED


def _find_late_replicas(
    state: GateState, role: PrimaryRole, status: GateStatus, cause: ClosureCause
) -> frozenset[str]:
    timely_replicas = status.engine.connected_replicas
    if cause in (ClosureCause.COMMIT_TIMEOUT, ClosureCause.LEASE_EXPIRED) and (wait := state.ack_wait):
        timely_replicas &= {
            name for name, replica in status.replicas.items() if wait.held_set <= replica.held_set
        }
    return role.allowed_replicas - timely_replicas


def _is_opening_permitted(role: PrimaryRole, status: GateStatus) -> bool:
    """After a release of waiting commits, only a later barrier shows that the replicas hold them."""
    return role.write_mode is WriteMode.WRITABLE and (
        status.released_at is None or role.passed_barrier > status.released_at
    )


def _has_working_quorum(state: GateState, status: GateStatus, now: float) -> bool:
    return (
        isinstance(state.phase, Closed)
        and status.has_barrier
        and not status.engine.applied_set <= state.phase.held_set
        and max(now, state.lease.checked_at) < state.lease.expires_at
    )


def _find_release_cause(
    state: GateState, role: PrimaryRole, status: GateStatus, now: float
) -> CommitReleaseCause | None:
    if state.ack_wait is None:
        return None
    if role.is_donor and (state.shortage_since is not None or _find_silent_replicas(state, now)):
        return CommitReleaseCause.CLONE_BLOCKED
    if status.engine.are_logins_blocked and now - state.ack_wait.started_at >= TIMEOUTS.blocked_log:
        return CommitReleaseCause.LOGINS_BLOCKED
    if state.isolated_at is not None and now - state.isolated_at < TIMEOUTS.min_contact_duration:
        # No commit could get K acks after the release, and a deposed primary would need a clone (rule 15).
        return None
    if _get_age(state.unlogged_marker_since, now) >= TIMEOUTS.blocked_log:
        return CommitReleaseCause.LOG_BLOCKED
    if status.marker_session_count >= MAX_PENDING_MARKER_COUNT:
        return CommitReleaseCause.TOO_MANY_MARKERS
    return None


def _needs_marker(state: GateState, role: PrimaryRole, status: GateStatus, now: float) -> bool:
    if (
        state.shortage_since is not None
        or now < state.marker_schedule.allowed_at
        or status.marker_session_count >= MAX_PENDING_MARKER_COUNT
    ):
        return False
    if state.ack_wait and now - state.ack_wait.progressed_at >= LOST_ACK_TIMEOUT:
        return True
    if status.is_marker_pending:
        return False
    if not status.has_barrier:
        return True
    if not _is_opening_permitted(role, status):
        return False
    if isinstance(state.phase, Closed):
        return not _has_working_quorum(state, status, now)
    interval = status.heartbeat_interval
    if ActivityKind.LOG_WRITE in status.engine.activities:
        interval = min(interval, TIMEOUTS.log_probe_interval)
    return state.lease.overdue_seconds is not None or now - state.committed_at >= interval


def _schedule_marker(state: GateState, now: float) -> GateState:
    delay, unlogged_since = state.marker_schedule.delay, state.unlogged_marker_since
    return replace(
        state,
        marker_schedule=MarkerSchedule(now + delay, min(2 * delay, MAX_MARKER_INTERVAL)),
        unlogged_marker_since=now if state.ack_wait and unlogged_since is None else unlogged_since,
    )


def _get_age(since: float | None, now: float) -> float:
    return -math.inf if since is None else now - since
