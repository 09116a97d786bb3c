"""The background jobs of one instance, and what its cluster and its operator need of them."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator

from msgspec import Struct

from ackctl.agent.instance.state_file import StateFile
from ackctl.agent.jobs.scheduler import Job, JobKind, JobScheduler
from ackctl.agent.peers import PeerClient, PeerError
from ackctl.agent.resources.ack_waits import AckWaitMeter
from ackctl.agent.resources.allocator import Demand, Priority
from ackctl.agent.settings import AgentSettings
from ackctl.agent.timing import align_poll_interval
from ackctl.protocol.configuration import CloneOrder, PrimaryRole
from ackctl.protocol.observation import Observation
from ackctl.protocol.pacing import Limit, LimitKind, PacingMode, PacingOverride
from ackctl.protocol.recovery.rows import get_own_rows
from ackctl.protocol.throttle import THROTTLE_KINDS

WRITE_STATE_PATH = "/v1/instances/{instance}/latency-verdict"
"""Agents of 0.5.0 serve and request the fields of `WriteState` under this name."""
REQUEST_TIMEOUT = 1.0
POLL_INTERVAL = 0.5


class WriteState(Struct, frozen=True, kw_only=True):
    """Of a primary."""

    has_write_outage: bool = False
    """Writes wait for a new acker, or for a comparison."""
    transaction_count: int = 0
    commit_rate: float = 0.0


class InstancePacing:
    def __init__(
        self,
        state_file: StateFile,
        settings: AgentSettings,
        peers: PeerClient,
        scheduler: JobScheduler,
        get_observation: Callable[[], Observation | None],
    ) -> None:
        self.ack_waits = AckWaitMeter()
        self.write_state = WriteState()
        """Of the cluster's primary. It is current only while the instance has a job."""
        self.device_rate = 0.0
        """The bytes per second of all processes on the disk, while its limiter runs."""
        self.is_process_disk_limited = False
        """The disk's limiter suspends a process of the instance, which reports no waits of its own."""
        self._state_file = state_file
        self._settings = settings
        self._peers = peers
        self._scheduler = scheduler
        self._get_observation = get_observation
        self._jobs: list[Job] = []
        self._has_job = asyncio.Event()

    @contextlib.contextmanager
    def open_job(self, kind: JobKind) -> Iterator[Job]:
        with self._scheduler.open_job(kind, self.create_demand) as job, self.track_job(job):
            yield job

    @contextlib.contextmanager
    def track_job(self, job: Job) -> Iterator[None]:
        self._jobs.append(job)
        self._has_job.set()
        try:
            yield
        finally:
            self._jobs.remove(job)

    def create_demand(self) -> Demand:
        configuration = self._state_file.current.configuration
        override = configuration.pacing_override or None
        if override and override.expires_at is not None and override.expires_at <= time.time():
            override = None
        if override is None and not self._settings.paces_clones:
            override = PacingOverride(mode=PacingMode.UNPACED)
        priority = Priority.REPAIR if self.write_state.has_write_outage else Priority.NORMAL
        return Demand(configuration.instance, priority, override, device_rate=self.device_rate)

    def is_paced(self) -> bool:
        return self.create_demand().is_paced

    def get_limit(self) -> Limit | None:
        """Return that of the newest job."""
        limit = (self._jobs[-1].chain_limit or self._jobs[-1].grant.limit) if self._jobs else None
        if self.is_process_disk_limited and not (limit and limit.kind in THROTTLE_KINDS):
            return Limit(LimitKind.DISK, self.device_rate, self._state_file.current.configuration.instance)
        return limit

    def get_served_write_rate(self) -> float:
        """Return the transactions per second of the instance, or 0 if no commit or reader depends on them."""
        role, observation = self._state_file.current.configuration.role, self._get_observation()
        is_needed = isinstance(role, PrimaryRole) or role.acking or role.serving
        return observation.apply_rate if is_needed and observation else 0.0

    def get_own_write_state(self) -> WriteState:
        configuration, observation = self._state_file.current.configuration, self._get_observation()
        if not isinstance(role := configuration.role, PrimaryRole) or observation is None:
            return WriteState()
        if observation.is_gate_open:
            return WriteState(
                transaction_count=len(observation.applied_set), commit_rate=observation.apply_rate
            )
        # No client waits for a cluster that is being created.
        is_established = self.ack_waits.has_acknowledged_commits or bool(
            configuration.manifest and configuration.manifest.checkpoint
        )
        lacks_ackers = observation.connected_acker_count - len(observation.late_replicas) < role.ack_count
        is_unproved = get_own_rows(configuration).is_unproved
        return WriteState(has_write_outage=is_unproved or (is_established and lacks_ackers))

    async def poll_primary_forever(self) -> None:
        while True:
            if not self._jobs:
                self._has_job.clear()
                await self._has_job.wait()
            self.write_state = await self._fetch_write_state()
            await asyncio.sleep(align_poll_interval(POLL_INTERVAL))

    async def _fetch_write_state(self) -> WriteState:
        configuration = self._state_file.current.configuration
        role, order = configuration.role, configuration.provisioning
        if isinstance(role, PrimaryRole):
            return self.get_own_write_state()
        if primary := role.source or (order.primary if isinstance(order, CloneOrder) else None):
            path = WRITE_STATE_PATH.format(instance=primary.instance)
            with contextlib.suppress(PeerError):
                return await self._peers.call_route(
                    primary.agent_address, path, WriteState, timeout=REQUEST_TIMEOUT
                )
        return WriteState()
