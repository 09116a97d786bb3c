"""Rule 8: admit replicas, attach them to the primary, and follow their catch-up."""

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, PrimaryRole, ReplicaRole
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.eligibility import may_promote, may_serve
from ackctl.protocol.log.replication import can_replicate_from, get_received_position
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner.decisions import Decision, Decisions
from ackctl.protocol.planner.lag import check_catch_up_lag, is_draining, needs_drain
from ackctl.protocol.planner.preparation import plan_warm_up
from ackctl.protocol.reasons import CatchingUp, CatchUpDiverging, CatchUpThrottled, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import (
    AllowReplica,
    ConfigurePrimary,
    ConfigureReplica,
    DrainReaders,
    MarkCaughtUp,
    ReadmitReaders,
    RecordCloneBase,
    RecordDefect,
    RequestBarrier,
)
from ackctl.protocol.throttle import THROTTLE_KINDS
from ackctl.protocol.view import ClusterView, get_peer

MIN_DIVERGENCE_LAG = 10.0
"""Seconds of lag from which a replica's apply rate is its limit, and is compared with the commit rate."""


def plan_purged_replicas(view: ClusterView, primary_observation: Observation) -> Decisions:
    for replica in view.get_attachable_replicas():
        evidence = view.get_evidence(replica)
        # A replica that may be receiving has a set that is older than the primary's purged set.
        is_static = replica.configuration.role == FENCED_ROLE or view.is_past_grace_period(replica)
        if evidence is None or not is_static or evidence.is_source_connected:
            continue
        if not can_replicate_from(get_received_position(evidence), primary_observation):
            yield RecordDefect(replica.name, DefectKind.LOG_PURGED)


def plan_attachment(view: ClusterView, primary: InstanceRecord, primary_role: PrimaryRole) -> Decisions:
    source = get_peer(primary)
    for replica in view.get_attachable_replicas():
        role = replica.configuration.role
        if replica.name in primary_role.allowed_replicas:
            is_attached = isinstance(role, ReplicaRole) and role.source == source
            is_serving = replica.is_caught_up and may_serve(view, replica, view.now)
            draining = is_serving and needs_drain(view, replica)
            max_lag = view.record.spec.max_replica_lag if draining else None
            desired_role = ReplicaRole(
                source, view.is_acker(replica), is_serving, draining, replica.skips_fsync, max_lag
            )
            if is_serving and draining != is_draining(replica):
                yield (DrainReaders if draining else ReadmitReaders)(replica.name, desired_role)
            # A receiver that the primary refuses retries only after a delay, so the primary goes first.
            # After a switchover, the agent of a replica that still serves waits for its admission instead.
            may_attach = is_attached or (is_serving and isinstance(role, ReplicaRole) and role.serving)
            if role != desired_role and (may_attach or view.get_evidence(primary)):
                yield ConfigureReplica(replica.name, desired_role)
        elif role != (detached_role := _get_detached_role(replica)):
            yield ConfigureReplica(replica.name, detached_role)
        elif view.get_evidence(replica):
            yield AllowReplica(replica.name)


def plan_acker_attachment(view: ClusterView, primary: InstanceRecord, primary_role: PrimaryRole) -> Decisions:
    """Yield only the steps of `plan_attachment` that give a fenced acker its source."""
    fenced_names = {replica.name for replica in view.replicas if replica.configuration.role == FENCED_ROLE}
    for step in plan_attachment(view, primary, primary_role):
        if isinstance(step, ConfigureReplica) and step.role.acking and step.instance in fenced_names:
            yield step


def _get_detached_role(replica: InstanceRecord) -> ReplicaRole:
    """Only after a switchover is a replica caught up although the primary does not admit it."""
    role = replica.configuration.role
    if replica.is_caught_up and isinstance(role, ReplicaRole):
        return ReplicaRole(serving=role.serving, draining=role.draining)
    return FENCED_ROLE


def plan_catch_up(view: ClusterView, primary_observation: Observation) -> Decisions:
    for replica in view.get_attachable_replicas():
        evidence, role = view.get_evidence(replica), replica.configuration.role
        if (
            replica.is_caught_up
            or evidence is None
            or role == FENCED_ROLE
            or not evidence.is_source_connected
        ):
            continue
        if not replica.is_durable:
            yield _explain_divergence(view, evidence, primary_observation, Wait(CatchingUp((replica.name,))))
            continue
        if replica.required_barrier is None:
            yield RequestBarrier(replica.name)
        decision = (
            check_catch_up_lag(view, replica) or plan_warm_up(view, replica) or MarkCaughtUp(replica.name)
        )
        yield _explain_divergence(view, evidence, primary_observation, decision)


def _explain_divergence(
    view: ClusterView, replica: Observation, primary: Observation, decision: Decision
) -> Decision:
    is_far_behind = (replica.lag_seconds or 0.0) > MIN_DIVERGENCE_LAG
    if isinstance(decision, Wait) and is_far_behind and 0 < replica.apply_rate <= primary.apply_rate:
        if replica.limited_by and replica.limited_by.kind in THROTTLE_KINDS:
            return Wait(CatchUpThrottled(replica.cluster, replica.instance))
        return Wait(CatchUpDiverging(replica.instance, replica.apply_rate, primary.apply_rate))
    return decision


def plan_settings(
    view: ClusterView, primary: InstanceRecord, role: PrimaryRole, observation: Observation
) -> Decisions:
    record = view.record
    for replica in view.replicas:
        # Only a report from before the order is stored is certain not to be ahead of the copy.
        if (order := replica.clone_order) and replica.clone_started_at == view.now:
            donor = view.get_live_observation(record.instances.get(order.donor.instance))
            if donor and replica.clone_base_set is None:
                yield RecordCloneBase(replica.name, donor.applied_set)
    passed_barrier = role.passed_barrier
    if observation.released_at is not None and observation.released_at >= passed_barrier:
        if record.durability.passed_barrier > observation.released_at:
            passed_barrier = record.durability.passed_barrier
        elif primary.configuration.version == observation.released_at:
            yield RequestBarrier()
    unpromotable_replicas = frozenset(replica.name for replica in view.replicas if not may_promote(replica))
    desired_role = replace(
        role,
        commit_timeout=record.spec.commit_timeout,
        max_failover_lag=record.spec.max_failover_lag,
        unpromotable_replicas=(record.spec.max_failover_lag and unpromotable_replicas) or UNSET,
        is_donor=primary.name in view.get_donor_names(),
        passed_barrier=passed_barrier,
        no_op_set=record.no_op_set,
    )
    if desired_role != role:
        yield ConfigurePrimary(desired_role)
