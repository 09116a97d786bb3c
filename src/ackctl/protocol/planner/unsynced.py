"""Rule 14: a replica that is far behind and does not count as a copy applies without fsyncs."""

from msgspec.structs import replace

from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.planner.decisions import Decision, Decisions, Timer, check_lag
from ackctl.protocol.planner.preparation import plan_warm_up
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import (
    ConfigureReplica,
    EndUnsyncedCatchUp,
    MarkDurable,
    RequestBarrier,
    SkipFsyncs,
)
from ackctl.protocol.view import ClusterView

REUSE_DELAY = 2.0
MAX_SYNCED_BACKLOG_COUNT = 2000
"""With this backlog a reused copy keeps its fsyncs for `REUSE_DELAY`: the flush would cancel the gain."""
FINAL_LAG_SHARE = 0.25
"""The syncs return at this part of `max_replica_lag`, which leaves the rest for the flush."""


def plan_fsync_changes(view: ClusterView) -> Decisions:
    for replica in view.replicas:
        role = replica.configuration.role
        if not isinstance(role, ReplicaRole) or (replica.is_caught_up and not role.skips_fsync):
            continue
        lag, max_lag = view.get_lag(replica), view.record.spec.max_replica_lag
        observation = view.get_live_observation(replica)
        is_lag_known = observation is not None and observation.lag_seconds is not None
        if role.skips_fsync and not (is_lag_known and _may_skip_fsync(view, replica)):
            yield ConfigureReplica(replica.name, replace(role, skips_fsync=False))
        elif role.skips_fsync:
            if lag <= max_lag * FINAL_LAG_SHARE:
                yield _plan_end(view, replica, replace(role, skips_fsync=False))
        elif role.source and lag > max_lag and _may_skip_fsync(view, replica):
            if replica.has_caught_up_unsynced and observation and not observation.get_apply_detail():
                continue
            # Each restart of a failed applier makes the lag unknown, which would restore the syncs again.
            if not view.is_healthy(replica):
                continue
            reuse = replica.reuse
            if (
                reuse
                and (reuse.backlog_count or 0) <= MAX_SYNCED_BACKLOG_COUNT
                and view.now < (deadline := reuse.sampled_at + REUSE_DELAY)
            ):
                yield Timer(deadline)
            else:
                yield SkipFsyncs(replica.name, replace(role, skips_fsync=True))


def _plan_end(view: ClusterView, replica: InstanceRecord, durable_role: ReplicaRole) -> Decision:
    """Do every wait before the flush: at peak load, the replica follows the primary only until then."""
    if decision := plan_warm_up(view, replica):
        return decision
    if replica.required_barrier is None:
        return RequestBarrier(replica.name)
    return check_lag(view, [replica], 1, view.record.spec.max_replica_lag) or EndUnsyncedCatchUp(
        replica.name, durable_role
    )


def plan_durability(view: ClusterView) -> Decisions:
    """This runs in every phase, since a failover can need the replica."""
    for instance in view.instances:
        if instance.is_unsynced and view.has_confirmed_syncs(instance):
            yield MarkDurable(instance.name)


def _may_skip_fsync(view: ClusterView, replica: InstanceRecord) -> bool:
    # An unproved primary awaits a comparison with a synced copy, and writes no barrier to end the catch-up.
    if view.primary and view.primary.rows.unproved_since:
        return False
    return (
        view.record.established_ack_count > 0 and view.has_ack_quorum() and not view.counts_as_copy(replica)
    )
