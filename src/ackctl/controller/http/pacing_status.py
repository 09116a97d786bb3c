"""What limits an instance's background job, and the operator's throttle, as the API shows them."""

from ackctl.api.types import LimitStatus, ThrottleStatus
from ackctl.config.units import format_rate
from ackctl.protocol.observation import Observation
from ackctl.protocol.pacing import LimitKind
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.view import ClusterView

_TEMPLATES: dict[str, str] = {
    LimitKind.CAP: "the cap ({rate})",
    LimitKind.DISK: "the disk of {host} ({rate} in total)",
    LimitKind.LINK: "the link of {host} ({rate})",
    LimitKind.CPU: "the CPU of {host} ({value:.1f} idle cores)",
    LimitKind.OPERATOR: "the throttle ({rate})",
    LimitKind.SUSPENSION: "the suspension",
}


def create_limit_status(
    record: ClusterRecord, instance: InstanceRecord, observation: Observation
) -> LimitStatus | None:
    if (limit := observation.limited_by) is None:
        return None
    host = record.instances.get(limit.instance, instance).placement.host
    description = _TEMPLATES.get(limit.kind, "{kind} on {host} ({value:g})").format(
        kind=limit.kind, host=host, value=limit.value, rate=format_rate(limit.value)
    )
    return LimitStatus(kind=limit.kind, value=limit.value, host=host, description=description)


def create_throttle_status(view: ClusterView) -> ThrottleStatus | None:
    """The agents end a throttle by their own clocks, also while the planner cannot."""
    if not (throttle := view.record.throttle) or view.now >= throttle.expires_at:
        return None
    return ThrottleStatus(
        mode=throttle.mode.value,
        rate=throttle.rate or None,
        expires_at=throttle.expires_at,
        exemption=throttle.exemption,
    )
