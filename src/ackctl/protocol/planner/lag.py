"""Lagging replicas: who serves readers, what the status says, and which steps may go on without them."""

import math
from collections.abc import Sequence

from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.instance.lag_limit import HYSTERESIS_FACTOR, exceeds_lag_limit
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner.decisions import Decision, check_lag
from ackctl.protocol.reasons import AwaitingConfirmation, ReplicaLagging, Wait, XaTransactionsUnresolved
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.view import ClusterView


def is_draining(replica: InstanceRecord) -> bool:
    return isinstance(role := replica.configuration.role, ReplicaRole) and role.draining


def needs_drain(view: ClusterView, replica: InstanceRecord) -> bool:
    """Return whether the replica lags while a fresher one serves. The freshest one is never drained."""
    observation = view.get_live_observation(replica)
    if observation is None or observation.lag_seconds is None:
        return is_draining(replica)
    lag, max_lag = observation.lag_seconds, view.record.spec.max_replica_lag
    if not exceeds_lag_limit(lag, max_lag, is_draining=is_draining(replica)):
        return False
    others = [other for other in _observe_serving_replicas(view) if other is not observation]
    if is_draining(replica):
        return any((other.lag_seconds or 0.0) <= max(max_lag, lag - max_lag) for other in others)
    # Replicas that wait at one statement report their lag at different times, but have equal sets.
    return any(
        (other.lag_seconds or 0.0) * HYSTERESIS_FACTOR <= lag
        and not other.applied_set <= observation.applied_set
        for other in others
    )


def _observe_serving_replicas(view: ClusterView) -> list[Observation]:
    return [
        observation
        for replica in view.get_attachable_replicas()
        if isinstance(role := replica.configuration.role, ReplicaRole)
        and role.serving
        and not role.draining
        and view.is_healthy(replica)
        and (observation := view.get_live_observation(replica))
        and not observation.own_branch_count
    ]


def explain_lag(view: ClusterView) -> Wait | None:
    """Lag or a drain keeps a cluster from being ready, but does not keep its resize from being complete."""
    replicas = [replica for replica in view.replicas if view.is_lagging(replica) or is_draining(replica)]
    if not replicas:
        names = tuple(
            replica.name
            for replica in view.replicas
            if (observation := view.get_live_observation(replica)) and observation.refuses_readers
        )
        return Wait(AwaitingConfirmation(names)) if names else None
    slowest = max(replicas, key=view.get_lag)
    observation, primary = view.observations[slowest.name], view.primary_observation
    cause = observation.get_apply_detail() or (
        f"it applies {observation.apply_rate:.0f} transactions/s, "
        f"and the primary commits {primary.apply_rate if primary else 0:.0f}/s"
    )
    max_lag = view.record.spec.max_replica_lag
    if is_draining(slowest):
        cause += f"; it accepts readers again at a lag of {max_lag / HYSTERESIS_FACTOR:g}s"
    return Wait(ReplicaLagging(slowest.name, view.get_lag(slowest), max_lag, cause))


def explain_prepared_branches(view: ClusterView) -> Wait | None:
    """Like lag, this keeps a cluster from being ready, and delays no step."""
    for replica in view.replicas:
        if (observation := view.get_live_observation(replica)) and observation.own_branch_count:
            return Wait(XaTransactionsUnresolved(replica.name, observation.own_branch_count))
    return None


def check_catch_up_lag(view: ClusterView, replica: InstanceRecord) -> Decision | None:
    """Return None once it has applied a barrier in time, now or before its fsyncs returned."""
    is_excused = replica.has_caught_up_unsynced and (
        view.is_outpaced(replica) or not view.is_lagging(replica)
    )
    return check_lag(view, [replica], 1, math.inf if is_excused else view.record.spec.max_replica_lag)


def check_raise_lag(view: ClusterView, replicas: Sequence[InstanceRecord], ack_count: int) -> Decision | None:
    """Rule 6: each replica that the resize adds, and K ackers, have applied a recent barrier.

    Each of them has caught up before. An ack needs only the receiver, so that suffices for an outpaced one.
    """
    record, barrier = view.record, view.get_barrier()

    def check_replicas(group: list[InstanceRecord], required_count: int) -> Decision | None:
        others = [
            replica
            for replica in group
            if not (barrier and view.is_outpaced(replica) and view.has_received(replica, barrier))
        ]
        return check_lag(view, others, required_count - len(group) + len(others), record.spec.max_replica_lag)

    added = [replica for replica in replicas if replica.added_generation > record.completed_generation]
    # An acker that is being replaced can keep its successor on standby until K has risen.
    ackers = view.get_ready_ackers() if view.standby_names else list(filter(view.is_ack_eligible, replicas))
    return check_replicas(added, len(added)) or check_replicas(ackers, ack_count)
