"""Runs the source relays of an instance on the request of its recipients' agents, and renews their grants."""

import asyncio
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from ackctl.agent.instance.instance import Instance
from ackctl.agent.jobs.relay_job import RelayJob
from ackctl.agent.jobs.scheduler import JobKind
from ackctl.agent.provisioning.disk_pacing import ensure_disk_limiter
from ackctl.agent.resources.relay_process import (
    BACKUP_DIRECTORY_NAME,
    SOURCE_DIRECTORY_PREFIX,
    RelayProcess,
    derive_credentials,
    list_relays,
)
from ackctl.agent.timing import align_poll_interval
from ackctl.engines.interface import EngineError
from ackctl.relay.messages import RelayLimits, RelaySettings, RelayUpdate, SeedTask
from ackctl.transport.addresses import format_address, get_local_host

SOURCE_PATH = "/v1/instances/{instance}/clone-source"
RELAY_POLL_INTERVAL = 0.5
MAX_ENDED_RELAY_COUNT = 16
"""The directory of an ended relay keeps a late request from starting its chain again."""


class SourceRequest(Struct, frozen=True):
    cluster_id: str | None
    chain_id: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.-]{1,160}\Z")]
    limits: RelayLimits


def start_relay(
    instance: Instance,
    relay: RelayProcess,
    request: SourceRequest,
    source_address: str,
    *,
    is_member: bool,
    basis_directories: Iterable[Path] = (),
    seed: SeedTask | None = None,
) -> None:
    endpoint, host = instance.engine.get_clone_endpoint(), instance.host
    assert endpoint is not None
    settings = RelaySettings(
        chain_id=request.chain_id,
        member=instance.name if is_member else None,
        source_address=source_address,
        endpoint=endpoint,  # type: ignore[arg-type]
        limits=request.limits,
        data_size=instance.observation.data_size if instance.observation else 0,
        basis_directories=tuple(str(directory.absolute()) for directory in basis_directories),
        seed=seed,
    )
    configuration = instance.configuration
    credentials = derive_credentials(configuration.list_accepted_secrets(), configuration.cluster_secret)
    relay.start(settings, host.settings, host.allocate_port(), credentials)


class CloneSources:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._directory = instance.engine.context.runtime_directory
        self._has_new_relay = asyncio.Event()

    async def ensure_relay(self, request: SourceRequest) -> str:
        """Start the chain's source or update its limits, and return its address."""
        instance = self._instance
        if request.cluster_id != instance.state_file.current.configuration.cluster_id:
            raise EngineError(f"{instance.name} does not belong to cluster_id={request.cluster_id}")
        # A server donates one clone at a time, and a backup can resume.
        await RelayProcess(self._directory, BACKUP_DIRECTORY_NAME).stop()
        relay = RelayProcess(self._directory, SOURCE_DIRECTORY_PREFIX + request.chain_id)
        if not relay.is_started():
            if not (instance.state_file.current.provisioning.has_had_data and instance.has_process()):
                raise EngineError(f"{instance.name} is not running")
            self._delete_oldest_relays()
            context = instance.engine.context
            address = format_address(get_local_host(context.bind_host), context.port)
            start_relay(instance, relay, request, address, is_member=False)
            self._has_new_relay.set()
        else:
            status = await relay.exchange_update(RelayUpdate(request.limits))
            if not relay.is_running():
                raise EngineError(
                    f"the donor's relay has ended: {(status and status.error) or 'it was stopped'}"
                )
        return relay.read_settings().peer_address

    async def renew_grants_forever(self) -> None:
        tasks: dict[Path, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as task_group:
            while True:
                self._has_new_relay.clear()
                tasks = {directory: task for directory, task in tasks.items() if not task.done()}
                for relay in self._list_running_relays():
                    if relay.directory not in tasks:
                        tasks[relay.directory] = task_group.create_task(self._renew_grant(relay))
                await self._has_new_relay.wait()

    async def _renew_grant(self, relay: RelayProcess) -> None:
        with self._instance.pacing.open_job(JobKind.SOURCE) as job:
            relay_job, key_error = RelayJob(job, relay), None
            while True:
                # A relay that has exited still has a last status.
                is_running = relay.is_running()
                status = await relay_job.exchange_update(ensure_disk_limiter(self._instance))
                if not key_error and (key_error := status.key_error if status else None):
                    self._instance.log.warning("clone_keys_unavailable", error=key_error)
                if not is_running:
                    return
                await asyncio.sleep(align_poll_interval(RELAY_POLL_INTERVAL))

    def _list_running_relays(self) -> list[RelayProcess]:
        return [
            relay for relay in list_relays(self._directory, SOURCE_DIRECTORY_PREFIX) if relay.is_running()
        ]

    def _delete_oldest_relays(self) -> None:
        directories = [relay.directory for relay in list_relays(self._directory) if not relay.is_running()]
        for directory in sorted(directories, key=lambda path: path.stat().st_mtime)[:-MAX_ENDED_RELAY_COUNT]:
            shutil.rmtree(directory)
