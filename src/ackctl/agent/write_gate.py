"""A primary's write gate and marker transactions (barriers and heartbeats). Needs no controller."""

import asyncio
import math
import time

from ackctl.agent.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.agent.roles import close_gate, disable_semi_sync
from ackctl.agent.state_file import AckGuarantee
from ackctl.agent.timing import Backoff
from ackctl.engines.interface import EngineStatus
from ackctl.protocol.configuration import PrimaryRole, WriteMode
from ackctl.protocol.gtid import GtidSet

RECONNECT_GRACE_PERIOD = 0.5
"""An acker that reconnects within this many seconds delays writes but fails none."""
LOST_ACK_TIMEOUT = 0.09
"""After this many seconds without a commit, a new marker asks the replicas for a new ack."""
BLOCKED_LOG_TIMEOUT = 2.0
MAX_MARKER_INTERVAL = 2.0
MAX_PENDING_MARKER_COUNT = 32
"""Each pending marker occupies a database session."""


class WriteGate:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self.barrier_set: GtidSet | None = None
        self.error: str | None = None
        self._markers: set[asyncio.Task[None]] = set()
        self._current_markers: set[asyncio.Task[None]] = set()
        """Those that began after the last confirmation. Only they can be a barrier or open the gate."""
        self._committed_barrier_set: GtidSet | None = None
        self._has_marker_committed = False
        self._marker_backoff = Backoff(2 * LOST_ACK_TIMEOUT, MAX_MARKER_INTERVAL)
        self._previous_status: EngineStatus | None = None
        self._last_commit_at = time.monotonic()
        self._waiting_since: float | None = None
        self._shortage_since: float | None = None
        self._unlogged_marker_since: float | None = None
        self._has_reported_closure = False

    def invalidate_barrier(self) -> None:
        """Ignore every marker that began before now."""
        self._current_markers.clear()
        self.barrier_set = self._committed_barrier_set = None
        self._has_marker_committed = False
        self._marker_backoff.reset()

    def cancel_markers(self) -> None:
        self._current_markers.clear()
        for marker in self._markers:
            marker.cancel()

    def collect_barrier(self) -> None:
        """Call before a status is read, so that the status reported with a barrier includes it."""
        self.barrier_set = self._committed_barrier_set

    async def enforce_policy(self, role: PrimaryRole, status: EngineStatus) -> EngineStatus:
        """Act on `status`, which must confirm `role`, and return the status after that."""
        status = await self.close_gate_if_required(role, status)
        now = time.monotonic()
        if role.write_mode is WriteMode.READ_ONLY:
            return status
        if status.is_gate_open:
            await self._store_guarantee(role, status)
        elif self._has_marker_committed and self._may_open(role) and not self._is_stalled(role, now):
            status = await self._open_gate(role, status)
        if not status.is_gate_open and (purpose := self._find_release_purpose(role, status, now)):
            return await self._release_commits(role, status, purpose)
        if self._needs_marker(role, status, now):
            self._start_marker(now)
        return status

    async def close_gate_if_required(self, role: PrimaryRole, status: EngineStatus) -> EngineStatus:
        """The part of the policy that also holds while a new configuration cannot be applied."""
        now = time.monotonic()
        self._track_progress(role, status, now)
        if status.is_gate_open and (cause := self._find_closure_cause(role, status, now)):
            self._has_marker_committed, self._has_reported_closure = False, True
            status = await close_gate(self._instance)
            self._report_closure(role, status, cause, now)
        return status

    def _report_closure(self, role: PrimaryRole, status: EngineStatus, cause: str, now: float) -> None:
        available = f"available acks={status.connected_acker_count}"
        if self._is_stalled(role, now) and status.connected_acker_count >= role.ack_count:
            # The engine keeps a silent replica connected, and does not tell which one has not acked.
            available = f"available acks<{role.ack_count}, connected ackers={status.connected_acker_count}"
        message = f"writes are refused: {cause}; required acks={role.ack_count}, {available}"
        self._instance.add_notice("gate_closed", message)

    def _track_progress(self, role: PrimaryRole, status: EngineStatus, now: float) -> None:
        previous, self._previous_status = self._previous_status, status
        if previous is None or status.applied_set != previous.applied_set:
            self._last_commit_at, self._waiting_since = now, None
            self._marker_backoff.reset()
        if previous is None or status.held_set != previous.held_set or not status.has_waiting_commits:
            self._unlogged_marker_since = None
        if previous and status.connected_acker_count > previous.connected_acker_count:
            self._marker_backoff.reset()
        self._waiting_since = (self._waiting_since or now) if status.has_waiting_commits else None
        if status.connected_acker_count < role.ack_count:
            self._shortage_since = self._shortage_since or now
            self._has_marker_committed = False
        else:
            self._shortage_since = None

    def _is_stalled(self, role: PrimaryRole, now: float) -> bool:
        return _get_age(self._waiting_since, now) >= role.commit_timeout

    def _find_closure_cause(self, role: PrimaryRole, status: EngineStatus, now: float) -> str | None:
        if _get_age(self._shortage_since, now) >= min(RECONNECT_GRACE_PERIOD, role.commit_timeout):
            return "too few ackers are connected"
        if self._is_stalled(role, now):
            return f"a commit has waited for commit_timeout={role.commit_timeout:g}s"
        if status.is_log_failed:
            return "the engine cannot write its log"
        if not self._may_open(role):
            return "no barrier has passed since waiting commits were released"
        return None

    def _may_open(self, role: PrimaryRole) -> bool:
        released_at = self._instance.state_file.current.released_at
        return role.write_mode is WriteMode.WRITABLE and (
            released_at is None or role.passed_barrier > released_at
        )

    async def _store_guarantee(self, role: PrimaryRole, status: EngineStatus) -> None:
        state_file = self._instance.state_file
        guarantee = state_file.current.guarantee
        fallback_count = guarantee.fallback_count if guarantee else status.fallback_count
        guarantee = AckGuarantee(role.ack_count, fallback_count)
        if guarantee != state_file.current.guarantee:
            state_file.update(guarantee=guarantee)
        if state_file.durable is None or state_file.durable.guarantee != guarantee:
            await state_file.flush()

    async def _open_gate(self, role: PrimaryRole, status: EngineStatus) -> EngineStatus:
        if status.is_log_failed:
            self._has_marker_committed = False
            return status
        await self._store_guarantee(role, status)
        await self._instance.engine.set_gate(is_open=True)
        if self._has_reported_closure:
            self._has_reported_closure = False
            self._instance.add_notice("gate_opened", f"writes resume with required acks={role.ack_count}")
        return await self._instance.engine.read_status()

    def _find_release_purpose(self, role: PrimaryRole, status: EngineStatus, now: float) -> str | None:
        if self._waiting_since is None:
            return None
        if role.is_donor and self._shortage_since is not None:
            return "so that a clone can read from this primary"
        if status.are_logins_blocked and _get_age(self._waiting_since, now) >= BLOCKED_LOG_TIMEOUT:
            return "because they block logins"
        if _get_age(self._unlogged_marker_since, now) >= BLOCKED_LOG_TIMEOUT:
            return "because they block the log"
        if len(self._markers) >= MAX_PENDING_MARKER_COUNT:
            return f"because {MAX_PENDING_MARKER_COUNT} markers got no ack"
        return None

    async def _release_commits(self, role: PrimaryRole, status: EngineStatus, purpose: str) -> EngineStatus:
        engine = self._instance.engine
        self._current_markers.clear()
        self._has_marker_committed = False
        self._unlogged_marker_since = self._waiting_since = None
        await disable_semi_sync(self._instance, status, purpose)
        await engine.set_ack_count(role.ack_count)
        return await engine.read_status()

    def _needs_marker(self, role: PrimaryRole, status: EngineStatus, now: float) -> bool:
        if (
            self._shortage_since is not None
            or now < self._marker_backoff.retry_at
            or len(self._markers) >= MAX_PENDING_MARKER_COUNT
        ):
            return False
        if _get_age(self._waiting_since, now) >= LOST_ACK_TIMEOUT:
            return True
        if self._current_markers:
            return False
        if self._committed_barrier_set is None:
            return True
        if not self._may_open(role):
            return False
        if status.is_gate_open:
            return now - self._last_commit_at >= self._instance.host.settings.heartbeat_interval
        return not self._has_marker_committed

    def _start_marker(self, now: float) -> None:
        if self._waiting_since is not None:
            self._unlogged_marker_since = self._unlogged_marker_since or now
        self._marker_backoff.schedule_retry(now)
        marker = asyncio.create_task(self._write_marker())
        for markers in (self._markers, self._current_markers):
            markers.add(marker)
            marker.add_done_callback(markers.discard)

    async def _write_marker(self) -> None:
        try:
            gtid_set = await self._instance.engine.write_marker()
        except OPERATION_ERRORS as error:
            if asyncio.current_task() in self._current_markers:
                self.error = f"cannot write a marker transaction: {describe_error(error)}"
            return
        if asyncio.current_task() in self._current_markers:
            self._committed_barrier_set = self._committed_barrier_set or gtid_set
            self._has_marker_committed = True
            self.error = None
        self._instance.wake_up()


def _get_age(since: float | None, now: float) -> float:
    return -math.inf if since is None else now - since
