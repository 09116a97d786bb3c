"""The checks of what one step changes in a single instance."""

from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, Lifecycle, ReplicaRole
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.record import (
    ClusterRecord,
    InstanceRecord,
)
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.safety.guard.errors import UnsafeTransitionError, require

NEXT_LIFECYCLE = {Lifecycle.RUNNING: Lifecycle.STOPPED, Lifecycle.STOPPED: Lifecycle.DELETED}


def check_instances(view: ClusterEvidence, after: ClusterRecord) -> None:
    before = view.record
    for name, instance in after.instances.items():
        if (previous := before.instances.get(name)) is None:
            _check_new_instance(before, after, instance)
        elif instance is not previous:
            _check_incarnation(view, after, previous, instance)
            _check_replica(view, after, previous, instance)
            _check_history(view, after, previous, instance)
            _check_tail_order(before, after, previous, instance)
            _check_lifecycle(view, previous, instance)
    for name in before.instances.keys() - after.instances.keys():
        require(before.instances[name].is_removed, f"rule 10: {name} leaves the record while it runs")


def _check_new_instance(before: ClusterRecord, after: ClusterRecord, instance: InstanceRecord) -> None:
    name, configuration = instance.name, instance.configuration
    numbers = range(before.last_instance_number + 1, after.last_instance_number + 1)
    require(
        name in (f"{after.name}-{number}" for number in numbers),
        f"rule 3: {name} is not a new name after last_instance_number={before.last_instance_number}",
    )
    require(
        (configuration.cluster, configuration.cluster_secret) == (after.name, after.cluster_secret)
        and configuration.role == FENCED_ROLE
        and not (instance.has_data or instance.member or instance.is_removed or instance.is_caught_up),
        f"rule 3: {name} must start as an empty, fenced instance of {after.name}",
    )


def _check_incarnation(
    view: ClusterEvidence, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    """Rule 3. An instance has data from its first incarnation on, and then only rule 10 removes it."""
    name, incarnation = new.name, new.configuration.incarnation
    is_new = incarnation != old.configuration.incarnation
    require(new.has_data == (old.has_data or is_new), f"rule 10: {name} cannot have has_data={new.has_data}")
    if is_new:
        observation = view.get_current_observation(old)
        require(
            incarnation and observation and observation.incarnation == incarnation,
            f"rule 3: {name} has not reported incarnation={incarnation}",
        )
        require(
            new.configuration.role == FENCED_ROLE
            and not new.is_caught_up
            and old.member not in after.durability.active_members,
            f"rule 3: {name} must restart fenced and not caught up, and its predecessor must retire",
        )


def _check_replica(
    view: ClusterEvidence, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    """A replica follows the recorded primary, serves after it has caught up, and keeps its defects."""
    name, role, primary = new.name, new.configuration.role, after.primary_instance
    if new.required_barrier is not None and new.required_barrier != old.required_barrier:
        require(
            primary and view.record.version < new.required_barrier <= primary.configuration.version,
            f"rule 2: required_barrier={new.required_barrier} of {name} is not a new version of the primary",
        )
    # Rule 11 proves that the successor of a read-only primary holds what that primary holds.
    is_demotion = old is view.primary and after.primary != view.record.primary and not view.record.failover
    if new.is_caught_up and not old.is_caught_up and not is_demotion:
        barrier = view.get_barrier()
        if barrier is None or not view.has_applied(old, barrier):
            raise UnsafeTransitionError(f"rule 3: {name} has not applied barrier={barrier}")
    if isinstance(role, ReplicaRole) and role != old.configuration.role:
        require(new.is_caught_up or not role.serving, f"rule 3: {name} serves before it has caught up")
        if role.source:
            require(
                primary and role.source.instance == primary.name,
                f"rule 8: source={role.source.instance} of {name} is not the primary",
            )
    if old.is_defective and not (
        new.is_defective and old.configuration.errant_set <= new.configuration.errant_set
    ):
        failover = view.record.failover
        is_only_behind = old.defect_kind is DefectKind.LOG_PURGED and not old.configuration.errant_set
        is_promoted = new is primary and after.primary != view.record.primary
        require(
            failover and (is_only_behind or is_promoted),
            f"rule 9: {name} loses its defect={old.defect_kind} without a promotion",
        )


def _check_history(
    view: ClusterEvidence, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    """Rule 19: what a replica may have received counts until a later barrier or a failover excludes it."""
    before, order = view.record, new.clone_order
    if before.failover and after.primary != before.primary:
        expected = False
    elif order and not old.clone_order:
        expected = before.has_current_history(order.donor.instance)
    else:
        expected = old.follows_primary or (new.follows_primary and not new.has_followed_primary)
    require(new.follows_primary == expected, f"rule 19: {new.name} must have follows_primary={expected}")
    if not after.has_current_history(new.name):
        checkpoint = before.get_pending_checkpoint(old.name) if new.has_data else old.failover_checkpoint
        if before.failover and after.primary and after.primary != before.primary:
            checkpoint = before.get_failover_checkpoint(old.name, after.primary, after.durability.checkpoint)
        elif order and not old.clone_order:
            checkpoint = before.get_pending_checkpoint(order.donor.instance)
        require(
            new.failover_checkpoint == checkpoint,
            f"rule 19: {new.name} must have failover_checkpoint={checkpoint}",
        )
    difference, previous = new.gtid_difference, old.gtid_difference
    if difference and not (previous and difference == replace(previous, observed_at=difference.observed_at)):
        require(
            difference.version >= before.version,
            f"rule 19: a barrier after version={difference.version} can precede the report of {new.name}",
        )


def _check_tail_order(
    before: ClusterRecord, after: ClusterRecord, old: InstanceRecord, new: InstanceRecord
) -> None:
    """Rule 15: only a promotion by rule 9 proves that no transaction after its checkpoint succeeded."""
    if not isinstance(order := new.configuration.tail_order, CutTail):
        return
    require(new is not after.primary_instance, f"rule 15: the primary {new.name} has an order to cut its log")
    if order != old.configuration.tail_order:
        is_deposed = after.primary != before.primary == (new.name, order.incarnation)
        require(
            is_deposed and before.failover and not before.failover.accepts_data_loss,
            f"rule 15: {new.name} cuts its log, but no failover by rule 9 deposes it",
        )
        require(
            order == CutTail.from_checkpoint(order.incarnation, after.durability.checkpoint),
            f"rule 15: retained_set={order.retained_set} does not end at the successor's checkpoint",
        )


def _check_lifecycle(view: ClusterEvidence, old: InstanceRecord, new: InstanceRecord) -> None:
    """Rule 10: a copy is stopped and then deleted, each time with a proof."""
    previous, lifecycle = old.configuration.lifecycle, new.configuration.lifecycle
    if (previous, lifecycle) == (Lifecycle.STOPPED, Lifecycle.RUNNING):
        _check_reuse(view, old, new)
    elif lifecycle is not previous:
        require(
            lifecycle is (NEXT_LIFECYCLE.get(previous) if new.has_data else Lifecycle.DELETED),
            f"rule 10: {new.name} cannot go from lifecycle={previous} to lifecycle={lifecycle}",
        )
        if new.has_data:
            _check_removal_proof(view, old)
        elif view.may_have_usable_clone(old):
            require(view.has_barrier_passed(), f"rule 10: the clone of {old.name} needs a passed barrier")
        if lifecycle is Lifecycle.DELETED and not old.is_loss_accepted:
            report = view.observations.get(old.name)
            lost_set = old.lost_set | (report.lost_set - view.record.no_op_set if report else old.lost_set)
            require(not lost_set, f"rule 15: {old.name} is the last copy of the committed {lost_set}")
            is_unread = old.has_unread_log
            if report is not None:
                is_unread = report.is_unread or (is_unread and not report.has_no_copy)
            require(not is_unread, f"rule 15: {old.name} may be the last copy of lost writes")


def _check_reuse(view: ClusterEvidence, old: InstanceRecord, new: InstanceRecord) -> None:
    """Rule 10a. A confirmed stop has ended the recorded incarnation, so rule 3 governs the next one."""
    name, observation = old.name, view.get_current_observation(old)
    if observation is None or not observation.has_fingerprint:
        raise UnsafeTransitionError(f"rule 10a: {name} is not confirmed as stopped with unchanged files")
    require(
        not (old.is_defective or view.get_errant_set(observation)), f"rule 10a: {name} is errant or defective"
    )
    require(
        new.configuration.role == FENCED_ROLE and not new.is_caught_up,
        f"rule 10a: {name} must return fenced and not caught up",
    )


def _check_removal_proof(view: ClusterEvidence, instance: InstanceRecord) -> None:
    durability, name, ack_count = view.record.durability, instance.name, view.record.ack_count
    require(
        instance is not view.primary and not view.record.failover, f"rule 10: {name} may be needed as primary"
    )
    require(name not in durability.instance_names, f"rule 10: {name} is in ack_set")
    require(view.find_unprovable_copy() is None, f"rule 10: {name} may hold data that a clone omits")
    barrier = view.get_barrier()
    if barrier is None or view.primary is None or instance.required_barrier is None:
        raise UnsafeTransitionError(f"rule 10: no barrier was written for the removal of {name}")
    require(
        view.has_applied(view.primary, barrier), f"rule 10: the primary has not applied barrier={barrier}"
    )
    ackers = [replica for replica in view.replicas if replica.member in durability.ack_set]
    ended_count = len(durability.ack_set) - len(ackers)
    require(not ended_count, f"rule 10: {ended_count} members of ack_set have ended")
    pending_names = [acker.name for acker in ackers if not view.has_received(acker, barrier)]
    require(not pending_names, f"rule 10: {pending_names} have not received barrier={barrier}")
    holder_count = sum(view.has_applied(acker, barrier) and not acker.rows.difference for acker in ackers)
    require(
        holder_count >= ack_count,
        f"rule 10: holder_count={holder_count} is below ack_count={ack_count} at the removal of {name}",
    )
