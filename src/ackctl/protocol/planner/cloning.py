"""Choose donors and supervise clones. Each finished clone is a donor at once, so copies double per wave."""

from ackctl.protocol.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.configuration import INITIAL_VERSION, CloneOrder
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner.decisions import Decision, Decisions
from ackctl.protocol.reasons import (
    Blocked,
    CloneBlocked,
    CloneImpossible,
    CloneQueued,
    CloneStalled,
    Cloning,
    Recovering,
    RetryingClone,
    Wait,
    WaitingForDonor,
)
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps import FailClone, StartClone, UpdateClone, UpdateCloneStall
from ackctl.protocol.view import ClusterView, get_peer

BLOCKED_TIMEOUT_FACTOR = 30
"""Multiplies `clone_stall_timeout` for a wait whose cause is known. MySQL's own limit is 30 minutes."""


def plan_clones(
    view: ClusterView, primary: InstanceRecord, observation: Observation, resources: Resources
) -> Decisions:
    recipients = [replica for replica in view.replicas if not replica.has_data]
    for recipient in recipients:
        if view.is_in_first_recovery(recipient):
            # A complete copy no longer depends on its donor.
            yield Wait(Recovering(recipient.name))
        elif order := recipient.clone_order:
            yield _explain_failures(recipient, _supervise_clone(view, primary, recipient, order))
    for recipient in recipients:
        is_idle = not recipient.clone_order and not view.is_in_first_recovery(recipient)
        if is_idle and not recipient.replacement_cause and not view.record.is_paused:
            decision = _plan_clone_start(view, primary, observation, recipient, resources)
            yield _explain_failures(recipient, decision)


def find_clone_obstacle(view: ClusterView) -> CloneImpossible | None:
    """Return the primary's obstacle if every running member reports one."""
    primary = view.primary_observation
    if primary is None or primary.clone_obstacle is None:
        return None
    replicas = filter(None, map(view.get_live_observation, view.get_attachable_replicas()))
    is_impossible = all(replica.clone_obstacle for replica in replicas)
    return CloneImpossible(primary.instance, primary.clone_obstacle) if is_impossible else None


def _explain_failures(recipient: InstanceRecord, decision: Decision) -> Decision:
    if not isinstance(decision, Wait) or recipient.clone_error is None:
        return decision
    is_delayed = isinstance(decision.reason, WaitingForDonor) and decision.until is not None
    progress = f"{recipient.name} waits before its retry" if is_delayed else decision.reason.describe()
    reason = RetryingClone(recipient.name, len(recipient.failed_donors), recipient.clone_error, progress)
    return Wait(reason, decision.until)


def _build_order(
    view: ClusterView, primary: InstanceRecord, recipient: InstanceRecord, donor: InstanceRecord
) -> CloneOrder:
    spec = view.record.spec
    attempt = len(recipient.failed_donors) + 1
    return CloneOrder(
        attempt, get_peer(donor), get_peer(primary), spec.max_clone_rate, spec.clone_stall_timeout
    )


def _supervise_clone(
    view: ClusterView, primary: InstanceRecord, recipient: InstanceRecord, order: CloneOrder
) -> Decision:
    observation = view.observations.get(recipient.name)
    progress = observation.clone if observation else None
    if progress and progress.attempt == order.attempt and progress.error:
        return FailClone(recipient.name, order.donor.instance, progress.error)
    donor = view.record.instances.get(order.donor.instance)
    if donor is None or donor.is_defective or donor.is_removed:
        return FailClone(recipient.name, order.donor.instance, "the donor is no longer a valid copy")
    if (desired_order := _build_order(view, primary, recipient, donor)) != order:
        return UpdateClone(recipient.name, desired_order)
    activity = view.get_activity(recipient, ActivityKind.CLONE)
    if (
        progress
        and progress.attempt == order.attempt
        and activity
        and activity.state is not ActivityState.PROGRESSING
    ):
        return _plan_stall(view, recipient, order, activity, progress.copied_bytes)
    if recipient.clone_stalled_since is not None:
        return UpdateCloneStall(recipient.name, is_stalled=False)
    return Wait(Cloning(recipient.name, donor.name))


def _plan_stall(
    view: ClusterView, recipient: InstanceRecord, order: CloneOrder, activity: Activity, copied_bytes: int
) -> Decision:
    """Wait for as long as a new clone needs to copy `copied_bytes`. That at most doubles the least delay."""
    if recipient.clone_stalled_since is None:
        return UpdateCloneStall(recipient.name, is_stalled=True)
    donor_name, is_blocked = order.donor.instance, activity.state is ActivityState.BLOCKED
    donor = view.observations.get(donor_name)
    if not is_blocked and donor and donor.state is InstanceState.DOWN:
        return FailClone(recipient.name, donor_name, "the donor's process has exited")
    min_timeout = order.stall_timeout * (BLOCKED_TIMEOUT_FACTOR if is_blocked else 1)
    timeout = max(min_timeout, copied_bytes / order.max_rate)
    if view.now >= (deadline := recipient.clone_stalled_since + timeout):
        detail = f": {activity.detail}" if activity.detail else ""
        return FailClone(recipient.name, donor_name, f"it was {activity.state} for {timeout:.0f} s{detail}")
    if is_blocked:
        return Wait(CloneBlocked(recipient.name, donor_name, str(activity.detail)), deadline)
    return Wait(CloneStalled(recipient.name, donor_name, timeout), deadline)


def _plan_clone_start(
    view: ClusterView,
    primary: InstanceRecord,
    observation: Observation,
    recipient: InstanceRecord,
    resources: Resources,
) -> Decision:
    if obstacle := find_clone_obstacle(view):
        return Blocked(obstacle)
    if recipient.failed_donors:
        retry_at = recipient.clone_failed_at + 2 ** (len(recipient.failed_donors) - 1) - 1
        if view.now < retry_at:
            return Wait(WaitingForDonor(recipient.name), retry_at)
    positions = []
    if not view.is_past_grace_period(recipient):
        is_urgent = _is_needed_for_writes(view, recipient)
        for donor in _rank_donors(view, primary, observation, recipient):
            if (
                position := resources.get_clone_queue_position(view.record, recipient, donor, is_urgent)
            ) == 0:
                return StartClone(recipient.name, _build_order(view, primary, recipient, donor))
            positions.append(position)
    return Wait(CloneQueued(recipient.name, min(positions)) if positions else WaitingForDonor(recipient.name))


def _is_needed_for_writes(view: ClusterView, recipient: InstanceRecord) -> bool:
    """Return whether a cluster in service lacks K ackers, also after its running clones have finished."""
    pending_count = sum(
        view.is_ack_eligible(replica) and not view.is_past_grace_period(replica)
        for replica in view.replicas
        if replica.clone_order
    )
    is_short = view.working_acker_count + pending_count < view.record.ack_count
    return is_short and view.record.established_ack_count > 0 and view.is_ack_eligible(recipient)


def _is_abort_pending(view: ClusterView, donor: InstanceRecord) -> bool:
    """The abort of an abandoned clone would end a new one too."""
    return donor.configuration.clones_abandoned_at > INITIAL_VERSION and view.get_evidence(donor) is None


def _rank_donors(
    view: ClusterView, primary: InstanceRecord, primary_observation: Observation, recipient: InstanceRecord
) -> list[InstanceRecord]:
    """Return the free donors, starting with those that commits need least."""
    replicas = [
        replica
        for replica in view.get_attachable_replicas()
        if (observation := view.get_live_observation(replica))
        and observation.clone_obstacle is None
        and primary_observation.purged_set <= observation.applied_set
        and not view.is_past_grace_period(replica)
    ]
    # Every commit crosses the primary's link, so waiting for a busy replica is better unless no write runs.
    uses_primary = not replicas or recipient.failed_donors or not view.record.established_ack_count
    donors = [*replicas, primary] if uses_primary and not primary_observation.clone_obstacle else replicas
    min_failure_count = min((recipient.failed_donors.count(donor.name) for donor in donors), default=0)
    busy_donors = view.get_donor_names()
    return sorted(
        (
            donor
            for donor in donors
            if donor.name not in busy_donors
            and donor.is_durable
            and not _is_abort_pending(view, donor)
            and recipient.failed_donors.count(donor.name) == min_failure_count
        ),
        key=lambda donor: (
            donor is primary,
            donor.is_caught_up and view.is_lagging(donor),
            view.is_acker(donor),
            donor.placement.zone != recipient.placement.zone,
        ),
    )
