"""The dry run of one cluster, and the plan that it yields."""

from collections.abc import Iterator, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.api.types import ClusterPlan, PlannedStep
from ackctl.config.units import format_duration, format_rate
from ackctl.controller.capacity.resources import FleetResources, RecordingResources
from ackctl.controller.capacity.retained import create_retained_statuses
from ackctl.controller.monitoring.comparisons import estimate_comparison
from ackctl.controller.preview.agents import ModeledAgents
from ackctl.controller.preview.convergence import find_divergence
from ackctl.controller.preview.log_history import describe_lost_history
from ackctl.protocol import steps
from ackctl.protocol.durations import PageCopy
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner import advance_record
from ackctl.protocol.reasons import Converged, Paused, Reason
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.reuse import assess_data
from ackctl.protocol.safety.guard import UnsafeTransitionError
from ackctl.protocol.steps.verification import CompareRows, ConfirmRows, FinishVerification
from ackctl.protocol.view import ClusterView
from ackctl.protocol.zone_loss import list_critical_zones

ROUND_TRIP_SECONDS = 0.03
"""From one store transaction to the reports that confirm its configurations."""
MAX_STEP_COUNT = 2000
MIN_WARNED_CLONE_DURATION = 60.0
"""Seconds. An error in a shorter estimate does not need a warning."""
_OMITTED_STEPS = (
    steps.FinishProvisioning,
    steps.MarkCaughtUp,
    steps.MarkDurable,
    ConfirmRows,
    FinishVerification,
)
"""These record progress and change nothing."""


class ClusterRun:
    def __init__(
        self,
        record: ClusterRecord,
        observations: Mapping[str, Observation],
        resources: FleetResources,
        now: float,
    ) -> None:
        self.step_count = 0
        # A periodic verification delays no change, and would keep a plan from ever being empty.
        self._record = self._initial_record = replace(
            record, spec=replace(record.spec, verify_interval=UNSET)
        )
        self._awaits_verification = record.verification is not None and not record.verification.is_started
        self._view = ClusterView(record, observations, now)
        self._retained_copies = create_retained_statuses(self._view, resources)
        self._agents = ModeledAgents(record, observations, resources)
        self._divergence = find_divergence(ClusterView(record, observations, now))
        self._started_at = self._last_step_at = now
        self._reported_steps: list[steps.Step] = []
        self._min_ack_count = record.durability.min_ack_count
        self._reason: Reason | None = None
        self._error: str | None = None
        self._warnings: dict[str, None] = {}
        self._critical_zones = list_critical_zones(self._view)
        self._survives_initially = self._critical_zones == []
        self._has_critical_step = False

    @property
    def is_complete(self) -> bool:
        verification = self._record.verification
        is_verifying = self._awaits_verification and verification and verification.finished_at is None
        return self._error is not None or (isinstance(self._reason, Converged) and not is_verifying)

    def add_warning(self, warning: str) -> None:
        self._warnings[warning] = None

    def advance_cluster(self, resources: FleetResources, now: float) -> float | None:
        """Take the steps that are possible at `now`. Return the time at which more may be possible."""
        recording = RecordingResources(resources, now)
        observations = self._agents.create_observations(self._record, now)
        self._critical_zones = list_critical_zones(ClusterView(self._record, observations, now))
        self._has_critical_step |= bool(self._critical_zones)
        try:
            progress = advance_record(self._record, observations, now, recording)
        except UnsafeTransitionError as error:
            self._error = str(error)
        if self.step_count > MAX_STEP_COUNT:
            self._error = f"the dry run did not finish within {MAX_STEP_COUNT} steps"
        if self._error:
            resources.set_queued_clones(self._record.name, ())
            return None
        self._record, self._reason = progress.record, progress.outcome.reason
        resources.set_queued_clones(self._record.name, recording.get_queued_clones(self._record))
        resources.donor_options[self._record.name] = recording.donor_options
        if progress.steps:
            resources.put_record(self._record)
            self.step_count += len(progress.steps)
            self._reported_steps += (
                step for step in progress.steps if step.is_reported and not isinstance(step, _OMITTED_STEPS)
            )
            self._min_ack_count = min(self._min_ack_count, self._record.durability.min_ack_count)
            self._last_step_at = now
        if self.is_complete:
            return None
        if progress.steps:
            return now + ROUND_TRIP_SECONDS
        times = (self._agents.get_next_completion(now), progress.outcome.until)
        return min((time for time in times if time is not None and time > now), default=None)

    def create_plan(self, resources: FleetResources) -> ClusterPlan:
        clones = [step for step in self._reported_steps if isinstance(step, steps.StartClone)]
        page_copy = self._agents.page_copy if clones else PageCopy(0, 0.0)
        return ClusterPlan(
            cluster=self._record.name,
            steps=tuple(
                PlannedStep(kind=step.kind, description=self._describe_step(step))
                for step in self._reported_steps
            ),
            hosts=tuple(
                step.placement.host for step in self._reported_steps if isinstance(step, steps.AddInstance)
            ),
            donors=tuple(dict.fromkeys(step.order.donor.instance for step in clones)),
            retained_copies=self._retained_copies,
            clone_count=len(clones),
            link_size=self._agents.link_size,
            page_copy_size=page_copy.size,
            page_copy_seconds=page_copy.seconds,
            donor_memory_size=page_copy.donor_memory_size,
            disk_size=resources.space.estimate_clone(self._initial_record).recipient_size,
            estimated_seconds=self._last_step_at - self._started_at,
            # A write is on the primary and on K replicas, so it survives the loss of any K copies.
            tolerated_failures=self._min_ack_count,
            survives_zone_loss=None if self._critical_zones is None else not self._critical_zones,
            warnings=(*self._warnings, *self._find_warnings(resources)),
            blocked_reason=self._error or self._describe_block(resources),
        )

    def _describe_block(self, resources: FleetResources) -> str | None:
        if self._reason is None or isinstance(self._reason, Converged | Paused):
            return None
        for clone in resources.queue:
            if clone.cluster == self._record.name and (budget := resources.find_exhausted_budget(clone)):
                return f"the clone of {clone.instance} waits for {budget}"
        next_action = self._reason.next_action
        return self._reason.describe() + (f"; next action: {next_action}" if next_action else "")

    def _describe_step(self, step: steps.Step) -> str:
        """Replace the descriptions that would show modeled GTIDs."""
        match step:
            case steps.StopInstance(instance=name, proof=proof):
                retention = format_duration(self._record.spec.removal_retention)
                return (
                    f"stop {name} once a later barrier is applied on {', '.join(proof.holders)}; "
                    f"keep its data for {retention}"
                )
            case steps.RaiseAckCount() if not isinstance(step, steps.RestoreAckCount):
                return f"{step.describe()} once every replica is caught up and acking"
            case steps.ReuseInstance(instance=name):
                reason = assess_data(self._view, self._initial_record.instances[name])
                return steps.ReuseInstance(name, reason.describe()).describe()
            case CompareRows(instance=name, check=check):
                seconds = estimate_comparison(self._view.observations, self._initial_record, name)
                if seconds >= 1:
                    # The controller knows the size of a copy, but not that of a table.
                    scope = " if that is all its data" if check.tables else ""
                    return f"{step.describe()}, in about {format_duration(round(seconds))}{scope}"
            case steps.DeleteInstance(instance=name):
                return f"prove the removal again and delete the data of {name}"
            case steps.Promote(member=member) if not isinstance(step, steps.PromoteWithDataLoss):
                return f"promote {member.instance}"
        return step.describe()

    def _find_warnings(self, resources: FleetResources) -> Iterator[str]:
        record, spec = self._record, self._record.spec
        if self._divergence:
            yield self._divergence
        if (
            self._agents.is_copy_rate_assumed
            and self._last_step_at - self._started_at >= MIN_WARNED_CLONE_DURATION
            and any(isinstance(step, steps.StartClone) for step in self._reported_steps)
        ):
            yield (
                "no clone has been timed yet, so the estimate assumes that the copy reaches "
                f"max_clone_rate={format_rate(spec.max_clone_rate)} and omits the warm-up"
            )
        if lost_history := describe_lost_history(self._view, record, resources):
            yield lost_history
        if record.is_paused:
            yield "paused; no resize step runs until `ackctl resume`"
        if self._initial_record.restart:
            yield "the estimate omits each instance's shutdown, start and warm-up"
        if not isinstance(self._reason, Converged) or record.decommission:
            return
        view = ClusterView(record, {}, self._last_step_at)
        if sum(map(view.is_ack_eligible, view.replicas)) <= spec.ack_count:
            effect = (
                "stops writes" if spec.ack_floor == spec.ack_count else "stalls writes until K is lowered"
            )
            yield f"ack_count={spec.ack_count} leaves no spare acker; one failed replica {effect}"
        if resources.find_disk_shortage(record, None):
            yield "no spare host has enough disk space; a lost member cannot be replaced"
        elif resources.choose_host(record, None) is None:
            yield "no spare host has a free slot; a lost member cannot be replaced"
        yield from self._warn_of_zone_loss(resources)

    def _warn_of_zone_loss(self, resources: FleetResources) -> Iterator[str]:
        if len({host.spec.zone for host in resources.hosts.values()}) < 2:
            return
        if self._critical_zones:
            yield (
                "the loss of a zone would stop writes; "
                "add hosts in other zones and run `ackctl rebalance`, add replicas, or lower ack_floor"
            )
        elif self._survives_initially and self._has_critical_step:
            yield "the loss of a zone during this change would stop writes"
