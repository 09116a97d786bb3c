"""The safety guard: checks each change of a record against the protocol rules in docs/safety.md.

Invariant: every acknowledged transaction is in `checkpoint`, or was received by at least `min_ack_count`
members of `ack_set`. The guard compares the records before and after a step, so it does not depend on how
the planner chose the step or on what the step claims to do.
"""

from collections.abc import Mapping

from ackctl.protocol.configuration import FENCED_ROLE, Lifecycle, PrimaryRole, ReplicaRole, WriteMode
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.view import ClusterView


class UnsafeStepError(Exception):
    """The planner chose a step that breaks a protocol rule. The step is not recorded."""


def _require(condition: object, rule: str) -> None:
    if not condition:
        raise UnsafeStepError(rule)


def check_transition(
    before: ClusterRecord, after: ClusterRecord, observations: Mapping[str, Observation], now: float
) -> None:
    view = ClusterView(before, observations, now)
    _check_versions(before, after)
    _check_ack_count(before, after)
    _check_write_start(view, after)
    if after.primary != before.primary:
        _check_promotion(view, after)
    else:
        _check_durability(view, after)
        _check_acks(view, after)
    for name, instance in before.instances.items():
        if name not in after.instances:
            _require(instance.is_removed, f"rule 10: {name} leaves the record while it runs")
        elif (
            instance.has_data
            and after.instances[name].configuration.lifecycle != instance.configuration.lifecycle
        ):
            _check_removal(view, instance)


def _check_versions(before: ClusterRecord, after: ClusterRecord) -> None:
    for name, instance in after.instances.items():
        configuration = instance.configuration
        if name not in before.instances or configuration != before.instances[name].configuration:
            _require(
                before.version < configuration.version <= after.version, f"rule 1: {name} needs a new version"
            )
        _require(not (instance.has_data and configuration.provisioning), f"rule 10: {name} has data already")
        if isinstance(configuration.role, PrimaryRole):
            _require(instance.member == after.primary, f"rule 9: {name} is not the recorded primary")


def _check_ack_count(before: ClusterRecord, after: ClusterRecord) -> None:
    _require(
        1 <= after.durability.min_ack_count <= after.ack_count, "rule 7: min_ack_count exceeds ack_count"
    )
    _require(
        after.ack_count >= min(before.ack_count, after.spec.ack_floor),
        "rule 7: ack_count falls below ack_floor",
    )
    if role := after.primary_role:
        _require(
            role.ack_count == after.ack_count, "rule 7: the primary's ack_count differs from the record's"
        )


def _can_commit(record: ClusterRecord) -> bool:
    return (role := record.primary_role) is not None and role.write_mode is not WriteMode.READ_ONLY


def _check_write_start(view: ClusterView, after: ClusterRecord) -> None:
    """Rule 12: a primary starts to commit at a confirmed K, or with K replicas caught up."""
    before = view.record
    is_same_primary = after.primary == before.primary
    is_uninterrupted = (
        is_same_primary and _can_commit(before) and not (before.failover and not after.failover)
    )
    if is_uninterrupted or not _can_commit(after) or after.ack_count <= before.durability.min_ack_count:
        return
    _require(
        is_same_primary
        and before.primary_role
        and not _can_commit(before)
        and view.count_synchronized_replicas() >= after.ack_count,
        f"rule 12: the primary starts at ack_count={after.ack_count} before its replicas have caught up",
    )


def _check_durability(view: ClusterView, after: ClusterRecord) -> None:
    """Rules 5 and 6: only a passed barrier strengthens what the record claims."""
    old, new = view.record.durability, after.durability
    if (
        old.ack_set <= new.ack_set
        and new.min_ack_count <= old.min_ack_count
        and new.checkpoint == old.checkpoint
        and new.is_exposed >= old.is_exposed
    ):
        return
    barrier = view.get_barrier()
    if barrier is None:
        raise UnsafeStepError("rules 5 and 6: no barrier follows the primary's recorded configuration")
    holders = [
        replica for replica in view.replicas if view.is_acker(replica) and view.has_received(replica, barrier)
    ]
    _require(
        len(holders) >= view.record.ack_count >= new.min_ack_count, "rule 6: too few ackers hold the barrier"
    )
    _require(old.active_members <= new.ack_set, "rule 5: a member that can still ack leaves ack_set")
    _require(
        old.checkpoint | barrier == new.checkpoint, "rule 5: the checkpoint must gain exactly the barrier"
    )


def _check_acks(view: ClusterView, after: ClusterRecord) -> None:
    """Rules 4, 5 and 8: the primary counts acks from active members only."""
    before = view.record
    allowed_before = before.primary_role.allowed_replicas if before.primary_role else frozenset()
    allowed = after.primary_role.allowed_replicas if after.primary_role else frozenset()
    active_members = after.durability.active_members
    for member in after.durability.retiring - before.durability.retiring:
        _require(member.instance not in allowed, f"rule 5: retiring {member.instance} is still allowed")
    for name in allowed:
        instance = after.instances[name]
        role = instance.configuration.role
        _require(not instance.is_defective, f"{name} is defective and must not attach")
        if instance.member not in active_members:
            _require(
                isinstance(role, ReplicaRole) and not role.acking, f"rule 4: {name} acks outside ack_set"
            )
            _require(
                name in allowed_before or view.get_evidence(instance),
                f"rule 8: {name} is not confirmed as not acking",
            )
    for member in active_members - view.active_members:
        instance = before.instances[member.instance]
        _require(
            instance.member == member and view.get_evidence(instance),
            f"rule 3: {member.instance} joins ack_set without evidence that its predecessor has ended",
        )


def _check_promotion(view: ClusterView, after: ClusterRecord) -> None:
    before = view.record
    candidate = before.instances[after.primary.instance] if after.primary else None
    evidence = view.get_evidence(candidate)
    if candidate is None or evidence is None or candidate.member != after.primary:
        raise UnsafeStepError("rule 2: the promoted member has not confirmed its configuration")
    held_set = evidence.held_set
    accepts_data_loss = before.failover and before.failover.accepts_data_loss
    is_errant = candidate.is_defective or view.get_errant_set(evidence)
    _require(accepts_data_loss or not is_errant, "rule 9: the candidate is errant")
    _require(held_set <= evidence.applied_set, "rule 9: the candidate has not applied all that it holds")
    _require(
        after.durability.checkpoint == held_set, "rule 9: the candidate's set must become the checkpoint"
    )
    _require(
        after.primary_role and not after.primary_role.allowed_replicas and not after.durability.ack_set,
        "rule 8: a promotion starts with an empty allow list and ack_set",
    )
    _require(
        after.durability.min_ack_count <= before.durability.min_ack_count,
        "rule 6: a promotion raises min_ack_count without a barrier",
    )
    if before.failover:
        _require(candidate.configuration.role == FENCED_ROLE, "rule 9: the candidate is not fenced")
        if not accepts_data_loss:
            _check_failover(view, candidate, held_set)
    elif before.primary:
        old_primary = view.get_evidence(view.primary)
        is_read_only = before.primary_role and before.primary_role.write_mode is WriteMode.READ_ONLY
        _require(
            before.switchover and is_read_only and old_primary and old_primary.held_set <= held_set,
            "rule 11: the old primary must be read-only and hold nothing that the target lacks",
        )


def _check_failover(view: ClusterView, candidate: InstanceRecord, held_set: GtidSet) -> None:
    durability = view.record.durability

    def is_covered(instance: InstanceRecord) -> bool:
        evidence = view.get_evidence(instance)
        if evidence is None or instance.configuration.role != FENCED_ROLE:
            return False
        return evidence.held_set - view.get_errant_set(evidence) <= held_set

    _require(durability.checkpoint <= held_set, "rule 9: the candidate lacks part of the checkpoint")
    if durability.is_exposed:
        _require(
            view.primary and is_covered(view.primary),
            "an exposed cluster fails over without the primary's log",
        )
    covered_count = sum(
        is_covered(replica) for replica in view.replicas if replica.member in durability.ack_set
    )
    has_quorum = covered_count >= len(durability.ack_set) + 1 - durability.min_ack_count
    can_resume = candidate is view.primary and all(map(is_covered, view.get_possible_holders()))
    _require(has_quorum or can_resume, "rule 9: too few members of ack_set are fenced and covered")


def _check_removal(view: ClusterView, instance: InstanceRecord) -> None:
    """Rule 10, before the stop and again before the deletion."""
    durability, name = view.record.durability, instance.name
    _require(instance.configuration.lifecycle is not Lifecycle.DELETED, f"rule 10: {name} is deleted already")
    _require(
        instance is not view.primary and not view.record.failover, f"rule 10: {name} may be needed as primary"
    )
    _require(all(member.instance != name for member in durability.ack_set), f"rule 10: {name} is in ack_set")
    barrier = view.get_barrier()
    if barrier is None or view.primary is None or instance.required_barrier is None:
        raise UnsafeStepError(f"rule 10: no barrier was written for the removal of {name}")
    ackers = [replica for replica in view.replicas if replica.member in durability.ack_set]
    _require(
        len(durability.ack_set) == len(ackers) >= view.record.ack_count
        and all(view.has_applied(holder, barrier) for holder in (view.primary, *ackers)),
        f"rule 10: the primary and every remaining acker must apply the barrier before {name} is removed",
    )
