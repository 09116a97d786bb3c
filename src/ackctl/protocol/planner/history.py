"""Rule 19: compare each replica's set with the history of a primary that runs."""

from ackctl.protocol import eligibility
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import Exposure, Observation
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import MarkExposed, RecordDefect, RecordGtidDifference, RequestBarrier
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView


def plan_exposure(view: ClusterView) -> Decisions:
    """Expose the cluster if the primary has transactions that too few ackers will ever receive.

    Every later barrier includes them, so none passes until K ackers are rebuilt.
    """
    primary, durability = view.primary, view.record.durability
    if primary is None or durability.is_exposed or (report := view.observations.get(primary.name)) is None:
        return
    ackers = list(filter(view.is_acker, view.replicas))
    reports = [item for acker in ackers if (item := view.get_live_observation(acker))]

    def expose_cluster(cause: str, gtid_set: GtidSet) -> MarkExposed:
        return MarkExposed(primary.name, Exposure(primary.configuration.version, cause, gtid_set))

    unlogged_set = view.get_unlogged_set(report)
    for other_set in (view.get_errant_set(report), *(item.held_set for item in reports)):
        unlogged_set -= other_set
    if unlogged_set and (reports or any(map(view.is_past_grace_period, ackers))):
        yield expose_cluster("it has GTIDs without a log entry, as after SET gtid_purged", unlogged_set)
    for acker in filter(view.is_past_grace_period, ackers):
        missing_set = view.get_skipped_set(acker) - durability.checkpoint
        if missing_set and sum(missing_set <= item.held_set for item in reports) < durability.min_ack_count:
            yield expose_cluster(f"{acker.name} has skipped a part of its log", missing_set)


def plan_history_checks(view: ClusterView, primary: InstanceRecord, report: Observation) -> Decisions:
    for replica in view.replicas:
        if not replica.is_defective and view.is_past_grace_period(replica):
            yield from _plan_rebuild(view, replica)
    for name, instance in view.record.instances.items():
        if instance is not primary and (observation := view.observations.get(name)):
            gtid_set = observation.held_set - report.held_set - view.get_errant_set(observation)
            if observation.is_source_connected:
                gtid_set |= report.applied_set - observation.held_set
            yield from _plan_difference(view, primary, instance, view.select_foreign(gtid_set))


def _plan_rebuild(view: ClusterView, replica: InstanceRecord) -> Decisions:
    """An incomplete replica still stores what it acks. It does so until K others can."""
    if not (skipped_set := view.get_skipped_set(replica)):
        return
    kind, other_count = DefectKind.INCOMPLETE, view.count_available_ackers() - 1
    is_needed = view.is_acker(replica) and eligibility.needs_acks(view.record, kind, other_count)
    if not (is_needed and replica.defect):
        yield RecordDefect(replica.name, kind, f"it lacks {skipped_set}", skipped_set, is_needed)


def _plan_difference(
    view: ClusterView, primary: InstanceRecord, instance: InstanceRecord, gtid_set: GtidSet
) -> Decisions:
    """The next reports usually end a difference. Otherwise a barrier shows which side is wrong."""
    if not gtid_set:
        return
    difference = instance.gtid_difference
    if difference is None or not difference.gtid_set & gtid_set:
        yield RecordGtidDifference(instance.name, gtid_set)
    elif primary.configuration.version <= difference.version:
        deadline = difference.observed_at + TIMEOUTS.failure_grace_period
        yield Timer(deadline) if view.now < deadline else RequestBarrier()
