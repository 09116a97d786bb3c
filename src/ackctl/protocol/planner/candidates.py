"""Chooses, among the candidates that rule 9 permits, the one with which writes resume first."""

import math
from collections.abc import Mapping, Sequence

from ackctl.protocol.observation import Observation
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.versions import is_older
from ackctl.protocol.view import ClusterView

REBUILD_PENALTY = 4.5
"""Seconds without writes that are accepted to avoid the rebuild of a replica that is ahead."""
NEWER_SERIES_PENALTY = 2 * REBUILD_PENALTY
"""An older replica may be unable to follow a newer primary, and its host cannot clone one."""


def select_quorum(
    view: ClusterView, ackers: Sequence[InstanceRecord], fenced: Mapping[str, Observation], quorum_size: int
) -> list[InstanceRecord]:
    """Any quorum holds every acknowledged write, and the least advanced one permits the most candidates."""

    def count_transactions(acker: InstanceRecord) -> int:
        return len(fenced[acker.name].held_set - view.get_errant_set(fenced[acker.name]))

    return sorted(ackers, key=count_transactions)[: max(quorum_size, 0)]


def choose_candidate(
    view: ClusterView, candidates: Sequence[InstanceRecord], fenced: Mapping[str, Observation], elapsed: float
) -> InstanceRecord:
    """`fenced` has the evidence of each fenced instance, and `elapsed` is the duration of the failover."""

    def get_rank(candidate: InstanceRecord) -> tuple[float, int, bool, bool, int]:
        evidence = fenced[candidate.name]
        return (
            -_estimate_apply_time(evidence, elapsed)
            - _estimate_rebuild_cost(view, candidate, fenced)
            - NEWER_SERIES_PENALTY
            * any(is_older(view, other, candidate) for other in view.get_retained_instances()),
            len(evidence.held_set),
            candidate is view.primary,
            not candidate.is_leaving and not candidate.replacement_cause,
            len(evidence.applied_set),
        )

    return max(candidates, key=get_rank)


def _estimate_apply_time(evidence: Observation, elapsed: float) -> float:
    """The rest of a backlog is expected to take as long as the wait so far, unless its rate promises less."""
    backlog_count = len(evidence.held_set - evidence.applied_set)
    if not backlog_count:
        return 0.0
    if evidence.is_applier_failed and elapsed >= REBUILD_PENALTY:
        return math.inf
    return min(max(elapsed, 0.0), backlog_count / evidence.apply_rate if evidence.apply_rate else math.inf)


def _estimate_rebuild_cost(
    view: ClusterView, candidate: InstanceRecord, fenced: Mapping[str, Observation]
) -> float:
    """An instance that is ahead of the new primary is errant. Below the floor, writes wait for a clone."""
    evidence, spec = fenced[candidate.name], view.record.spec
    others = [
        other
        for other in view.instances
        if other is not candidate and other.name in fenced and not other.is_defective
    ]
    followers = [other for other in others if fenced[other.name].held_set <= evidence.held_set]
    if len(followers) == len(others):
        return 0.0
    acker_count = sum(
        not spec.cross_zone_acks or follower.placement.zone != candidate.placement.zone
        for follower in followers
    )
    clone_time = evidence.data_size / spec.max_clone_rate if acker_count < spec.ack_floor else 0.0
    return REBUILD_PENALTY * (len(others) - len(followers)) + clone_time
