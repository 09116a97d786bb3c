"""Defers a change of the allow list that a backup blocks, unless writes have stopped or a replica is lost."""

import time

from ackctl.agent.instance.instance import Instance
from ackctl.agent.replica.replica_monitor import end_blocking_sessions
from ackctl.protocol.configuration import PrimaryRole, Role, WriteMode
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.timeouts import TIMEOUTS

POLL_INTERVAL = 0.5


def _takes_writes(status: EngineStatus) -> bool:
    return status.is_gate_open and not status.is_read_only


class BackupWait:
    """The agent confirms no version meanwhile, so the controller still counts on the earlier allow list."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._session_ids: set[int] = set()
        self._allowed_replicas: frozenset[str] = frozenset()
        self._polled_at = 0.0
        self._failed_since: float | None = None

    @property
    def is_active(self) -> bool:
        return bool(self._session_ids)

    def get_warnings(self) -> tuple[str, ...]:
        message = f"no replica can join or leave until sessions {sorted(self._session_ids)} end their backup"
        return (message,) if self.is_active else ()

    async def resolve_conflict(self, role: Role, status: EngineStatus) -> None:
        """Call before `role` is applied. Either the allow list can then change, or the wait is active."""
        self._allowed_replicas = role.allowed_replicas if isinstance(role, PrimaryRole) else frozenset()
        has_accounts = self._allowed_replicas or status.allowed_replicas
        previous_ids, self._session_ids = self._session_ids, set()
        if not has_accounts or not (session_ids := await self._list_blockers()):
            self._failed_since = None
        elif self._must_deny_failed_replica(status):
            await end_blocking_sessions(self._instance, "the denial of a failed replica")
        elif (
            isinstance(role, PrimaryRole) and role.write_mode is WriteMode.WRITABLE and _takes_writes(status)
        ):
            self._session_ids = session_ids
            if session_ids != previous_ids:
                self._instance.add_notice("allow_list_deferred", *self.get_warnings())
        else:
            await end_blocking_sessions(self._instance, "the allow list of a primary that takes no writes")

    async def has_ended(self, status: EngineStatus) -> bool:
        """Return whether the configuration must be applied again."""
        if not self.is_active:
            return False
        if not _takes_writes(status) or self._must_deny_failed_replica(status):
            return True
        is_poll_due = time.monotonic() >= self._polled_at + POLL_INTERVAL
        return is_poll_due and await self._list_blockers() != self._session_ids

    def _must_deny_failed_replica(self, status: EngineStatus) -> bool:
        """An acker stays in `ack_set` until it is denied, and a failover would wait for it."""
        reports, now = self._instance.host.leases.get_replica_progress(self._instance.name), time.monotonic()
        working_replicas = status.connected_replicas & {
            name for name, report in reports.items() if report.answer_delay < TIMEOUTS.lease
        }
        # A removal and a restart disconnect a healthy replica, which only the controller can tell apart.
        manifest = self._instance.configuration.manifest
        unhealthy_replicas = {item.instance for item in (manifest and manifest.detached_replicas) or ()}
        if status.allowed_replicas & unhealthy_replicas <= self._allowed_replicas | working_replicas:
            self._failed_since = None
            return False
        self._failed_since = self._failed_since or now
        return now - self._failed_since >= TIMEOUTS.failure_grace_period

    async def _list_blockers(self) -> set[int]:
        instance, self._polled_at = self._instance, time.monotonic()
        return await instance.engine.list_allow_list_blockers(self._allowed_replicas)
