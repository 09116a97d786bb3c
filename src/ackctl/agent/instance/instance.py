"""One instance's stored state, engine and latest observation, shared by the code that manages it."""

import asyncio
import contextlib
import math
import operator
import os
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import structlog
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.agent.instance.admission import AdmissionList
from ackctl.agent.instance.bases import BasisStore
from ackctl.agent.instance.clone_timer import CloneTimer
from ackctl.agent.instance.compression_sampler import CompressionSampler
from ackctl.agent.instance.log_directories import LogDirectories
from ackctl.agent.instance.pacing import InstancePacing
from ackctl.agent.instance.position_file import LogPosition, PositionFile
from ackctl.agent.instance.reported_texts import (
    append_notice,
    mask_backup_errors,
    mask_control_characters,
    mask_report,
)
from ackctl.agent.instance.retained_directory import RetainedDirectory
from ackctl.agent.instance.start_tracker import StartTracker
from ackctl.agent.instance.state_file import StateFile
from ackctl.agent.instance.watches import WatchList
from ackctl.agent.jobs.scheduler import JobScheduler
from ackctl.agent.leases.exchange import LeaseExchange
from ackctl.agent.peers import PeerClient
from ackctl.agent.resources.deletion import DeletionPacer
from ackctl.agent.resources.disk_limiters import DiskLimiters
from ackctl.agent.resources.relay_process import stop_relays
from ackctl.agent.settings import AgentSettings
from ackctl.agent.timing import RATE_WINDOW, wait_for_event
from ackctl.engines.interface import Engine, EngineError, InstanceContext, ProcessState
from ackctl.engines.log_volumes import load_layout, may_be_unmounted
from ackctl.engines.process_identity import read_process_identity
from ackctl.protocol.archive import AckEvidence
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.backup import BackupProgress, BackupReport
from ackctl.protocol.configuration import INITIAL_VERSION, Configuration, Lifecycle
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance import provisioning
from ackctl.protocol.log.continuity import LogContinuity
from ackctl.protocol.observation import (
    POSITION_FIELDS,
    STATISTIC_FIELDS,
    Exposure,
    InstanceState,
    Observation,
)
from ackctl.protocol.recovery.rows import awaits_comparison
from ackctl.protocol.verification import VerificationProgress, VerificationReport
from ackctl.transport.addresses import format_address

OPERATION_TIMEOUT = 10.0
OPERATION_ERRORS = (EngineError, OSError, TimeoutError)
PROGRESS_REPORT_INTERVAL = RATE_WINDOW
STATISTICS_REPORT_INTERVAL = 5.0
MIN_URGENT_LAG_CHANGE = 0.5

_get_progress_fields = operator.attrgetter(*POSITION_FIELDS, "clone")
_get_other_fields = operator.attrgetter(
    *set(Observation.__struct_fields__) - {*STATISTIC_FIELDS, *POSITION_FIELDS, "clone"}
)


def describe_error(error: BaseException) -> str:
    if isinstance(error, TimeoutError) and not str(error):
        return f"the engine did not answer within {OPERATION_TIMEOUT:g}s"
    return str(error) or type(error).__name__


@dataclass(frozen=True, kw_only=True)
class HostServices:
    settings: AgentSettings
    peers: PeerClient
    leases: LeaseExchange
    create_engine: Callable[[InstanceContext], Engine]
    allocate_port: Callable[[], int]
    list_instances: Callable[[], Iterable["Instance"]]
    deletion_pacer: DeletionPacer
    jobs: JobScheduler
    disk_limiters: DiskLimiters
    push_observation: Callable[[Observation], None]
    is_controller_connected: Callable[[], bool]
    probe_controllers: Callable[[str, float], bool]
    """Ping a cluster's controllers. Return whether one answers in time, and has since the given time."""

    def list_protected_paths(self, excluded: "Instance | None" = None) -> list[Path]:
        """Return the resolved paths of the agent's own files, and of each instance but `excluded`."""
        settings, tls = self.settings, self.settings.security.tls
        paths: list[str | Path | None] = [
            settings.state_directory,
            settings.keyring_directory,
            settings.security.token_file,
            *((tls.ca_file, tls.certificate_file, tls.key_file) if tls else ()),
        ]
        for instance in self.list_instances():
            # A released server can be adopted again.
            if instance is not excluded and not instance.state_file.current.is_handed_over:
                context = instance.engine.context
                paths += [context.data_directory, context.keyring_path.parent]
                paths += load_layout(context.runtime_directory).directories
        return [Path(path).resolve() for path in paths if path]


class Instance:
    def __init__(self, state_file: StateFile, host: HostServices) -> None:
        self.state_file = state_file
        self.host = host
        configuration = state_file.current.configuration
        self.cluster, self.name = configuration.cluster, configuration.instance
        self.log = structlog.get_logger().bind(cluster=self.cluster, instance=self.name)
        self.engine = self._create_engine(create_instance_context(state_file, host.settings))
        if state_file.durable is None and not state_file.current.port and (port := self.engine.read_port()):
            # The state file was lost, and the process may still be running.
            state_file.update(port=port)
            self.engine = self._create_engine(create_instance_context(state_file, host.settings))
        self.watches = WatchList()
        self.admissions = AdmissionList()
        self.pacing = InstancePacing(
            state_file, host.settings, host.peers, host.jobs, lambda: self.observation
        )
        self.clone_timer: CloneTimer | None = None
        self.bases = BasisStore(state_file.directory / "bases", host.deletion_pacer)
        self.log_directories = LogDirectories(
            lambda: self.engine, state_file.directory, self.log, self.distrust_unsynced_writes
        )
        self.retained_directory = RetainedDirectory(self.engine)
        self._compression_sampler = CompressionSampler()
        self.start_tracker = StartTracker()
        self.observation: Observation | None = None
        """None until the agent has examined the instance."""
        self.is_observed = asyncio.Event()
        self.is_serving_reads = False
        self.drain_started_at: float | None = None
        self.routed_at = -math.inf
        """When the instance last passed a health check, as a primary or as a replica."""
        self._verified_marker: tuple[int, int] | None = None
        self._distrusted_marker: tuple[int, int] | None = None
        self.clone_defect: str | None = None
        """What the completed clone lacks. A new agent finds it again, because no process has answered."""
        self.is_hold_confirmed = state_file.durable is not None and configuration.is_held
        """A backup may have stopped the applier. An earlier agent may have confirmed the stored hold."""
        self.is_receiver_paused = False
        """The unapplied transactions would otherwise fill the disk."""
        self.token_renewal: asyncio.Task[LogContinuity] | None = None
        self.lease_expires_at = -math.inf
        self.write_refusal: str | None = None
        """Why this primary's gate has been closed for `TIMEOUTS.write_refusal` seconds or more."""
        self.last_held_set = EMPTY_GTID_SET
        self.ack_evidence = AckEvidence()
        self.archive_status: ArchiveStatus | None = None
        self.last_running_observation: Observation | None = None
        self.position_file = PositionFile(
            state_file.directory, LogPosition(state_file.current.log_continuity)
        )
        self._verification: VerificationReport | None = None
        self._verified_incarnation: str | None = None
        self._verification_progress: VerificationProgress | None = None
        self._backup: BackupReport | None = None
        self._backup_progress: BackupProgress | None = None
        self.has_new_configuration = asyncio.Event()
        self._pushed_observation: Observation | None = None
        self._pushed_at = -math.inf
        self._wakeup = asyncio.Event()

    @property
    def configuration(self) -> Configuration:
        """The highest fsynced configuration, which is the only one that may be applied."""
        assert self.state_file.durable is not None
        return self.state_file.durable.configuration

    def _create_engine(self, context: InstanceContext) -> Engine:
        engine = self.host.create_engine(context)
        engine.suspect_file.awaits_comparison = lambda item: awaits_comparison(self.configuration, item)
        return engine

    def accept_configuration(self, configuration: Configuration) -> bool:
        """Make `configuration` the next one to fsync, unless its version is not higher."""
        previous = self.state_file.current.configuration
        if configuration.version <= previous.version:
            return False
        if previous.is_final:
            disposition = (configuration if configuration.is_name_freed else previous).disposition
            configuration = replace(previous, version=configuration.version, disposition=disposition)
        elif configuration.lifecycle is Lifecycle.RELEASED:
            # A recovered record no longer has the role that the server must keep.
            configuration = replace(configuration, role=previous.role, incarnation=previous.incarnation)
        if not configuration.is_held:
            self.is_hold_confirmed = False
            self.state_file.update(is_hold_ended=UNSET)
        self.state_file.update(configuration=configuration)
        self.has_new_configuration.set()
        return True

    def advance_provisioning(self, event: provisioning.Event) -> None:
        state = self.state_file.current.provisioning
        if (successor := provisioning.advance_provisioning(state, event)) is not state:
            self.state_file.update(provisioning=successor)

    def wake_up(self) -> None:
        self._wakeup.set()

    async def wait_for_wakeup(self, timeout: float | None) -> None:
        await wait_for_event(self._wakeup, timeout)
        self._wakeup.clear()

    async def prepare_engine(self) -> None:
        """Provide the port, the directories and the current settings. No process may be running."""
        if not self.state_file.current.port:
            self.state_file.update(port=self.host.allocate_port())
        self.state_file.interrupt_semi_sync_period()
        await self.state_file.save(incarnation=None, guarantee=None, released_at=None)
        context = create_instance_context(self.state_file, self.host.settings)
        context.data_directory.mkdir(exist_ok=True)
        context.runtime_directory.mkdir(exist_ok=True)
        if context != self.engine.context:
            self.engine = self._create_engine(context)
        self.declare_secrets()

    def declare_secrets(self) -> None:
        if secrets := self.configuration.account_secrets:
            self.engine.declare_secrets(secrets.accepted)

    def _read_marker_identity(self) -> tuple[int, int] | None:
        with contextlib.suppress(FileNotFoundError):
            status = self.engine.context.unsynced_marker_path.stat()
            return status.st_ino, status.st_ctime_ns
        return None

    def verify_unsynced_writes(self) -> None:
        """Call while a known process runs. The kernel holds its writes until the host or a volume fails."""
        if (marker := self._read_marker_identity()) not in (None, self._distrusted_marker):
            self._verified_marker = marker

    def distrust_unsynced_writes(self) -> None:
        """Call after an error of a volume, at which the kernel may have dropped them."""
        if self._verified_marker:
            self._distrusted_marker, self._verified_marker = self._verified_marker, None

    def may_have_lost_writes(self) -> bool:
        """Call after the known process has exited. The logs could disagree with the data, undetectably."""
        marker = self._read_marker_identity()
        return marker is not None and (
            marker != self._verified_marker or self.engine.read_storage_error() is not None
        )

    def has_unknown_process(self) -> bool:
        """Return whether something else, such as its former service, has started the running process."""
        known_identity = self.state_file.current.process_identity
        identity = read_process_identity(self.engine.find_process())
        return known_identity is not None and identity not in (None, known_identity)

    def record_process(self) -> None:
        if (identity := read_process_identity(self.engine.find_process())) or self.has_process():
            self.state_file.update(process_identity=identity)

    def is_restart_ordered(self) -> bool:
        incarnation = self.state_file.current.incarnation
        return incarnation is not None and incarnation == self.configuration.restarted_incarnation

    def needs_stop(self) -> bool:
        return self.is_restart_ordered() or self.clone_defect is not None or self.engine.has_stop_request()

    async def mark_directory(self) -> None:
        """A full disk must not keep the agent from the server. The next connection tries again."""
        if self.retained_directory.needs_marker():
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self.retained_directory.write_marker)

    def is_directory_foreign(self) -> bool:
        """Return whether the files of an imported server, and any process on them, may be another's."""
        if not self.retained_directory.lacks_marker():
            return False
        identity = read_process_identity(self.engine.find_process())
        return identity is None or identity != self.state_file.current.process_identity

    def has_data_files(self) -> bool:
        if not (has_files := self.engine.has_data_files() and not self.is_directory_foreign()):
            self.distrust_unsynced_writes()
        return has_files

    def may_have_unreadable_data(self) -> bool:
        """Call if no process can start. Return False only if the data is known to be gone."""
        context = self.engine.context
        return may_be_unmounted(context) or any(context.data_directory.glob("[!.]*"))

    def has_process(self) -> bool:
        if self.retained_directory.is_recorded or self.is_directory_foreign():
            return False
        return self.engine.get_process_state() in (ProcessState.RUNNING, ProcessState.SHUTTING_DOWN)

    async def stop_process(self) -> None:
        self.detect_unordered_shutdown()
        if self.has_process():
            await self.engine.stop()
        await stop_relays(self.engine.context.runtime_directory)
        await self.engine.disconnect()
        await self.state_file.save(incarnation=None, guarantee=None)
        if not self.state_file.current.fingerprint:
            await self.log_directories.renew_stamps()

    def list_colocated_instances(self) -> list["Instance"]:
        """Return the other instances of the same cluster on this host that are not deleted."""
        cluster_id = self.state_file.current.configuration.cluster_id
        return [
            other
            for other in self.host.list_instances()
            if other is not self
            and other.cluster == self.cluster
            and other.state_file.current.configuration.cluster_id == cluster_id
            and not other.state_file.current.configuration.is_final
        ]

    async def delete_files(self) -> None:
        """A recipient on this host keeps the pages as a basis, and frees them as its clone advances."""
        await self._unlink_reused_directory()
        if self.state_file.current.provisioning.has_had_data:
            paths = await asyncio.to_thread(self.engine.list_page_files, is_receiving=False)
            for other in self.list_colocated_instances():
                if not other.state_file.current.provisioning.has_had_data:
                    await other.bases.take_over_files(self.name, paths)
        await self.bases.delete_bases()
        await self.delete_engine_files()
        await asyncio.to_thread(self.retained_directory.delete_listing)

    async def _unlink_reused_directory(self) -> None:
        """A link that remained would let a later run of the agent delete whatever is there by then."""
        context, link = self.engine.context, self.engine.context.data_directory
        if not link.is_symlink():
            return
        is_tombstone = not self.state_file.current.port
        if not link.exists():
            link.unlink()
        elif is_tombstone or await asyncio.to_thread(self.retained_directory.has_foreign_database):
            message = f"data_directory={link.resolve()} is not deleted, because another server may use it"
            if os.path.lexists(directory := context.keyring_path.parent):
                message += f"; its keys are in {directory.rename(f'{directory}-kept').resolve()}"
            self.add_notice("directory_kept", message)
            link.unlink()

    async def delete_engine_files(self) -> None:
        foreign_paths = await asyncio.to_thread(self.retained_directory.list_foreign_files)
        self.position_file.delete()
        context = self.engine.context
        for directory in (context.data_directory, context.runtime_directory, context.keyring_path.parent):
            if directory.exists():
                await self.host.deletion_pacer.delete_directory(
                    directory, [*self.host.list_protected_paths(self), *foreign_paths]
                )
        await self.log_directories.delete_directories(
            lambda directory: self.host.deletion_pacer.delete_contents(
                directory, self.host.list_protected_paths(self)
            )
        )

    def detect_unordered_shutdown(self) -> None:
        """A graceful shutdown reports success for waiting commits unless the gate was closed first."""
        if self.state_file.current.guarantee is None:
            return
        if self.engine.get_process_state() in (ProcessState.SHUTTING_DOWN, ProcessState.SHUT_DOWN):
            self.record_exposure("the engine began a shutdown that the agent did not order")

    def record_exposure(self, cause: str, gtid_set: GtidSet = EMPTY_GTID_SET) -> None:
        # A controller that has recorded an exposure issues a new version.
        if (previous := self.state_file.current.exposure) and previous.version == self.configuration.version:
            gtid_set |= previous.gtid_set
        # The barrier of the accepted version may already be written, so only a later one is evidence.
        exposure = Exposure(self.configuration.version, cause, gtid_set)
        self.state_file.update(exposure=exposure, guarantee=None)
        self.state_file.interrupt_semi_sync_period()
        detail = f"; exposed transactions: {gtid_set}" if gtid_set else ""
        self.add_notice("exposure", f"commits may have succeeded without their acks: {cause}{detail}")

    def add_notice(self, kind: str, message: str) -> None:
        self.log.warning(kind, detail=message)
        self.state_file.update(notices=append_notice(self.state_file.current.notices, kind, message))

    def publish_observation(self, state: InstanceState, *, is_urgent: bool = False, **fields: Any) -> None:
        """Replace the observation. A change of only progress or statistics is pushed at a limited rate."""
        if state is not InstanceState.RUNNING:
            self.detect_unordered_shutdown()
        else:
            self.advance_provisioning(provisioning.ProvisioningEvent.PROCESS_ANSWERED)
            if self.is_serving_reads or self.state_file.current.guarantee:
                self.advance_provisioning(provisioning.ProvisioningEvent.SERVICE_STARTED)
        is_catching_up = (
            self.state_file.current.provisioning.phase is provisioning.ProvisioningPhase.CATCHING_UP
        )
        self.observation = self._create_observation(
            state,
            storage_error=self.engine.read_storage_error() if is_catching_up else None,
            has_unreadable_data=state is InstanceState.WIPED and self.may_have_unreadable_data(),
            compressed_share=self._compression_sampler.get_share(self.engine, fields.get("data_size", 0)),
            **fields,
        )
        if state is not InstanceState.DOWN or not self.is_directory_foreign():
            self.observation = self.start_tracker.annotate_observation(
                self.observation, self.engine, time.monotonic()
            )
        self.observation = mask_control_characters(self.observation)
        self._advance_clone_timer(self.observation)
        if state is InstanceState.RUNNING:
            self.last_running_observation = self.observation
        self.is_observed.set()
        previous, age = self._pushed_observation, time.monotonic() - self._pushed_at
        if self.observation != previous and (
            is_urgent or previous is None or age >= _get_report_interval(previous, self.observation)
        ):
            self.push_observation()

    def _create_observation(self, state: InstanceState, **fields: Any) -> Observation:
        stored, durable, settings = self.state_file.current, self.state_file.durable, self.host.settings
        address = format_address(settings.advertised_host or settings.bind_host, stored.port)
        return Observation(
            cluster=self.cluster,
            instance=self.name,
            instance_id=stored.configuration.instance_id,
            state=state,
            accepted_version=durable.configuration.version if durable else INITIAL_VERSION,
            summary_version=durable.record_summary.version
            if durable and durable.record_summary
            else INITIAL_VERSION,
            closed_epoch=stored.closed_epoch,
            suspect_tables=self.engine.suspect_file.suspects,
            client_address=address if stored.port else "",
            peer_address=address if stored.port else "",
            notices=stored.notices,
            exposure=stored.exposure,
            lost_set=stored.lost_set,
            is_hold_ended=bool(stored.is_hold_ended),
            released_at=stored.released_at,
            provisioning_phase=stored.provisioning.phase,
            clone_timing=stored.clone_timing,
            verification=self._get_verification(state, fields.get("incarnation")),
            verification_progress=self._verification_progress,
            backup=self._backup,
            backup_progress=self._backup_progress,
            archive=self.archive_status,
            limited_by=self.pacing.get_limit(),
            **fields,
        )

    def publish_verification(
        self,
        incarnation: str | None,
        report: VerificationReport | None,
        progress: VerificationProgress | None,
    ) -> None:
        """`report` holds for the files of `incarnation`. `progress` waits for the next observation."""
        self._verification, self._verified_incarnation = report and mask_report(report), incarnation
        self._verification_progress = progress
        if observation := self.observation:
            report = self._get_verification(observation.state, observation.incarnation)
            if report != observation.verification:
                self.amend_observation(verification=report, verification_progress=progress)

    def publish_backup(self, report: BackupReport | None, progress: BackupProgress | None) -> None:
        """`progress` waits for the next observation."""
        self._backup, self._backup_progress = mask_backup_errors(report, progress)
        self.amend_observation(backup=self._backup)

    def _get_verification(self, state: InstanceState, incarnation: str | None) -> VerificationReport | None:
        has_same_files = state is not InstanceState.WIPED and incarnation in (
            None,
            self._verified_incarnation,
        )
        return self._verification if has_same_files else None

    def publish_unknown_state(self, error: str) -> None:
        """Replace the observation without any I/O. `UNRESPONSIVE` proves neither an exit nor a service."""
        stored = self.state_file.current
        self.is_serving_reads = False
        self.observation = mask_control_characters(
            self._create_observation(InstanceState.UNRESPONSIVE, incarnation=stored.incarnation, error=error)
        )
        self.is_observed.set()
        self.push_observation()

    def _advance_clone_timer(self, observation: Observation) -> None:
        if self.clone_timer and (
            timing := self.clone_timer.add_observation(observation, self.is_serving_reads, time.monotonic())
        ):
            self.clone_timer = None
            self.state_file.update(clone_timing=timing)

    def push_observation(self) -> None:
        if self.observation is not None:
            self._pushed_observation, self._pushed_at = self.observation, time.monotonic()
            self.host.push_observation(self.observation)

    def amend_observation(self, **changes: Any) -> None:
        if (
            self.observation is not None
            and (amended := replace(self.observation, **changes)) != self.observation
        ):
            self.observation = amended
            self.push_observation()


def create_instance_context(state_file: StateFile, settings: AgentSettings) -> InstanceContext:
    state = state_file.current
    return InstanceContext(
        cluster=state.configuration.cluster,
        instance=state.configuration.instance,
        data_directory=state_file.directory / "data",
        runtime_directory=state_file.directory / "run",
        bind_host=settings.bind_host,
        port=state.port,
        settings=state.configuration.engine_settings,
        cluster_secret=state.configuration.cluster_secret,
        mysqld_path=settings.mysqld_path,
        temporary_root=Path(settings.temporary_directory) if settings.temporary_directory else None,
        keyring_root=Path(settings.keyring_directory) if settings.keyring_directory else None,
        mysql_bootstrap_file=Path(settings.mysql_bootstrap_file) if settings.mysql_bootstrap_file else None,
        withholds_key_rotation=lambda: bool(state_file.current.configuration.withholds_key_rotation),
    )


def _get_report_interval(previous: Observation, current: Observation) -> float:
    if abs((current.lag_seconds or 0.0) - (previous.lag_seconds or 0.0)) >= MIN_URGENT_LAG_CHANGE:
        return 0.0
    if _get_other_fields(current) != _get_other_fields(previous):
        return 0.0
    if current.is_gate_open and not current.purged_set <= previous.held_set:
        return 0.0  # Until this report, a failover would drop the rows of a dump.
    if _get_progress_fields(current) == _get_progress_fields(previous):
        return STATISTICS_REPORT_INTERVAL
    return PROGRESS_REPORT_INTERVAL if _get_clone_state(current) == _get_clone_state(previous) else 0.0


def _get_clone_state(observation: Observation) -> object:
    return observation.clone and (observation.clone.attempt, observation.clone.error)
