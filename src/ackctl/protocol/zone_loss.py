"""Whether a cluster would take writes after the loss of any one zone, without an operator or a clone."""

from ackctl.protocol.eligibility import may_ack, may_promote
from ackctl.protocol.planner.candidates import meets_floor
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.view import ClusterView


def list_critical_zones(view: ClusterView) -> list[str] | None:
    """Return the zones whose loss would stop writes, or None without an observed primary in service."""
    record, primary = view.record, view.primary
    is_in_service = record.is_managed and record.established_ack_count and not record.decommission
    if primary is None or view.primary_observation is None or not is_in_service:
        return None
    # A replica that is leaving counts until its stop, because an outage cancels its removal.
    replicas = [
        replica
        for replica in view.replicas
        if (observation := view.get_live_observation(replica))
        and replica.is_durable
        and not (replica.is_defective or observation.is_log_failed)
    ]

    def is_critical(zone: str) -> bool:
        survivors = [replica for replica in replicas if replica.placement.zone != zone]
        if zone == primary.placement.zone:
            return not _can_fail_over(view, survivors)
        return sum(may_ack(record, replica) for replica in survivors) < record.spec.ack_floor

    return sorted(filter(is_critical, {instance.placement.zone for instance in (primary, *replicas)}))


def _can_fail_over(view: ClusterView, survivors: list[InstanceRecord]) -> bool:
    """Rule 9 needs a quorum, of which any member can be the only one that holds every acknowledged write."""
    durability = view.record.durability
    candidates = [
        replica
        for replica in survivors
        if may_promote(replica)
        and not view.observations[replica.name].is_applier_failed
        and meets_floor(view, replica, (other for other in survivors if other is not replica))
    ]
    is_exposed = durability.is_exposed or (view.primary is not None and view.primary.lacks_shutdown_guard)
    return bool(candidates) and not is_exposed and durability.is_quorum(item.member for item in candidates)
