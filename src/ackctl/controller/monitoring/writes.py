"""Whether a cluster takes writes, and how many replicas can acknowledge them."""

from ackctl.api.types import UNKNOWN_ACK_COUNT, WriteState
from ackctl.protocol.configuration import Disposition, WriteMode
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.view import ClusterView


def get_write_state(view: ClusterView) -> WriteState:
    record, primary = view.record, view.get_live_observation(view.primary)
    if primary and primary.is_gate_open:
        return "accepted"
    if not record.is_managed:
        # The record can name a former primary, or an earlier incarnation of the present one.
        return "unknown"
    is_new = not (record.established_ack_count or record.completed_generation)
    if is_new or (view.primary and view.primary.is_removed):
        return "inactive"
    if primary:
        return "refused"
    is_observed = view.primary is not None and view.primary.name in view.observations
    if is_observed and record.disposition is Disposition.DELETION:
        return "inactive"
    return "unavailable" if is_observed or record.failover else "unknown"


def get_confirmed_ack_count(view: ClusterView) -> int:
    """Return the acks that a commit needs, or UNKNOWN_ACK_COUNT. A raise may not have reached the primary."""
    record, role = view.record, view.record.primary_role
    if not record.is_managed:
        # The record can name a former primary and its K. Only an open gate proves that a primary is current.
        counts = [
            (item.accepted_version, item.ack_count)
            for item in view.observations.values()
            if item.ack_count and item.is_gate_open
        ]
        return max(counts)[1] if counts else UNKNOWN_ACK_COUNT
    awaits_floor = role is not None and role.write_mode is WriteMode.READ_ONLY and not record.switchover
    if awaits_floor or view.get_evidence(view.primary):
        return record.ack_count
    # A recovery claims min_ack_count=1 for earlier commits, but has read K from the agents.
    is_recovered = record.durability.passed_barrier.epoch < record.version.epoch
    return record.ack_count if is_recovered else record.durability.min_ack_count


def count_working_ackers(view: ClusterView) -> int | None:
    """Unlike the planner, allow no grace period. The primary's own count includes suspended replicas."""
    if (primary := view.get_live_observation(view.primary)) is None:
        return None
    working_count = unobserved_count = 0
    for replica in filter(view.is_acker, view.replicas):
        if replica.name not in primary.connected_replicas or replica.name in primary.late_replicas:
            continue
        unobserved_count += replica.name not in view.observations
        if (observation := view.get_live_observation(replica)) and observation.is_source_connected:
            working_count += not (observation.is_log_failed or observation.is_stalled(ActivityKind.RECEIVE))
    if primary.is_gate_open:
        # An instance outlives its agent. An open gate proves that K replicas ack, but no spare one.
        working_count = max(working_count, min(working_count + unobserved_count, view.record.ack_count))
    return min(working_count, primary.connected_acker_count)
