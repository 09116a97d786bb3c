"""Rule 14: a replica that is far behind and does not count as a copy applies without fsyncs."""

from msgspec.structs import replace

from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import ConfigureReplica, MarkDurable, RelaxSyncs
from ackctl.protocol.view import ClusterView

MIN_REUSE_LAG = 60.0
"""A reused copy applies a shorter backlog with fsyncs, because the final flush would cancel the gain."""
FINAL_LAG_SHARE = 0.25
"""The syncs return at this part of `max_replica_lag`, which leaves the rest for the flush and a barrier."""


def plan_relaxation(view: ClusterView) -> Decisions:
    for replica in view.replicas:
        role = replica.configuration.role
        if not isinstance(role, ReplicaRole) or (replica.is_caught_up and not role.relaxed):
            continue
        lag, max_lag = view.get_lag(replica), view.record.spec.max_replica_lag
        min_lag = max(max_lag, MIN_REUSE_LAG) if replica.reuse else max_lag
        if role.relaxed and (lag <= max_lag * FINAL_LAG_SHARE or not _is_dispensable(view, replica)):
            yield ConfigureReplica(replica.name, replace(role, relaxed=False))
        elif not role.relaxed and role.source and lag > min_lag and _is_dispensable(view, replica):
            yield RelaxSyncs(replica.name, replace(role, relaxed=True))


def plan_durability(view: ClusterView) -> Decisions:
    """This runs in every phase, since a failover can need the replica."""
    for instance in view.instances:
        if instance.is_unsynced and view.has_confirmed_syncs(instance):
            yield MarkDurable(instance.name)


def _is_dispensable(view: ClusterView, replica: InstanceRecord) -> bool:
    return (
        view.record.established_ack_count > 0 and view.has_ack_quorum() and not view.counts_as_copy(replica)
    )
