"""A replica's lag, the drain of its readers, its kind of applier, and the locks that delay its promotion."""

import contextlib
import math
import time

from ackctl.agent.instance.instance import Instance
from ackctl.agent.peers import PeerError
from ackctl.agent.replica.applier_selection import ApplierSelector
from ackctl.agent.replica.batch_permission import BatchPermission
from ackctl.agent.replica.hold import may_applier_stay_stopped
from ackctl.engines.interface import ApplierMode, get_wall_time
from ackctl.protocol.configuration import Peer, ReplicaRole
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.instance.lag_limit import exceeds_lag_limit
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.timeouts import TIMEOUTS

CLOCK_PATH = "/v1/clock"
CLOCK_REQUEST_TIMEOUT = 0.25
CLOCK_REQUEST_INTERVAL = 1.0
MAX_UNVERIFIED_LAG = 0.5
"""A lag beyond this many seconds, in either direction, can be an offset between the hosts' clocks."""
MIN_BATCHED_BACKLOG_COUNT = 2000
"""Received transactions. The engine's applier finishes fewer before batches could start."""
INHERITED_DRAIN_DURATION = (
    TIMEOUTS.source_agent_loss + TIMEOUTS.controller_probe + 2 * TIMEOUTS.idle_replica_poll_interval
)
"""A new agent needs this long to find out that the replica is still isolated."""


class ReplicaMonitor:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._clock_offset = 0.0
        """This host's wall time minus the source's."""
        self._clock_requested_at = -math.inf
        self._applier_selector: ApplierSelector | None = None
        self._batch_permission = BatchPermission(instance)
        self._connected_at = self._unblocked_at = time.monotonic()
        self._is_readmitted = False
        self._drained_until: float | None = None
        self.refuses_readers = False
        """The drain is in effect on the engine."""

    def get_lag(self, status: EngineStatus) -> float | None:
        return status.lag_seconds and round(max(0.0, status.lag_seconds - self._clock_offset), 3)

    def is_drained_for_lag(self, role: ReplicaRole) -> bool:
        return role.draining and not self._is_readmitted

    async def enforce_policy(
        self, role: ReplicaRole, status: EngineStatus, *, is_source_leased: bool
    ) -> None:
        engine, now = self._instance.engine, time.monotonic()
        if status.is_source_connected or not role.serving:
            self._connected_at = now
        self._update_readmission(role, self.get_lag(status))
        # Without a leased source a replica cannot bound its lag, and a controller may not reach it either.
        is_lag_unbounded = not is_source_leased or now - self._connected_at > TIMEOUTS.replication
        if self._drained_until is None:
            self._drained_until = now + INHERITED_DRAIN_DURATION if status.is_draining else now
        is_draining = is_lag_unbounded or now < self._drained_until or self.is_drained_for_lag(role)
        if status.is_draining is not None:
            is_draining |= self._is_refusal_pending(role)
        if status.is_draining is not None and (is_draining or status.is_draining):
            await engine.set_draining(is_draining=is_draining)
            self.refuses_readers = is_draining
        await self._preempt_locks(role, status, now)
        await self._select_applier(role, status, now)
        if (
            role.source
            and status.lag_seconds
            and abs(status.lag_seconds - self._clock_offset) > MAX_UNVERIFIED_LAG
            and now - self._clock_requested_at >= CLOCK_REQUEST_INTERVAL
        ):
            self._clock_requested_at = now
            await self._measure_clock_offset(role.source)

    def _is_refusal_pending(self, role: ReplicaRole) -> bool:
        """A failed volume stores no configuration. Unlike its other effects, a refusal needs no fsync."""
        next_role = self._instance.state_file.current.configuration.role
        if not (role.serving and isinstance(next_role, ReplicaRole)):
            return False
        return not next_role.serving or (next_role.draining and not role.draining)

    def _update_readmission(self, role: ReplicaRole, lag: float | None) -> None:
        """A drain must end although no controller runs, or the store is down."""
        if role.max_lag is None:
            self._is_readmitted = False
        elif lag is not None:
            self._is_readmitted = not exceeds_lag_limit(
                lag, role.max_lag, is_draining=not self._is_readmitted
            )

    async def _select_applier(self, role: ReplicaRole, status: EngineStatus, now: float) -> None:
        if role.serving:
            self._batch_permission.end_catch_up()
        sample, applied_count = status.activities.get(ActivityKind.APPLY), len(status.applied_set)
        # A long transaction would distort the rate, and delay the change of the applier.
        is_busy = sample is not None and bool(sample.detail or sample.blocker)
        if is_busy or not status.skips_fsync or self._instance.configuration.is_held:
            self._applier_selector = None
        elif selector := self._applier_selector:
            selector.add_sample(applied_count, self.get_lag(status) or 0.0, now)
        elif len(status.held_set) - applied_count >= MIN_BATCHED_BACKLOG_COUNT and (
            await self._batch_permission.try_acquire(role.source, status, self.get_lag(status) or 0.0, now)
        ):
            self._applier_selector = ApplierSelector(applied_count, now)
        mode = self._applier_selector.mode if self._applier_selector else ApplierMode.ORDERED
        if (status.skips_fsync and status.is_applier_ordered) or not (status.is_applier_ordered or is_busy):
            await self._instance.engine.set_applier_mode(mode)

    async def _preempt_locks(self, role: ReplicaRole, status: EngineStatus, now: float) -> None:
        sample = status.activities.get(ActivityKind.APPLY)
        may_wait = role.source or may_applier_stay_stopped(self._instance, role)
        if may_wait or sample is None or sample.blocker is None:
            self._unblocked_at = now
        elif now - self._unblocked_at >= TIMEOUTS.lock_preemption:
            await end_blocking_sessions(self._instance, f"the fenced applier ({sample.blocker})")

    async def _measure_clock_offset(self, source: Peer) -> None:
        """Keep the last offset if the source's agent does not answer."""
        host, sent_at = self._instance.host, get_wall_time()
        with contextlib.suppress(PeerError):
            source_time = await host.peers.call_route(
                source.agent_address, CLOCK_PATH, float, timeout=CLOCK_REQUEST_TIMEOUT
            )
            self._clock_offset = (sent_at + get_wall_time()) / 2 - source_time


async def end_blocking_sessions(instance: Instance, blocked_work: str) -> None:
    if session_count := await instance.engine.end_blocking_sessions():
        instance.add_notice("locks_preempted", f"ended {session_count} sessions that blocked {blocked_work}")
