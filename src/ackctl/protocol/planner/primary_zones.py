"""The rule of `primary_zones`. It only chooses among the copies that rules 9 and 11 permit.

A candidate is a member in `primary_zones`. Without that key, no function here changes a choice.
"""

from collections import Counter

from ackctl.config.spec import ClusterSpec
from ackctl.protocol.eligibility import may_promote
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.view import ClusterView

CANDIDATE_COUNT = 2
"""The primary and one successor."""


def is_outside_primary_zones(view: ClusterView, instance: InstanceRecord) -> bool:
    return not view.record.spec.is_primary_zone(instance.placement.zone)


def count_missing_candidates(spec: ClusterSpec, zone_sizes: Counter[str]) -> int:
    """`zone_sizes` counts the members that stay, by zone."""
    if not spec.primary_zones:
        return 0
    return max(0, CANDIDATE_COUNT - sum(zone_sizes[zone] for zone in set(spec.primary_zones)))


def adds_candidate(spec: ClusterSpec, zone_sizes: Counter[str], zone: str) -> bool:
    """Return whether a member in `zone`, in addition to `zone_sizes`, would be a missing candidate.

    One copy, or `ack_count` copies with `cross_zone_acks`, must remain outside `zone`.
    """
    remote_count = spec.ack_count if spec.cross_zone_acks else 1
    return (
        count_missing_candidates(spec, zone_sizes) > 0
        and spec.is_primary_zone(zone)
        and zone_sizes[zone] <= spec.replicas - remote_count
    )


def count_other_members(view: ClusterView, replica: InstanceRecord) -> Counter[str]:
    return Counter(item.placement.zone for item in view.get_retained_instances() if item is not replica)


def is_needed_as_candidate(view: ClusterView, replica: InstanceRecord) -> bool:
    return adds_candidate(view.record.spec, count_other_members(view, replica), replica.placement.zone)


def confine_targets(
    view: ClusterView, targets: list[InstanceRecord], replicas: list[InstanceRecord] | None = None
) -> list[InstanceRecord]:
    """Return the `targets` in `primary_zones`, or all if no candidate is a target or about to become one.

    `replicas` limits the candidates that are awaited. The default is every replica.
    """
    if not view.record.spec.primary_zones:
        return targets
    has_candidate = any(
        replica in targets or _is_becoming_ready(view, replica)
        for replica in (view.replicas if replicas is None else replicas)
        if not (is_outside_primary_zones(view, replica) or replica.replacement_cause or replica.is_leaving)
    )
    return [target for target in targets if not (has_candidate and is_outside_primary_zones(view, target))]


def _is_becoming_ready(view: ClusterView, replica: InstanceRecord) -> bool:
    return may_promote(replica) and not (view.is_ready(replica) or view.is_past_grace_period(replica))
