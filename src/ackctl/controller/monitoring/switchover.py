"""Tells the closed gate and the reconnections of a planned switchover from an incident."""

from collections.abc import Mapping

from ackctl.protocol.instance.health import HealthState
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView

_ATTACHING_STATES = HealthState.HEALTHY, HealthState.CONNECTING, HealthState.DISCONNECTED


def is_switching_over(view: ClusterView, incident_times: Mapping[str, float]) -> bool:
    """Return whether the primary's role is changing as planned, and nothing else is wrong."""
    record, started_at = view.record, incident_times.get("switchover", 0.0)
    if record.failover or started_at <= incident_times.get("failover", 0.0):
        return False
    if view.now >= max(started_at, record.promoted_at) + TIMEOUTS.failure_grace_period:
        return False
    return record.ack_count >= record.established_ack_count and all(
        view.get_live_observation(member) is not None
        and view.get_health(member).state in _ATTACHING_STATES
        and not (member.needs_repair or member.ack_failure_count)
        and (member.unhealthy_since is None or member.unhealthy_since >= started_at)
        for member in view.instances
        if member.has_data and not member.is_leaving
    )
