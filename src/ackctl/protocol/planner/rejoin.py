"""Rule 15: a failed primary's tail stays uncommitted during a failover, unless the failover needs its log."""

from ackctl.protocol import eligibility
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.tail import CutTail, FindMarkers, KeepTail
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner.candidates import has_long_backlog, may_primary_replace_candidate
from ackctl.protocol.planner.decisions import Decision, Decisions
from ackctl.protocol.planner.failure_detection import can_failover_restore_writes
from ackctl.protocol.reasons import (
    AwaitingApply,
    AwaitingConfirmation,
    Blocked,
    CommittedWritesLost,
    CopyUnexamined,
    Wait,
)
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import (
    ExamineTransactions,
    FenceInstance,
    FenceIsolatedPrimary,
    MarkErrant,
    RecordDefect,
    RecoverPrimary,
)
from ackctl.protocol.steps.tail import RecordLostCommits
from ackctl.protocol.view import ClusterView

MAX_MARKER_COUNT = 256
"""An isolated primary writes one marker in 2 s. A longer tail is not examined."""


def choose_primary_fence(view: ClusterView, primary: Observation) -> FenceInstance:
    """An ordinary fence releases the waiting commits, which is harmless if the replicas receive them."""
    target = view.record.failover.target if view.record.failover else None
    is_isolated = not (primary.is_gate_open or primary.is_log_failed) and not any(
        view.has_received(item, primary.held_set) for item in view.replicas if target in (None, item.name)
    )
    step_type = FenceIsolatedPrimary if is_isolated and can_failover_restore_writes(view) else FenceInstance
    return step_type(primary.instance)


def plan_primary_recovery(view: ClusterView, primary: InstanceRecord, election: Decision) -> Decisions:
    if not isinstance(election, Wait | Blocked) or not view.is_recovery_deferred(primary):
        return
    reason = election.reason
    is_promotion_expected = isinstance(reason, AwaitingConfirmation)
    if isinstance(reason, AwaitingApply):
        candidate = view.observations[reason.instance]
        # The recovery commits the tail, which costs a clone if the candidate still finishes first.
        is_slow = may_primary_replace_candidate(view) and has_long_backlog(candidate)
        is_promotion_expected = not (candidate.is_applier_failed or is_slow)
    if not is_promotion_expected and primary.configuration.tail_order != KeepTail():
        yield RecoverPrimary(primary.name)


def precedes_cut(view: ClusterView, instance: InstanceRecord, observation: Observation) -> bool:
    """Return whether `observation` may show a tail that is to be cut. No such observation is evidence."""
    configuration = instance.configuration
    order = configuration.tail_order
    if not isinstance(order, CutTail) or observation.incarnation != order.incarnation:
        return False
    is_fence_pending = configuration.role == FENCED_ROLE and view.get_evidence(instance) is None
    return is_fence_pending or configuration.incarnation != order.incarnation


def _is_last_acker(view: ClusterView, instance: InstanceRecord, errant_set: GtidSet) -> bool:
    """A replica that has written by itself still stores what it acks. It does so until another one can."""
    switchover = view.record.switchover
    return (
        view.is_acker(instance)
        and not (switchover and switchover.target == instance.name)
        and not errant_set.exclude_uuid(str(instance.configuration.incarnation))
        and view.primary_observation is not None
        and not (view.record.failover or view.has_acker_failed(instance))
        and eligibility.needs_acks(view.record, DefectKind.ERRANT, view.count_available_ackers() - 1)
    )


def plan_divergence(view: ClusterView, instance: InstanceRecord, errant_set: GtidSet) -> Decisions:
    """Mark the instance errant, unless its agent finds only markers of deposed primaries in `errant_set`."""
    if _is_last_acker(view, instance, errant_set):
        if instance.defect is None:
            detail = f"it has written {errant_set}"
            yield RecordDefect(instance.name, DefectKind.ERRANT, detail, errant_set, may_still_ack=True)
        return
    primary_origins = dict(view.record.durability.checkpoint.entries).keys()
    may_be_markers = (
        len(errant_set) <= MAX_MARKER_COUNT and dict(errant_set.entries).keys() <= primary_origins
    )
    order = instance.configuration.tail_order
    if instance.is_defective or instance.is_removed or not may_be_markers:
        yield MarkErrant(instance.name, errant_set)
    elif not (isinstance(order, FindMarkers) and errant_set <= order.gtid_set):
        yield ExamineTransactions(instance.name, errant_set)
    elif view.get_evidence(instance):
        yield MarkErrant(instance.name, errant_set)


def plan_lost_commits(view: ClusterView) -> Decisions:
    """Block the cluster, and so every deletion, until an operator has accepted each proven loss."""
    for name, instance in view.record.instances.items():
        observation = view.observations.get(name)
        # A copy that rejoins has lost only markers.
        if observation and observation.lost_set and (instance.is_defective or instance.is_removed):
            lost_set = observation.lost_set - view.record.no_op_set
            if not lost_set <= instance.lost_set:
                yield RecordLostCommits(name, lost_set)
        if instance.lost_set and not instance.is_loss_accepted:
            yield Blocked(CommittedWritesLost(view.record.name, name, str(instance.lost_set)))
        elif (
            instance.needs_deletion_permit
            and (report := view.get_current_observation(instance))
            and not report.has_no_copy
        ):
            yield Blocked(CopyUnexamined(view.record.name, name, instance.placement.host))
