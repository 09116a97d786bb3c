"""Drives one instance through its lifecycle: provision, run and restart, stop, delete."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.agent.archive.final_position import (
    clear_final_position,
    record_final_position,
    restore_archive_status,
)
from ackctl.agent.instance.fingerprint import create_fingerprint, find_fingerprint_mismatch
from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.primary.gate_closure import close_gate
from ackctl.agent.provisioning.donor_keys import fetch_donor_keys
from ackctl.agent.provisioning.provisioner import provision_instance
from ackctl.agent.replica.received_log import verify_log_before_start
from ackctl.agent.storage.errant_export import export_errant_transactions
from ackctl.agent.storage.final_status import read_final_status
from ackctl.agent.storage.log_readers import read_final_log_set
from ackctl.agent.storage.log_tail import cut_tail, examine_tail, is_recovery_deferred, track_commits
from ackctl.agent.supervision.incarnation import IncarnationMonitor
from ackctl.agent.supervision.release import observe_released_instance
from ackctl.agent.supervision.roles import apply_role
from ackctl.agent.supervision.unresponsive_timer import UNRESPONSIVE_TIMEOUT
from ackctl.agent.timing import Backoff
from ackctl.engines.log_volumes import find_volume_error, load_layout, may_be_unmounted
from ackctl.protocol.configuration import FENCED_ROLE, Configuration, Lifecycle
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.instance.provisioning import ProvisioningEvent
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.timeouts import TIMEOUTS

STABLE_UPTIME = 5.0
"""A process that ran for this many seconds is restarted without delay."""
MISSING_DATA_POLL_INTERVAL = 1.0
MAX_FINAL_READ_DELAY = 60.0
CONTROLLER_POLL_INTERVAL = 1.0
SHUTDOWN_START_TIMEOUT = 2.0
SHUTDOWN_POLL_INTERVAL = 0.02
FINGERPRINT_CHECK_INTERVAL = 60.0
"""This only keeps `status` and `plan` current. Each reuse has a check of its own."""


class Supervisor:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._failure_backoff = Backoff(0.1, 5.0)
        self._restart_backoff = Backoff(0.1, STABLE_UPTIME)
        self._final_read_backoff = Backoff(MISSING_DATA_POLL_INTERVAL, MAX_FINAL_READ_DELAY)
        self._deferral_deadline: float | None = None

    async def run(self) -> None:
        instance = self._instance
        while True:
            try:
                await instance.state_file.flush()
                await self._advance_lifecycle()
            except Exception as error:
                description = describe_error(error)
                instance.log.error(
                    "supervision_failed", error=description, exc_info=not isinstance(error, OPERATION_ERRORS)
                )
                try:
                    self._publish_failure(description)
                except Exception:
                    # The state of the process is in files, whose volume may have failed.
                    instance.publish_unknown_state(description)
                await instance.wait_for_wakeup(self._failure_backoff.schedule_retry(time.monotonic()))
            else:
                self._failure_backoff.reset()

    def _publish_failure(self, description: str) -> None:
        instance, state = self._instance, self._instance.state_file.current
        if state.incarnation and instance.has_process():
            # Rule 13 takes `DOWN` as evidence that the process serves no client.
            instance.publish_observation(
                InstanceState.UNRESPONSIVE, incarnation=state.incarnation, error=description
            )
        elif state.provisioning.has_had_data:
            instance.publish_observation(InstanceState.DOWN, error=description)
        else:
            instance.publish_observation(InstanceState.PROVISIONING, error=description)

    async def _advance_lifecycle(self) -> None:
        instance = self._instance
        configuration = instance.configuration
        if configuration.lifecycle is Lifecycle.RELEASED:
            await observe_released_instance(instance)
        elif not configuration.is_supervised:
            await self._retire_instance(configuration)
            state = instance.state_file.current
            timeout = FINGERPRINT_CHECK_INTERVAL if state.fingerprint else None
            if instance.observation and instance.observation.is_unread:
                timeout = self._final_read_backoff.schedule_retry(time.monotonic())
            if not (configuration.is_final or configuration.errant_set <= state.exported_set):
                timeout = MISSING_DATA_POLL_INTERVAL
            await instance.wait_for_wakeup(timeout)
        elif instance.state_file.current.fingerprint or instance.retained_directory.is_recorded:
            await self._clear_fingerprint()
        elif not instance.state_file.current.provisioning.has_had_data:
            await provision_instance(instance)
        elif not instance.has_data_files():
            await self._report_missing_data()
        elif instance.clone_defect:
            await instance.stop_process()
            instance.publish_observation(InstanceState.WIPED, error=instance.clone_defect)
            await instance.wait_for_wakeup(None)
        elif instance.is_restart_ordered():
            await self._end_restarted_process()
        elif instance.engine.has_stop_request():
            instance.add_notice("stop_requested", "restarting the process, which got SIGTERM or SHUTDOWN")
            await self._end_restarted_process()
        elif instance.has_unknown_process():
            await self._check_unknown_process()
        elif instance.has_process():
            await self._monitor_process()
        elif instance.may_have_lost_writes():
            error = "it was catching up without fsyncs, and its host may have lost power"
            instance.publish_observation(InstanceState.WIPED, error=error)
            await instance.wait_for_wakeup(MISSING_DATA_POLL_INTERVAL)
        else:
            await self._start_process()

    async def _report_missing_data(self) -> None:
        """`WIPED` discards the copy for good, and a volume can fail or return at any time."""
        instance, context = self._instance, self._instance.engine.context
        instance.position_file.interrupt_continuity()
        await instance.stop_process()
        was_unmounted = may_be_unmounted(context)
        if instance.has_data_files():
            return
        error = find_volume_error(context) or f"data_directory={context.data_directory} has no data"
        state = InstanceState.DOWN if was_unmounted or may_be_unmounted(context) else InstanceState.WIPED
        if instance.engine.has_data_files() and (marker_path := instance.retained_directory.marker_path):
            state = InstanceState.DOWN
            error = (
                f"another server may use the data directory; if it is the instance's, create {marker_path}"
            )
        instance.publish_observation(state, error=error)
        await instance.wait_for_wakeup(MISSING_DATA_POLL_INTERVAL)

    async def _check_unknown_process(self) -> None:
        """Rules 3 and 14 for a start that the agent has not prepared."""
        instance, state = self._instance, self._instance.state_file.current
        if state.guarantee:
            instance.record_exposure("the process was restarted without the agent")
        await asyncio.to_thread(instance.engine.record_external_start)
        # Its recovery has committed the tail.
        instance.state_file.interrupt_semi_sync_period()
        if instance.may_have_lost_writes():
            await instance.stop_process()
        elif not instance.configuration.instance_id and instance.engine.context.keyring_path.parent.exists():
            # The former service of an imported server starts it with the keyring of the installation.
            from ackctl.engines.mysql.encryption.monitor import save_server_keys

            # That start has created a key for the binary log. The process stays fenced after a failure.
            async with asyncio.timeout(OPERATION_TIMEOUT):
                await save_server_keys(instance.engine.context)
            instance.add_notice("restart", "restarting a process that may share its keyring file")
            await instance.stop_process()
        elif instance.engine.may_reuse_uuid(state.incarnation or instance.configuration.incarnation):
            instance.add_notice("restart", "restarting a process that may have the UUID of an earlier run")
            await instance.stop_process()
        else:
            instance.record_process()

    async def _start_process(self) -> None:
        instance = self._instance
        instance.detect_unordered_shutdown()
        await instance.engine.examine_exit(instance.add_notice)
        if incarnation := instance.state_file.current.incarnation:
            instance.position_file.expire_continuity()
            instance.add_notice("restart", f"incarnation {incarnation} exited; restarting it fenced")
            instance.state_file.update(incarnation=None, guarantee=None)
        if await self._wait_for_tail_order():
            return
        # A new copy stays in the state `provisioning` until its first process starts.
        if instance.observation is None or instance.observation.state is not InstanceState.PROVISIONING:
            instance.publish_observation(InstanceState.DOWN, error=instance.start_tracker.exit_error)
        if (delay := self._restart_backoff.retry_at - time.monotonic()) > 0:
            await instance.wait_for_wakeup(delay)
            return
        self._restart_backoff.schedule_retry(time.monotonic())
        await instance.engine.disconnect()
        await cut_tail(instance)
        self._deferral_deadline = None
        await instance.prepare_engine()
        await fetch_donor_keys(instance)
        # A preparatory run receives nothing, and the relay log was verified before it.
        if not instance.engine.has_finished_preparatory_run():
            await verify_log_before_start(instance)
        try:
            await instance.engine.start()
        except OPERATION_ERRORS as error:
            # The cause stays visible between two attempts.
            instance.start_tracker.exit_error = describe_error(error)
            raise
        instance.publish_observation(InstanceState.DOWN, error=instance.start_tracker.exit_error)
        await self._monitor_process()

    async def _wait_for_tail_order(self) -> bool:
        """Return False at once if the process may start."""
        instance, now = self._instance, time.monotonic()
        if not is_recovery_deferred(instance):
            return False
        if self._deferral_deadline is None or instance.host.is_controller_connected():
            self._deferral_deadline = now + TIMEOUTS.recovery_deferral
        if now >= self._deferral_deadline:
            cause = f"no controller has connected for {TIMEOUTS.recovery_deferral:g}s"
            instance.add_notice("tail_not_cut", f"recovers with its unacknowledged transactions: {cause}")
            instance.state_file.interrupt_semi_sync_period()
            return False
        final_log_set = await read_final_log_set(instance)
        instance.publish_observation(
            InstanceState.DOWN, is_recovery_deferred=True, final_log_set=final_log_set
        )
        await instance.wait_for_wakeup(CONTROLLER_POLL_INTERVAL)
        return True

    async def _monitor_process(self) -> None:
        instance, started_at = self._instance, time.monotonic()
        instance.record_process()
        clear_final_position(instance)
        tasks = [
            asyncio.create_task(IncarnationMonitor(instance).run()),
            asyncio.create_task(instance.engine.wait_for_exit()),
            asyncio.create_task(instance.engine.watch_guard(instance.add_notice)),
            asyncio.create_task(instance.log_directories.renew_stamps_forever()),
        ]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                task.result()
        if cause := instance.engine.pop_kill_cause():
            instance.add_notice("server_killed", f"the agent killed the process, because {cause}")
        if time.monotonic() - started_at >= STABLE_UPTIME:
            self._restart_backoff.reset()
        if not instance.has_process():
            has_answered = instance.state_file.current.incarnation is not None
            if not (has_answered or instance.engine.has_finished_preparatory_run()):
                instance.start_tracker.record_startup_exit(instance.engine.read_last_error())
            if instance.has_data_files():
                instance.publish_observation(InstanceState.DOWN, error=instance.start_tracker.exit_error)
                await instance.log_directories.renew_stamps()

    async def _retire_instance(self, configuration: Configuration) -> None:
        instance = self._instance
        if not instance.state_file.current.port:
            # The tombstone of an earlier release can still link to a directory, and owns no process there.
            await asyncio.to_thread(instance.retained_directory.record_files)
        is_read = await read_final_status(instance)
        can_fingerprint = configuration.lifecycle is Lifecycle.STOPPED and instance.has_process()
        applied_set = instance.observation.applied_set if instance.observation else EMPTY_GTID_SET
        may_be_revived = configuration.disposition and not configuration.is_final
        # The decision about a tail assumes that the waiting commits are only prepared.
        if may_be_revived and not (configuration.tail_order or configuration.is_deposed):
            await self._demote_primary()
        if (can_fingerprint and configuration.is_reusable) or may_be_revived:
            await self._shut_down_process(
                lambda: not (instance.configuration.is_supervised or instance.configuration.is_final)
            )
        await instance.stop_process()
        await asyncio.to_thread(instance.retained_directory.record_files)
        if configuration.lifecycle is Lifecycle.STOPPED and instance.engine.has_data_files():
            await examine_tail(instance)
        await export_errant_transactions(instance, configuration)
        log_directories = load_layout(instance.engine.context.runtime_directory).owned_directories
        if (
            can_fingerprint
            and instance.engine.has_data_files()
            and not instance.state_file.current.fingerprint
        ):
            directory = instance.engine.context.data_directory
            await instance.state_file.save(
                fingerprint=await asyncio.to_thread(
                    create_fingerprint, directory, applied_set, *log_directories
                )
            )
        state, held_set = InstanceState.STOPPED, instance.last_held_set
        if configuration.lifecycle is Lifecycle.DELETED:
            if instance.engine.context.data_directory.is_symlink() or log_directories:
                # The paced deletion of files outside the state directory can take an hour.
                instance.publish_observation(state)
            state, held_set = InstanceState.DELETED, EMPTY_GTID_SET
            await instance.delete_files()
            tombstone = replace(
                instance.state_file.current.configuration, cluster_secret="", account_secrets=UNSET
            )
            await instance.state_file.save(configuration=tombstone, port=0, fingerprint=None)
        else:
            await instance.state_file.reserve_space()
        restore_archive_status(instance)
        fingerprint, violation = (
            instance.state_file.current.fingerprint,
            await self._find_fingerprint_mismatch(),
        )
        instance.publish_observation(
            state,
            is_urgent=bool(instance.archive_status),
            confirmed_version=configuration.version,
            held_set=held_set,
            applied_set=fingerprint.applied_set if fingerprint else EMPTY_GTID_SET,
            has_fingerprint=fingerprint is not None and violation is None,
            is_unread=not is_read,
            error=violation,
        )

    async def _demote_primary(self) -> None:
        """Permit a clean shutdown, without which no other MySQL series starts. A failure ends the process."""
        instance = self._instance
        if not (instance.state_file.current.semi_sync_period and instance.has_process()):
            return
        try:
            # No task enforces the lease any more.
            async with asyncio.timeout(UNRESPONSIVE_TIMEOUT):
                status = await close_gate(instance)
            track_commits(instance, status)
            async with asyncio.timeout(OPERATION_TIMEOUT):
                await record_final_position(instance, status)
            # No report has this status, so `read_final_status` must read the copy if it is deposed later.
            instance.state_file.interrupt_semi_sync_period()
            async with asyncio.timeout(OPERATION_TIMEOUT):
                await apply_role(instance, FENCED_ROLE, status)
        except OPERATION_ERRORS as error:
            instance.log.warning("primary_not_demoted", error=describe_error(error))
            await instance.stop_process()

    async def _end_restarted_process(self) -> None:
        instance = self._instance
        await self._shut_down_process(lambda: not instance.configuration.is_final)
        await instance.stop_process()
        self._restart_backoff.reset()

    async def _prepare_shutdown(self) -> None:
        instance, is_replica = self._instance, False
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT):
                await instance.engine.disconnect()
                await instance.engine.connect()
                if is_replica := (await instance.engine.read_status()).ack_count is None:
                    await instance.engine.prepare_shutdown()
                else:
                    # The state file is older than the promotion of this process.
                    await instance.engine.stop()
        except OPERATION_ERRORS as error:
            instance.log.warning("shutdown_not_prepared", error=describe_error(error))
            if isinstance(error, TimeoutError) and not is_replica:
                # An account statement that waits for acks blocks every login.
                await instance.engine.stop()

    async def _shut_down_process(self, is_needed: Callable[[], bool]) -> None:
        """Return when the process has exited, or its shutdown has stalled or lost its purpose."""
        instance = self._instance
        # A shutdown commits the transactions that wait for acks, and reports success for them.
        state = instance.state_file.current
        if state.guarantee or state.semi_sync_period or not instance.has_process():
            return
        if not (instance.observation and instance.observation.state is InstanceState.UNRESPONSIVE):
            await self._prepare_shutdown()
        await instance.engine.disconnect()
        if not instance.has_process() or not instance.engine.begin_shutdown():
            return
        deadline = time.monotonic() + SHUTDOWN_START_TIMEOUT
        while instance.has_process() and is_needed():
            instance.publish_observation(InstanceState.DOWN)
            activity = instance.observation and instance.observation.activities.get(ActivityKind.START)
            if time.monotonic() > deadline and not (activity and activity.state is ActivityState.PROGRESSING):
                return
            await asyncio.sleep(SHUTDOWN_POLL_INTERVAL)

    async def _find_fingerprint_mismatch(self) -> str | None:
        if await asyncio.to_thread(self._instance.retained_directory.has_changed_database):
            return "another server has used the data directory since the instance was stopped"
        fingerprint, directory = (
            self._instance.state_file.current.fingerprint,
            self._instance.engine.context.data_directory,
        )
        log_directories = load_layout(self._instance.engine.context.runtime_directory).owned_directories
        return (
            await asyncio.to_thread(find_fingerprint_mismatch, directory, fingerprint, *log_directories)
            if fingerprint
            else None
        )

    async def _clear_fingerprint(self) -> None:
        """Rule 10a: no process starts on retained files that have changed."""
        instance = self._instance
        if may_be_unmounted(instance.engine.context) and not instance.has_data_files():
            await self._report_missing_data()
        elif violation := await self._find_fingerprint_mismatch():
            await instance.stop_process()
            instance.publish_observation(InstanceState.WIPED, error=violation)
            await instance.wait_for_wakeup(None)
        else:
            await asyncio.to_thread(instance.retained_directory.reclaim_directory)
            if instance.state_file.current.fingerprint:
                instance.advance_provisioning(ProvisioningEvent.COPY_REUSED)
            await instance.state_file.save(fingerprint=None)
            self._restart_backoff.reset()
