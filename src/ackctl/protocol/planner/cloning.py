"""Choose donors, form chains and supervise clones. One stream serves the recipients that budgets admit."""

import math

from msgspec.structs import replace

from ackctl.protocol.basis import Lineage, get_lineage, get_partial_copy_donor
from ackctl.protocol.configuration import INITIAL_VERSION, ChainMember, CloneChain, CloneOrder
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.instance.health import HealthState
from ackctl.protocol.observation import CloneProgress, InstanceState
from ackctl.protocol.planner.decisions import Decision, Decisions
from ackctl.protocol.planner.donors import find_distrusted_names, get_requested_donor, list_donors
from ackctl.protocol.planner.seeding import choose_seed, get_backup_lineage
from ackctl.protocol.planner.throttle import get_clone_cap
from ackctl.protocol.reasons import (
    AwaitingConfirmation,
    Blocked,
    CloneBlocked,
    CloneImpossible,
    CloneQueued,
    CloneStalled,
    CloneSuspended,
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
CHAIN_RETRY_DELAY = 2.0
MIN_DONOR_LOSS_TIMEOUT = 5.0
DONOR_LOSS_TIMEOUT_SHARE = 0.01
"""Of the time that the clone has copied: a retry sends few bytes, but it reads all pages again."""
UNREACHABLE_DONOR_WAIT_SHARE = 0.1
"""Of the time of a partial copy, which only that donor can continue. At full size it covers a reboot."""


def plan_clones(view: ClusterView, primary: InstanceRecord, resources: Resources) -> Decisions:
    recipients = [replica for replica in view.replicas if not replica.has_data]
    for recipient in recipients:
        if view.is_in_first_recovery(recipient):
            # A complete copy no longer depends on its donor.
            yield Wait(Recovering(recipient.name))
        elif order := recipient.clone_order:
            yield _explain_failures(recipient, _supervise_clone(view, primary, recipient, order))
    for recipient in recipients:
        if _is_idle(view, recipient) and not view.record.is_paused:
            decision = _plan_clone_start(view, primary, recipient, resources)
            yield _explain_failures(recipient, decision)


def find_clone_precondition_error(view: ClusterView) -> CloneImpossible | None:
    """Return the primary's error if every running member reports one, or no copy can have all its data."""
    primary = view.primary_observation
    if primary is None or primary.clone_precondition_error is None:
        return None
    replicas = filter(None, map(view.get_live_observation, view.get_attachable_replicas()))
    is_impossible = primary.may_omit_data or all(replica.clone_precondition_error for replica in replicas)
    return CloneImpossible(primary.instance, primary.clone_precondition_error) if is_impossible else None


def list_recent_failures(recipient: InstanceRecord) -> tuple[str, ...]:
    """Return the donors of the failed attempts since the last one that added to the partial copy."""
    return recipient.failed_donors[recipient.partial_copy.attempt if recipient.partial_copy else 0 :]


def _explain_failures(recipient: InstanceRecord, decision: Decision) -> Decision:
    if not isinstance(decision, Wait) or recipient.clone_error is None:
        return decision
    is_delayed = isinstance(decision.reason, WaitingForDonor) and decision.until is not None
    progress = f"{recipient.name} waits before its retry" if is_delayed else decision.reason.describe()
    reason = RetryingClone(recipient.name, len(recipient.failed_donors), recipient.clone_error, progress)
    return Wait(reason, decision.until)


def _get_chain_member(recipient: InstanceRecord) -> ChainMember:
    return ChainMember(recipient.name, len(recipient.failed_donors) + 1)


def _build_order(
    view: ClusterView,
    primary: InstanceRecord,
    recipient: InstanceRecord,
    donor: InstanceRecord,
    chain: CloneChain | None,
) -> CloneOrder:
    """The chain loses its failed and discarded members, so that its source does not wait for them."""
    spec, attempt = view.record.spec, _get_chain_member(recipient).attempt
    if chain:
        current_members = set(map(_get_chain_member, view.instances))
        chain = CloneChain(chain.chain_id, tuple(item for item in chain.members if item in current_members))
    max_rate = get_clone_cap(view.record, view.now)
    return CloneOrder(attempt, get_peer(donor), get_peer(primary), max_rate, spec.clone_stall_timeout, chain)


def _explain_suspension(view: ClusterView, recipient: InstanceRecord) -> Wait | None:
    if (throttle := view.record.throttle) and throttle.is_suspending(view.now):
        return Wait(CloneSuspended(view.record.name, recipient.name), throttle.expires_at)
    return None


def _is_idle(view: ClusterView, recipient: InstanceRecord) -> bool:
    return not (view.has_complete_copy(recipient) or recipient.clone_order or recipient.replacement_cause)


def _may_have_deposed_tail(view: ClusterView, recipient: InstanceRecord) -> bool:
    """Rule 19: a new order would replace the `failover_checkpoint` of an attempt that can still finish."""
    checkpoint = view.record.get_pending_checkpoint(recipient.name)
    return checkpoint is not None and view.may_have_usable_clone(recipient)


def _supervise_clone(
    view: ClusterView, primary: InstanceRecord, recipient: InstanceRecord, order: CloneOrder
) -> Decision:
    observation = view.observations.get(recipient.name)
    reported = observation.clone if observation else None
    progress = reported if reported and reported.attempt == order.attempt else None
    if progress and progress.error:
        return _fail_clone(recipient, order, progress, progress.error)
    if (donor := view.get_valid_copy(order.donor.instance)) is None:
        return _fail_clone(recipient, order, progress, "the donor is no longer a valid copy")
    desired_order = replace(_build_order(view, primary, recipient, donor, order.chain), seed=order.seed)
    if desired_order != order:
        return UpdateClone(recipient.name, desired_order)
    activity = view.get_activity(recipient, ActivityKind.CLONE)
    # At the minimal rate of a suspension, an idle stream shows no fault.
    suspension = _explain_suspension(view, recipient)
    if progress and activity and not suspension:
        if decision := _plan_donor_loss(view, recipient, order, activity, progress):
            return decision
        if activity.state is not ActivityState.PROGRESSING:
            return _plan_stall(view, recipient, order, activity, progress)
    if recipient.clone_stalled_since is not None:
        return UpdateCloneStall(recipient.name, is_stalled=False)
    return suspension or Wait(Cloning(recipient.name, donor.name))


def _fail_clone(
    recipient: InstanceRecord, order: CloneOrder, progress: CloneProgress | None, error: str
) -> FailClone:
    step = FailClone(recipient.name, order.donor.instance, error)
    if progress is None:
        return step
    return replace(step, copied_bytes=progress.copied_bytes, is_confirmed=bool(progress.error))


def _plan_donor_loss(
    view: ClusterView,
    recipient: InstanceRecord,
    order: CloneOrder,
    activity: Activity,
    progress: CloneProgress,
) -> Decision | None:
    """A host that loses power closes no connection. A relay outlives its agent, so both must be silent."""
    donor = view.record.instances[order.donor.instance]
    if not (progress.is_idle or activity.state is ActivityState.STALLED):
        return None
    observation = view.observations.get(donor.name)
    if observation and observation.state is not InstanceState.UNRESPONSIVE:
        has_exited = observation.state is InstanceState.DOWN and activity.state is not ActivityState.BLOCKED
        return (
            _fail_clone(recipient, order, progress, "the donor's process has exited") if has_exited else None
        )
    if donor.unhealthy_since is None:
        return None
    timeout = max(MIN_DONOR_LOSS_TIMEOUT, DONOR_LOSS_TIMEOUT_SHARE * progress.copy_seconds)
    if view.now >= (deadline := donor.unhealthy_since + timeout):
        cause = "the donor was unresponsive" if observation else "the donor's host was unreachable"
        return _fail_clone(recipient, order, progress, f"{cause} for {timeout:.0f} s")
    return Wait(CloneStalled(recipient.name, donor.name, timeout), deadline)


def _plan_stall(
    view: ClusterView,
    recipient: InstanceRecord,
    order: CloneOrder,
    activity: Activity,
    progress: CloneProgress,
) -> Decision:
    """Wait for as long as a new clone can need to reach `progress`. That at most doubles the least delay."""
    if recipient.clone_stalled_since is None:
        return UpdateCloneStall(recipient.name, is_stalled=True)
    donor_name, is_blocked = order.donor.instance, activity.state is ActivityState.BLOCKED
    min_timeout = order.stall_timeout * (BLOCKED_TIMEOUT_FACTOR if is_blocked else 1)
    link_seconds = (progress.link_bytes or progress.copied_bytes) / order.max_rate
    timeout = max(min_timeout, link_seconds, progress.copy_seconds)
    if view.now >= (deadline := recipient.clone_stalled_since + timeout):
        detail = f": {activity.detail}" if activity.detail else ""
        return _fail_clone(recipient, order, progress, f"it was {activity.state} for {timeout:.0f} s{detail}")
    if is_blocked:
        return Wait(CloneBlocked(recipient.name, donor_name, str(activity.detail)), deadline)
    return Wait(CloneStalled(recipient.name, donor_name, timeout), deadline)


def _plan_clone_start(
    view: ClusterView,
    primary: InstanceRecord,
    recipient: InstanceRecord,
    resources: Resources,
) -> Decision:
    if error := find_clone_precondition_error(view):
        return Blocked(error)
    if decision := _plan_chain_entry(view) or _explain_suspension(view, recipient):
        return decision
    if view.now < (retry_at := _get_retry_time(view, recipient)):
        return Wait(WaitingForDonor(recipient.name), retry_at)
    if _may_have_deposed_tail(view, recipient):
        return Wait(AwaitingConfirmation((recipient.name,)))
    donors_by_recipient = {
        replica.name: _rank_donors(view, primary, replica, resources)
        for replica in view.replicas
        if _is_idle(view, replica)
        and not _may_have_deposed_tail(view, replica)
        and view.now >= _get_retry_time(view, replica)
        and not view.is_past_grace_period(replica)
    }
    positions, is_urgent = [], _is_needed_for_writes(view, recipient)
    ranked_donors = donors_by_recipient.get(recipient.name, [])
    if not is_urgent and (wait := _wait_for_related_donor(view, recipient, ranked_donors)):
        return wait
    for donor in resources.select_donors(view.record, recipient, ranked_donors, is_urgent):
        if position := resources.get_clone_queue_position(view.record, recipient, donor, is_urgent):
            positions.append(position)
            continue
        candidates = [
            view.record.instances[name] for name, donors in donors_by_recipient.items() if donor in donors
        ]
        return _plan_chain(view, primary, donor, candidates, resources)
    return Wait(CloneQueued(recipient.name, min(positions)) if positions else WaitingForDonor(recipient.name))


def _wait_for_related_donor(
    view: ClusterView, recipient: InstanceRecord, free_donors: list[InstanceRecord]
) -> Wait | None:
    """Another donor would send the partial copy again, so its own donor is worth a wait of that time."""
    name = get_partial_copy_donor(recipient)
    if name is None or list_recent_failures(recipient) or (donor := view.get_valid_copy(name)) is None:
        return None
    if get_requested_donor(view) not in (None, donor) or name in find_distrusted_names(view):
        return None
    # `_rank_donors` omits such a donor for longer than any wait.
    if donor is view.primary or view.get_health(donor).state is HealthState.APPLIER_FAILED:
        return None
    if any(get_lineage(view.record, recipient, other) is not Lineage.UNRELATED for other in free_donors):
        return None
    if recipient.partial_copy and (remaining_size := _get_remaining_size(view, donor)) is not None:
        is_sooner = remaining_size < recipient.partial_copy.copied_bytes
        return Wait(WaitingForDonor(recipient.name)) if is_sooner else None
    timeout, started_at = estimate_partial_copy_seconds(view, recipient), recipient.clone_failed_at
    if name not in view.observations:
        timeout, started_at = timeout * UNREACHABLE_DONOR_WAIT_SHARE, donor.unhealthy_since or started_at
    deadline = started_at + timeout
    return Wait(WaitingForDonor(recipient.name), deadline) if view.now < deadline else None


def _get_remaining_size(view: ClusterView, donor: InstanceRecord) -> int | None:
    """Return the bytes that a running clone from `donor` has yet to copy, or None if that is unknown."""
    sizes = []
    for replica in view.replicas:
        if not (order := replica.clone_order) or order.donor.instance != donor.name:
            continue
        progress = observation.clone if (observation := view.observations.get(replica.name)) else None
        if view.is_in_first_recovery(replica):
            sizes.append(0)
        elif progress and progress.total_bytes:
            sizes.append(progress.total_bytes - progress.copied_bytes)
        else:
            return None
    return max(sizes, default=None)


def estimate_partial_copy_seconds(view: ClusterView, recipient: InstanceRecord) -> float:
    """Return the time that sending the recipient's partial copy again would take."""
    if recipient.partial_copy is None or (primary := view.primary_observation) is None:
        return 0.0
    return recipient.partial_copy.copied_bytes * primary.compressed_share / view.record.spec.max_clone_rate


def _get_retry_time(view: ClusterView, recipient: InstanceRecord) -> float:
    """The members of a failed chain report that at different times, and should retry as one chain."""
    if not recipient.failed_donors:
        return -math.inf
    retry_at = recipient.clone_failed_at + 2.0 ** max(0, len(list_recent_failures(recipient)) - 1) - 1
    recipients = [replica for replica in view.replicas if not replica.has_data]
    if len(recipients) == 1:
        return retry_at
    last_failed_at = max(
        item.clone_failed_at for item in recipients if item.failed_donors == recipient.failed_donors
    )
    return retry_at + last_failed_at - recipient.clone_failed_at + CHAIN_RETRY_DELAY


def _plan_chain(
    view: ClusterView,
    primary: InstanceRecord,
    donor: InstanceRecord,
    candidates: list[InstanceRecord],
    resources: Resources,
) -> StartClone:
    """Return the first member's order. The stream enters each zone once, and each hop needs a budget."""
    members: tuple[ChainMember, ...] = ()
    sender, zone = donor, donor.placement.zone
    is_any_urgent = any(_is_needed_for_writes(view, candidate) for candidate in candidates)
    for candidate in sorted(candidates, key=lambda item: (item.placement.zone != zone, item.placement.zone)):
        is_urgent = _is_needed_for_writes(view, candidate)
        if resources.get_clone_queue_position(view.record, candidate, sender, is_urgent) == 0:
            members, sender = (*members, _get_chain_member(candidate)), candidate
            order = _build_order(view, primary, candidate, donor, CloneChain.from_members(members))
            record = StartClone(candidate.name, order).apply(view.record, view.now)
            view = ClusterView(record, view.observations, view.now)
    first = view.record.instances[members[0].instance]
    order = _build_order(view, primary, first, donor, CloneChain.from_members(members))
    # Neither writes nor a repair wait for the storage, and a retry has its own pages.
    is_any_repair = any(candidate.is_repair for candidate in candidates)
    needs_donor_only = is_any_urgent or is_any_repair or any(attempt > 1 for _, attempt in members)
    return StartClone(
        first.name, order if needs_donor_only else replace(order, seed=choose_seed(view, donor))
    )


def _plan_chain_entry(view: ClusterView) -> StartClone | None:
    """Give the next member of a new chain the first one's order. All are stored together."""
    new_orders = (replica.clone_order for replica in view.replicas if replica.clone_started_at == view.now)
    for order in filter(None, new_orders):
        for member in order.chain.members if order.chain else ():
            recipient = view.record.instances.get(member.instance)
            is_pending = recipient is not None and not recipient.is_removed and _is_idle(view, recipient)
            if recipient and is_pending and _get_chain_member(recipient) == member:
                return StartClone(member.instance, replace(order, attempt=member.attempt))
    return None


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
    view: ClusterView, primary: InstanceRecord, recipient: InstanceRecord, resources: Resources
) -> list[InstanceRecord]:
    """Return the free donors, starting with those that commits need least, then those that send least."""
    failures = list_recent_failures(recipient)
    is_urgent = _is_needed_for_writes(view, recipient)
    donors = list_donors(view, primary, failures, is_urgent=is_urgent, is_repair=recipient.is_repair)
    min_failure_count = min((failures.count(donor.name) for donor in donors), default=0)
    idle_recipients = [replica for replica in view.replicas if _is_idle(view, replica)]
    recipient_zones = {replica.placement.zone for replica in idle_recipients}
    busy_donors = view.get_donor_names()
    return sorted(
        (
            donor
            for donor in donors
            if donor.name not in busy_donors
            and donor.is_durable
            and not _is_abort_pending(view, donor)
            and failures.count(donor.name) == min_failure_count
        ),
        key=lambda donor: (
            donor is primary,
            donor.is_caught_up and view.is_lagging(donor),
            view.is_acker(donor),
            -sum(get_lineage(view.record, item, donor) for item in idle_recipients),
            bool(donor.configuration.backup_order),
            resources.count_commit_neighbors(view.record, donor.placement.host),
            -get_backup_lineage(view, donor) if choose_seed(view, donor) else 0,
            donor.placement.zone not in recipient_zones,
        ),
    )
