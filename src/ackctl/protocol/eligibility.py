"""Which copy may ack, serve, donate or be promoted. The guard does not import this, and has its own checks.

These predicates say what a copy's data and placement permit. Whether it is healthy and caught up, and which
eligible copy is the best, is the concern of each operation in `planner/`.
"""

from collections.abc import Callable
from typing import NamedTuple

from ackctl.protocol.defects import DefectKind
from ackctl.protocol.instance.health import is_past_grace_period
from ackctl.protocol.log.replication import can_replicate_from, get_applied_position
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.settings import describe_differences


class DefectRule(NamedTuple):
    """With the defaults, the copy is detached at once and never has a role again."""

    get_needed_ack_count: Callable[[ClusterRecord], int] = lambda _: 0
    """The copy acks while fewer than this many others do."""
    is_shown_by_gtids: bool = False
    """While the copy acks, its GTID sets show whether the defect has ended and whether it can be promoted."""
    stays_attached: bool = False
    """The copy also replicates while it does not ack, so that it can ack again and be compared again."""
    ends_with_primary: bool = False
    """The copy's data is intact, and another primary may be able to serve it."""


DEFECT_RULES = {
    DefectKind.ERRANT: DefectRule(lambda record: record.spec.ack_floor, is_shown_by_gtids=True),
    DefectKind.INCOMPLETE: DefectRule(lambda record: record.ack_count, is_shown_by_gtids=True),
    DefectKind.DIVERGED: DefectRule(lambda record: record.ack_count, stays_attached=True),
    DefectKind.WIPED: DefectRule(),
    DefectKind.LOG_PURGED: DefectRule(ends_with_primary=True),
    DefectKind.REUSE_FAILED: DefectRule(),
}


def needs_acks(record: ClusterRecord, kind: DefectKind, other_acker_count: int) -> bool:
    """Return whether writes need the acks of a copy with a defect of `kind`."""
    return other_acker_count < DEFECT_RULES[kind].get_needed_ack_count(record)


def has_transient_defect(instance: InstanceRecord) -> bool:
    """Return whether the defect of `instance` ends if it is healthy again."""
    defect = instance.defect
    return defect is not None and defect.may_still_ack and DEFECT_RULES[defect.kind].is_shown_by_gtids


def needs_other_primary(instance: InstanceRecord) -> bool:
    return instance.defect is not None and DEFECT_RULES[instance.defect.kind].ends_with_primary


def may_ack(record: ClusterRecord, replica: InstanceRecord, sound_acker_count: int = 0) -> bool:
    """`sound_acker_count` counts the working ackers without a defect.

    A write that only a copy with a defect has received blocks a failover, so that copy is no spare acker.
    """
    defect, primary = replica.defect, record.primary_instance
    if (
        defect
        and DEFECT_RULES[defect.kind].stays_attached
        and not needs_acks(record, defect.kind, sound_acker_count)
    ):
        return False
    is_local = primary is not None and replica.placement.zone == primary.placement.zone
    return not (replica.is_defective or (record.spec.cross_zone_acks and is_local))


def has_lasting_defect(instance: InstanceRecord) -> bool:
    return instance.defect is not None and not has_transient_defect(instance)


def has_promotable_rows(instance: InstanceRecord) -> bool:
    return not (instance.rows.difference or instance.rows.blocks_promotion)


def may_promote(instance: InstanceRecord) -> bool:
    """Rule 9 also requires its GTID sets to be complete. Only accepted data loss promotes another copy."""
    return not has_lasting_defect(instance) and has_promotable_rows(instance)


def has_valid_data(cluster: ClusterEvidence, instance: InstanceRecord, now: float) -> bool:
    """Return whether `instance` has no defect, recorded or reported for longer than the grace period."""
    if instance.is_removed or has_lasting_defect(instance) or cluster.is_errant_acker(instance):
        return False
    observation = cluster.get_live_observation(instance) if is_past_grace_period(instance, now) else None
    return not (observation and cluster.get_missing_set(observation))


def find_setting_differences(cluster: ClusterEvidence, replica: InstanceRecord) -> tuple[str, ...]:
    return describe_differences(cluster.get_live_observation(replica), cluster.primary_observation)


def is_withheld_from_clients(cluster: ClusterEvidence, replica: InstanceRecord) -> bool:
    """A replica that has served is exempt, or a change on the primary would end all reads."""
    return replica.needs_settings_check and bool(find_setting_differences(cluster, replica))


def may_serve(cluster: ClusterEvidence, replica: InstanceRecord, now: float) -> bool:
    is_unchecked = replica.needs_settings_check and cluster.get_live_observation(replica) is None
    is_withheld = is_unchecked or is_withheld_from_clients(cluster, replica)
    return not (is_withheld or replica.rows.unproved_since) and has_valid_data(cluster, replica, now)


def may_donate(cluster: ClusterEvidence, instance: InstanceRecord, now: float) -> bool:
    """Return whether a new clone may read from `instance`. A running one needs only `has_valid_data`."""
    observation, primary = cluster.get_live_observation(instance), cluster.primary_observation
    if observation is None or primary is None or observation.clone_precondition_error:
        return False
    if instance.rows.unproved_since:
        return False
    return instance is cluster.primary or (
        has_valid_data(cluster, instance, now)
        and not (instance.reuse or instance.rows.suspicions or is_past_grace_period(instance, now))
        and not (cluster.get_errant_set(observation) or cluster.get_missing_set(observation))
        and can_replicate_from(get_applied_position(observation), primary)
    )
