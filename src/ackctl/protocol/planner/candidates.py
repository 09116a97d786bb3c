"""Chooses, among the candidates that rule 9 permits, the one with which writes resume first."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from ackctl.protocol.eligibility import may_promote
from ackctl.protocol.log.replication import can_replicate_from, get_received_position
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner.primary_zones import is_outside_primary_zones
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.versions import is_older
from ackctl.protocol.view import ClusterView

MIN_CLONE_TIME = 5.0
"""Seconds for the start of a recipient and its recovery, whatever the size of the data."""
NEWER_SERIES_PENALTY = 2 * TIMEOUTS.rebuild_penalty
"""An older replica may be unable to follow a newer primary, and its host cannot clone one."""
HELD_BACKLOG_PENALTY = TIMEOUTS.rebuild_penalty / 2
"""The backlog of a held replica is applied only after its hold has ended. Its rebuild would end it too."""
OUTSIDE_ZONES_PENALTY = 0.9 * TIMEOUTS.rebuild_penalty
"""A switchover back to `primary_zones` costs less than the rebuild of a replica."""


class Rank(NamedTuple):
    """The lowest rank wins."""

    takes_no_writes: bool
    """It needs an operator: its applier has failed, or too few instances are in other zones."""
    awaits_comparison: bool
    """It takes no writes until all of its rows have been compared."""
    cost: float
    """Seconds without writes, and the penalties."""
    is_outside_primary_zones: bool
    """It would have to switch over."""
    negated_held_count: int
    """Fewer transactions are rolled back."""
    is_held: bool
    """A promotion ends its backup."""
    is_replica: bool
    """Clients keep their address if a restarted primary resumes."""
    is_leaving: bool
    """Its removal would need a switchover."""
    negated_applied_count: int


def choose_candidate(
    view: ClusterView,
    candidates: Sequence[InstanceRecord],
    observations: Mapping[str, Observation],
    elapsed: float,
) -> InstanceRecord:
    """`observations` has the instances that can follow, and `elapsed` is the duration of the failover."""

    def get_rank(candidate: InstanceRecord) -> Rank:
        observation = observations[candidate.name]
        is_newer = any(is_older(view, other, candidate) for other in view.get_retained_instances())
        apply_time = _estimate_apply_time(observation, elapsed)
        is_outside = is_outside_primary_zones(view, candidate)
        return Rank(
            takes_no_writes=lacks_cross_zone_replicas(view, candidate) or math.isinf(apply_time),
            awaits_comparison=_awaits_comparison(view, candidate, observations),
            cost=apply_time
            + _estimate_rebuild_cost(view, candidate, observations)
            + NEWER_SERIES_PENALTY * is_newer
            + OUTSIDE_ZONES_PENALTY * (is_outside and elapsed < TIMEOUTS.failover)
            + HELD_BACKLOG_PENALTY * (candidate.configuration.is_held and apply_time > 0),
            is_outside_primary_zones=is_outside,
            negated_held_count=-len(observation.held_set),
            is_held=candidate.configuration.is_held,
            is_replica=candidate is not view.primary,
            is_leaving=candidate.is_leaving or candidate.replacement_cause is not None,
            negated_applied_count=-len(observation.applied_set),
        )

    return min(candidates, key=get_rank)


def can_follow(replica: Observation, successor: Observation) -> bool:
    """A replica needs a rebuild if it is ahead of the new primary, or behind that primary's log."""
    position = get_received_position(replica)
    return replica.held_set <= successor.held_set and can_replicate_from(position, successor)


def list_proved_followers(
    view: ClusterView, source: InstanceRecord, observations: Mapping[str, Observation]
) -> list[InstanceRecord]:
    """Return the replicas that can receive the log of the unproved `source`, and then take writes."""
    return [
        replica
        for replica in view.replicas
        if (observation := observations.get(replica.name))
        and may_promote(replica)
        and not (replica.is_defective or replica.rows.unproved_since or observation.is_applier_failed)
        and not lacks_cross_zone_replicas(view, replica)
        and can_follow(observation, observations[source.name])
    ]


def _awaits_comparison(
    view: ClusterView, candidate: InstanceRecord, observations: Mapping[str, Observation]
) -> bool:
    """An unproved copy that is ahead of all proved ones hands its log over, which saves its own rebuild."""
    if candidate.rows.unproved_since is None:
        return False
    held_set, followers = (
        observations[candidate.name].held_set,
        list_proved_followers(view, candidate, observations),
    )
    return not followers or any(held_set <= observations[follower.name].held_set for follower in followers)


def meets_floor(view: ClusterView, primary: InstanceRecord, replicas: Iterable[InstanceRecord]) -> bool:
    """Return whether `primary` could take writes with `replicas` alone."""
    spec, zone = view.record.spec, primary.placement.zone
    return sum(not spec.cross_zone_acks or item.placement.zone != zone for item in replicas) >= spec.ack_floor


def lacks_cross_zone_replicas(view: ClusterView, candidate: InstanceRecord) -> bool:
    return view.record.spec.cross_zone_acks and not meets_floor(view, candidate, view.instances)


def may_primary_replace_candidate(view: ClusterView) -> bool:
    """Return whether the restarted primary may resume instead of a replica that still has a backlog."""
    failover = view.record.failover
    return (
        failover is not None
        and not (failover.is_ordered or failover.target)
        and view.now >= failover.started_at + TIMEOUTS.failover
    )


def has_long_backlog(evidence: Observation) -> bool:
    return _estimate_apply_time(evidence, TIMEOUTS.failover) >= TIMEOUTS.failover


def _estimate_apply_time(evidence: Observation, elapsed: float) -> float:
    """The rest of a backlog is expected to take as long as the wait so far, unless its rate promises less."""
    backlog_count = len(evidence.held_set - evidence.applied_set)
    if not backlog_count:
        return 0.0
    if evidence.is_applier_failed and elapsed >= TIMEOUTS.rebuild_penalty:
        return math.inf
    return min(max(elapsed, 0.0), backlog_count / evidence.apply_rate if evidence.apply_rate else math.inf)


def _estimate_rebuild_cost(
    view: ClusterView, candidate: InstanceRecord, observations: Mapping[str, Observation]
) -> float:
    """Below the floor, writes wait for a clone, unless a follower's log permits a second promotion."""
    successor = observations[candidate.name]
    others = [
        other
        for other in view.instances
        if other is not candidate and other.name in observations and not other.is_defective
    ]
    followers = [other for other in others if can_follow(observations[other.name], successor)]
    if len(followers) == len(others):
        return 0.0
    sources = [successor, *(observations[follower.name] for follower in followers)]
    usable_replicas = (
        other for other in others if any(can_follow(observations[other.name], source) for source in sources)
    )
    needs_clone = not meets_floor(view, candidate, usable_replicas)
    clone_time = MIN_CLONE_TIME + successor.data_size / view.record.spec.max_clone_rate
    return TIMEOUTS.rebuild_penalty * (len(others) - len(followers)) + clone_time * needs_clone
