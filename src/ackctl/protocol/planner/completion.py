"""Complete a resize that is done except for the repair of instances that it did not add."""

from ackctl.protocol.eligibility import is_withheld_from_clients
from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.planner.rotation import is_rotating
from ackctl.protocol.planner.sizing import get_desired_size
from ackctl.protocol.record import VOLUNTARY_CAUSES, InstanceRecord
from ackctl.protocol.steps import CompleteResize
from ackctl.protocol.view import ClusterView


def awaits_repair(view: ClusterView, replica: InstanceRecord) -> bool:
    """Return whether a replica from before the resize has failed. Its repair waits for `replace_after`."""
    return (
        replica.has_data
        and replica.added_generation <= view.record.completed_generation
        and view.is_past_grace_period(replica)
        and replica.request is None
    )


def plan_completion(view: ClusterView) -> Decisions:
    """Without a failed replica, a resize completes when the planner has nothing left to wait for."""
    record, spec = view.record, view.record.spec
    if record.completed_generation == record.generation:
        return
    failed_count = sum(awaits_repair(view, replica) for replica in view.replicas)
    others = [replica for replica in view.replicas if not awaits_repair(view, replica)]
    is_idle = not (record.restart or record.switchover or record.decommission or is_rotating(view))
    is_sized = (
        len(view.get_retained_instances()) == get_desired_size(view)
        and sum(map(view.is_ready, others)) + failed_count >= spec.replicas
        and all(replica.is_repair or view.is_ready(replica) for replica in others)
        and not any(item.is_leaving or item.replacement_cause in VOLUNTARY_CAUSES for item in view.instances)
        and not any(is_withheld_from_clients(view, replica) for replica in others)
    )
    has_ack_count = record.ack_count == record.durability.min_ack_count == spec.ack_count
    if failed_count and is_idle and is_sized and has_ack_count and view.has_barrier_passed():
        yield CompleteResize(record.generation)
