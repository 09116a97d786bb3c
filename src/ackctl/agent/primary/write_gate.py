"""Runs the actions of `decide_gate` on a primary, and writes its marker transactions. Needs no controller."""

import asyncio
import math

from msgspec.structs import replace

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.agent.primary.gate_closure import close_gate, disable_semi_sync
from ackctl.agent.primary.lease_watchdog import LeaseWatchdog, publish_lease
from ackctl.agent.timing import MIN_POLL_INTERVAL
from ackctl.engines.interface import EngineError
from ackctl.engines.tcp_table import list_responsive_peer_ports
from ackctl.protocol.configuration import PrimaryRole, Role, WriteMode
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.gate_policy import (
    Closed,
    CloseGate,
    ClosureCause,
    CommitReleaseCause,
    DisconnectReplicas,
    GateAction,
    GateState,
    GateStatus,
    OpenGate,
    ReleaseCommits,
    WriteMarker,
    decide_gate,
    get_late_replicas,
    is_marker_delayed_by_workload,
)
from ackctl.protocol.node.guarantee import AckGuarantee
from ackctl.protocol.timeouts import TIMEOUTS

_CLOSURE_MESSAGES = {
    ClosureCause.TOO_FEW_ACKERS: "too few ackers are connected",
    ClosureCause.COMMIT_TIMEOUT: "a commit has made no progress for commit_timeout={commit_timeout:g}s",
    ClosureCause.LEASE_EXPIRED: f"too few ackers have answered for {TIMEOUTS.lease:g}s, so the lease expired",
    ClosureCause.LOG_FAILED: "the engine cannot write its log",
    ClosureCause.NOT_PERMITTED: "no barrier has passed since waiting commits were released",
}
_RELEASE_MESSAGES = {
    CommitReleaseCause.CLONE_BLOCKED: "so that a clone can read from this primary",
    CommitReleaseCause.LOGINS_BLOCKED: "because they block logins",
    CommitReleaseCause.LOG_BLOCKED: "because they block the log",
    CommitReleaseCause.TOO_MANY_MARKERS: "because {marker_count} markers got no ack",
}


class WriteGate:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self.barrier_set: GtidSet | None = None
        self.late_replicas: frozenset[str] = frozenset()
        self.error: str | None = None
        self._state = GateState()
        instance.host.leases.remove_source(instance.name)
        self._markers: set[asyncio.Task[None]] = set()
        self._current_markers: set[asyncio.Task[None]] = set()
        """Those that began after the last confirmation. Only they can be a barrier."""
        self._committed_barrier_set: GtidSet | None = None
        self._watchdog: LeaseWatchdog | None = None
        self._closed_at = math.inf

    def describe_refusal(self, role: Role, status: EngineStatus, now: float) -> str | None:
        """Return the error for new writers, or None while the gate is open or has closed only recently."""
        phase = self._state.phase
        if not (isinstance(role, PrimaryRole) and isinstance(phase, Closed)):
            self._closed_at = math.inf
            return None
        self._closed_at = min(self._closed_at, now)
        if status.connected_acker_count < role.ack_count and role.write_mode is WriteMode.WRITABLE:
            cause: ClosureCause | None = ClosureCause.TOO_FEW_ACKERS
        else:
            # A switchover and a promotion close the gate without a cause.
            cause = phase.cause
        if cause is None or now - self._closed_at < TIMEOUTS.write_refusal:
            return None
        return _describe_closure(cause, role, status)

    def stop_watchdog(self) -> None:
        """Take over its lease, and its closure of the gate."""
        watchdog, self._watchdog = self._watchdog, None
        if watchdog is None:
            return
        watchdog.cancel()
        self._state = replace(self._state, lease=watchdog.lease)
        if watchdog.is_lease_lost and (status := self._state.previous_status):
            self._state = replace(self._state, phase=Closed(status.held_set, ClosureCause.LEASE_EXPIRED))

    def invalidate_barrier(self) -> None:
        """Ignore every marker that began before now."""
        self._current_markers.clear()
        self.barrier_set = self._committed_barrier_set = None
        self._state = self._state.reset_marker_schedule()

    def cancel_markers(self) -> None:
        self._current_markers.clear()
        for marker in self._markers:
            marker.cancel()

    def collect_barrier(self) -> None:
        """Call before a status is read, so that the status reported with a barrier includes it."""
        self.barrier_set = self._committed_barrier_set

    def limit_poll_interval(self, interval: float, now: float) -> float:
        """Return `interval`, or less if the lease needs a decision sooner."""
        lease = self._state.lease
        if isinstance(self._state.phase, Closed):
            return interval
        if lease.overdue_seconds is not None:
            return min(interval, TIMEOUTS.overdue_lease_poll_interval)
        return min(interval, max(MIN_POLL_INTERVAL, lease.renewed_at + TIMEOUTS.lease_renewal_age - now))

    async def enforce_policy(
        self, role: PrimaryRole, status: EngineStatus, read_at: float, *, may_only_close: bool = False
    ) -> bool:
        """Act on `status`, whose read began at `read_at`. Return whether that has changed the engine.

        `may_only_close` is for a status that need not confirm `role`, as when a configuration fails.
        """
        instance = self._instance
        if status.are_acks_blocked:
            message = "the primary's process was stopped, because it no longer read acks"
            instance.add_notice("acks_blocked", message)
            await instance.engine.stop()
            raise EngineError(message)
        gate_status = GateStatus(
            engine=status,
            replicas=instance.host.leases.get_replica_progress(instance.name),
            released_at=instance.state_file.current.released_at,
            has_barrier=self.barrier_set is not None,
            is_marker_pending=bool(self._current_markers) or self.barrier_set != self._committed_barrier_set,
            marker_session_count=len(self._markers),
            heartbeat_interval=instance.host.settings.heartbeat_interval,
        )
        if status.is_gate_open and is_marker_delayed_by_workload(self._state, gate_status, read_at):
            acker_count = await self._count_responsive_ackers(status)
            gate_status = replace(gate_status, responsive_acker_count=acker_count)
        elif role.is_donor and not status.is_gate_open:
            is_silent = not instance.host.probe_controllers(instance.cluster, -math.inf)
            gate_status = replace(gate_status, is_controller_silent=is_silent)
        self.stop_watchdog()
        self._state, actions = decide_gate(self._state, role, gate_status, read_at)
        self.late_replicas = get_late_replicas(self._state, role, gate_status)
        publish_lease(instance, self._state.lease)
        wait = self._state.ack_wait
        instance.host.leases.set_waiting(instance.name, wait is not None and wait.started_at < read_at)
        is_open = not isinstance(self._state.phase, Closed)
        if is_open:
            message = _describe_closure(ClosureCause.LEASE_EXPIRED, role, status)
            self._watchdog = LeaseWatchdog(instance, role, self._state.lease, self._start_marker, message)
        if may_only_close:
            actions = [action for action in actions if isinstance(action, CloseGate)]
        elif is_open:
            await self._store_guarantee(role, status)
        elif status.keeps_readers:
            # The agent's loop syncs this while the ackers connect, instead of just before the gate opens.
            self._update_guarantee(role, status)
        for action in actions:
            await self._run_action(action, role, status)
        return any(not isinstance(action, WriteMarker) for action in actions)

    async def _count_responsive_ackers(self, status: EngineStatus) -> int:
        ports = await asyncio.to_thread(list_responsive_peer_ports, self._instance.engine.context.port)
        return status.connected_acker_count - len(status.replica_ports - ports)

    async def _run_action(self, action: GateAction, role: PrimaryRole, status: EngineStatus) -> None:
        instance = self._instance
        match action:
            case CloseGate(cause):
                await instance.engine.set_gate(is_open=False)
                instance.add_notice("gate_closed", _describe_closure(cause, role, status))
            case OpenGate() if self._watchdog and self._watchdog.is_lease_lost:
                pass  # The lease has expired while the guarantee was stored.
            case OpenGate(ends_outage):
                await instance.engine.set_gate(is_open=True)
                if ends_outage:
                    instance.add_notice("gate_opened", f"writes resume with required acks={role.ack_count}")
            case ReleaseCommits(release_cause):
                self._current_markers.clear()
                purpose = _RELEASE_MESSAGES[release_cause].format(marker_count=len(self._markers))
                await disable_semi_sync(instance, await close_gate(instance), purpose)
                await instance.engine.set_ack_count(role.ack_count)
                await instance.engine.set_read_only(is_read_only=False)
            case DisconnectReplicas(instances):
                await instance.engine.disconnect_replicas(instances)
                message = f"disconnected {', '.join(sorted(instances))}: no progress while a commit waited"
                instance.add_notice("replicas_disconnected", message)
            case WriteMarker():
                self._current_markers.add(marker := self._start_marker())
                marker.add_done_callback(self._current_markers.discard)

    def _start_marker(self) -> asyncio.Task[None]:
        self._markers.add(marker := asyncio.create_task(self._write_marker()))
        marker.add_done_callback(self._markers.discard)
        return marker

    def _update_guarantee(self, role: PrimaryRole, status: EngineStatus) -> AckGuarantee:
        state_file = self._instance.state_file
        guarantee = state_file.current.guarantee
        fallback_count = guarantee.fallback_count if guarantee else status.fallback_count
        guarantee = AckGuarantee(role.ack_count, fallback_count)
        if guarantee != state_file.current.guarantee:
            state_file.update(guarantee=guarantee)
        return guarantee

    async def _store_guarantee(self, role: PrimaryRole, status: EngineStatus) -> None:
        state_file, guarantee = self._instance.state_file, self._update_guarantee(role, status)
        if state_file.durable is None or state_file.durable.guarantee != guarantee:
            await state_file.flush()

    async def _write_marker(self) -> None:
        try:
            gtid_set = await self._instance.engine.write_marker()
        except OPERATION_ERRORS as error:
            if asyncio.current_task() in self._current_markers:
                self.error = f"cannot write a marker transaction: {describe_error(error)}"
            return
        if asyncio.current_task() in self._current_markers:
            self._committed_barrier_set = self._committed_barrier_set or gtid_set
            self.error = None
        self._instance.wake_up()


def _describe_closure(cause: ClosureCause, role: PrimaryRole, status: EngineStatus) -> str:
    available = f"available acks={status.connected_acker_count}"
    is_timeout = cause in (ClosureCause.COMMIT_TIMEOUT, ClosureCause.LEASE_EXPIRED)
    if is_timeout and status.connected_acker_count >= role.ack_count:
        # The engine keeps a replica connected that does not answer.
        available = f"available acks<{role.ack_count}, connected ackers={status.connected_acker_count}"
    description = _CLOSURE_MESSAGES[cause].format(commit_timeout=role.commit_timeout)
    return f"writes are refused: {description}; required acks={role.ack_count}, {available}"
