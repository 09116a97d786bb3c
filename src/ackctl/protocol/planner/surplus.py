"""Which replica a shrink removes."""

from collections import Counter
from typing import NamedTuple

from ackctl.protocol.configuration import PreparationKind
from ackctl.protocol.eligibility import is_withheld_from_clients
from ackctl.protocol.planner.primary_zones import is_needed_as_candidate
from ackctl.protocol.planner.sizing import get_desired_size, get_requested_hosts
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.versions import is_older
from ackctl.protocol.view import ClusterView


class RetentionRank(NamedTuple):
    """The replica with the lowest rank leaves. Each field breaks the ties of the earlier ones."""

    has_data: bool
    """A copy costs hours, and an instance without one nothing."""
    is_in_first_recovery: bool
    """Its copy is complete."""
    is_cloning: bool
    """It has its budgets and a donor."""
    copied_size: int
    """The clone that has copied least wastes least."""
    is_ready_or_awaited: bool
    """Only a ready replica can ack and serve. A failed one that preserves a zone is awaited."""
    may_serve: bool
    """Other settings than the primary's, or its own prepared XA transactions, keep clients out."""
    is_needed_as_acker: bool
    """Without it, fewer than K replicas would be eligible to ack, and its removal would never be safe."""
    is_switchover_target: bool
    """The switchover would be rolled back."""
    has_current_version: bool
    """A replica that is older than the primary may be unable to follow it."""
    is_needed_as_candidate: bool
    """Without it, a failover or a switchover would have to leave `primary_zones`."""
    preserves_zone: bool
    """It is its zone's only member, lags by at most `replace_after`, and another zone has a surplus."""
    is_needed_as_verified: bool
    """Without it, fewer than K replicas would be verified, and the shrink would wait for a comparison."""
    is_held: bool
    """An operator's job runs on it."""
    has_readers: bool
    """A drain has begun on the other one, and a changed choice would move its readers twice."""
    is_within_lag_limit: bool
    """A lagging replica delays a failover and serves no reads."""
    is_ack_eligible: bool
    """It is a spare acker."""
    negated_zone_size: int
    """The fullest zone gives up a replica, so that the loss of a zone costs least."""
    is_outside_standby: bool
    """A standby leaves without a change of the ackers."""


def choose_surplus_replica(view: ClusterView) -> InstanceRecord | None:
    """Of replicas with equal ranks, the newest leaves."""
    retained = view.get_retained_instances()
    if len(retained) <= get_desired_size(view):
        return None
    replicas = [instance for instance in reversed(retained) if instance is not view.primary]
    zone_sizes = Counter(instance.placement.zone for instance in retained)
    has_spare_acker = sum(map(view.is_ack_eligible, replicas)) > view.record.spec.ack_count
    has_spare_verified = sum(replica.rows.is_verified for replica in replicas) > view.record.spec.ack_count
    requested_hosts, switchover = get_requested_hosts(view), view.record.switchover
    # The removal of a successor on a requested host would start that replacement again.
    candidates = [replica for replica in replicas if replica.placement.host not in requested_hosts]
    has_zone_surplus = any(zone_sizes[replica.placement.zone] > 1 for replica in candidates)

    def get_rank(replica: InstanceRecord) -> RetentionRank:
        observation = view.observations.get(replica.name)
        clone = observation.clone if observation and not replica.has_data else None
        has_own_branches = bool(observation and observation.own_branch_count)
        is_standby = replica.name in view.standby_names
        is_ack_eligible = view.is_ack_eligible(replica)
        is_only_member = zone_sizes[replica.placement.zone] == 1
        is_far_behind = view.get_lag(replica) > view.record.spec.replace_after
        preserves_zone = has_zone_surplus and is_only_member and not is_far_behind
        # A replica of the unfinished resize may never catch up, and a cancellation must remove it.
        is_awaited = preserves_zone and replica.added_generation <= view.record.completed_generation
        return RetentionRank(
            has_data=replica.has_data,
            is_in_first_recovery=view.is_in_first_recovery(replica),
            is_cloning=replica.clone_order is not None,
            copied_size=clone.copied_bytes if clone else 0,
            is_ready_or_awaited=_is_caught_up_and_healthy(view, replica) or is_awaited,
            may_serve=not (has_own_branches or is_withheld_from_clients(view, replica)),
            is_needed_as_acker=is_ack_eligible and not has_spare_acker,
            is_switchover_target=switchover is not None and replica.name == switchover.target,
            has_current_version=not is_older(view, replica, view.primary),
            is_needed_as_candidate=not is_far_behind and is_needed_as_candidate(view, replica),
            preserves_zone=preserves_zone,
            is_needed_as_verified=replica.rows.is_verified and not has_spare_verified,
            is_held=replica.configuration.is_held,
            has_readers=not replica.get_preparation(PreparationKind.STOP),
            is_within_lag_limit=not view.is_lagging(replica),
            is_ack_eligible=is_ack_eligible or is_standby,
            negated_zone_size=-zone_sizes[replica.placement.zone],
            is_outside_standby=not is_standby,
        )

    return min(candidates, key=get_rank, default=None)


def awaits_failed_replica(view: ClusterView, surplus: InstanceRecord) -> bool:
    """Return whether `surplus` must stay until a failed replica that outranks it returns or is replaced."""
    others = [
        item for item in view.get_retained_instances() if item is not view.primary and item is not surplus
    ]
    ready_count = sum(_is_caught_up_and_healthy(view, replica) for replica in others)
    return _is_caught_up_and_healthy(view, surplus) and ready_count < view.record.spec.replicas


def _is_caught_up_and_healthy(view: ClusterView, replica: InstanceRecord) -> bool:
    return replica.is_caught_up and view.is_healthy(replica)
