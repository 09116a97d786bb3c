"""Carries out the `VerificationOrder` of one instance, across restarts of the agent and the server."""

import asyncio
import time

import msgspec
from msgspec.structs import replace

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.agent.jobs.scheduler import JobScheduler, WorkerJob
from ackctl.agent.provisioning.disk_pacing import ensure_disk_limiter
from ackctl.agent.replica.received_log import fetch_observation
from ackctl.agent.resources.allocator import Priority
from ackctl.agent.timing import Backoff
from ackctl.agent.verification.checkpoint import Checkpoint
from ackctl.agent.verification.checkpoint_file import read_checkpoint, write_checkpoint
from ackctl.agent.verification.comparison import Comparison
from ackctl.agent.verification.reference import RemoteRowHasher
from ackctl.engines.interface import EngineError
from ackctl.engines.row_hasher import RowHasher
from ackctl.protocol.configuration import Configuration, ReplicaRole, VerificationOrder
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.verification import VerificationProgress, VerificationState

POLL_INTERVAL = 0.25
SAVE_INTERVAL = 5.0

_CRASH_STATES = (VerificationState.UNREADABLE, VerificationState.REFERENCE_UNREADABLE)


def get_row_hasher(instance: Instance) -> RowHasher:
    """Raise `EngineError` while the instance has no snapshot that equals a position of the primary's log."""
    role, observation = instance.state_file.current.configuration.role, instance.observation
    if observation is None or observation.state is not InstanceState.RUNNING:
        raise EngineError(f"{instance.name} is not running")
    if isinstance(role, ReplicaRole) and role.source is None:
        raise EngineError(f"{instance.name} does not replicate")
    if (
        isinstance(role, ReplicaRole) and role.skips_fsync
    ) or instance.engine.context.unsynced_marker_path.exists():
        raise EngineError(f"{instance.name} is catching up without fsyncs")
    if (hasher := instance.engine.get_row_hasher()) is None:
        raise EngineError(f"the engine of {instance.name} cannot hash rows")
    return hasher


def _get_order(configuration: Configuration) -> VerificationOrder | None:
    return (configuration.verification or None) if configuration.is_supervised else None


def _get_dependencies(configuration: Configuration) -> object:
    """Return what a comparison must not outlive."""
    role = configuration.role
    replication = (role.source, role.skips_fsync) if isinstance(role, ReplicaRole) else None
    return _get_order(configuration), configuration.incarnation, replication


class Verifier:
    def __init__(self, instance: Instance, jobs: JobScheduler) -> None:
        self._instance = instance
        self._jobs = jobs
        self._job: WorkerJob | None = None
        self._dependencies: object = None
        self._checkpoint: Checkpoint | None = None
        self._incarnation: str | None = None
        """The run of the server for whose files `_checkpoint` holds."""
        self._saving: asyncio.Future[None] | None = None

    def follow_configuration(self) -> None:
        """Call for each accepted configuration. A comparison changes no data, so it awaits no fsync."""
        instance, configuration = self._instance, self._instance.state_file.current.configuration
        if (dependencies := _get_dependencies(configuration)) == self._dependencies:
            return
        self._dependencies, previous_job, self._job = dependencies, self._job, None
        if previous_job:
            previous_job.cancel()
        if order := _get_order(configuration):
            # Suspect tables block a switchover, and an unproved copy takes no clients.
            priority = Priority.URGENT if order.tables or order.includes_accounts else Priority.NORMAL
            name = f"verification {instance.name}"
            self._job = self._jobs.start_job(
                name, priority, lambda job: self._run_order(job, order), instance.pacing.create_demand
            )
        elif previous_job:
            instance.publish_verification(None, None, None)

    async def _run_order(self, job: WorkerJob, order: VerificationOrder) -> None:
        backoff, saved_at = Backoff(POLL_INTERVAL, SAVE_INTERVAL), time.monotonic()
        while True:
            checkpoint = await self._load_checkpoint(order)
            delay = POLL_INTERVAL
            if checkpoint.report.state is VerificationState.RUNNING:
                task = asyncio.create_task(self._compare_rows(job, order, checkpoint))
                try:
                    while not (await asyncio.wait([task], timeout=POLL_INTERVAL))[0]:
                        if time.monotonic() - saved_at >= SAVE_INTERVAL:
                            saved_at = time.monotonic()
                            backoff.reset()
                            await self._save_checkpoint(checkpoint)
                        if checkpoint.report.state is VerificationState.RUNNING:  # A result is stored first.
                            self._publish_checkpoint(job, checkpoint)
                finally:
                    task.cancel()
                if error := task.exception():
                    if not isinstance(error, OPERATION_ERRORS):
                        self._instance.log.error("verification_failed", exc_info=error)
                    job.progress.set_blocker(describe_error(error))
                    delay = backoff.schedule_retry(time.monotonic())
                else:
                    await self._save_checkpoint(checkpoint)
            self._publish_checkpoint(job, checkpoint)
            await asyncio.sleep(delay)

    async def _compare_rows(self, job: WorkerJob, order: VerificationOrder, checkpoint: Checkpoint) -> None:
        instance, configuration = self._instance, self._instance.state_file.current.configuration
        hasher = get_row_hasher(instance)
        if self._incarnation != instance.state_file.current.incarnation:
            raise EngineError(f"{instance.name} has restarted")
        if not isinstance(configuration.role, ReplicaRole) or order.reference.instance == instance.name:
            raise EngineError(f"{instance.name} is the primary or its own reference")
        primary = await fetch_observation(instance, order.primary)
        if primary is None or primary.incarnation is None:
            raise EngineError(
                f"the agent of the primary {order.primary.instance} does not report it as running"
            )
        comparison = Comparison(
            job,
            checkpoint,
            hasher,
            RemoteRowHasher(instance.host.peers, order.reference, configuration.cluster_id, job.priority),
            reference_name=order.reference.instance,
            primary_uuid=primary.incarnation,
            get_share=lambda: job.grant.core_count / hasher.max_reader_count,
            includes_accounts=order.includes_accounts,
        )
        job.get_disk_socket = lambda: ensure_disk_limiter(instance)
        with instance.pacing.track_job(job):
            await comparison.run()

    async def _load_checkpoint(self, order: VerificationOrder) -> Checkpoint:
        """Read the file again for each run of the server, whose volume may have been replaced."""
        instance, incarnation = self._instance, self._instance.state_file.current.incarnation
        instance_id = instance.state_file.current.configuration.instance_id
        checkpoint = Checkpoint.create(
            instance.name, instance_id, number=order.number, table_names=order.tables
        )
        stored = self._checkpoint
        # If a crash could not be stored, another scan would repeat it.
        if stored is None or (incarnation != self._incarnation and stored.report.state not in _CRASH_STATES):
            stored = await asyncio.to_thread(read_checkpoint, instance.engine.context)
        self._checkpoint = stored if stored and stored.has_same_order(checkpoint) else checkpoint
        self._incarnation = incarnation
        return self._checkpoint

    async def _save_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Without the file, a restart costs only the progress."""
        if self._saving:
            await asyncio.wait([self._saving])
        is_same_run = self._incarnation == self._instance.state_file.current.incarnation
        if (is_same_run and self._instance.has_process()) or checkpoint.report.state in _CRASH_STATES:
            self._saving = asyncio.ensure_future(
                asyncio.to_thread(self._write_file, msgspec.json.encode(checkpoint))
            )
            await asyncio.wait([self._saving])

    def _write_file(self, content: bytes) -> None:
        try:
            write_checkpoint(self._instance.engine.context, content)
        except OSError as error:
            self._instance.log.warning("verification_not_stored", error=str(error))

    def _publish_checkpoint(self, job: WorkerJob, checkpoint: Checkpoint) -> None:
        progress = VerificationProgress(
            compared_bytes=checkpoint.total_size - checkpoint.remaining_size,
            total_bytes=checkpoint.total_size,
        )
        if checkpoint.report.state is VerificationState.RUNNING:
            progress = replace(progress, rate=job.progress.measure_rate(), blocker=job.progress.get_blocker())
        self._instance.publish_verification(self._incarnation, checkpoint.report, progress)
