"""Renews and enforces a primary's lease between two decisions, however long the monitor is blocked."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance
from ackctl.agent.shielding import shield_operation
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.node.lease import Lease, StatusSample, advance_lease
from ackctl.protocol.timeouts import TIMEOUTS

MIN_START_DELAY = 2 * TIMEOUTS.overdue_lease_poll_interval
"""A monitor that is not blocked takes its next decision first."""


def publish_lease(instance: Instance, lease: Lease) -> None:
    instance.lease_expires_at = lease.expires_at
    instance.host.leases.set_lease_expiry(instance.name, lease.expires_at)


class LeaseWatchdog:
    """Runs from one decision to the next. Before it closes the gate, it awaits nothing but timers."""

    def __init__(
        self,
        instance: Instance,
        role: PrimaryRole,
        lease: Lease,
        start_marker: Callable[[], asyncio.Task[None]],
        closure_message: str,
    ) -> None:
        self.lease = lease
        self.is_lease_lost = False
        self._instance = instance
        self._role = role
        self._start_marker = start_marker
        delay = max(MIN_START_DELAY, lease.renewed_at + TIMEOUTS.lease_renewal_age - time.monotonic())
        # Nearly every watchdog is cancelled before this delay ends, and a timer costs less than a task.
        self._work: asyncio.TimerHandle | asyncio.Task[None] = asyncio.get_running_loop().call_later(
            delay, self._start_task, closure_message
        )

    def cancel(self) -> None:
        self._work.cancel()

    def _start_task(self, closure_message: str) -> None:
        self._work = asyncio.create_task(self._enforce_lease(closure_message))

    async def _enforce_lease(self, closure_message: str) -> None:
        await self._renew_until_lost()
        self.is_lease_lost = True
        try:
            await self._close_gate()
        finally:
            # The monitor's next decision cancels this task, but not the closure.
            self._instance.add_notice("gate_closed", closure_message)
        self._instance.amend_observation(is_gate_open=False)

    async def _close_gate(self) -> None:
        while True:
            with contextlib.suppress(*OPERATION_ERRORS):
                await shield_operation(self._instance.engine.set_gate(is_open=False))
                return
            await asyncio.sleep(TIMEOUTS.overdue_lease_poll_interval)

    async def _renew_until_lost(self) -> None:
        instance = self._instance
        read: asyncio.Task[StatusSample | None] | None = None
        marker: asyncio.Task[None] | None = None
        while True:
            sample, now = None, time.monotonic()
            if read and read.done():
                sample, read = read.result(), None
            replicas = instance.host.leases.get_replica_progress(instance.name)
            self.lease = advance_lease(self.lease, self._role, replicas, sample, now)
            publish_lease(instance, self.lease)
            if self.lease.is_lost:
                return
            if self.lease.overdue_seconds:
                read = read or asyncio.create_task(self._read_sample())
                if sample and (marker is None or marker.done()):
                    marker = self._start_marker()
            await asyncio.sleep(TIMEOUTS.overdue_lease_poll_interval)

    async def _read_sample(self) -> StatusSample | None:
        """Return None unless commits wait for `ack_count` acks. The monitor may be applying another role."""
        read_at = time.monotonic()
        try:
            status = await self._instance.engine.read_status()
        except OPERATION_ERRORS:
            return None
        return StatusSample(status, read_at) if (status.ack_count or 0) >= self._role.ack_count else None
