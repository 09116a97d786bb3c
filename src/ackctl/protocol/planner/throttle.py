"""Deliver an operator's throttle to the instances of a resize, unless it would endanger writes."""

from ackctl.protocol.pacing import PacingMode, PacingOverride
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps.throttle import ExpireThrottle, SetPacing, SetThrottleExemption
from ackctl.protocol.throttle import Throttle
from ackctl.protocol.view import ClusterView


def plan_throttle(view: ClusterView, resources: Resources) -> Decisions:
    if throttle := view.record.throttle:
        if view.now >= throttle.expires_at:
            yield ExpireThrottle()
        elif (exemption := _find_exemption(view, throttle, resources)) != throttle.exemption:
            yield SetThrottleExemption(exemption)
        else:
            yield Timer(throttle.expires_at)
    for instance in view.instances:
        if (override := _choose_override(view, instance)) != (instance.configuration.pacing_override or None):
            yield SetPacing(instance.name, override)


def get_clone_cap(record: ClusterRecord, now: float) -> int:
    """A lower rate is left to the agents, which end it without a controller if writes wait for the clone."""
    throttle = record.throttle
    return max(record.spec.max_clone_rate, throttle.rate if throttle and throttle.is_active(now) else 0)


def is_throttle_confirmed(view: ClusterView) -> bool:
    """Return whether the agents of the new instances, and of those with an override, have the current one."""
    return all(
        (instance.configuration.pacing_override or None) == _choose_override(view, instance)
        and (
            not (instance.configuration.pacing_override or _is_joining(view, instance))
            or (
                (observation := view.observations.get(instance.name)) is not None
                and observation.accepted_version >= instance.configuration.version
            )
        )
        for instance in view.instances
    )


def _find_exemption(view: ClusterView, throttle: Throttle, resources: Resources) -> str | None:
    record = view.record
    if throttle.mode is PacingMode.UNPACED or throttle.rate >= record.spec.max_clone_rate:
        return None
    if all(replica.is_caught_up for replica in view.replicas):
        return None
    if view.working_acker_count < record.established_ack_count:
        return f"fewer than ack_count={record.established_ack_count} ackers work"
    return resources.find_throttle_obstacle(record)


def _is_joining(view: ClusterView, instance: InstanceRecord) -> bool:
    """The catch-up of a repair or of a returning replica restores redundancy, so it is never throttled."""
    if instance is view.primary or instance.is_caught_up or view.is_acker(instance):
        return False
    return not instance.has_data or instance.added_generation > view.record.completed_generation


def _choose_override(view: ClusterView, instance: InstanceRecord) -> PacingOverride | None:
    if not ((throttle := view.record.throttle) and throttle.is_active(view.now)):
        return None
    # A chain runs at the rate of its slowest host, so only an acceleration concerns the donor.
    is_unpaced_donor = throttle.mode is PacingMode.UNPACED and instance.name in view.get_donor_names()
    return throttle.create_override() if is_unpaced_donor or _is_joining(view, instance) else None
