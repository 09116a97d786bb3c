"""Carries out a configuration's `Preparation`, and closes the sessions that a demoted primary has kept."""

import math
import time

from ackctl.agent.instance.instance import Instance
from ackctl.agent.replica.replica_monitor import end_blocking_sessions
from ackctl.engines.interface import ClientSession, EngineError
from ackctl.protocol.configuration import Preparation, PreparationKind, ReplicaRole, Role
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.timeouts import TIMEOUTS

ROUTING_DELAY = 1.0
"""Seconds for which a load balancer may send new connections after the health check has begun to fail."""
HEALTH_CHECK_MAX_AGE = 10.0
"""Without a check within this many seconds, no load balancer routes to the instance."""
PREPARATION_POLL_INTERVAL = 0.05
PREPARATION_RETRY_INTERVAL = 1.0
MAX_COUNTING_TIME_SHARE = 0.1
LONG_WRITER_TIMEOUT = 4 * TIMEOUTS.long_write
"""Seconds after its last long write for which a busy session still blocks a demotion."""
WRITER_POLL_INTERVAL = 0.2
"""Listing the sessions at each of the frequent polls of a switchover would prolong its stall."""


class _DemotionWait:
    """Valid for one preparation."""

    def __init__(self, timeout: float) -> None:
        self._started_at = time.monotonic()
        self._uncertain_deadline = self._started_at + timeout / 2
        self._blocker_ids: set[int] = set()
        self._long_write_at: dict[int, float] = {}
        self._written_at: dict[int, float] = {}
        self._event_start_times: dict[int, float] | None = None

    def find_blockers(
        self, sessions: list[ClientSession], *, is_disk_slow: bool = False
    ) -> list[ClientSession]:
        now = time.monotonic()
        long_duration = TIMEOUTS.slow_disk_long_write if is_disk_slow else TIMEOUTS.long_write
        start_time = -math.inf if self._event_start_times is None else now
        self._event_start_times = event_start_times = {
            session.session_id: (self._event_start_times or {}).get(session.session_id, start_time)
            for session in sessions
            if session.is_scheduled_event
        }
        blockers = [
            session
            for session in sessions
            if session.holds_backup_lock
            or session.may_run_schema_change
            # Short events can always overlap. They end once the demotion has stopped the scheduler.
            or now - event_start_times.get(session.session_id, now) >= long_duration
            or self._detect_long_write(session, long_duration, now)
        ]
        self._blocker_ids = {session.session_id for session in blockers}
        self._written_at |= {session.session_id: now for session in sessions if session.is_writing}
        return blockers

    def _detect_long_write(self, session: ClientSession, long_duration: float, now: float) -> bool:
        """A blocker stays one until it pauses, or each of its long writes would cause a stall."""
        is_writing = session.is_writing
        if session.may_have_committed:
            began_at = now - session.duration
            is_writing |= began_at < self._written_at.get(session.session_id, -math.inf)
            # It may have written before the preparation, but a long report must not prevent a switchover.
            is_writing |= began_at < self._started_at and now < self._uncertain_deadline
        if is_writing and session.duration >= long_duration:
            self._long_write_at[session.session_id] = now
            return True
        is_recent = now - self._long_write_at.get(session.session_id, -math.inf) < LONG_WRITER_TIMEOUT
        return is_writing and is_recent and session.session_id in self._blocker_ids


def has_slow_disk(instance: Instance) -> bool:
    return instance.observation is not None and instance.observation.is_disk_slow


def _describe_sessions(sessions: list[ClientSession]) -> str | None:
    if not sessions:
        return None
    oldest = max(sessions, key=lambda session: (not session.is_idle, session.duration))
    others = f" and {len(sessions) - 1} more" if len(sessions) > 1 else ""
    return f"session {oldest.session_id} of user {oldest.user} ({oldest.activity}){others}"


def get_branch_warnings(status: EngineStatus) -> tuple[str, ...]:
    message = (
        f"refuses clients until {status.own_branch_count} XA transactions from its time as the primary are "
        "resolved; run XA RECOVER on the primary, and commit or roll them back there"
    )
    return (message,) if status.own_branch_count else ()


def record_replica_commits(instance: Instance, status: EngineStatus) -> None:
    """`lost_set` keeps the copy and blocks the cluster until an operator has seen it."""
    lost_set = instance.state_file.current.lost_set
    if new_set := status.replica_commit_set - lost_set:
        instance.state_file.update(lost_set=lost_set | new_set)
        instance.add_notice(
            "xa_commit_on_replica",
            f"XA COMMIT ran here without acks, as {new_set}; repeat it on the primary",
        )


class ClientMonitor:
    """Valid for one incarnation."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self.blocker: str | None = None
        self._completed_preparation: Preparation | None = None
        self._preparation_error: str | None = None
        self._preparation_retry_at = -math.inf
        self._demotion_wait: _DemotionWait | None = None
        self._writable_at = -math.inf if self._drain_timeout is None else time.monotonic()
        self._writers_listed_at = self._next_count_at = -math.inf
        self._failure_counts: dict[int, int] | None = None
        self._writer_ids: set[int] = set()
        """The sessions whose clients connected to this replica when it was the primary."""

    @property
    def _drain_timeout(self) -> float | None:
        return self._instance.state_file.current.drain_timeout

    @_drain_timeout.setter
    def _drain_timeout(self, timeout: float | None) -> None:
        if timeout != self._drain_timeout:
            self._instance.state_file.update(drain_timeout=timeout)

    def get_preparation_error(self, monitor_error: str | None) -> str | None:
        """`monitor_error` has ended a pass of the monitor, possibly before the preparation was attempted."""
        preparation = self._instance.configuration.preparation
        if preparation is None or preparation.kind is not PreparationKind.PROMOTION:
            return None
        return (
            None if preparation == self._completed_preparation else monitor_error or self._preparation_error
        )

    async def enforce_policy(self, preparation: Preparation | None, role: Role, status: EngineStatus) -> None:
        instance, now = self._instance, time.monotonic()
        if preparation is None:
            self._preparation_error = self._demotion_wait = None
        if preparation is None or preparation.kind is not PreparationKind.STOP:
            instance.drain_started_at = None
        elif instance.drain_started_at is None:
            instance.drain_started_at = now
        if not status.is_read_only:
            is_prepared = preparation is not None and preparation.kind is PreparationKind.DEMOTION
            self._drain_timeout = preparation.timeout if preparation and is_prepared else None
            self._writer_ids, self._failure_counts = set(), None
        if not isinstance(role, ReplicaRole):
            self._writable_at = now
        elif self._drain_timeout is not None and self._is_writer_poll_due(role, now):
            self._writers_listed_at = now
            await self._close_writers(now - self._writable_at, self._drain_timeout)
        self.blocker = await self._advance_preparation(preparation, status) if preparation else None

    def _is_writer_poll_due(self, role: ReplicaRole, now: float) -> bool:
        """A watch announces the next switchover. The delay is bounded, because barriers have watches too."""
        is_watched = role.source is not None and now - self._instance.watches.added_at < WRITER_POLL_INTERVAL
        return now - self._writers_listed_at >= WRITER_POLL_INTERVAL * (2 if is_watched else 1)

    async def _advance_preparation(self, preparation: Preparation, status: EngineStatus) -> str | None:
        engine = self._instance.engine
        match preparation.kind:
            case PreparationKind.SERVICE:
                return await engine.warm_up_cache()
            case PreparationKind.STOP:
                return await self._drain_readers()
            case PreparationKind.DEMOTION if not status.is_read_only:
                sessions = await engine.list_client_sessions()
                self._demotion_wait = self._demotion_wait or _DemotionWait(preparation.timeout)
                blockers = self._demotion_wait.find_blockers(
                    sessions, is_disk_slow=has_slow_disk(self._instance)
                )
                return _describe_sessions(blockers) or await engine.find_due_event()
            case PreparationKind.PROMOTION if preparation != self._completed_preparation:
                return await self._prepare_promotion(preparation)
        return None

    async def _prepare_promotion(self, preparation: Preparation) -> str | None:
        """Return the sessions that block the account statements."""
        if self._preparation_error and time.monotonic() < self._preparation_retry_at:
            return None
        engine, self._preparation_error = self._instance.engine, None
        sessions = await engine.list_client_sessions()
        if lock_holders := [session for session in sessions if session.holds_backup_lock]:
            if not preparation.is_forced:
                return _describe_sessions(lock_holders)
            await end_blocking_sessions(self._instance, "the preparation for a promotion")
        try:
            await engine.prepare_promotion(preparation.replicas)
        except EngineError as error:
            self._preparation_error = str(error)
            self._preparation_retry_at = time.monotonic() + PREPARATION_RETRY_INTERVAL
        else:
            self._completed_preparation = preparation
        return None

    async def _close_writers(self, elapsed_seconds: float, timeout: float) -> None:
        """A client cannot tell whether a write on a closed connection has run, so its refusal comes first."""
        engine = self._instance.engine
        sessions = [
            session
            for session in await engine.list_client_sessions()
            if not (session.is_operator and session.holds_backup_lock)
            and not (session.is_administrator and elapsed_seconds >= timeout)
        ]
        if elapsed_seconds > ROUTING_DELAY and self._writer_ids:
            sessions = [session for session in sessions if session.session_id in self._writer_ids]
        self._writer_ids = {session.session_id for session in sessions}
        failed_ids = (
            await self._find_failed_writers()
            if sessions and elapsed_seconds > WRITER_POLL_INTERVAL
            else set()
        )
        await engine.end_sessions(
            {
                session.session_id
                for session in sessions
                # An open write transaction cannot commit, and its locks block the applier.
                if session.was_write_refused
                or session.session_id in failed_ids
                or (session.may_commit_read_only and not session.is_operator)
                or ((session.is_idle or session.is_writing) and elapsed_seconds >= timeout)
            },
            ends_transactions=True,
        )
        if elapsed_seconds > ROUTING_DELAY and not sessions:
            self._drain_timeout = None

    async def _find_failed_writers(self) -> set[int]:
        """`was_write_refused` covers only the last statements of a session."""
        if (started_at := time.monotonic()) < self._next_count_at:
            return set()
        previous_counts, counts = self._failure_counts, await self._instance.engine.count_failed_writes()
        self._failure_counts = counts
        self._next_count_at = started_at + (time.monotonic() - started_at) / MAX_COUNTING_TIME_SHARE
        if previous_counts is None:
            return set()
        return {
            session_id for session_id, count in counts.items() if count > previous_counts.get(session_id, 0)
        }

    async def _drain_readers(self) -> str | None:
        instance, now = self._instance, time.monotonic()
        is_routed = now - instance.routed_at < HEALTH_CHECK_MAX_AGE
        if is_routed and now - (instance.drain_started_at or now) < ROUTING_DELAY:
            return "load balancers to notice its failed health check"
        if now - self._writable_at <= ROUTING_DELAY + WRITER_POLL_INTERVAL:
            # `_writer_ids` is not complete yet, and the first statement of such a session is a write.
            return "clients to notice the switchover"
        sessions = await instance.engine.list_client_sessions()
        idle_ids = {session.session_id for session in sessions if session.is_idle}
        operator_ids = {session.session_id for session in sessions if session.is_operator}
        await instance.engine.end_sessions(idle_ids - operator_ids - self._writer_ids)
        # A session that has begun a statement since the list was read is not ended, so the next list decides.
        return _describe_sessions(
            [session for session in sessions if session.session_id not in idle_ids & operator_ids]
        )
