"""The control loop of one cluster: observe, plan, store, send."""

import asyncio
import math
import random
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import msgspec
import structlog
from msgspec.structs import replace

from ackctl.api.reports import ResizeReport
from ackctl.api.types import ClusterStatus
from ackctl.controller.agents.cluster_link import RESEND_INTERVAL, ClusterLink
from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.capacity.resources import FleetResources, RecordingResources
from ackctl.controller.clock import RunningClock
from ackctl.controller.http.status import (
    Assessment,
    assess_progress,
    assess_unobserved,
    create_cluster_status,
)
from ackctl.controller.monitoring.history import LatencyHistory
from ackctl.controller.monitoring.progress import CloneStallTracker, PhaseTracker
from ackctl.controller.monitoring.reports import ResizeReporter, count_discards, describe_report
from ackctl.controller.notifier import Notifier
from ackctl.controller.reconcile.deferral import CommitDeferral
from ackctl.controller.reconcile.report_filter import is_steady
from ackctl.controller.reconcile.scheduler import PassScheduler
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredCluster
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner import Progress, advance_record
from ackctl.protocol.planner.acks import find_raise_withdrawal
from ackctl.protocol.reasons import AgentOutdated, AwaitingHosts, Blocked
from ackctl.protocol.record import Recovering
from ackctl.protocol.recovery.modes import proves_record_outdated
from ackctl.protocol.safety.guard.recovery import Suspension
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.steps import CompleteResize, Step
from ackctl.protocol.view import ClusterView
from ackctl.store.interface import StoreError

MAX_CONCURRENT_PASSES = 24
RESERVED_URGENT_PASSES = 200
MAX_IDLE_INTERVAL = 10.0
RETRY_INTERVAL = 0.25
CONFLICT_RETRY_INTERVAL = 0.02

logger = structlog.get_logger()


@dataclass(frozen=True)
class ReconcilerContext:
    controller_name: str
    cache: StoreCache
    resources: FleetResources
    streams: Mapping[str, HostStream]
    clock: RunningClock
    has_pending_host: Callable[[], bool]
    histories: dict[str, LatencyHistory] = field(default_factory=dict)
    """By cluster, including those that have moved to another controller."""
    state_changes: Notifier = field(default_factory=Notifier)
    scheduler: PassScheduler = field(
        default_factory=lambda: PassScheduler(MAX_CONCURRENT_PASSES, RESERVED_URGENT_PASSES)
    )


class Reconciler:
    def __init__(self, name: str, context: ReconcilerContext) -> None:
        self.name = name
        self.link = ClusterLink(name, context.streams)
        self.awaits_host = False
        self._context = context
        self._history = context.histories.setdefault(name, LatencyHistory())
        self._stall_tracker = CloneStallTracker()
        self._phase_tracker = PhaseTracker()
        self._reporter = ResizeReporter(context.resources)
        self._is_woken = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = 0.0
        self._assessment: Assessment | None = None
        """The result of the last pass. None once its inputs have changed."""
        self._failure: str | None = None
        self._committed_at = -math.inf
        self._deferral = CommitDeferral()
        self._is_expedited = False
        self._newer_observation: Observation | None = None
        """It is kept because its host can fail before the store answers."""
        self.steady_primary: Member | None = None
        """The primary, if the last pass found the cluster steady."""
        self.max_replica_lag = 0.0

    def schedule_pass(self, delay: float = 0.0) -> None:
        """Run a pass after at most `delay` seconds."""
        if delay <= 0:
            self._assessment = None
            if self._is_woken.is_set() and not self._is_expedited and self._is_urgent():
                self._is_expedited = True
                self._context.scheduler.prioritize_cluster(self.name)
            self._is_woken.set()
            return
        deadline = time.monotonic() + delay
        if self._timer is None or deadline < self._timer_deadline:
            self._cancel_timer()
            self._timer = asyncio.get_running_loop().call_later(delay, self._is_woken.set)
            self._timer_deadline = deadline

    async def run_passes(self) -> None:
        try:
            while True:
                self._is_expedited = self._is_urgent()
                scheduler = self._context.scheduler
                async with scheduler.acquire_permit(
                    self.name, self._committed_at, is_urgent=self._is_expedited
                ):
                    self._is_woken.clear()
                    self._cancel_timer()
                    await self._run_guarded_pass()
                self.schedule_pass(MAX_IDLE_INTERVAL * random.uniform(0.5, 1))
                await self._is_woken.wait()
        finally:
            self._cancel_timer()

    def get_observations(self) -> dict[str, Observation]:
        return self.link.get_observations(self._get_cluster().record)

    def has_complete_observations(self) -> bool:
        """Whether a missing observation means that its host is unreachable, and the others are current."""
        link = self.link
        return not (self._context.clock.is_stalled or link.get_pending_hosts() or link.get_outdated_hosts())

    def assess_cluster(self) -> Assessment:
        """Return the state for the cached record and the current observations."""
        record = self._get_cluster().record
        if self._context.clock.is_stalled:
            return assess_unobserved(record, f"{self._context.controller_name} was paused or starved")
        if outdated_hosts := self.link.get_outdated_hosts():
            reason = AgentOutdated(tuple(sorted(outdated_hosts)))
            return Assessment("blocked", reason.describe(), reason.code, reason.next_action)
        if pending_hosts := self.link.get_pending_hosts():
            return assess_unobserved(record, f"waiting for a report from {', '.join(sorted(pending_hosts))}")
        if self._failure:
            next_action = "read the controller's log; the cluster keeps its stored configuration"
            return Assessment("blocked", self._failure, "planner_failed", next_action)
        if self._assessment is None:
            observations = self.get_observations()
            if record.is_managed and self._find_newer_observation(observations):
                return assess_unobserved(record, "reading a newer record from the store")
            try:
                progress = advance_record(
                    record, observations, time.time(), self._context.resources, self._deferral.slow_commits
                )
            except Exception as error:  # The pending pass logs it.
                return assess_unobserved(record, f"planning failed: {error}")
            self._assessment = assess_progress(record, observations, progress)
        if self._assessment.state == "ready" and (overdue_hosts := self.link.get_overdue_hosts()):
            return assess_unobserved(record, f"waiting for a report from {', '.join(sorted(overdue_hosts))}")
        return self._assessment

    def get_status(self) -> ClusterStatus:
        context = self._context
        return create_cluster_status(
            self._get_cluster(),
            self.get_observations(),
            self.assess_cluster(),
            context.resources,
            context.controller_name,
            self._stall_tracker.get_stall_durations(time.time()),
            self._phase_tracker.starts,
        )

    def _get_cluster(self) -> StoredCluster:
        return self._context.cache.clusters.values[self.name]

    def _is_urgent(self) -> bool:
        """Whether clients may be unable to write."""
        record = self._get_cluster().record
        if record.primary is None or not record.established_ack_count:
            return False
        primary = self.link.get_observations(record).get(record.primary.instance)
        return bool(record.failover or record.switchover or primary is None or not primary.is_gate_open)

    def _may_outdated_primary_serve(self) -> bool:
        """A pass would start the timeout that must cover the restart of the primary's agent."""
        record, observations = self._get_cluster().record, self.get_observations().values()
        primary = record.primary_instance
        return (
            primary is not None
            and primary.placement.host in self.link.get_outdated_hosts()
            and not (record.failover or record.switchover)
            and (not observations or any(item.is_source_connected for item in observations))
        )

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None

    async def _run_guarded_pass(self) -> None:
        """A defect that one cluster's state triggers must not stop the other clusters."""
        try:
            await self._run_pass()
            self._failure = None
        except StoreError as error:
            logger.debug("store request failed", cluster=self.name, error=str(error))
            self.schedule_pass(RETRY_INTERVAL * random.uniform(1, 2))
        except Exception as error:
            failure = f"planning failed: {type(error).__name__}: {error}"
            if failure != self._failure:
                logger.exception("planning failed", cluster=self.name)
            self._failure = failure
            self.schedule_pass(RETRY_INTERVAL)
        self._context.state_changes.notify_all()

    async def _run_pass(self) -> None:
        context, cluster = self._context, self._get_cluster()
        record = cluster.record
        self.link.update_subscriptions(record)
        if context.clock.is_stalled:
            return self.schedule_pass(RETRY_INTERVAL)
        observations, now = self.link.get_observations(record), time.time()
        view = ClusterView(record, observations, now)
        withdrawal = find_raise_withdrawal(view) if record.is_managed else None
        if record.is_managed:
            self._newer_observation = self._find_newer_observation(observations)
            if self._newer_observation:
                return await self._suspend_cluster(cluster, self._newer_observation.instance)
            if withdrawal is None:
                self._send_orders(view)
            if self.link.send_summaries(record, cluster.summary_version, observations):
                self.schedule_pass(RESEND_INTERVAL)
        if self.link.get_pending_hosts():
            return None
        if self.link.get_outdated_hosts() and (not self._is_urgent() or self._may_outdated_primary_serve()):
            # The instances of an outdated agent are unobserved, and the planner would rebuild them.
            return self.schedule_pass(RESEND_INTERVAL)

        self._history.add_view(view)
        self._stall_tracker.add_view(view)
        self._phase_tracker.add_view(view)
        if self.link.send_log_policies(view):
            self.schedule_pass(RESEND_INTERVAL)
        resources = RecordingResources(context.resources, now)
        progress = advance_record(record, observations, now, resources, self._deferral.slow_commits)
        if withdrawal and withdrawal not in progress.steps:
            self._send_orders(view)
        context.resources.donor_options[self.name] = resources.donor_options
        self.awaits_host = resources.was_host_refused or isinstance(progress.outcome.reason, AwaitingHosts)
        self.steady_primary, self.max_replica_lag = None, record.spec.max_replica_lag
        if resources.has_requested_host and context.has_pending_host():
            # A host of unknown reachability would either get an instance or distort the zone spread.
            return self.schedule_pass(RETRY_INTERVAL)
        if (until := progress.outcome.until) is not None:
            self.schedule_pass(max(until - now, 0.001))
        updated_cluster = replace(
            cluster,
            record=progress.record,
            queued_clones=resources.get_queued_clones(progress.record),
            blocked_code=progress.outcome.reason.code if isinstance(progress.outcome, Blocked) else None,
        )
        measurement, report = self._reporter.update_measurement(updated_cluster, view, progress), None
        if measurement and progress.record.completed_generation == progress.record.generation:
            report, measurement = self._reporter.create_report(measurement, progress.record, now), None
        discard_count = cluster.discard_count + count_discards(record, progress)
        updated_cluster = replace(
            updated_cluster, resize_measurement=measurement, discard_count=discard_count
        )
        if record.failover and progress.record.term != record.term:
            updated_cluster = replace(updated_cluster, failed_over_at=now)
        if updated_cluster == cluster:
            self._assessment = assess_progress(record, observations, progress)
            self.steady_primary = record.primary if is_steady(view, progress.outcome.reason) else None
            return None
        if self._is_urgent() and (delay := self._deferral.get_delay(progress.steps, view, time.monotonic())):
            return self.schedule_pass(delay)
        events, started_at = _create_events(cluster, updated_cluster, progress, report), time.monotonic()
        if await commit_cluster(
            context.cache,
            context.resources,
            updated_cluster,
            progress.transition,
            context.controller_name,
            events,
        ):
            self._committed_at = time.monotonic()
            self._deferral.record_commit(progress.steps, now, started_at, self._committed_at)
            for refusal in progress.refusals:
                logger.error(refusal.reason.describe(), cluster=self.name, exc_info=refusal.error)
            for event in events:
                logger.info(event.message, cluster=self.name, kind=event.kind)
        else:
            self.schedule_pass(CONFLICT_RETRY_INTERVAL * random.uniform(0.5, 1.5))
        return None

    def _send_orders(self, view: ClusterView) -> None:
        if self.link.send_orders(view.record, view.observations):
            self.schedule_pass(RESEND_INTERVAL)

    async def _suspend_cluster(self, cluster: StoredCluster, instance: str) -> None:
        """If only the cache is outdated, the compare-and-swap fails and refreshes it."""
        context, mode = self._context, Recovering(needs_fleet_file=True)
        message = f"the agent of {instance} knows a change or a recovery that the record lacks"
        await commit_cluster(
            context.cache,
            context.resources,
            replace(cluster, record=replace(cluster.record, mode=mode)),
            Suspension(),
            context.controller_name,
            [NewEvent("record_outdated", message, {"instance": instance})],
        )
        self.schedule_pass(CONFLICT_RETRY_INTERVAL)

    def _find_newer_observation(self, observations: Mapping[str, Observation]) -> Observation | None:
        """Return a report that is ahead of the cached record."""
        cluster = self._get_cluster()
        for item in filter(None, (self._newer_observation, *observations.values())):
            if proves_record_outdated(cluster.record, cluster.summary_version, item):
                return item
        return None


def _create_step_event(step: Step, report: ResizeReport | None) -> NewEvent:
    message, details = step.describe(), msgspec.to_builtins(step)
    if isinstance(step, CompleteResize) and step.generation > 1:
        if report and report.is_cancelled:
            message = f"the resize is cancelled, and {message}"
        message += f": {describe_report(report) if report else 'no report, as its start was not recorded'}"
        details["report"] = msgspec.to_builtins(report)
    return NewEvent(step.kind, message, details)


def _create_events(
    previous: StoredCluster, updated: StoredCluster, progress: Progress, report: ResizeReport | None
) -> list[NewEvent]:
    events = [_create_step_event(step, report) for step in progress.steps if step.is_reported]
    if updated.blocked_code and updated.blocked_code != previous.blocked_code:
        reason = progress.outcome.reason
        details = {"code": reason.code, "next_action": reason.next_action}
        events.append(NewEvent("blocked", reason.describe(), details))
    return events
