"""Connects the recipient of a clone to its chain."""

import asyncio
import time

import msgspec

from ackctl.agent.instance.instance import Instance
from ackctl.agent.jobs.relay_job import RelayJob
from ackctl.agent.jobs.scheduler import Job
from ackctl.agent.peers import PeerError, PeerRefusalError
from ackctl.agent.provisioning.disk_pacing import ensure_disk_limiter
from ackctl.agent.provisioning.donor import SOURCE_PATH, SourceRequest, start_relay
from ackctl.agent.resources.meters import read_cpu_seconds
from ackctl.agent.resources.relay_process import MEMBER_DIRECTORY_NAME, RelayProcess
from ackctl.protocol.configuration import ChainMember, CloneChain, CloneOrder
from ackctl.relay.messages import RelayLimits, RelayStatus, SeedTask

REQUEST_TIMEOUT = 5.0
REQUEST_INTERVAL = 1.0


def _create_seed_task(instance: Instance, order: CloneOrder) -> SeedTask | None:
    if not order.seed:
        return None
    access, cluster_id = instance.host.settings.backup.resolve_paths(), instance.configuration.cluster_id
    return SeedTask(access=access, cluster=instance.cluster, cluster_id=cluster_id or "", seed=order.seed)


class ChainMembership:
    def __init__(self, instance: Instance, order: CloneOrder, job: Job) -> None:
        self.status = RelayStatus()
        self._source_error: str | None = None
        """Why the donor's agent cannot serve the chain."""
        self._instance = instance
        self._donor = order.donor
        self._request = self._create_request(order)
        self._relay = RelayProcess(instance.engine.context.runtime_directory, MEMBER_DIRECTORY_NAME)
        self._relay_job = RelayJob(job, self._relay)
        self._has_new_request = asyncio.Event()
        self._needs_source = asyncio.Event()
        self._source_address: str | None = None
        self._seed = _create_seed_task(instance, order)
        self.has_basis = bool(self._seed or instance.bases.list_directories(order.attempt))
        self._attempt = order.attempt
        self._unanswered_since: float | None = None

    def set_order(self, order: CloneOrder) -> None:
        if (request := self._create_request(order)) != self._request:
            self._request, self._donor = request, order.donor
            self._has_new_request.set()

    def has_relay(self) -> bool:
        return self._relay.is_started()

    def is_stream_consumed(self) -> bool:
        """Return whether it is too late for the engine to start its clone."""
        return self.has_relay() and (self.status.offset > 0 or not self._relay.is_running())

    def ensure_relay(self) -> str | None:
        """Return the address from which the engine clones, or None until the donor's agent has answered."""
        if not self.has_relay():
            self._needs_source.set()
            if self._source_address is None:
                return None
            instance = self._instance
            for other in instance.list_colocated_instances():
                if other.state_file.current.provisioning.has_had_data:
                    instance.bases.refer_to_directory(other.name, other.engine.context.data_directory)
            directories = instance.bases.list_directories(self._attempt)
            self.has_basis = bool(self._seed or directories)
            start_relay(
                instance,
                self._relay,
                self._request,
                self._source_address,
                is_member=True,
                basis_directories=directories,
                seed=self._seed,
            )
        return self._relay.read_settings().engine_address

    async def update_relay(self) -> None:
        if self.has_relay():
            self._needs_source.set()
            cpu_seconds = read_cpu_seconds(self._instance.engine.find_process())
            disk_socket = ensure_disk_limiter(self._instance)
            status = await self._relay_job.exchange_update(disk_socket, self._request.limits, cpu_seconds)
            if status and status.seed_error and not self.status.seed_error:
                self._instance.add_notice(
                    "seed_abandoned", f"the clone continues without the backup: {status.seed_error}"
                )
            self.status = status or self.status
            if status and not status.is_source_silent:
                self._unanswered_since = None
            elif self._unanswered_since is None:
                self._unanswered_since = time.monotonic()

    def is_relay_unresponsive(self) -> bool:
        """Return whether this relay or the donor's has not answered for the order's `stall_timeout`."""
        since = self._unanswered_since
        return since is not None and time.monotonic() - since >= self._request.limits.stall_timeout

    def get_error(self) -> str | None:
        """The source also ends after a complete stream, but then later than this instance's relay."""
        has_ended = self.has_relay() and not self._relay.is_running()
        return self.status.error or (None if has_ended else self._source_error)

    async def request_source_forever(self) -> None:
        """The repeated request delivers new limits, and detects the end of the source."""
        await self._needs_source.wait()
        while True:
            self._has_new_request.clear()
            try:
                if (address := await self._request_source()) != self._source_address:
                    self._source_address = address
                    self._instance.wake_up()
                async with asyncio.timeout(REQUEST_INTERVAL):
                    await self._has_new_request.wait()
            except TimeoutError:
                continue
            except PeerError as error:
                if isinstance(error, PeerRefusalError):
                    self._source_error = str(error)
                await asyncio.sleep(REQUEST_INTERVAL)

    def _create_request(self, order: CloneOrder) -> SourceRequest:
        configuration = self._instance.configuration
        chain = order.chain or CloneChain.from_members((ChainMember(configuration.instance, order.attempt),))
        limits = RelayLimits(
            version=configuration.version,
            max_rate=order.max_rate,
            stall_timeout=order.stall_timeout,
            members=tuple(member.instance for member in chain.members),
        )
        return SourceRequest(configuration.cluster_id, chain.chain_id, limits)

    async def _request_source(self) -> str:
        path, body = SOURCE_PATH.format(instance=self._donor.instance), msgspec.json.encode(self._request)
        return await self._instance.host.peers.call_route(
            self._donor.agent_address, path, str, timeout=REQUEST_TIMEOUT, body=body
        )
