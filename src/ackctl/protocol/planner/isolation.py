"""A healthy primary that refuses writes is replaced if enough replicas could follow another instance.

Its replicas may be cut off from it, or need transactions that only another log still has. It may also be
unproved (rule 20), while a replica is not.
"""

from collections.abc import Mapping, Sequence

from ackctl.protocol import eligibility
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.instance.health import HealthState
from ackctl.protocol.observation import Observation
from ackctl.protocol.planner.candidates import (
    can_follow,
    choose_candidate,
    list_proved_followers,
    meets_floor,
)
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.reasons import CatchingUp, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import ReplaceIsolatedPrimary
from ackctl.protocol.steps.promotion import ReplaceUnprovedPrimary
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.protocol.view import ClusterView

SECOND_PROMOTION_TIMEOUT = 30.0
BACKOFF_FACTOR = 4
"""If no primary works, the intervals soon exceed `replace_after`, so that broken replicas are replaced."""


def plan_isolated_primary(view: ClusterView, primary: InstanceRecord, observation: Observation) -> Decisions:
    record = view.record
    if observation.is_gate_open or not record.established_ack_count:
        return
    live = {
        instance.name: live_observation
        for instance in view.instances
        if (live_observation := view.get_live_observation(instance))
        and not live_observation.is_log_failed
        and (not instance.is_defective or eligibility.needs_other_primary(instance))
    }
    replicas = [replica for replica in view.replicas if replica.name in live]
    behind = [replica for replica in replicas if replica.is_defective]
    backoff = BACKOFF_FACTOR ** sum(instance.isolation_count for instance in view.instances)
    retry_at = record.promoted_at + (backoff - 1) * TIMEOUTS.primary_isolation
    if primary.rows.unproved_since and primary.name in live:
        yield from _plan_unproved_primary(view, primary, live, retry_at)
    if record.durability.is_exposed:
        return
    cut_off = []
    for replica in replicas:
        if replica.unhealthy_since is not None and _is_disconnected(view, replica):
            deadline = view.get_unhealthy_deadline(replica, backoff * TIMEOUTS.primary_isolation)
            if view.now < deadline:
                yield Timer(deadline)
            else:
                cut_off.append(replica)
    attached = [replica for replica in replicas if replica not in behind and replica not in cut_off]
    unobserved = [
        replica
        for replica in view.replicas
        if replica.name not in live and view.is_acker(replica) and not view.has_acker_failed(replica)
    ]
    if not (behind or cut_off) or meets_floor(view, primary, attached + unobserved):
        return
    # Replicas that have all lost the primary are assumed to reach each other.
    targets = [item for item in cut_off if _can_serve(view, item, cut_off + behind, live)]
    if behind and view.now < retry_at:
        yield Timer(retry_at)
    elif behind:
        targets += [
            item
            for item in attached
            if observation.held_set <= live[item.name].held_set
            and any(can_follow(live[replica.name], live[item.name]) for replica in behind)
            and _can_serve(view, item, [primary, *attached, *behind], live)
        ]
    if targets := list(filter(eligibility.may_promote, targets)):
        lowest_count = min(target.isolation_count for target in targets)
        targets = [target for target in targets if target.isolation_count == lowest_count]
        target = choose_candidate(view, targets, live, elapsed=0.0)
        yield ReplaceIsolatedPrimary(primary.name, target.name, tuple(item.name for item in cut_off + behind))


def _plan_unproved_primary(
    view: ClusterView, primary: InstanceRecord, live: Mapping[str, Observation], retry_at: float
) -> Decisions:
    peers = [item for item in view.instances if item.name in live and not item.is_defective]
    targets = [
        replica
        for replica in list_proved_followers(view, primary, live)
        if live[primary.name].held_set <= live[replica.name].held_set
        and _can_serve(view, replica, peers, live)
    ]
    if targets and view.now < retry_at:
        yield Timer(retry_at)
    elif targets:
        yield ReplaceUnprovedPrimary(
            primary.name, choose_candidate(view, targets, live, elapsed=0.0).name, ()
        )


def defer_rebuilds(view: ClusterView, primary: Observation, decisions: Decisions) -> Decisions:
    """Add no instance while a replica, whose log makes that needless, receives the primary's last writes."""
    deadline = view.record.promoted_at + SECOND_PROMOTION_TIMEOUT
    behind = [
        observation
        for replica in view.replicas
        if eligibility.needs_other_primary(replica) and (observation := view.get_live_observation(replica))
    ]
    if behind and not primary.is_gate_open and view.now < deadline:
        for source in filter(None, map(view.get_live_observation, view.get_attachable_replicas())):
            is_catching_up = not (primary.held_set <= source.applied_set or source.is_applier_failed)
            if is_catching_up and any(can_follow(replica, source) for replica in behind):
                yield Wait(CatchingUp((source.instance,)), deadline)
                return
    yield from decisions


def _is_disconnected(view: ClusterView, replica: InstanceRecord) -> bool:
    """Return whether both ends have confirmed a connection that does not come up."""
    role = view.record.primary_role
    return (
        view.get_health(replica).state in (HealthState.CONNECTING, HealthState.DISCONNECTED)
        and role is not None
        and replica.name in role.allowed_replicas
        and replica.configuration.role != FENCED_ROLE
        and view.get_evidence(view.primary) is not None
        and view.get_evidence(replica) is not None
    )


def _can_serve(
    view: ClusterView,
    target: InstanceRecord,
    peers: Sequence[InstanceRecord],
    observations: Mapping[str, Observation],
) -> bool:
    """Return whether rule 9 would permit `target` at once, and `peers` would then meet the floor."""
    durability, successor = view.record.durability, observations[target.name]
    covered_members = (
        replica.member
        for replica in view.replicas
        if (observation := view.get_live_observation(replica))
        and view.get_valid_set(observation) <= successor.held_set
    )
    followers = (
        item for item in peers if item is not target and can_follow(observations[item.name], successor)
    )
    return (
        durability.required_set <= successor.held_set <= successor.applied_set
        and durability.is_quorum(covered_members)
        and meets_floor(view, target, followers)
    )
