"""Restarts a replica's stopped receiver or applier, and pauses the receiver while the disk is full."""

import time

from msgspec.structs import replace

from ackctl.agent.instance.instance import Instance
from ackctl.agent.replica.hold import may_applier_stay_stopped, report_applier_restart
from ackctl.agent.replica.source import get_source_address, set_source
from ackctl.agent.timing import Backoff
from ackctl.protocol.configuration import FENCED_ROLE, ReplicaRole, Role
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from ackctl.protocol.node.engine_status import EngineStatus

MAX_REPAIR_DELAY = 5.0


class ReplicationRepair:
    def __init__(self, instance: Instance) -> None:
        self.backoff = Backoff(0.5, MAX_REPAIR_DELAY)
        self._instance = instance
        self._settings = instance.host.settings
        self._has_paused_receiver = False
        self._retried_set: GtidSet | None = None
        """The applied set at the last restart of a failed applier."""
        self._repeated_error: str | None = None

    def is_held(self, role: ReplicaRole) -> bool:
        return may_applier_stay_stopped(self._instance, role)

    def is_receiver_missing(self, role: Role, status: EngineStatus) -> bool:
        return status.source_address is None and get_source_address(self._settings, role) is not None

    def add_applier_error(self, status: EngineStatus) -> EngineStatus:
        """Report an applier that has failed twice at one transaction as failed during its retries too.

        Each retry would otherwise restart the timeout for the replacement.
        """
        if self._retried_set is not None and status.applied_set != self._retried_set:
            # The retry has succeeded, so the next failure has another cause.
            self.backoff.reset()
        if status.applied_set != self._retried_set or ActivityKind.APPLY not in status.activities:
            self._retried_set = self._repeated_error = None
        elif not status.is_applier_running:
            self._repeated_error = status.replication_error
        if self._repeated_error is None:
            return status
        activities = status.activities | {ActivityKind.APPLY: ActivitySample(error=self._repeated_error)}
        status = replace(status, activities=activities, replication_error=self._repeated_error)
        role = self._instance.configuration.role
        if status.source_address or (isinstance(role, ReplicaRole) and role.source):
            return status
        # Receiving this backlog again would not help, but a failover with accepted data loss may abandon it.
        return replace(status, is_relay_log_damaged=True)

    def add_pause_error(self, role: Role, status: EngineStatus) -> EngineStatus:
        """Return `status`, with a `replication_error` if the receiver is still paused."""
        self._has_paused_receiver &= self.is_receiver_missing(role, status)
        if self._has_paused_receiver:
            error = "the disk is full; receiving resumes when the applier has freed space"
            return replace(status, replication_error=status.replication_error or error)
        return status

    async def enforce_policy(self, role: ReplicaRole, status: EngineStatus) -> bool:
        """Return whether the engine was changed, so that `status` is outdated."""
        if self._instance.is_receiver_paused:
            role = FENCED_ROLE
            if status.source_address is not None:
                self._has_paused_receiver = True
                await set_source(self._instance, None, acking=False)
                return True
        now = time.monotonic()
        needs_applier = role.source is not None or status.held_set != status.applied_set
        needs_applier &= not self.is_held(role)
        if self.is_receiver_missing(role, status) or (needs_applier and not status.is_applier_running):
            if now >= self.backoff.retry_at:
                self.backoff.schedule_retry(now)
                report_applier_restart(self._instance, status)
                if not status.is_applier_running and status.replication_error:
                    self._retried_set = status.applied_set
                if status.source_address is None or not await self._instance.engine.try_start_applier():
                    await set_source(
                        self._instance, get_source_address(self._settings, role), acking=role.acking
                    )
                return True
        elif now > self.backoff.retry_at + MAX_REPAIR_DELAY:
            self.backoff.reset()
        return False
