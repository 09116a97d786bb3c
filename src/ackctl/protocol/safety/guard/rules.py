"""The checks of one step against the protocol rules in docs/safety.md.

Invariant: every acknowledged transaction is in `checkpoint`, or was received by at least `min_ack_count`
members of `ack_set`. The guard compares the records before and after a step, so it does not depend on how
the planner chose the step or on what the step claims to do. It reads no clock.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, PrimaryRole, ReplicaRole, WriteMode
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.readers import has_final_log
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord, InstanceRecord, RequestedRemoval, RequestedReplacement
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.safety.guard.errors import UnsafeTransitionError, require
from ackctl.protocol.safety.guard.fields import STEP, check_changed_fields
from ackctl.protocol.safety.guard.instances import check_instances
from ackctl.protocol.safety.guard.lifecycle import check_ended_record, check_shutdown_orders
from ackctl.protocol.safety.guard.rows import check_rows
from ackctl.protocol.safety.invariant import Durability


def check_step(before: ClusterRecord, after: ClusterRecord, observations: Mapping[str, Observation]) -> None:
    view = ClusterEvidence(before, observations)
    require(before.is_managed, "rule 2: a step changes a record that awaits its rebuild")
    check_changed_fields(before, after, STEP)
    check_versions(before, after)
    check_record(after)
    _check_intent(before, after)
    check_shutdown_orders(view, after)
    if after.is_ended:
        check_ended_record(view, after)
        return
    _check_ack_count(view, after)
    _check_degradation(view, after)
    _check_write_start(view, after)
    _check_no_ops(view, after)
    _check_marks(view, after)
    _check_syncs(view, after)
    _check_abandoned_set(view, after)
    if after.primary != before.primary:
        _check_promotion(view, after)
    else:
        _check_durability(view, after)
        _check_acks(view, after)
    _check_term(before, after)
    check_instances(view, after)
    check_rows(view, after)


def check_versions(before: ClusterRecord, after: ClusterRecord) -> None:
    """Rule 1: a changed configuration has a version that no other has had. Names are not reused either."""
    if after.version < before.version or after.version.epoch != before.version.epoch:
        raise UnsafeTransitionError(f"rule 1: {after.version} does not follow {before.version}")
    if after.last_instance_number < before.last_instance_number:
        raise UnsafeTransitionError(f"rule 3: last_instance_number falls to {after.last_instance_number}")
    for name, instance in after.instances.items():
        configuration = instance.configuration
        is_changed = name not in before.instances or configuration != before.instances[name].configuration
        if is_changed and not before.version < configuration.version <= after.version:
            raise UnsafeTransitionError(f"rule 1: {name} changes, but {configuration.version} is not new")


def _check_term(before: ClusterRecord, after: ClusterRecord) -> None:
    is_promotion = after.primary != before.primary
    is_valid = before.version < after.term <= after.version if is_promotion else after.term == before.term
    require(is_valid, "rule R1: the term must be the version of the last promotion")
    if after.forced_epoch != before.forced_epoch:
        require(
            is_promotion and after.forced_epoch == after.version.epoch,
            f"rule R1: forced_epoch={after.forced_epoch} is not the epoch of a promotion",
        )


def check_record(record: ClusterRecord) -> None:
    """What holds for every record, whatever preceded it."""
    ack_count, durability = record.ack_count, record.durability
    require(
        1 <= durability.min_ack_count <= ack_count,
        f"rule 7: min_ack_count={durability.min_ack_count} is outside 1 to ack_count={ack_count}",
    )
    for name, instance in record.instances.items():
        if instance.has_data and instance.configuration.provisioning:
            raise UnsafeTransitionError(f"rule 10: {name} has data already")
        if isinstance(role := instance.configuration.role, PrimaryRole):
            require(
                instance.member and instance.member == record.primary,
                f"rule 9: {name} is not the recorded primary",
            )
            require(
                role.ack_count == ack_count, f"rule 7: {name} has ack_count={role.ack_count}, not {ack_count}"
            )
            if role.passed_barrier > durability.passed_barrier:
                raise UnsafeTransitionError(f"rule 2: the barrier of {role.passed_barrier} has not passed")


def _check_intent(before: ClusterRecord, after: ClusterRecord) -> None:
    """A step carries out what an operator has declared, and declares nothing itself."""
    failover, previous = after.failover, before.failover
    if failover and not (previous and failover == replace(previous, started_at=failover.started_at)):
        require(
            not (failover.is_ordered or failover.accepts_data_loss),
            f"rule 9: only a command orders {failover}",
        )
    require(
        after.completed_generation in (before.completed_generation, before.generation),
        f"completed_generation={after.completed_generation} is not generation={before.generation}",
    )
    for name, instance in before.instances.items():
        if (request := after.instances.get(name, instance).request) != instance.request:
            host = instance.replacement_host
            is_removal_done = instance.is_removed and instance.request == RequestedRemoval()
            require(
                (
                    host
                    and request
                    == RequestedReplacement(host, has_host_failed=True, donor=instance.requested_donor)
                )
                or (is_removal_done and request is None),
                f"only a command gives {name} request={request}",
            )


def _check_ack_count(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rules 6 and 7: K stays between the floor and the declared value, and rises only with enough ackers."""
    before, ack_count, spec = view.record, after.ack_count, after.spec
    if ack_count < before.ack_count:
        require(
            ack_count >= spec.ack_floor, f"rule 7: ack_count={ack_count} is below ack_floor={spec.ack_floor}"
        )
    elif ack_count > before.ack_count:
        require(
            ack_count <= spec.ack_count,
            f"rule 6: ack_count={ack_count} exceeds the declared {spec.ack_count}",
        )
        barrier = view.get_barrier()
        caught_up_count = sum(
            barrier is not None
            and view.is_acker(replica)
            and (
                view.has_applied(replica, barrier)
                or (
                    replica.is_caught_up and view.is_outpaced(replica) and view.has_received(replica, barrier)
                )
            )
            for replica in view.replicas
        )
        require(
            caught_up_count >= ack_count,
            f"rule 6: caught_up_count={caught_up_count} is below ack_count={ack_count}",
        )
        pending_names = [
            replica.name
            for replica in view.replicas
            if not (replica.is_caught_up or replica.is_leaving or replica.replacement_cause)
            and (replica.added_generation > before.completed_generation or replica.unhealthy_since is None)
        ]
        require(
            ack_count <= before.established_ack_count or not pending_names,
            f"rule 6: ack_count rises to {ack_count} before {pending_names} have caught up",
        )
    require(
        after.established_ack_count <= max(before.established_ack_count, after.durability.min_ack_count),
        f"rule 6: no barrier has confirmed established_ack_count={after.established_ack_count}",
    )


def _check_degradation(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rule 7: a quorum may omit denied members only if none of their acks completes a write at the lower K.

    The engine still counts an ack from before the denial, but the closed gate has ended that commit's client.
    """
    before, degradation = view.record.durability, after.durability.degradation
    if degradation is None:
        return
    active_members = sorted(degradation.denied - after.durability.retiring)
    require(not active_members, f"rule 7: {active_members} count as denied, but may ack")
    if (
        (old := before.degradation)
        and degradation.previous_ack_count <= old.previous_ack_count
        and degradation.denied <= old.denied
    ):
        return
    require(
        degradation.previous_ack_count <= before.min_ack_count,
        f"rule 7: previous_ack_count={degradation.previous_ack_count} exceeds {before.min_ack_count}",
    )
    primary = view.get_evidence(view.primary) if view.record.primary_role else None
    require(
        primary and not primary.is_gate_open and degradation.denied <= before.retiring,
        f"rule 7: the primary has not denied {sorted(degradation.denied)} behind a closed gate",
    )


def _check_marks(view: ClusterEvidence, after: ClusterRecord) -> None:
    dropped_marks = view.record.failover_marks - after.failover_marks
    require(not dropped_marks, f"rule 21: a step drops the marks {dropped_marks}")


def _check_no_ops(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Every rule ignores a no-op, so only an agent that has read its log entry may declare one."""
    unproved_set = after.no_op_set - view.record.no_op_set
    for observation in view.observations.values() if unproved_set else ():
        unproved_set -= view.get_proved_no_ops(observation)
    if role := after.primary_role:
        previous_set = view.record.primary_role.no_op_set if view.record.primary_role else EMPTY_GTID_SET
        unproved_set |= role.no_op_set - previous_set - after.no_op_set
    require(not unproved_set, f"rule 2: no replica has reported that {unproved_set} changes no data")


def _check_syncs(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rule 14: from `skips_fsync` until a confirmed flush, an instance does not count as a copy."""
    for name, old in view.record.instances.items():
        new = after.instances.get(name, old)
        if old.is_durable and new.is_durable:
            continue
        require(
            not new.is_durable or view.has_confirmed_syncs(old),
            f"rule 14: {name} has not confirmed its flush",
        )
        require(
            new.is_durable or not ClusterEvidence(after, {}).counts_as_copy(new),
            f"rule 14: {name} counts as a copy while it may have unsynced writes",
        )


def _can_commit(record: ClusterRecord) -> bool:
    return (role := record.primary_role) is not None and role.write_mode is not WriteMode.READ_ONLY


def _check_write_start(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rule 12: a primary starts to commit at a confirmed K, or with K replicas caught up."""
    before = view.record
    is_same_primary = after.primary == before.primary
    is_uninterrupted = (
        is_same_primary and _can_commit(before) and not (before.failover and not after.failover)
    )
    if is_uninterrupted or not _can_commit(after) or after.ack_count <= before.durability.min_ack_count:
        return
    is_read_only = is_same_primary and before.primary_role and not _can_commit(before)
    primary = view.get_evidence(view.primary) if is_read_only else None
    excluded_zone = view.primary.placement.zone if view.primary and before.spec.cross_zone_acks else None
    caught_up_count = sum(
        replica.placement.zone != excluded_zone
        and evidence.is_source_connected
        and primary.held_set <= evidence.applied_set
        for replica in view.get_attachable_replicas()
        if primary and (evidence := view.get_evidence(replica))
    )
    require(
        caught_up_count >= after.ack_count,
        f"rule 12: the primary starts at ack_count={after.ack_count} with caught_up_count={caught_up_count}",
    )


def _check_durability(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rules 5 and 6: only a passed barrier strengthens what the record claims."""
    old, new, ack_count = view.record.durability, after.durability, view.record.ack_count
    require(
        new.unacknowledged_set <= old.unacknowledged_set,
        f"rule 9: only a failover proves unacknowledged_set={new.unacknowledged_set}",
    )
    if (
        old.ack_set <= new.ack_set
        and new.min_ack_count <= old.min_ack_count
        and new.checkpoint == old.checkpoint
        and new.passed_barrier == old.passed_barrier
        and new.is_exposed >= old.is_exposed
    ):
        return
    barrier = view.get_barrier()
    if barrier is None or view.primary is None:
        raise UnsafeTransitionError("rules 5 and 6: no barrier follows the primary's recorded configuration")
    holder_count = sum(
        view.is_acker(replica) and view.has_received(replica, barrier) for replica in view.replicas
    )
    require(holder_count >= ack_count, f"rule 6: holder_count={holder_count} is below ack_count={ack_count}")
    require(
        new.min_ack_count <= ack_count,
        f"rule 6: min_ack_count={new.min_ack_count} exceeds the barrier's ack_count={ack_count}",
    )
    dropped_members = sorted(old.active_members - new.ack_set)
    require(not dropped_members, f"rule 5: {dropped_members} can still ack, but leave ack_set")
    if old.checkpoint | barrier != new.checkpoint:  # `require` would format thousands of origins.
        raise UnsafeTransitionError(
            f"rule 5: checkpoint={new.checkpoint} must gain exactly barrier={barrier}"
        )
    require(
        new.passed_barrier == view.primary.configuration.version,
        f"rule 2: passed_barrier={new.passed_barrier} is not the version of the barrier",
    )


def _check_acks(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rules 4, 5 and 8: the primary counts acks from active members only."""
    before = view.record
    allowed_before = before.primary_role.allowed_replicas if before.primary_role else frozenset()
    allowed = after.primary_role.allowed_replicas if after.primary_role else frozenset()
    active_members = after.durability.active_members
    for member in after.durability.retiring - before.durability.retiring:
        require(member.instance not in allowed, f"rule 5: retiring {member.instance} is still allowed")
    for name in allowed:
        instance = after.instances.get(name)
        if instance is None or instance.is_defective:
            raise UnsafeTransitionError(f"rule 8: {name} is unlisted or defective and must not attach")
        is_removed = name in before.instances and before.instances[name].is_removed
        require(not is_removed, f"rule 8: {name} is removed and must not attach")
        if instance.member not in active_members:
            role = instance.configuration.role
            require(isinstance(role, ReplicaRole) and not role.acking, f"rule 4: {name} acks outside ack_set")
            require(
                name in allowed_before or view.get_evidence(instance),
                f"rule 8: {name} is not confirmed as not acking",
            )
    for member in active_members - view.active_members:
        evidence = view.get_evidence(before.instances.get(member.instance))
        require(
            evidence and evidence.incarnation == member.incarnation,
            f"rule 3: {member} joins ack_set without evidence that its predecessor has ended",
        )


def _get_abandoned_set(record: ClusterRecord) -> GtidSet:
    return (record.primary_role and record.primary_role.abandoned_set) or EMPTY_GTID_SET


def _check_abandoned_set(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rule 9: only a promotion with accepted data loss discards a backlog, and only an unreadable one."""
    before, abandoned_set = view.record, _get_abandoned_set(after)
    if not abandoned_set or (after.primary == before.primary and abandoned_set == _get_abandoned_set(before)):
        return
    evidence = view.get_evidence(before.instances.get(after.primary.instance) if after.primary else None)
    require(
        before.failover and before.failover.accepts_data_loss and evidence and evidence.is_relay_log_damaged,
        f"rule 9: abandoned_set={abandoned_set} needs accepted data loss and a damaged relay log",
    )


def _check_promotion(view: ClusterEvidence, after: ClusterRecord) -> None:
    """Rules 9 and 11: the new primary holds every acknowledged write, and the old one commits no more."""
    before, durability = view.record, after.durability
    candidate = before.instances.get(after.primary.instance) if after.primary else None
    evidence = view.get_evidence(candidate)
    if candidate is None or evidence is None or candidate.member != after.primary:
        raise UnsafeTransitionError(f"rule 2: primary={after.primary} has not confirmed its configuration")
    accepts_data_loss = before.failover and before.failover.accepts_data_loss
    name, held_set = candidate.name, evidence.held_set - _get_abandoned_set(after)
    is_errant = candidate.is_defective or view.get_errant_set(evidence)
    require(
        accepts_data_loss or not is_errant or (before.failover and view.has_deposed_history(candidate)),
        f"rule 9: {name} is errant or defective",
    )
    missing_set = view.get_missing_set(evidence)
    require(
        accepts_data_loss or not missing_set, f"rule 19: {name} has skipped the transactions {missing_set}"
    )
    require(
        not durability.unacknowledged_set or (before.failover and not accepts_data_loss),
        f"rule 9: no quorum proves unacknowledged_set={durability.unacknowledged_set}",
    )
    require(
        held_set <= evidence.applied_set, f"rule 9: {name} has not applied {held_set - evidence.applied_set}"
    )
    require(
        durability.checkpoint == held_set,
        f"rule 9: checkpoint={durability.checkpoint} is not held_set={held_set}",
    )
    require(
        after.primary_role and not after.primary_role.allowed_replicas and not durability.ack_set,
        f"rule 8: {name} must start with an empty allow list and ack_set",
    )
    require(
        durability.min_ack_count <= before.durability.min_ack_count,
        f"rule 6: a promotion raises min_ack_count to {durability.min_ack_count} without a barrier",
    )
    require(
        durability.passed_barrier < after.instances[name].configuration.version,
        f"rule 2: passed_barrier={durability.passed_barrier} claims a barrier that {name} has yet to write",
    )
    if before.failover:
        _check_deposition(view, after, candidate)
        if not accepts_data_loss:
            _check_failover(view, candidate, durability)
    elif before.primary:
        _check_switchover(view, before.primary.instance, name, held_set)


def _check_switchover(view: ClusterEvidence, primary_name: str, name: str, held_set: GtidSet) -> None:
    """Rule 11: the target holds all that a read-only primary holds."""
    role, primary = view.record.primary_role, view.get_evidence(view.primary)
    if not (view.record.switchover and role and role.write_mode is WriteMode.READ_ONLY and primary):
        raise UnsafeTransitionError(f"rule 11: {primary_name} is not confirmed as read-only")
    require(primary.held_set <= held_set, f"rule 11: {name} lacks {primary.held_set - held_set}")


def _check_deposition(view: ClusterEvidence, after: ClusterRecord, candidate: InstanceRecord) -> None:
    """Rule 13: the old primary serves no more, also after an accepted data loss."""
    name, before = candidate.name, view.record
    require(not after.failover, f"rule 9: the failover outlasts the promotion of {name}")
    require(candidate.configuration.role == FENCED_ROLE, f"rule 9: {name} is not fenced")
    require(not view.may_primary_hold_lease(), "rule 13: the lease of the old primary has not expired")
    require(
        after.failover_marks - before.failover_marks or has_final_log(view, after.durability.checkpoint),
        f"rule 21: a reader of the log may have commits that {name} lacks, and no mark refuses it",
    )
    old_primary_name = before.primary.instance if before.primary else name
    require(
        old_primary_name == name or after.instances[old_primary_name].configuration.role == FENCED_ROLE,
        f"rule 9: the deposed primary {old_primary_name} is not fenced",
    )


def _check_failover(view: ClusterEvidence, candidate: InstanceRecord, successor: Durability) -> None:
    """Rule 9: every acknowledged write is in what the next record requires of a primary."""
    durability, required_set = view.record.durability, successor.required_set

    def is_covered(instance: InstanceRecord) -> bool:
        evidence = view.get_fenced_evidence(instance)
        return evidence is not None and view.get_valid_set(evidence) <= required_set

    missing_set = durability.required_set - required_set
    require(not missing_set, f"rule 9: {candidate.name} lacks {missing_set} of the checkpoint")
    if durability.is_exposed or view.may_primary_shut_down_unobserved():
        require(
            view.primary and is_covered(view.primary),
            "rule 9: an exposed cluster fails over without the primary's log",
        )
    covered = [replica for replica in view.replicas if is_covered(replica)]
    if durability.is_quorum(replica.member for replica in covered):
        return
    # An unproved primary hands its whole log to a replica.
    has_primary_log = candidate is view.primary or (
        view.primary is not None
        and view.primary.member != view.record.primary
        and view.primary.rows.unproved_since is not None
        and is_covered(view.primary)
    )
    can_resume = has_primary_log and all(map(is_covered, view.get_possible_holders()))
    continued_ackers = view.find_continued_quorum()
    require(
        (can_resume or (continued_ackers and all(map(is_covered, continued_ackers))))
        and not (successor.unacknowledged_set or candidate.is_defective),
        f"rule 9: the covered members {[replica.name for replica in covered]} are no quorum",
    )
