"""Rules 5 and 10: detach an instance, prove that the others hold its transactions, stop it, delete it."""

from collections.abc import Callable
from functools import partial

from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.eligibility import is_withheld_from_clients
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.replication import get_applied_position
from ackctl.protocol.log.retention import get_archive_deadline
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.planner.decisions import Decision, Decisions, Timer, check_lag, is_barrier_recent
from ackctl.protocol.planner.departures import explain_removal_wait, explain_switchover_wait
from ackctl.protocol.planner.preparation import plan_reader_drain
from ackctl.protocol.planner.primary_zones import confine_targets
from ackctl.protocol.planner.rejoin import plan_lost_commits
from ackctl.protocol.planner.surplus import awaits_failed_replica, choose_surplus_replica
from ackctl.protocol.planner.switchover import get_switchover_targets
from ackctl.protocol.reasons import (
    AwaitingBarrier,
    AwaitingConfirmation,
    Blocked,
    CatchingUp,
    CloneImpossible,
    RemovalHeld,
    Wait,
)
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.resources import Resources, get_retention_deadline
from ackctl.protocol.steps import (
    BeginRemoval,
    DeleteInstance,
    DiscardInstance,
    EvictInstance,
    ForgetInstance,
    RemovalProof,
    RequestBarrier,
    StartSwitchover,
    Step,
    StopInstance,
)
from ackctl.protocol.view import ClusterView


def plan_surplus_discard(view: ClusterView) -> Decisions:
    """Drop a surplus instance that has no data before a clone starts for it."""
    if (surplus := choose_surplus_replica(view)) and not surplus.has_data and view.can_discard(surplus):
        yield DiscardInstance(surplus.name)


def plan_removals(view: ClusterView, primary: InstanceRecord) -> Decisions:
    replica_count = view.record.spec.replicas
    ready_count = sum(map(view.is_ready, view.replicas))
    replaced = [replica for replica in view.replicas if replica.replacement_cause and not replica.is_leaving]
    for replica in sorted(replaced, key=view.is_ready):
        has_successor = ready_count - view.is_ready(replica) >= replica_count and _is_host_request_met(
            view, replica
        )
        yield _plan_detachment(view, replica) if has_successor else Wait(RemovalHeld(replica.name))
    if surplus := choose_surplus_replica(view):
        is_held = awaits_failed_replica(view, surplus)
        yield Wait(RemovalHeld(surplus.name)) if is_held else _plan_detachment(view, surplus)
    if primary.replacement_cause and not view.record.switchover:
        targets = confine_targets(view, get_switchover_targets(view))
        has_target = any(not target.replacement_cause for target in targets)
        yield (
            explain_switchover_wait(view, primary) or StartSwitchover()
            if has_target and ready_count > replica_count and _is_host_request_met(view, primary)
            else Wait(RemovalHeld(primary.name))
        )
    for replica in view.replicas:
        if replica.is_leaving:
            create_step = partial(StopInstance, retained_set=_get_retained_set(view, replica))
            yield _plan_with_proof(view, primary, replica, create_step)


def _get_retained_set(view: ClusterView, replica: InstanceRecord) -> GtidSet | None:
    """A copy that is removed again before it has started keeps its earlier set."""
    if replica.is_unsynced:
        return None
    if (observation := view.get_live_observation(replica)) is None:
        return replica.retained_set
    is_failed = observation.is_applier_failed or observation.is_log_failed
    return None if is_failed else get_applied_position(observation)


def get_removal_candidates(view: ClusterView) -> set[str]:
    """Return the replicas that `plan_removals` removes once it is safe."""
    if view.record.is_paused:
        return set()
    surplus = choose_surplus_replica(view)
    return {replica.name for replica in view.replicas if replica.replacement_cause or replica is surplus}


def _is_host_request_met(view: ClusterView, instance: InstanceRecord) -> bool:
    return instance.replacement_host is None or any(
        other.placement.host == instance.replacement_host and (other is view.primary or view.is_ready(other))
        for other in view.instances
    )


def _explain_unprovable_copy(view: ClusterView) -> Blocked | None:
    copy = view.find_unprovable_copy()
    return Blocked(CloneImpossible(copy.instance, str(copy.clone_precondition_error))) if copy else None


def _plan_detachment(view: ClusterView, replica: InstanceRecord) -> Decision:
    if blocked := _explain_unprovable_copy(view):
        return blocked
    spec = view.record.spec
    required_count = max(view.record.ack_count, spec.ack_count)
    remaining_ackers = [acker for acker in view.get_ready_ackers() if acker is not replica]
    if view.count_connected_ackers(replica) < required_count or replica.name in view.get_donor_names():
        return Wait(RemovalHeld(replica.name))
    withheld_names = {other.name for other in view.replicas if is_withheld_from_clients(view, other)}
    if withheld_names and replica.name not in withheld_names and view.is_ready(replica):
        return Wait(RemovalHeld(replica.name))
    return (
        explain_removal_wait(view, replica)
        or check_lag(view, remaining_ackers, required_count, spec.max_replica_lag)
        or plan_reader_drain(view, replica)
        or BeginRemoval(replica.name)
    )


def _plan_with_proof(
    view: ClusterView,
    primary: InstanceRecord,
    instance: InstanceRecord,
    create_step: Callable[[str, RemovalProof], Step],
) -> Decision:
    if blocked := _explain_unprovable_copy(view):
        return blocked
    record = view.record
    if instance.name in record.durability.instance_names:
        return Wait(AwaitingBarrier(record.ack_count))
    if instance.required_barrier is None:
        return RequestBarrier(instance.name)
    barrier = view.get_barrier()
    if barrier is None or not view.has_barrier_passed():
        return Wait(AwaitingBarrier(record.ack_count))
    members = [primary, *filter(view.is_acker, view.replicas)]
    holders = [member for member in members if view.has_applied(member, barrier)]
    pending = [member for member in members if member not in holders]
    is_exempt = all(view.is_lagging(member) and view.has_received(member, barrier) for member in pending)
    holders = [holder for holder in holders if not holder.rows.difference]
    if len(holders) <= record.ack_count or not is_exempt:
        return Wait(CatchingUp(tuple(member.name for member in pending)))
    replicas = [holder for holder in holders if holder is not primary]
    if not is_barrier_recent(view, replicas, record.ack_count, record.spec.max_replica_lag):
        return RequestBarrier(instance.name)
    return create_step(instance.name, RemovalProof(barrier, tuple(holder.name for holder in holders)))


def _is_export_pending(view: ClusterView, instance: InstanceRecord) -> bool:
    """Rule 15: only the report that confirms the version shows whether its data is read and exported."""
    configuration, observation = instance.configuration, view.observations[instance.name]
    return observation.has_unreadable_data or (
        bool(configuration.errant_set)
        and observation.state is InstanceState.STOPPED
        and observation.confirmed_version != configuration.version
    )


def plan_deletions(view: ClusterView, primary: InstanceRecord, resources: Resources) -> Decisions:
    """Delete stopped instances after `removal_retention`. An unreachable one waits for its host."""
    yield from plan_lost_commits(view)
    for name, instance in view.record.instances.items():
        if not instance.is_removed:
            continue
        observation = view.get_current_observation(instance)
        state = observation.state if observation else None
        if state is InstanceState.DELETED or not resources.is_host_registered(instance.placement.host):
            yield ForgetInstance(name)
        elif instance.configuration.lifecycle is Lifecycle.DELETED or name not in view.observations:
            continue
        elif instance.rows.may_hold_original_values:
            # `explain_former_primaries` gives the reason.
            continue
        elif observation and view.is_starting(instance):
            # A clean shutdown of a large buffer pool takes minutes, and no resize needs its end.
            continue
        elif state not in (InstanceState.STOPPED, InstanceState.WIPED) or _is_export_pending(view, instance):
            yield Wait(AwaitingConfirmation((name,)))
        elif view.now < (
            deadline := max(
                get_retention_deadline(view.record, instance.stopped_at, view.now, resources),
                get_archive_deadline(view, instance),
            )
        ):
            yield Timer(deadline)
            if resources.should_evict(instance):
                yield _plan_with_proof(view, primary, instance, EvictInstance)
        else:
            yield _plan_with_proof(view, primary, instance, DeleteInstance)
