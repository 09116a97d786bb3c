"""Ends the stale reads of one instance while its monitor is blocked. The monitor undoes each effect later."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance
from ackctl.agent.supervision.unresponsive_timer import UNRESPONSIVE_TIMEOUT
from ackctl.engines.fallback_control import FallbackControl
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.timeouts import TIMEOUTS

REPLICA_POLL_INTERVAL = 0.5
POSITION_TIMEOUT = 2.0
PROGRESS_TIMEOUT = 5.0 + TIMEOUTS.replication
"""A replica that has not both received and applied a transaction for this long is drained.

An idle primary commits a marker every 5 s, at the default `heartbeat_interval`.
"""
EXCLUSION_TIMEOUT = 5.0
MAX_DRAIN_TIMEOUT_COUNT = 2
"""After this many timeouts of a drain, whose tables can be locked, the gate is closed instead."""
MAX_EXCLUSION_TIMEOUT_COUNT = 4
"""A server is killed after this many consecutive timeouts of its drain or of its gate's closure."""


def may_serve_as_replica(instance: Instance) -> bool:
    """The configured role covers a server whose status this agent has never read."""
    state = instance.state_file.current
    configuration, role = state.configuration, state.configuration.role
    is_configured = (
        isinstance(role, ReplicaRole) and role.serving and configuration.incarnation == state.incarnation
    )
    return bool(state.incarnation and not state.guarantee and (instance.is_serving_reads or is_configured))


class FallbackSupervisor:
    """Valid for one blockage. It may run in another thread, so it only reads `instance`."""

    def __init__(
        self,
        instance: Instance,
        control: FallbackControl,
        is_blocked: Callable[[], bool],
        add_notice: Callable[[str, str], None],
    ) -> None:
        self._instance = instance
        self._control = control
        self._is_blocked = is_blocked
        self._add_notice = add_notice
        self._timeout_count = 0

    async def enforce_lease(self) -> None:
        """Rule 13 with only TCP acknowledgements as evidence. A fenced acker closes its connection."""
        expires_at, evidence_age = self._instance.lease_expires_at, TIMEOUTS.connection_evidence_age
        while self._is_blocked():
            checked_at = time.monotonic()
            with contextlib.suppress(*OPERATION_ERRORS):
                async with asyncio.timeout(TIMEOUTS.lease_renewal):
                    if await self._control.has_responsive_ackers(evidence_age):
                        expires_at = max(expires_at, checked_at - evidence_age + TIMEOUTS.lease)
            if checked_at >= expires_at and self._is_blocked():
                break
            await asyncio.sleep(TIMEOUTS.overdue_lease_poll_interval)
        while self._is_blocked():
            if (was_open := await self._exclude_readers(self._control.close_gate)) is not None:
                if was_open:
                    self._add_notice("gate_closed", "the lease expired while the agent was blocked")
                return
            await asyncio.sleep(TIMEOUTS.overdue_lease_poll_interval)

    async def drain_stale_replica(self, is_drain_required: Callable[[], bool] = lambda: False) -> None:
        """Drain once `is_drain_required` returns True, or the replica has stopped following its source."""
        await self._wait_until_stale(is_drain_required)
        is_reported = False
        while self._is_blocked():
            if self._timeout_count >= MAX_DRAIN_TIMEOUT_COUNT:
                if await self._exclude_readers(self._control.close_gate):
                    self._add_notice(
                        "readers_drained", "closed the replica's gate, because its drain timed out"
                    )
            elif await self._exclude_readers(self._control.drain_readers) and not is_reported:
                self._add_notice("readers_drained", "drained the replica, whose lag could not be checked")
                is_reported = True
            await asyncio.sleep(REPLICA_POLL_INTERVAL)

    async def _wait_until_stale(self, is_drain_required: Callable[[], bool]) -> None:
        """A pause of the whole host counts as at most one read's timeout."""
        last_positions, idle_duration = None, 0.0
        while idle_duration < PROGRESS_TIMEOUT and self._is_blocked() and not is_drain_required():
            started_at, positions = time.monotonic(), None
            await asyncio.sleep(REPLICA_POLL_INTERVAL)
            with contextlib.suppress(*OPERATION_ERRORS):
                async with asyncio.timeout(POSITION_TIMEOUT):
                    positions = await self._control.read_replica_positions()
            idle_duration += min(time.monotonic() - started_at, REPLICA_POLL_INTERVAL + POSITION_TIMEOUT)
            last_positions = last_positions or positions
            if positions and last_positions and all(map(str.__ne__, positions, last_positions)):
                last_positions, idle_duration = positions, 0.0

    async def _exclude_readers(self, operation: Callable[[], Awaitable[bool]]) -> bool | None:
        """Return the result of `operation`, or None if it has failed."""
        try:
            async with asyncio.timeout(EXCLUSION_TIMEOUT):
                result = await operation()
        except TimeoutError:
            self._timeout_count += 1
            if self._timeout_count >= MAX_EXCLUSION_TIMEOUT_COUNT and self._is_blocked():
                duration, self._timeout_count = self._timeout_count * EXCLUSION_TIMEOUT, 0
                self._control.kill_server(f"its readers could not be disconnected for {duration:g}s")
            return None
        except OPERATION_ERRORS:
            return None
        self._timeout_count = 0
        return result


class FallbackDrainTimer:
    """Supervises a replica once no pass of its monitor has checked the lag for `UNRESPONSIVE_TIMEOUT`."""

    def __init__(self, instance: Instance, is_drain_required: Callable[[], bool]) -> None:
        self._instance = instance
        self._is_drain_required = is_drain_required
        self._work: asyncio.TimerHandle | asyncio.Task[None] | None = None

    def start(self) -> None:
        """A running timer or drain continues."""
        self._work = self._work or asyncio.get_running_loop().call_later(
            UNRESPONSIVE_TIMEOUT, self._start_task
        )

    def cancel(self) -> None:
        if self._work:
            self._work.cancel()
            self._work = None

    def _start_task(self) -> None:
        self._work, control = None, self._instance.engine.create_fallback_control()
        if not (control and may_serve_as_replica(self._instance)):
            self.start()
            return
        supervisor = FallbackSupervisor(self._instance, control, lambda: True, self._instance.add_notice)
        self._work = asyncio.create_task(supervisor.drain_stale_replica(self._is_drain_required))
