"""The instances of one host, and the controllers that observe them."""

import asyncio
import contextvars
import fcntl
import os
import re
import secrets
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

import aiohttp
import structlog

from ackctl.agent.archive.archiver import archive_log_forever
from ackctl.agent.instance.instance import OPERATION_ERRORS, HostServices, Instance
from ackctl.agent.instance.state_file import STATE_FILE_NAME, DamagedStateError, StateFile, StoredState
from ackctl.agent.jobs.scheduler import JobScheduler
from ackctl.agent.leases.exchange import LeaseExchange
from ackctl.agent.peers import PeerClient
from ackctl.agent.provisioning.backup import follow_backup_orders
from ackctl.agent.provisioning.donor import CloneSources
from ackctl.agent.provisioning.provisioner import maintain_bases
from ackctl.agent.provisioning.start_pacer import pace_first_start
from ackctl.agent.replica.controller_probe import ControllerProbe
from ackctl.agent.resources.cpu_priority import CpuMonitor
from ackctl.agent.resources.deletion import DeletionPacer
from ackctl.agent.resources.disk_limiters import DiskLimiters
from ackctl.agent.settings import AgentSettings
from ackctl.agent.storage import tombstones
from ackctl.agent.storage.host_monitor import HostDiskMonitor
from ackctl.agent.supervision.ports import find_free_port
from ackctl.agent.supervision.program_version import MysqldVersion
from ackctl.agent.supervision.supervisor import Supervisor
from ackctl.agent.supervision.thread_pools import ContextExecutor, create_pool_context
from ackctl.agent.verification.verifier import Verifier
from ackctl.engines.interface import Engine, EngineError, InstanceContext
from ackctl.engines.registry import create_engine
from ackctl.protocol.configuration import Configuration, Lifecycle
from ackctl.protocol.messages import StoreSummary, Watch
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.recovery.identity import find_identity_conflict, is_promotion_in_epoch
from ackctl.transport.client import create_session
from ackctl.transport.files import sync_directory, write_private_file
from ackctl.transport.settings import SettingsError
from ackctl.transport.tokens import ensure_token

INSTANCE_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,127}")
TRASH_DIRECTORY_NAME = ".trash"
ANSWER_DELAY = 0.05
"""A configuration that takes longer to apply is first reported as accepted only."""
FLUSH_RETRY_DELAY = 1.0
SHUTDOWN_GATE_TIMEOUT = 2.0

EngineFactory = Callable[[InstanceContext], Engine]


class InvalidMessageError(ValueError):
    """A controller sent a message that no correct controller sends."""


class Host:
    def __init__(
        self, settings: AgentSettings, http_session: aiohttp.ClientSession, engine_factory: EngineFactory
    ) -> None:
        self.settings = settings
        self.listeners: set[Callable[[Observation], None]] = set()
        self.controller_probes: set[ControllerProbe] = set()
        self._directory = Path(settings.state_directory).absolute() / "instances"
        self._directory.mkdir(exist_ok=True)
        deletion_pacer = DeletionPacer(self._directory / TRASH_DIRECTORY_NAME)
        self.disk = HostDiskMonitor(self._directory, deletion_pacer)
        self.cpu = CpuMonitor(settings.cpu_shortage_percent)
        disk_limiters = DiskLimiters(self._directory.parent)
        self.jobs = JobScheduler(disk_limiters.get_learned_capacity, self._sum_served_write_rates)
        peers = PeerClient(settings, http_session)
        self.leases = LeaseExchange(peers)
        self.mysqld_version = MysqldVersion(settings.mysqld_path)
        self._services = HostServices(
            settings=settings,
            peers=peers,
            leases=self.leases,
            create_engine=engine_factory,
            allocate_port=self._allocate_port,
            list_instances=lambda: self.instances.values(),
            deletion_pacer=deletion_pacer,
            jobs=self.jobs,
            disk_limiters=disk_limiters,
            push_observation=self._push_observation,
            is_controller_connected=lambda: bool(self.controller_probes),
            probe_controllers=self._probe_controllers,
        )
        self.agent_id = _ensure_agent_id(self._directory.parent / "agent-id")
        self._tasks: set[asyncio.Task[None]] = set()
        self._instance_tasks: dict[str, list[asyncio.Task[None]]] = {}
        self._pool_contexts: dict[str, contextvars.Context] = {}
        self._verifiers: dict[str, Verifier] = {}
        self.clone_sources: dict[str, CloneSources] = {}
        self.instances: dict[str, Instance] = {}
        self._state_errors: dict[str, str] = {}
        """The agent neither reports nor changes these instances, so they count as unreachable."""
        for path in self._directory.glob(f"*/{STATE_FILE_NAME}"):
            try:
                self.instances[path.parent.name] = Instance(StateFile.load(path), self._services)
            except (DamagedStateError, EngineError) as error:
                self._state_errors[path.parent.name] = str(error)
                structlog.get_logger().error("instance_ignored", instance=path.parent.name, error=str(error))
        self._previous_port = max(self._get_assigned_ports(), default=0)

    async def start_supervisors(self) -> None:
        """Return when every instance has an observation, so that no report omits one."""
        asyncio.get_running_loop().set_default_executor(ContextExecutor())
        for instance in self.instances.values():
            self._supervise_instance(instance)
        for instance in list(self.instances.values()):
            await instance.is_observed.wait()
        await self.mysqld_version.refresh_value()
        self._start_task(self.mysqld_version.poll_forever())
        await self.disk.update_report()
        self._start_task(self.disk.poll_forever())
        self._start_task(self.cpu.poll_forever())
        self._start_task(self.jobs.run())
        self._start_task(self._services.deletion_pacer.empty_trash_forever())

    async def stop_instances(self) -> None:
        """Stop every process through its gate. One failure does not keep the others from stopping."""
        stops = (
            _close_gate_and_stop(instance)
            for instance in self.instances.values()
            if instance.configuration.lifecycle is not Lifecycle.RELEASED
        )
        for result in await asyncio.gather(*stops, return_exceptions=True):
            if result is not None:
                raise result
        if self._state_errors:
            raise SettingsError("; ".join(self._state_errors.values()))

    async def close(self) -> None:
        """Leave every process running."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._services.disk_limiters.close()
        await self.leases.close()
        await asyncio.gather(*(instance.engine.disconnect() for instance in self.instances.values()))

    def get_observations(self) -> list[Observation]:
        return [instance.observation for instance in self.instances.values() if instance.observation]

    def get_instance_directory(self, name: str) -> Path:
        if not INSTANCE_NAME_PATTERN.fullmatch(name):
            raise InvalidMessageError(f"instance={name!r} does not match {INSTANCE_NAME_PATTERN.pattern}")
        if error := self._state_errors.get(name):
            raise InvalidMessageError(error)
        return self._directory / name

    def list_protected_paths(self) -> list[Path]:
        return self._services.list_protected_paths()

    def add_instance(self, state_file: StateFile) -> Instance:
        instance = Instance(state_file, self._services)
        self.instances[instance.name] = instance
        self._supervise_instance(instance)
        return instance

    def configure_instance(self, configuration: Configuration) -> None:
        name = configuration.instance
        instance = self.instances.get(name)
        if instance is None:
            if name in self._state_errors or tombstones.is_delayed_creation(
                self.instances.values(), configuration
            ):
                return
            self.add_instance(
                StateFile(self.get_instance_directory(name), StoredState(configuration=configuration))
            )
        elif instance.cluster != configuration.cluster:
            raise InvalidMessageError(
                f"instance={name} belongs to cluster={instance.cluster}, not cluster={configuration.cluster}"
            )
        elif conflict := find_identity_conflict(instance.state_file.current.configuration, configuration):
            instance.log.warning("configuration_rejected", detail=conflict)
            instance.push_observation()
        elif is_promotion_in_epoch(
            instance.state_file.current.configuration, configuration, instance.state_file.current.closed_epoch
        ):
            instance.log.warning("configuration_rejected", detail="a recovery has ended its epoch")
        elif instance.accept_configuration(configuration):
            self._verifiers[name].follow_configuration()
            self._start_task(self._store_configuration(instance), instance)
        elif instance.observation and instance.observation.accepted_version >= configuration.version:
            instance.push_observation()

    def accept_summary(self, message: StoreSummary) -> None:
        if instance := self.instances.get(message.instance):
            state = instance.state_file.current
            if message.summary.supersedes(state.record_summary, state.configuration):
                instance.state_file.update(record_summary=message.summary)
                self._start_task(_store_summary(instance), instance)

    async def store_closed_epochs(self, epochs: Mapping[str, int]) -> None:
        """Keep a recovery's reading true until its configurations arrive. `epochs` is by instance name."""
        instances = [
            instance
            for name, instance in self.instances.items()
            if epochs.get(name) == instance.state_file.current.configuration.version.epoch
        ]
        for instance in instances:
            instance.state_file.update(closed_epoch=epochs[instance.name])
            instance.amend_observation(closed_epoch=epochs[instance.name])
        await asyncio.gather(*(instance.state_file.flush() for instance in instances))

    def add_watch(self, watch: Watch) -> None:
        if instance := self.instances.get(watch.instance):
            instance.watches.add_watch(watch.gtid_set, time.monotonic())
            instance.wake_up()

    async def _store_configuration(self, instance: Instance) -> None:
        """Runs beside the supervisor, which can be blocked by an engine that does not answer."""
        try:
            await instance.state_file.flush()
        except OSError as error:
            instance.amend_observation(error=f"cannot store the agent's state: {error}")
            await asyncio.sleep(FLUSH_RETRY_DELAY)
            instance.wake_up()
            return
        instance.wake_up()
        await asyncio.sleep(ANSWER_DELAY)
        instance.amend_observation(accepted_version=instance.configuration.version)

    def _supervise_instance(self, instance: Instance) -> None:
        self._verifiers[instance.name] = Verifier(instance, self.jobs)
        self._verifiers[instance.name].follow_configuration()
        self.clone_sources[instance.name] = sources = CloneSources(instance)
        self._pool_contexts[instance.name] = create_pool_context()
        coroutines = (
            sources.renew_grants_forever(),
            instance.pacing.poll_primary_forever(),
            pace_first_start(instance),
            archive_log_forever(instance),
            maintain_bases(instance, lambda: self.disk.report),
            follow_backup_orders(instance),
            Supervisor(instance).run(),
            self.disk.monitor_instance(instance),
        )
        self._instance_tasks[instance.name] = [self._start_task(item, instance) for item in coroutines]

    def _drop_excess_tombstones(self, deleted: Instance) -> None:
        for instance in tombstones.find_excess_tombstones(self.instances.values(), deleted.configuration):
            del (
                self.instances[instance.name],
                self.clone_sources[instance.name],
                self._verifiers[instance.name],
                self._pool_contexts[instance.name],
            )
            for task in self._instance_tasks.pop(instance.name):
                task.cancel()
            self._start_task(asyncio.to_thread(tombstones.delete_tombstone, instance))

    def _start_task(
        self, coroutine: Coroutine[Any, Any, None], instance: Instance | None = None
    ) -> asyncio.Task[None]:
        """The task uses the thread pool of `instance`."""
        context = self._pool_contexts[instance.name].copy() if instance else None
        task = asyncio.create_task(coroutine, context=context)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def _probe_controllers(self, cluster: str, since: float) -> bool:
        now = time.monotonic()
        probes = [probe for probe in self.controller_probes if cluster in probe.clusters]
        # Every probe is checked, so that their timeouts run concurrently.
        return sum(probe.check_responsiveness(now, since) for probe in probes) > 0

    def _sum_served_write_rates(self) -> float:
        return sum(instance.pacing.get_served_write_rate() for instance in self.instances.values())

    def _get_assigned_ports(self) -> set[int]:
        return {instance.state_file.current.port for instance in self.instances.values()}

    def _allocate_port(self) -> int:
        self._previous_port = find_free_port(self.settings, self._get_assigned_ports(), self._previous_port)
        return self._previous_port

    def _push_observation(self, observation: Observation) -> None:
        for listener in self.listeners:
            listener(observation)
        if observation.state is InstanceState.DELETED and (
            deleted := self.instances.get(observation.instance)
        ):
            self._drop_excess_tombstones(deleted)


def _ensure_agent_id(path: Path) -> str:
    try:
        if not path.exists():
            write_private_file(path, secrets.token_hex(8), is_durable=True)
        return path.read_text().strip()
    except OSError as error:
        raise SettingsError(f"{path}: cannot store the agent's ID: {error.strerror}") from error


async def _store_summary(instance: Instance) -> None:
    state_file = instance.state_file
    try:
        await state_file.flush()
    except OSError:
        # An unsaved state would fail an instance that needs no other write. The controller sends it again.
        state_file.update(record_summary=state_file.durable and state_file.durable.record_summary)
    if (durable := state_file.durable) and durable.record_summary:
        instance.amend_observation(summary_version=durable.record_summary.version)


async def _close_gate_and_stop(instance: Instance) -> None:
    """An engine that does not answer is stopped with its gate open, which `Engine.stop` makes safe too."""
    try:
        if instance.has_process():
            if not instance.has_unknown_process():
                instance.verify_unsynced_writes()
            async with asyncio.timeout(SHUTDOWN_GATE_TIMEOUT):
                await instance.engine.connect()
                await instance.engine.set_gate(is_open=False)
            instance.log.info("gate_closed", detail="the host stops its instances")
    except OPERATION_ERRORS as error:
        instance.log.warning(
            "gate_not_closed", error=str(error) or f"no answer in {SHUTDOWN_GATE_TIMEOUT:g}s"
        )
    finally:
        await instance.stop_process()
    marker_path = instance.engine.context.unsynced_marker_path
    if marker_path.exists() and instance.has_data_files() and not instance.may_have_lost_writes():
        # The logs can be on other file systems than the data.
        await asyncio.to_thread(os.sync)
        marker_path.unlink()
        await asyncio.to_thread(sync_directory, marker_path.parent)
    instance.log.info("instance_stopped")


@asynccontextmanager
async def open_host(
    settings: AgentSettings, engine_factory: EngineFactory = create_engine
) -> AsyncIterator[Host]:
    """Lock the state directory and load its instances. Two agents on one directory would break fencing."""
    directory = Path(settings.state_directory)
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_file = (directory / "agent.lock").open("w")
    except OSError as error:
        raise SettingsError(f"state_directory={directory} is not writable: {error.strerror}") from error
    with lock_file:
        try:
            # Unlike flock, a record lock is not inherited by a forked database process.
            fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            raise SettingsError(f"state_directory={directory} is in use by another agent") from error
        ensure_token(settings.security.token_file)
        async with create_session(settings.security) as http_session:
            host = Host(settings, http_session, engine_factory)
            try:
                yield host
            finally:
                await host.close()
