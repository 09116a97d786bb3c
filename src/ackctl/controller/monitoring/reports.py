"""Advances the measurement of a resize with each pass, and turns it into the report."""

from msgspec.structs import replace

from ackctl.api.reports import RemovalReport, ResizeReport
from ackctl.config.units import format_duration
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.monitoring.measurement import ResizeMeasurement, StoredTotals
from ackctl.controller.monitoring.progress import estimate_remaining_seconds
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol.commit_statistics import CommitStatistics, CommitTotals
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.planner import Progress
from ackctl.protocol.record import ClusterRecord, ReplacementCause
from ackctl.protocol.steps import FailClone, ReuseInstance, StartClone, StopInstance
from ackctl.protocol.view import ClusterView

MAX_REMOVAL_COUNT = 32
MAX_REPORT_DELAY = 2.0
"""Totals are as old as the primary's last report, so a smaller shortfall of observed time is no gap."""


class ResizeReporter:
    def __init__(self, resources: FleetResources) -> None:
        self._resources = resources
        self._statistics: dict[str, CommitStatistics] = {}
        """The last report of the present meter, and of the one that the stored measurement names."""

    def update_measurement(
        self, cluster: StoredCluster, view: ClusterView, progress: Progress
    ) -> ResizeMeasurement | None:
        """`view` precedes `progress`, and `cluster` follows it. Most passes change nothing."""
        if (measurement := cluster.resize_measurement) is None:
            self._statistics.clear()
            return None
        if (primary := view.primary_observation) and primary.commit_statistics:
            measurement = self._follow_meter(measurement, primary.commit_statistics)
        for step in progress.steps:
            if isinstance(step, StopInstance):
                proof = step.proof
                removal = RemovalReport(
                    instance=step.instance, barrier=str(proof.barrier), holders=proof.holders
                )
                removals = (*measurement.removals, removal)[-MAX_REMOVAL_COUNT:]
                measurement = replace(measurement, removals=removals)
            elif isinstance(step, StartClone | ReuseInstance) and measurement.estimated_seconds is None:
                seconds = estimate_remaining_seconds(
                    ClusterView(cluster.record, view.observations, view.now),
                    [clone.instance for clone in cluster.queued_clones],
                    self._resources,
                )
                measurement = replace(measurement, estimated_seconds=seconds)
        if is_held(cluster):
            return replace(measurement, held_since=measurement.held_since or view.now)
        if measurement.held_since is not None:
            held_seconds = measurement.held_seconds + max(0.0, view.now - measurement.held_since)
            return replace(measurement, held_since=None, held_seconds=held_seconds)
        return measurement

    def create_report(
        self, measurement: ResizeMeasurement, record: ClusterRecord, now: float
    ) -> ResizeReport:
        totals, seconds = self._get_totals(measurement), max(0.0, now - measurement.started_at)
        shortfall = seconds - totals.observed_seconds
        is_partial = measurement.has_meter_changed or not measurement.meter_id or shortfall > MAX_REPORT_DELAY
        refused_count = totals.refused_write_count if measurement.meter_id else None
        if refused_count is None and not (is_partial or totals.closed_seconds):
            refused_count = 0
        names = [
            name
            for name, instance in record.instances.items()
            if not instance.is_removed or instance.configuration.lifecycle is Lifecycle.RELEASED
        ]
        initial_names = measurement.initial_instances or names
        return ResizeReport(
            changed_counts={
                field: (count, getattr(record.spec, field))
                for field, count in measurement.initial_counts.items()
                if count != getattr(record.spec, field)
            },
            added_instances=tuple(name for name in names if name not in initial_names),
            removed_instances=tuple(name for name in initial_names if name not in names),
            is_cancelled=measurement.is_cancelled,
            started_at=measurement.started_at,
            seconds=seconds,
            held_seconds=measurement.held_seconds,
            estimated_seconds=measurement.estimated_seconds,
            p99_before=measurement.baseline_p99,
            p99_during=totals.compute_p99(),
            ack_wait_before=measurement.baseline_ack_wait,
            ack_wait_during=totals.compute_mean_ack_wait(),
            transaction_count=totals.transaction_count,
            refused_write_count=refused_count,
            closed_seconds=totals.closed_seconds,
            unobserved_seconds=max(0.0, shortfall) if is_partial else 0.0,
            is_partial=is_partial,
            removals=measurement.removals,
        )

    def _follow_meter(
        self, measurement: ResizeMeasurement, statistics: CommitStatistics
    ) -> ResizeMeasurement:
        self._statistics = {
            meter_id: item for meter_id, item in self._statistics.items() if meter_id == measurement.meter_id
        } | {statistics.meter_id: statistics}
        if measurement.meter_id == statistics.meter_id:
            return measurement
        if measurement.meter_id is None:
            measurement = replace(
                measurement,
                baseline_p99=statistics.baseline_p99,
                baseline_ack_wait=statistics.baseline_ack_wait,
            )
        offset = statistics.totals.subtract_totals(self._get_totals(measurement))
        return replace(
            measurement,
            meter_id=statistics.meter_id,
            offset=StoredTotals.from_totals(offset),
            has_meter_changed=measurement.meter_id is not None,
        )

    def _get_totals(self, measurement: ResizeMeasurement) -> CommitTotals:
        """They are lost, and their period counts as unobserved, if both the meter and the controller end."""
        statistics = self._statistics.get(measurement.meter_id or "")
        return statistics.totals.subtract_totals(measurement.offset) if statistics else CommitTotals()


def is_held(cluster: StoredCluster) -> bool:
    """Whether the resize waits for an operator or for a budget. Running clones continue in any state."""
    is_waiting = bool(cluster.record.is_paused or cluster.blocked_code or cluster.queued_clones)
    return is_waiting and not any(instance.clone_order for instance in cluster.record.instances.values())


def count_discards(previous: ClusterRecord, progress: Progress) -> int:
    """Count the copies, partial or complete, that `progress` gives up."""

    def list_unusable_instances(record: ClusterRecord) -> set[str]:
        return {
            name
            for name, instance in record.instances.items()
            if instance.is_defective
            or (
                instance.detected_cause is ReplacementCause.PROVISIONING_FAILED and not instance.failed_donors
            )
        }

    names = list_unusable_instances(progress.record) - list_unusable_instances(previous)
    return len(names) + sum(isinstance(step, FailClone) for step in progress.steps)


def _format_seconds(seconds: float | None) -> str:
    if seconds is None:
        return "unknown"
    return format_duration(round(seconds) if seconds >= 10 else float(f"{seconds:.2g}"))


def describe_report(report: ResizeReport) -> str:
    duration = f"took {_format_seconds(report.seconds)}"
    if report.held_seconds:
        duration += f", of which {_format_seconds(report.held_seconds)} queued, paused or blocked"
    if report.estimated_seconds is not None:
        duration += f" (estimate {_format_seconds(report.estimated_seconds)})"
    count, qualifier = report.refused_write_count, "at least " if report.is_partial else ""
    changes = [f"{field} {old}->{new}" for field, (old, new) in report.changed_counts.items()]
    changes += [f"added {name}" for name in report.added_instances]
    changes += [f"removed {name}" for name in report.removed_instances]
    terms = [
        *([", ".join(changes)] if changes else []),
        duration,
        f"commit p99 {_format_seconds(report.p99_before)} before, "
        f"{_format_seconds(report.p99_during)} during",
        f"mean ack wait {_format_seconds(report.ack_wait_before)} before, "
        f"{_format_seconds(report.ack_wait_during)} during",
        f"commits: {qualifier}{report.transaction_count:,}",
        "refused writes: " + ("unknown" if count is None else f"{qualifier}{count:,}"),
    ]
    if report.closed_seconds:
        terms.append(f"write gate closed for {_format_seconds(report.closed_seconds)}")
    if report.unobserved_seconds:
        terms.append(f"{_format_seconds(report.unobserved_seconds)} not measured")
    terms += (f"{item.instance} removed with proof on {', '.join(item.holders)}" for item in report.removals)
    return "; ".join(terms)
