"""Gives an instance its data, by bootstrap, restore or clone. Each call resumes from the stored phase."""

import asyncio
import time
from collections.abc import Callable

from msgspec.structs import replace

from ackctl.agent.instance.clone_timer import CloneTimer, CopyMeter
from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.jobs.scheduler import Job, JobKind
from ackctl.agent.provisioning.clone_check import find_clone_damage
from ackctl.agent.provisioning.donor_keys import match_donor_keyring
from ackctl.agent.provisioning.recipient import ChainMembership
from ackctl.agent.provisioning.restore import Restore
from ackctl.agent.resources.cpu_priority import lower_cpu_priority
from ackctl.agent.resources.relay_process import SOURCE_DIRECTORY_PREFIX, list_relays, stop_relays
from ackctl.agent.timing import align_poll_interval, get_wait_poll_interval
from ackctl.engines.interface import CloneStatus, EngineError, ProcessState
from ackctl.engines.restored_copy import get_restore_marker_path
from ackctl.protocol.backup import RestoreOrder
from ackctl.protocol.configuration import Bootstrap, CloneOrder, Configuration, Lifecycle
from ackctl.protocol.disk import HostDisk
from ackctl.protocol.instance.activity import (
    Activity,
    ActivityKind,
    ActivityProgress,
    ActivitySample,
    ActivityState,
    classify_activity,
)
from ackctl.protocol.instance.provisioning import (
    AttemptFailed,
    AttemptOrdered,
    Event,
    ProvisioningEvent,
    ProvisioningPhase,
)
from ackctl.protocol.log.eviction import should_delete_bases
from ackctl.protocol.observation import CloneProgress, InstanceState
from ackctl.relay.tasks import run_until_first_exit

CLONE_POLL_INTERVAL = 0.1
MAX_CLONE_POLL_INTERVAL = 0.5
MIN_BASIS_SYNC_INTERVAL = 0.5
MAX_FILE_SCAN_SHARE = 0.02
"""The part of the time that listing the received files may take. A cluster can have 100,000 of them."""
MAX_RECIPIENT_START_COUNT = 3
DAMAGE_ERROR_PREFIX = "the clone is unusable: "
UNLIMITED_RATE = 2**40
"""The engine's own limit. The source relay paces the stream."""


async def provision_instance(instance: Instance) -> None:
    """Return when the phase or the configuration has changed."""
    order, state = instance.configuration.provisioning, instance.state_file.current.provisioning
    if isinstance(order, Bootstrap) and order.restore:
        await _restore_data(instance, order.restore)
    elif state.attempt is None and instance.engine.has_data_files():
        await _store_event(instance, ProvisioningEvent.COPY_COMPLETED)
    elif state.phase is ProvisioningPhase.COPYING and state.attempt and _is_copy_complete(instance):
        if instance.engine.get_process_state() is ProcessState.SHUTTING_DOWN:
            await instance.stop_process()
        await stop_relays(instance.engine.context.runtime_directory)
        await _complete_copy(instance)
    elif isinstance(order, Bootstrap):
        instance.publish_observation(InstanceState.PROVISIONING, error=_get_last_error(instance))
        await _initialize_data(instance, 0, is_first_copy=True)
        await _store_event(instance, ProvisioningEvent.COPY_COMPLETED)
    elif order is None:
        if state.attempt is not None:
            await _discard_partial_copy(instance, ProvisioningEvent.ORDER_WITHDRAWN)
        # A controller knows an incarnation only of an instance that has had data.
        is_wiped = instance.configuration.incarnation is not None
        instance.publish_observation(
            InstanceState.WIPED if is_wiped else InstanceState.PROVISIONING, is_unknown=is_wiped
        )
        await instance.wait_for_wakeup(None)
    elif state.phase is ProvisioningPhase.FAILED and state.attempt == order.attempt:
        await instance.stop_process()
        kept_size = await asyncio.to_thread(instance.bases.measure_attempt, order.attempt)
        if str(state.error).startswith(DAMAGE_ERROR_PREFIX):
            kept_size = 0  # The planner would continue a partial copy from the same donor.
        progress = CloneProgress(attempt=order.attempt, copied_bytes=kept_size, error=state.error)
        instance.publish_observation(InstanceState.PROVISIONING, clone=progress, error=state.error)
        await instance.wait_for_wakeup(None)
    else:
        try:
            with instance.pacing.open_job(JobKind.MEMBER) as job:
                await CloneAttempt(instance, order, job).run()
        except OPERATION_ERRORS as error:
            instance.log.warning("clone_failed", attempt=order.attempt, error=describe_error(error))
            instance.advance_provisioning(AttemptFailed(describe_error(error)))


async def _restore_data(instance: Instance, order: RestoreOrder) -> None:
    async def run_restore() -> None:
        if error := await Restore(instance, order).run():
            instance.log.warning("restore_failed", error=error)
            instance.advance_provisioning(AttemptFailed(error))
        else:
            instance.advance_provisioning(ProvisioningEvent.COPY_COMPLETED)

    async def wait_for_withdrawal() -> None:
        while instance.configuration.is_supervised and instance.configuration.provisioning:
            await instance.wait_for_wakeup(None)

    state = instance.state_file.current.provisioning
    if state.phase is ProvisioningPhase.FAILED:
        await instance.stop_process()
        instance.publish_observation(InstanceState.PROVISIONING, error=state.error)
        await instance.wait_for_wakeup(None)
    elif state.phase is ProvisioningPhase.COPYING:
        await run_until_first_exit(run_restore(), wait_for_withdrawal())
        await instance.state_file.flush()
        if instance.state_file.current.provisioning.has_had_data:
            get_restore_marker_path(instance.engine.context).unlink()
    else:
        instance.publish_observation(InstanceState.PROVISIONING, error=_get_last_error(instance))
        await _initialize_data(instance, 0, is_first_copy=False)
        await _store_event(instance, ProvisioningEvent.INITIALIZED)


async def maintain_bases(instance: Instance, get_disk: Callable[[], HostDisk | None]) -> None:
    """Keep the received pages through any failure, until the copy is complete. A full disk goes first."""
    while not instance.state_file.current.configuration.is_final:
        state, interval = instance.state_file.current.provisioning, MIN_BASIS_SYNC_INTERVAL
        try:
            if should_delete_bases(get_disk(), has_complete_copy=state.has_had_data):
                await instance.bases.delete_bases()
                if state.has_had_data:
                    return
            elif state.phase is ProvisioningPhase.COPYING and state.attempt:
                started_at = time.monotonic()
                paths = await asyncio.to_thread(instance.engine.list_page_files, is_receiving=True)
                interval = max(interval, (time.monotonic() - started_at) / MAX_FILE_SCAN_SHARE)
                await instance.bases.keep_received_pages(state.attempt, paths)
        except OSError as error:
            instance.log.warning("basis_not_kept", error=str(error))
        await asyncio.sleep(interval)


async def abort_abandoned_clones(donor: Instance, configuration: Configuration) -> None:
    """Act once for each value of `clones_abandoned_at`: a later clone starts only after the confirmation."""
    if configuration.clones_abandoned_at > donor.state_file.current.clones_aborted_at:
        await donor.engine.abort_donor_sessions()
        # A source relay whose recipients have vanished would wait for them until its own timeout.
        for relay in list_relays(donor.engine.context.runtime_directory, SOURCE_DIRECTORY_PREFIX):
            relay.request_stop()
        await donor.state_file.save(clones_aborted_at=configuration.clones_abandoned_at)


def _is_copy_complete(instance: Instance) -> bool:
    """Decide without a session. A process that accepts sessions may be the one that received the copy."""
    engine = instance.engine
    return engine.has_complete_clone() and (not instance.has_process() or bool(engine.read_start_sample()))


def _get_last_error(instance: Instance) -> str | None:
    return instance.observation.error if instance.observation else None


async def _store_event(instance: Instance, event: Event) -> None:
    instance.advance_provisioning(event)
    await instance.state_file.flush()


async def _complete_copy(instance: Instance) -> None:
    if not instance.has_process() and (damage := await find_clone_damage(instance)):
        await _store_event(instance, AttemptFailed(f"{DAMAGE_ERROR_PREFIX}{damage}; check its donor"))
        return
    await instance.bases.delete_bases()
    await _store_event(instance, ProvisioningEvent.COPY_COMPLETED)


async def _discard_partial_copy(instance: Instance, cause: Event) -> None:
    """The received pages stay, under the links of `instance.bases`."""
    assert not instance.state_file.current.provisioning.has_had_data
    await _store_event(instance, cause)
    await instance.stop_process()
    await instance.delete_engine_files()


async def _initialize_data(instance: Instance, attempt: int, *, is_first_copy: bool) -> None:
    await _discard_partial_copy(instance, AttemptOrdered(attempt))
    await instance.prepare_engine()
    await match_donor_keyring(instance)
    await instance.engine.initialize(is_first_copy=is_first_copy)


class CloneAttempt:
    def __init__(self, instance: Instance, order: CloneOrder, job: Job) -> None:
        self._instance = instance
        self._order = order
        self._chain = ChainMembership(instance, order, job)
        self._copy_meter = CopyMeter(time.monotonic())
        self._status = CloneStatus(copied_bytes=0, total_bytes=0)
        self._progress: ActivityProgress | None = None
        self._start_count = 0
        self._is_connected = False
        self._has_run_clone = True
        """The current process may be the one that received the data."""

    async def run(self) -> None:
        """Raise if the attempt fails. Return when it completes or is superseded."""
        instance = self._instance
        state = instance.state_file.current.provisioning
        if state.phase is not ProvisioningPhase.COPYING or state.attempt != self._order.attempt:
            instance.advance_provisioning(AttemptOrdered(self._order.attempt))
            instance.clone_timer = CloneTimer(self._order.max_rate, time.monotonic())
            instance.publish_observation(
                InstanceState.PROVISIONING, clone=CloneProgress(attempt=self._order.attempt)
            )
            await _initialize_data(instance, self._order.attempt, is_first_copy=False)
            await _store_event(instance, ProvisioningEvent.INITIALIZED)
        await run_until_first_exit(self._supervise_clone(), self._chain.request_source_forever())

    async def _supervise_clone(self) -> None:
        """A stall is only reported: the planner decides whether another clone would be ready sooner."""
        instance, started_at = self._instance, time.monotonic()
        while self._refresh_order() and not _is_copy_complete(instance):
            await self._chain.update_relay()
            if not instance.has_process():
                if _is_copy_complete(instance):
                    return
                if self._chain.is_stream_consumed():
                    self._raise_for_failure(self._chain.get_error(), "the recipient's process exited")
                await self._start_process()
            if not self._has_run_clone and instance.engine.get_clone_endpoint():
                # The relays start while the process does.
                self._chain.ensure_relay()
            try:
                async with asyncio.timeout(OPERATION_TIMEOUT):
                    self._status = status = await self._poll_clone()
            except OPERATION_ERRORS as error:
                self._is_connected = False
                self._raise_for_failure(self._chain.status.error)
                self._publish_progress(self._create_unanswered_sample(error))
                timeout = min(CLONE_POLL_INTERVAL, get_wait_poll_interval(time.monotonic() - started_at))
            else:
                if status.error:
                    # The engine reports only a closed connection, and its relay knows the cause.
                    await self._chain.update_relay()
                if not status.is_complete:
                    self._raise_for_failure(self._chain.get_error(), status.error)
                self._publish_progress(self._create_sample(status))
                if status.is_complete:
                    await self._complete_clone()
                    return
                timeout = align_poll_interval(self._get_poll_interval(status))
            await instance.wait_for_wakeup(timeout)

    def _get_poll_interval(self, status: CloneStatus) -> float:
        """Only the start and the end of the copy need a quick reaction."""
        rate = self._copy_meter.rate
        remaining_seconds = (status.total_bytes - status.copied_bytes) / rate if rate else 0.0
        is_end_near = remaining_seconds < 2 * MAX_CLONE_POLL_INTERVAL
        return CLONE_POLL_INTERVAL if is_end_near else MAX_CLONE_POLL_INTERVAL

    def _raise_for_failure(self, relay_error: str | None, engine_error: str | None = None) -> None:
        if engine_error or (relay_error and not self._instance.engine.has_complete_clone()):
            cause = relay_error or engine_error
            raise EngineError(f"the clone from {self._order.donor.instance} failed: {cause}")

    def _create_sample(self, status: CloneStatus) -> ActivitySample:
        """MySQL counts in megabytes, each of which can take a paced clone longer than `stall_timeout`."""
        sample = status.activity or ActivitySample(position=(status.copied_bytes,))
        return replace(sample, position=(*sample.position, self._chain.status.link_bytes))

    def _create_unanswered_sample(self, error: Exception) -> ActivitySample:
        return self._instance.engine.read_start_sample() or ActivitySample(
            position=self._progress.position if self._progress else (),
            detail=f"the recipient does not answer ({describe_error(error)})",
        )

    def _refresh_order(self) -> bool:
        configuration = self._instance.configuration
        order = configuration.provisioning
        if (
            configuration.lifecycle is Lifecycle.RUNNING
            and isinstance(order, CloneOrder)
            and order.attempt == self._order.attempt
        ):
            self._order = order
            self._chain.set_order(order)
            return True
        return False

    async def _start_process(self) -> None:
        if self._start_count >= MAX_RECIPIENT_START_COUNT:
            raise EngineError(f"the recipient's process exited {self._start_count} times during the clone")
        self._start_count += 1
        self._is_connected = self._has_run_clone = False
        await self._instance.engine.disconnect()
        await self._instance.prepare_engine()
        await self._instance.engine.start()

    async def _poll_clone(self) -> CloneStatus:
        engine = self._instance.engine
        if not self._is_connected:
            await engine.disconnect()
            await engine.connect()
            self._is_connected = True
        if (status := await engine.read_clone_status()) is None:
            return await self._start_clone()
        return status

    async def _start_clone(self) -> CloneStatus:
        engine = self._instance.engine
        if self._chain.is_stream_consumed():
            return CloneStatus(copied_bytes=0, total_bytes=0, error="the recipient's process exited")
        if (
            address := self._chain.ensure_relay()
            if engine.get_clone_endpoint()
            else self._order.donor.address
        ):
            self._has_run_clone = True
            if process := engine.find_process():
                # This process never serves: another one starts on the copy.
                await asyncio.to_thread(lower_cpu_priority, process.pid)
            await engine.start_clone(address, UNLIMITED_RATE)
        return CloneStatus(copied_bytes=0, total_bytes=0)

    def _publish_progress(self, sample: ActivitySample) -> None:
        status, now = self._status, time.monotonic()
        # `sample.blocker` explains a stall. A clone whose position changes is not blocked.
        self._progress, activity = classify_activity(
            self._progress, replace(sample, blocker=None), self._order.stall_timeout, now
        )
        if (
            activity.state is ActivityState.STALLED
            and sample.blocker
            and not self._chain.is_relay_unresponsive()
        ):
            activity = Activity(ActivityState.BLOCKED, sample.blocker)
        # A clone without a relay has no link_bytes.
        link_bytes = self._chain.status.link_bytes or status.copied_bytes
        self._copy_meter.add_sample(status.copied_bytes, link_bytes, self._order.max_rate, now)
        progress = CloneProgress(
            attempt=self._order.attempt,
            copied_bytes=status.copied_bytes,
            link_bytes=link_bytes,
            total_bytes=status.total_bytes,
            recovery_size=status.recovery_size,
            rate=self._copy_meter.rate,
            link_rate=self._copy_meter.link_rate,
            has_basis=self._chain.has_basis,
            is_idle=self._copy_meter.is_idle,
            copy_seconds=self._copy_meter.copy_seconds,
            rate_limit=self._chain.status.rate_limit,
        )
        self._instance.publish_observation(
            InstanceState.PROVISIONING, clone=progress, activities={ActivityKind.CLONE: activity}
        )

    async def _complete_clone(self) -> None:
        if self._has_run_clone:
            # The process that received the data still serves what it had before.
            await self._instance.stop_process()
        await _complete_copy(self._instance)
