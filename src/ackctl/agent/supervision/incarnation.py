"""Configures and observes one run of a database process. One task does both, so reports are consistent."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from functools import partial
from typing import Any

from msgspec.structs import replace

from ackctl.agent.instance.activities import ActivityTracker, select_reported_activities
from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.instance.state_flusher import StateFlusher
from ackctl.agent.leases.exchange import LeaseGrantor
from ackctl.agent.primary.backup_wait import BackupWait
from ackctl.agent.primary.commit_meter import CommitMeter
from ackctl.agent.primary.flow_controller import FlowController
from ackctl.agent.primary.gate_closure import close_gate
from ackctl.agent.primary.no_op_writer import NoOpWriter
from ackctl.agent.primary.predecessor import PredecessorFence
from ackctl.agent.primary.write_gate import WriteGate
from ackctl.agent.provisioning.catch_up import CatchUpPacer
from ackctl.agent.provisioning.clone_gaps import check_completed_clone
from ackctl.agent.provisioning.provisioner import abort_abandoned_clones
from ackctl.agent.replica.backlog_meter import BacklogMeter
from ackctl.agent.replica.hold import end_hold
from ackctl.agent.replica.received_log import RelayLogRepair, track_received_log
from ackctl.agent.replica.receiver_progress import ReceiverProgress
from ackctl.agent.replica.replica_monitor import ReplicaMonitor
from ackctl.agent.replica.replication_repair import ReplicationRepair
from ackctl.agent.storage.log_readers import add_failover_marks
from ackctl.agent.storage.log_tail import (
    find_markers,
    needs_stop_for_demotion,
    track_commits,
)
from ackctl.agent.supervision.clients import (
    PREPARATION_POLL_INTERVAL,
    ClientMonitor,
    get_branch_warnings,
    record_replica_commits,
)
from ackctl.agent.supervision.disk_latency import DiskLatencyMonitor
from ackctl.agent.supervision.fallback import FallbackDrainTimer
from ackctl.agent.supervision.roles import (
    DemotionBlockedError,
    apply_role,
    begin_prepared_demotion,
    find_differences,
)
from ackctl.agent.supervision.unresponsive_timer import UNRESPONSIVE_TIMEOUT, UnresponsiveTimer
from ackctl.agent.supervision.warning_filter import WarningFilter
from ackctl.agent.timing import (
    MIN_POLL_INTERVAL,
    Backoff,
    RateMeter,
    align_poll_interval,
    get_wait_poll_interval,
)
from ackctl.engines.interface import ApplierMode, EngineError, get_wall_time
from ackctl.protocol.archive import advance_ack_evidence
from ackctl.protocol.configuration import (
    FENCED_ROLE,
    Configuration,
    Disposition,
    PreparationKind,
    PrimaryRole,
    ReplicaRole,
    Role,
    Version,
)
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.guarantee import find_guarantee_violation
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.timeouts import TIMEOUTS

BUSY_APPLY_RATE = 2.0
"""Above this many transactions per second, the instance has more than heartbeats to process."""
HANDOVER_DURATION = 0.1
"""A primary is read-only within this many seconds of the watch that accompanies that order."""
MAX_REUSED_STATUS_AGE = 0.025


class IncarnationMonitor:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._settings = instance.host.settings
        self._gate = WriteGate(instance)
        self._grantor = LeaseGrantor(instance.name, instance.wake_up)
        self._predecessor_fence = PredecessorFence(instance)
        self._catch_up_pacer = CatchUpPacer(instance)
        self._backup_wait = BackupWait(instance)
        self._status: EngineStatus | None = None
        self._applied_configuration: Configuration | None = None
        """The last one whose effective role was read back, unless a setting has drifted since."""
        self._role: Role = FENCED_ROLE
        self._role_changed_at = time.monotonic()
        self._error: str | None = None
        self._flusher = StateFlusher(instance)
        self._unresponsive_timer = UnresponsiveTimer(
            instance, lambda: (self._role, self._status, self._error)
        )
        self._drain_timer = FallbackDrainTimer(instance, self._is_drain_required)
        self._repair = ReplicationRepair(instance)
        self._relay_log_repair = RelayLogRepair(instance)
        self._receiver_progress = ReceiverProgress()
        self._activity_tracker = ActivityTracker()
        self._activities: dict[ActivityKind, Activity] = {}
        self._read_at = time.monotonic()
        """When the last status read began."""
        self._observed_seconds = 0.0
        """A clock that omits pauses of this host, during which no activity could progress."""
        self._apply_meter = RateMeter()
        self._backlog_meter = BacklogMeter()
        self._flow_controller = FlowController(instance)
        self._commit_meter: CommitMeter | None = None
        self._warning_filter = WarningFilter()
        self._disk_monitor = DiskLatencyMonitor(instance)
        self._replica_monitor = ReplicaMonitor(instance)
        self._clients = ClientMonitor(instance)
        self._refused_demotion: tuple[Configuration, str] | None = None
        """The configuration and its blocker. Each further attempt would stall the writes again."""
        self._no_op_writer = NoOpWriter(instance)
        self._safe_applied_set: GtidSet | None = None
        self._marker_set = EMPTY_GTID_SET

    async def run(self) -> None:
        """Return when the process must stop. The caller cancels this when the process exits."""
        instance = self._instance
        backoff = Backoff(0.01, 0.2)
        is_connected = False
        try:
            while (
                instance.configuration.is_supervised
                and not instance.needs_stop()
                and instance.has_data_files()
            ):
                try:
                    self._unresponsive_timer.start()
                    self._drain_timer.start()
                    async with asyncio.timeout(OPERATION_TIMEOUT):
                        if not is_connected:
                            await self._connect()
                            is_connected = True
                        with self._limit_unchecked_reads():
                            status = await self._reconcile()
                except OPERATION_ERRORS as error:
                    instance.detect_unordered_shutdown()
                    if is_connected:
                        await self._handle_failure(error)
                    else:
                        self._error = describe_error(error)
                    is_connected = False
                    timeout = backoff.schedule_retry(time.monotonic())
                    if self._status is None:
                        # Doubling delays would notice the end of a short start up to twice as late.
                        start_duration = time.monotonic() - self._role_changed_at
                        timeout = min(timeout, get_wait_poll_interval(start_duration))
                else:
                    backoff.reset()
                    timeout = align_poll_interval(self._get_poll_interval(status))
                self._flusher.start_flush()
                await instance.wait_for_wakeup(timeout)
        finally:
            self._drain_timer.cancel()
            self._unresponsive_timer.cancel()
            self._gate.stop_watchdog()
            self._gate.cancel_markers()
            instance.host.leases.remove_instance(self._grantor)
            self._predecessor_fence.update_predecessors(FENCED_ROLE, None)
            self._catch_up_pacer.close_proxy()
            self._no_op_writer.cancel_commits()
            self._disk_monitor.cancel_probes()
            self._flow_controller.cancel_change()

    @contextlib.contextmanager
    def _limit_unchecked_reads(self) -> Iterator[None]:
        """While an operation blocks, nothing checks the lag, the lease or whether the engine answers."""

        def fail_health_check() -> None:
            self._instance.is_serving_reads = False

        timer = asyncio.get_running_loop().call_later(TIMEOUTS.replication, fail_health_check)
        try:
            yield
        finally:
            timer.cancel()

    async def _connect(self) -> None:
        self._gate.cancel_markers()
        await self._instance.engine.disconnect()
        self._instance.declare_secrets()
        await self._instance.engine.connect()
        await self._instance.mark_directory()
        await check_completed_clone(self._instance)

    async def _handle_failure(self, error: Exception) -> None:
        """Report the failure with a fresh status if the engine still answers."""
        if (description := describe_error(error)) != self._error:
            self._instance.log.warning("engine_operation_failed", error=description)
        self._error = description
        try:
            async with asyncio.timeout(UNRESPONSIVE_TIMEOUT):
                status = await self._check_guarantee(await self._read_status())
                if isinstance(self._role, PrimaryRole):
                    status = await self._enforce_gate_policy(self._role, status, may_only_close=True)
        except OPERATION_ERRORS:
            return
        if find_differences(self._settings, self._role, status):
            self._withdraw_confirmation()
        self._publish_status(status)

    async def _read_status(self) -> EngineStatus:
        self._gate.collect_barrier()
        read_at = time.monotonic()
        status = self._repair.add_applier_error(await self._instance.engine.read_status())
        status = self._track_activities(status, read_at)
        self._unresponsive_timer.cancel()
        state_file = self._instance.state_file
        if status.skips_fsync:
            self._instance.verify_unsynced_writes()
        if status.incarnation != state_file.current.incarnation:
            if state_file.current.guarantee is not None:
                self._instance.record_exposure("the process was restarted without the agent")
            await end_hold(self._instance, "its process has restarted")
            self._withdraw_confirmation()
            self._gate.stop_watchdog()
            self._role = FENCED_ROLE
            state_file.update(incarnation=status.incarnation, released_at=None)
        track_commits(self._instance, status)
        record_replica_commits(self._instance, status)
        await track_received_log(self._instance, status)
        return self._repair.add_pause_error(self._role, status)

    def _track_activities(self, status: EngineStatus, read_at: float) -> EngineStatus:
        """Return `status`, in which a stalled log counts as failed."""
        self._observed_seconds += min(read_at - self._read_at, TIMEOUTS.idle_replica_poll_interval)
        self._read_at = read_at
        self._activities = self._activity_tracker.add_samples(status.activities, self._observed_seconds)
        status = self._receiver_progress.amend_status(
            status, self._activities.get(ActivityKind.RECEIVE), self._observed_seconds
        )
        is_log_stalled = self._activities.get(ActivityKind.LOG_WRITE) == Activity(ActivityState.STALLED)
        return replace(status, is_log_failed=True) if is_log_stalled else status

    async def _enforce_gate_policy(
        self, role: PrimaryRole, status: EngineStatus, *, may_only_close: bool = False
    ) -> EngineStatus:
        is_changed = await self._gate.enforce_policy(
            role, status, self._read_at, may_only_close=may_only_close
        )
        return await self._read_status() if is_changed else status

    async def _reconcile(self) -> EngineStatus:
        instance = self._instance
        configuration = instance.configuration
        if configuration is not self._applied_configuration:
            instance.engine.declare_settings(configuration.engine_settings)
            instance.declare_secrets()
        instance.engine.request_table_scan(configuration.table_scan_number or 0)
        if reused_status := self._get_reusable_status(configuration):
            self._unresponsive_timer.cancel()
        status = await self._check_guarantee(reused_status or await self._read_status())
        if self._relay_log_repair.is_needed(status):
            self._withdraw_confirmation()
            await self._relay_log_repair.discard_log(status)
            status = await self._read_status()
        if self._status and self._status.own_branch_count and not status.own_branch_count:
            self._withdraw_confirmation()
        if self._applied_configuration and (drift := find_differences(self._settings, self._role, status)):
            instance.add_notice("drift", f"restoring changed settings: {', '.join(drift)}")
            self._withdraw_confirmation()
        if await self._backup_wait.has_ended(status):
            self._withdraw_confirmation()
        if self._refused_demotion and (
            self._refused_demotion[0] is not configuration or not status.is_gate_open
        ):
            self._refused_demotion = None
        if configuration is not self._applied_configuration and self._refused_demotion is None:
            try:
                status = await self._apply_configuration(configuration, status)
            except DemotionBlockedError as error:
                self._refused_demotion = configuration, str(error)
                status = await self._check_guarantee(await self._read_status())
        if isinstance(self._role, PrimaryRole):
            status = await self._enforce_gate_policy(self._role, status)
            self._no_op_writer.start_missing_commits(self._role, status)
        else:
            if await self._repair.enforce_policy(self._role, status):
                status = await self._read_status()
            await self._relay_log_repair.track_losses(self._role, status)
            await self._replica_monitor.enforce_policy(
                self._role, status, is_source_leased=self._is_source_leased()
            )
        self._flow_controller.adjust_delay(self._role, status, self._read_at)
        self._drain_timer.cancel()
        if instance.engine.has_pending_passwords() and self._is_steady(configuration, status):
            await instance.engine.update_passwords()
            status = await self._read_status()
        await self._clients.enforce_policy(configuration.preparation, self._role, status)
        self._error = None
        self._publish_status(status)
        return status

    def _is_steady(self, configuration: Configuration, status: EngineStatus) -> bool:
        """Return whether optional work can delay neither a failover, nor a switchover, nor a repair."""
        if configuration is not self._applied_configuration or configuration.preparation:
            return False
        if isinstance(self._role, PrimaryRole):
            return status.is_gate_open and not status.is_read_only
        return self._role.source is not None

    def _get_reusable_status(self, configuration: Configuration) -> EngineStatus | None:
        """In a switchover, a replica leaves its source without a further read. Writes wait for that."""
        old_role, new_role = self._role, configuration.role
        if not (self._applied_configuration and isinstance(old_role, ReplicaRole) and old_role.serving):
            return None
        is_handover = isinstance(new_role, PrimaryRole) or (
            new_role.serving and new_role.source != old_role.source
        )
        is_recent = self._error is None and time.monotonic() - self._read_at < MAX_REUSED_STATUS_AGE
        is_new = configuration is not self._applied_configuration
        return self._status if is_new and is_handover and is_recent else None

    async def _check_guarantee(self, status: EngineStatus) -> EngineStatus:
        """Close the gate and record an exposure if a client may have had a success without its acks."""
        guarantee = self._instance.state_file.current.guarantee
        cause = find_guarantee_violation(guarantee, status) if guarantee else None
        is_role_applied = self._applied_configuration or self._refused_demotion
        if guarantee and is_role_applied and isinstance(self._role, PrimaryRole):
            admitted_replicas = status.allowed_replicas | status.connected_replicas
            if unknown_replicas := admitted_replicas - self._role.allowed_replicas:
                cause = cause or f"replicas {sorted(unknown_replicas)} were admitted without a configuration"
        if cause is None:
            self._safe_applied_set = status.applied_set
            return status
        self._withdraw_confirmation()
        safe_set = self._safe_applied_set or EMPTY_GTID_SET
        try:
            status = await close_gate(self._instance)
        finally:
            self._instance.record_exposure(cause, status.held_set - safe_set)
        return status

    async def _apply_configuration(self, configuration: Configuration, status: EngineStatus) -> EngineStatus:
        role = configuration.role if configuration.incarnation == status.incarnation else FENCED_ROLE
        is_demotion = not isinstance(role, PrimaryRole) and isinstance(self._role, PrimaryRole)
        if is_demotion:
            self._gate.cancel_markers()
            self._replica_monitor = ReplicaMonitor(self._instance)
        previous = self._applied_configuration
        self._withdraw_confirmation()
        if await needs_stop_for_demotion(self._instance, configuration.tail_order):
            await self._instance.engine.stop()
            raise EngineError("the process was stopped, so that its waiting commits stay uncommitted")
        await self._backup_wait.resolve_conflict(role, status)
        if self._backup_wait.is_active:
            role = replace(role, allowed_replicas=status.allowed_replicas)
        await abort_abandoned_clones(self._instance, configuration)
        if configuration.is_held and not status.is_applier_ordered:
            # A backup cannot stop batches.
            await self._instance.engine.set_applier_mode(ApplierMode.ORDERED)
            status = await self._read_status()
        if await add_failover_marks(self._instance, configuration.manifest, role, status):
            status = await self._read_status()
        role = await self._catch_up_pacer.route_role(role)
        if await begin_prepared_demotion(self._instance, role, status):
            status = await self._read_status()
        if (
            find_differences(self._settings, role, status)
            or self._repair.is_receiver_missing(role, status)
            or status is self._status  # A status that precedes the configuration cannot confirm it.
        ):
            await apply_role(self._instance, role, status)
            status = await self._read_status()
            if differences := find_differences(self._settings, role, status):
                raise EngineError(f"the engine did not apply the configuration: {', '.join(differences)}")
        is_writable = status.is_gate_open and not status.is_read_only
        if is_writable and previous and previous.disposition is not configuration.disposition:
            await self._instance.engine.prepare_for_reconnections()
        if configuration.disposition is Disposition.RELEASE and status.source_address:
            await self._instance.engine.store_source_password()
            status = await self._read_status()
        self._marker_set = await find_markers(self._instance, configuration.tail_order, self._marker_set)
        if is_demotion:
            self._gate.stop_watchdog()
            self._gate.cancel_markers()
            self._gate = WriteGate(self._instance)
        self._applied_configuration, self._role = configuration, role
        # A new process has no applier that a backup could stop before it gets its source.
        has_applier = status.is_applier_running or status.source_address is not None
        is_held = configuration.is_held and self._instance.state_file.current.configuration.is_held
        self._instance.is_hold_confirmed |= is_held and has_applier
        self._predecessor_fence.update_predecessors(role, configuration.manifest)
        self._role_changed_at = time.monotonic()
        self._repair.backoff.reset()
        return status

    def _is_source_leased(self) -> bool:
        host, cluster = self._instance.host, self._instance.cluster
        return self._grantor.is_source_leased(time.monotonic(), partial(host.probe_controllers, cluster))

    def _is_drain_required(self) -> bool:
        """Return whether a replica must be drained whatever its status is."""
        role = self._instance.state_file.current.configuration.role
        is_ordered = isinstance(role, ReplicaRole) and (
            not role.serving or self._replica_monitor.is_drained_for_lag(role)
        )
        return is_ordered or not self._is_source_leased()

    def _withdraw_confirmation(self) -> None:
        self._applied_configuration = None
        self._gate.invalidate_barrier()

    def _awaits_log_scan(self, status: EngineStatus) -> bool:
        """Rules 9 and 11 take the sets of a fenced replica and of a read-only primary with their suspects."""
        return status.has_unexamined_log and (
            isinstance(self._role, PrimaryRole) or self._role == FENCED_ROLE
        )

    def _get_confirmed_version(self, status: EngineStatus) -> Version | None:
        is_deferred = self._backup_wait.is_active or self._awaits_log_scan(status)
        configuration = None if is_deferred else self._applied_configuration
        if configuration and configuration.incarnation in (None, status.incarnation):
            return configuration.version
        return None

    def _publish_status(self, status: EngineStatus) -> None:
        instance, now = self._instance, time.monotonic()
        self._status = status
        has_backlog = status.held_set != status.applied_set
        self._apply_meter.add_sample(now, len(status.applied_set))
        self._grantor.add_status(self._role, status, now)
        lag = self._replica_monitor.get_lag(status)
        self._grantor.backlog = self._backlog_meter.measure_backlog(status, lag, now)
        instance.host.leases.add_grantor(self._grantor)
        self._disk_monitor.add_status(
            status,
            self._read_at,
            is_primary=isinstance(self._role, PrimaryRole),
            is_source_suspect=self._grantor.grant.source is not None and self._grantor.is_source_suspect,
        )
        instance.host.leases.set_disk_suspect(instance.name, self._disk_monitor.is_suspect)
        continuity = instance.position_file.current.continuity
        is_urgent = instance.watches.advance_watches(status.held_set, status.applied_set)
        role_fields: dict[str, Any]
        if isinstance(self._role, PrimaryRole):
            instance.pacing.ack_waits.add_status(status, now)
            if configuration := self._applied_configuration:
                instance.ack_evidence = advance_ack_evidence(
                    instance.ack_evidence,
                    instance.state_file.current.guarantee,
                    status,
                    get_wall_time() - (now - self._read_at),
                    configuration.version,
                )
            self._commit_meter = self._commit_meter or CommitMeter()
            role_fields = {
                "ack_count": status.ack_count,
                "barrier_set": self._gate.barrier_set,
                "connected_replicas": status.connected_replicas,
                "connected_acker_count": status.connected_acker_count,
                "late_replicas": self._gate.late_replicas,
                "is_allow_list_deferred": self._backup_wait.is_active,
                "is_gate_open": status.is_gate_open and not status.is_read_only,
                "commit_latency": instance.pacing.ack_waits.get_recent_latency(),
                "commit_statistics": self._commit_meter.sample_status(status, now),
                "commit_delay": round(self._flow_controller.delay, 4),
            }
        else:
            self._commit_meter = None
            activity = self._activities.get(ActivityKind.APPLY)
            failed_states = (ActivityState.STALLED, ActivityState.FAILED)
            is_applier_stalled = activity is not None and activity.state in failed_states
            is_applier_stopped = not status.is_applier_running and (has_backlog or bool(self._role.source))
            role_fields = {
                "is_source_connected": status.is_source_connected,
                "is_applier_failed": (is_applier_stalled or is_applier_stopped)
                and not self._repair.is_held(self._role),
                "is_relay_log_damaged": status.is_relay_log_damaged,
                "refuses_readers": self._replica_monitor.refuses_readers,
                "own_branch_count": status.own_branch_count,
                "lag_seconds": lag,
                "backlog": self._grantor.backlog,
            }
            # A promotion waits for the moment at which a fenced replica has applied its backlog.
            is_urgent |= (self._role.source is None or self._expects_promotion(now)) and not has_backlog
        for warning in self._warning_filter.select_new_warnings(status.warnings, now):
            instance.add_notice(warning.kind, warning.message)
        instance.last_held_set = status.held_set
        instance.write_refusal = self._gate.describe_refusal(self._role, status, now)
        instance.admissions.set_replicas(status.allowed_replicas)
        instance.is_serving_reads = (
            isinstance(self._role, ReplicaRole)
            and self._role.serving
            and status.is_gate_open
            and not self._replica_monitor.is_drained_for_lag(self._role)
            and not self._replica_monitor.refuses_readers
            and self._is_source_leased()
        )
        preparation_error = self._clients.get_preparation_error(self._error)
        instance.publish_observation(
            InstanceState.RUNNING,
            is_urgent=is_urgent,
            confirmed_version=self._get_confirmed_version(status),
            incarnation=status.incarnation,
            engine_version=status.engine_version,
            continued_incarnations=continuity.predecessors if continuity else (),
            is_source_agent_lost=self._grantor.grant.is_source_agent_lost(now),
            is_lease_granted=self._role == FENCED_ROLE and now < self._grantor.grant.expires_at,
            preparation_blocker=self._refused_demotion[1]
            if self._refused_demotion
            else self._clients.blocker or preparation_error,
            preparation_error=preparation_error,
            settings=status.settings,
            lacks_shutdown_guard=status.lacks_shutdown_guard,
            lacks_syscall_guard=status.lacks_syscall_guard,
            has_pending_passwords=instance.engine.has_pending_passwords(),
            clone_precondition_error=status.omitted_data_error
            or instance.engine.get_clone_precondition_error(),
            nondeterministic_tables=status.nondeterministic_tables,
            table_scan_number=status.table_scan_number,
            table_scan_error=status.table_scan_error,
            may_omit_data=status.omitted_data_error is not None,
            warnings=(
                *(item.message for item in status.warnings),
                *self._backup_wait.get_warnings(),
                *self._flow_controller.get_warnings(),
                *get_branch_warnings(status),
            ),
            held_set=status.held_set,
            applied_set=status.applied_set,
            purged_set=status.purged_set,
            failover_marks=status.failover_marks or EMPTY_GTID_SET,
            no_op_set=status.no_op_set | self._marker_set,
            data_size=status.data_size,
            recovery_size=status.recovery_size,
            redo_rate=status.redo_rate,
            page_write_rate=status.page_write_rate,
            cached_size=status.cached_size,
            dirty_size=status.dirty_size,
            error=self._flusher.error or self._error or self._gate.error or status.replication_error,
            activities=select_reported_activities(self._activities),
            is_log_failed=status.is_log_failed,
            is_disk_slow=self._disk_monitor.is_slow(now),
            is_disk_fast=self._disk_monitor.is_fast(now),
            apply_rate=round(self._apply_meter.rate, 1),
            **role_fields,
        )

    def _expects_promotion(self, now: float) -> bool:
        """A switchover's target reports the last transaction before the controller knows which it is."""
        configuration = self._instance.state_file.current.configuration
        return (
            configuration.preparation is not None
            and configuration.preparation.kind is PreparationKind.PROMOTION
            and isinstance(configuration.role, ReplicaRole)
            and now - self._instance.watches.added_at < HANDOVER_DURATION
        )

    def _get_poll_interval(self, status: EngineStatus) -> float:
        role, now = self._role, time.monotonic()
        is_busy = self._apply_meter.rate > BUSY_APPLY_RATE
        if isinstance(role, PrimaryRole):
            is_short_of_ackers = status.is_gate_open and status.connected_acker_count < role.ack_count
            is_busy |= status.has_waiting_commits or is_short_of_ackers
            interval = TIMEOUTS.busy_primary_poll_interval if is_busy else TIMEOUTS.idle_primary_poll_interval
            interval = self._gate.limit_poll_interval(interval, now)
            is_pending = (
                status.connected_replicas != role.allowed_replicas
                or status.connected_acker_count < role.ack_count
                or self._awaits_log_scan(status)
            )
        else:
            interval = TIMEOUTS.busy_replica_poll_interval if is_busy else TIMEOUTS.idle_replica_poll_interval
            if (observation := self._instance.observation) and observation.is_lease_granted:
                interval = min(interval, self._grantor.grant.expires_at - now)
            is_pending = (
                not status.is_source_connected if role.source else status.held_set != status.applied_set
            )
        interval = min(interval, self._activity_tracker.get_time_to_stall(self._observed_seconds))
        if is_pending:
            interval = min(interval, get_wait_poll_interval(now - self._role_changed_at))
        if self._expects_promotion(now):
            interval = MIN_POLL_INTERVAL
        if self._clients.blocker:
            interval = min(interval, PREPARATION_POLL_INTERVAL)
        if watches := self._instance.watches:
            interval = min(interval, get_wait_poll_interval(now - watches.added_at))
        return interval
