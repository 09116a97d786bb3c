"""Keeps fewer than K ackers in the primary's zone, so that rule 9 permits a failover after its loss."""

from ackctl.protocol.view import ClusterView


def choose_lowered_ack_count(view: ClusterView) -> int:
    """Return the declared K, or a higher one while `ack_set` has members that are about to stand by."""
    record, primary, observation = view.record, view.primary, view.primary_observation
    if primary is None or observation is None or not observation.is_gate_open:
        return record.spec.ack_count
    standbys = [record.instances[name] for name in view.standby_names]
    can_stand_by = (
        view.has_remote_spare_acker
        and len(view.get_ready_ackers()) >= record.ack_count
        and not observation.is_allow_list_deferred
        and not any(replica.configuration.is_held for replica in standbys)
    )
    local_count = sum(
        replica.name in record.durability.instance_names and replica.placement.zone == primary.placement.zone
        for replica in view.replicas
    )
    return min(record.ack_count, max(record.spec.ack_count, local_count + 1 if can_stand_by else 0))
