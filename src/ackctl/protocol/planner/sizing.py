"""Decide which instances need a replacement, and add instances until the declared size is reached."""

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec
from ackctl.config.units import format_size
from ackctl.protocol.eligibility import has_transient_defect
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.instance.health import HealthState
from ackctl.protocol.planner.cloning import (
    estimate_partial_copy_seconds,
    find_clone_precondition_error,
    list_recent_failures,
)
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.planner.donors import get_requested_donor
from ackctl.protocol.planner.reuse import plan_fallback, plan_reuse
from ackctl.protocol.reasons import (
    Blocked,
    HostShortage,
    HostUnavailable,
    NoCapacity,
    NoCompatibleHost,
    NoDiskSpace,
    ProvisioningFailed,
    Reason,
    RequestedHostFailed,
    Wait,
)
from ackctl.protocol.record import (
    CRASH_LOOP_RESTART_COUNT,
    VOLUNTARY_CAUSES,
    InstanceRecord,
    ReplacementCause,
    RequestedReplacement,
)
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps import (
    AddInstance,
    CancelRemoval,
    CancelReplacement,
    DiscardInstance,
    FailClone,
    ScheduleReplacement,
)
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView

MAX_CLONE_ATTEMPTS = 5
"""In sequence, without adding to the partial copy."""
MAX_PROVISIONING_FAILURES = 3
"""After this many in sequence the cause is unlikely to be one host, so an operator must look."""

TRANSIENT_CAUSES = frozenset({ReplacementCause.LOST, ReplacementCause.PROVISIONING_FAILED})


def get_desired_size(view: ClusterView) -> int:
    """Return the instance count, the primary included. Replicas are added once a primary exists."""
    has_spare = view.record.restart is not None and view.record.restart.has_spare
    return view.record.spec.replicas + 1 + has_spare if view.primary else 1


def get_max_zone_size(spec: ClusterSpec) -> int:
    """Return the most members in one zone whose loss leaves a primary and `ack_floor` replicas."""
    return spec.replicas - spec.ack_floor


def plan_replacements(view: ClusterView, resources: Resources) -> Decisions:
    retained = view.get_retained_instances()
    is_short = len(retained) < get_desired_size(view)
    # A started clone is kept, so a replica that fails and returns repeatedly costs at most one.
    can_cancel = is_short or any(not instance.has_data and not instance.clone_order for instance in retained)
    for instance in view.instances:
        cause, is_draining = instance.replacement_cause, resources.is_draining(instance.placement.host)
        has_returned = instance is view.primary or view.is_ready(instance)
        if instance.is_leaving:
            is_usable = not instance.is_defective and view.get_live_observation(instance)
            # A diverged acker counts in no proof, so the removal could not finish.
            is_needed = not view.has_ack_quorum() or (
                view.sound_acker_count < view.record.ack_count
                and any(item.rows.difference for item in view.replicas)
            )
            if is_usable and (is_needed or (is_short and cause is None)):
                yield CancelRemoval(instance.name)
        elif cause is None and is_draining:
            yield ScheduleReplacement(instance.name, ReplacementCause.DRAINED)
        elif cause is None and instance is not view.primary:
            if instance.reuse:
                yield from plan_fallback(view, instance, instance.reuse)
            yield from _plan_loss(view, instance, resources)
        elif (cause is ReplacementCause.DRAINED and not is_draining) or (
            (cause in TRANSIENT_CAUSES or has_transient_defect(instance)) and has_returned and can_cancel
        ):
            yield CancelReplacement(instance.name)
        elif has_returned and would_restore_zone(view, instance):
            are_successors_ready = all(item is view.primary or view.is_ready(item) for item in retained)
            if are_successors_ready or view.record.pending_rebalance:
                yield CancelReplacement(instance.name)


def would_restore_zone(view: ClusterView, instance: InstanceRecord) -> bool:
    """Return whether the lost `instance` is its zone's last member, while another zone has a surplus."""
    if instance.replacement_cause is not ReplacementCause.LOST or instance.is_leaving:
        return False
    zones = [item.placement.zone for item in view.get_retained_instances()]
    return instance.placement.zone not in zones and len(set(zones)) < len(zones)


def _plan_loss(view: ClusterView, instance: InstanceRecord, resources: Resources) -> Decisions:
    # Each start is healthy and ends `unhealthy_since`, so that timer never expires in a crash loop.
    if len(times := instance.restart_times) == CRASH_LOOP_RESTART_COUNT and (
        times[-1] - times[0] >= view.record.spec.replace_after and not instance.is_caught_up
    ):
        yield ScheduleReplacement(instance.name, ReplacementCause.LOST, "it restarts without catching up")
    if view.is_starting(instance):
        return
    record, host = view.record, instance.placement.host
    observation = view.observations.get(instance.name)
    has_copy = view.has_complete_copy(instance)
    if not has_copy and _has_exhausted_attempts(view, instance):
        yield ScheduleReplacement(instance.name, ReplacementCause.PROVISIONING_FAILED, instance.clone_error)
    error, has_pages = None, bool(observation and observation.clone and observation.clone.copied_bytes)
    if observation and not instance.has_data:
        error = observation.error or (None if has_pages else instance.clone_error)
    # A replacement on another host would copy those pages again.
    has_partial_copy = has_pages or instance.partial_copy is not None
    live_observation = view.get_live_observation(instance)
    is_urgent = not view.has_ack_quorum() and (live_observation is None or live_observation.is_log_failed)
    # A new copy that cannot start keeps its clone order, so its donor serves no other recipient.
    has_start_failed = view.get_health(instance).state is HealthState.START_FAILED
    is_urgent |= (instance.has_data or has_start_failed) and _have_all_appliers_failed(view)
    if error and record.provisioning_failure_count >= MAX_PROVISIONING_FAILURES:
        yield Blocked(ProvisioningFailed(instance.name, host, record.provisioning_failure_count, error))
        is_urgent &= record.established_ack_count > 0
    elif error and not (has_copy or has_partial_copy):
        is_urgent = True
    if instance.unhealthy_since is None:
        return
    if is_urgent:
        deadline = instance.unhealthy_since + min(record.spec.replace_after, TIMEOUTS.urgent_replacement)
    else:
        timeout = max(
            record.spec.replace_after, _estimate_clone_loss(view, instance, instance.unhealthy_since)
        )
        hold_deadline = resources.get_rebuild_hold(host, record.spec.replace_after)
        deadline = max(instance.unhealthy_since + timeout, hold_deadline)
    if view.now < deadline:
        yield Timer(deadline)
    else:
        cause = ReplacementCause.LOST if instance.has_data else ReplacementCause.PROVISIONING_FAILED
        yield ScheduleReplacement(instance.name, cause, view.get_health(instance).describe())


def _have_all_appliers_failed(view: ClusterView) -> bool:
    """The cause is then a logged statement, which no retry passes, and a failover has no candidate."""
    activities = (
        view.get_activity(replica, ActivityKind.APPLY) for replica in view.get_attachable_replicas()
    )
    return all(activity and activity.state is ActivityState.FAILED for activity in activities) and any(
        view.get_health(replica).state is HealthState.APPLIER_FAILED for replica in view.replicas
    )


def _has_exhausted_attempts(view: ClusterView, recipient: InstanceRecord) -> bool:
    """An attempt that ended with a defect or the removal of its donor says nothing about the recipient."""
    return (
        len(list_recent_failures(recipient)) >= MAX_CLONE_ATTEMPTS
        and recipient.clone_order is None
        and view.get_valid_copy(recipient.failed_donors[-1]) is not None
    )


def _estimate_clone_loss(view: ClusterView, instance: InstanceRecord, unhealthy_since: float) -> float:
    """Return the seconds of copying that the replacement of a clone's recipient discards."""
    if instance.has_data or (primary := view.primary_observation) is None:
        return 0.0
    full_seconds = primary.data_size * primary.compressed_share / view.record.spec.max_clone_rate
    running_seconds = unhealthy_since - instance.clone_started_at if instance.clone_order else 0.0
    return min(estimate_partial_copy_seconds(view, instance) + running_seconds, full_seconds)


def get_requested_hosts(view: ClusterView) -> dict[str, RequestedReplacement]:
    return {
        request.to_host: request
        for instance in view.instances
        if isinstance(request := instance.request, RequestedReplacement)
        and request.to_host
        and not instance.is_leaving
    }


def _plan_addition(view: ClusterView, resources: Resources, host: str | None, obstacle: Reason) -> Decisions:
    record = view.record
    engine_version = view.primary_observation.engine_version if view.primary_observation else ""
    if record.restore and record.primary is None:
        engine_version = record.restore.engine_version
    if not get_requested_donor(view) and (decision := plan_reuse(view, resources, host)):
        yield decision
    elif clone_precondition_error := find_clone_precondition_error(view):
        yield Blocked(clone_precondition_error)
    elif placement := resources.choose_host(record, host, engine_version):
        causes = {instance.replacement_cause for instance in view.instances if instance.replacement_cause}
        yield AddInstance(
            f"{record.name}-{record.last_instance_number + 1}",
            placement,
            not causes <= VOLUNTARY_CAUSES,
            resources.get_host_labels(placement.host) or UNSET,
        )
    elif shortage := resources.find_disk_shortage(record, host):
        # A blocked cluster deletes nothing, so it would never free the space that it waits for.
        outcome = Wait if shortage.is_temporary or _is_slot_pending(view) else Blocked
        sizes = format_size(shortage.required_size), format_size(shortage.available_size)
        yield outcome(NoDiskSpace(shortage.host, *sizes))
    elif not _is_slot_pending(view):
        if other := resources.choose_host(record, host):
            obstacle = NoCompatibleHost(other.host, resources.get_mysqld_version(other.host), engine_version)
        elif isinstance(obstacle, HostShortage | HostUnavailable):
            obstacle = replace(obstacle, class_obstacle=resources.describe_class_obstacle(record, host))
        yield Blocked(obstacle)


def plan_additions(view: ClusterView, resources: Resources) -> Decisions:
    cluster, retained = view.record.name, view.get_retained_instances()
    missing_count = get_desired_size(view) - len(retained)
    pending_hosts = [
        host
        for host in get_requested_hosts(view)
        if all(instance.placement.host != host for instance in retained)
    ]
    for host, request in get_requested_hosts(view).items():
        successors = [instance for instance in retained if instance.placement.host == host]
        if request.has_host_failed and not any(_has_received_data(view, item) for item in successors):
            yield Blocked(RequestedHostFailed(cluster, host))
    for instance in view.instances:
        # The next attempt on a requested host needs the slot of the failed one.
        if instance.replacement_cause and not instance.has_data and instance.placement.host in pending_hosts:
            yield from _plan_discard(view, instance)
    for host in pending_hosts:
        yield from _plan_addition(view, resources, host, HostUnavailable(cluster, host))
    # A request that cannot be met must not hold up the repair that stopped writes need.
    if missing_count > (len(pending_hosts) if pending_hosts and view.has_ack_quorum() else 0):
        yield from _plan_addition(view, resources, None, NoCapacity(missing_count))
    # This follows the addition, so that the replacement avoids the host on which the creation failed.
    for instance in view.instances:
        if (
            instance.replacement_cause
            and not instance.has_data
            and instance.replacement_host not in pending_hosts
        ):
            yield from _plan_discard(view, instance)


def _plan_discard(view: ClusterView, instance: InstanceRecord) -> Decisions:
    if view.can_discard(instance):
        yield DiscardInstance(instance.name)
    elif order := instance.clone_order:
        # The replacement needs the donor.
        yield FailClone(instance.name, order.donor.instance, "its recipient is being replaced")


def _has_received_data(view: ClusterView, instance: InstanceRecord) -> bool:
    observation = view.observations.get(instance.name)
    progress = observation.clone if observation else None
    return view.has_complete_copy(instance) or bool(progress and progress.copied_bytes and not progress.error)


def _is_slot_pending(view: ClusterView) -> bool:
    """Return whether a replacement in progress will free a host, as when several share one spare host."""
    slot_holders = [item for item in view.instances if item.holds_slot and not item.rows.difference]
    eligible_replicas = [
        replica
        for replica in view.replicas
        if replica.holds_slot and not replica.needs_repair and view.is_ack_eligible(replica)
    ]
    is_replacing = any(
        instance.replacement_cause is ReplacementCause.REQUESTED
        and sum(replica is not instance for replica in eligible_replicas) >= view.record.spec.ack_count
        for instance in view.instances
    )
    return is_replacing and len(slot_holders) > get_desired_size(view)
