"""Which zone should receive a cluster's next instance."""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from ackctl.protocol.planner.primary_zones import adds_candidate, count_missing_candidates
from ackctl.protocol.planner.sizing import get_max_zone_size
from ackctl.protocol.record import ClusterRecord


class ZoneRank(NamedTuple):
    """The lowest rank is the best. Clone queues decide only between zones that tolerate the same failures."""

    omits_candidate: bool
    """`primary_zones` needs this instance, and the zone would not provide it."""
    breaks_failover_quorum: bool
    is_overfull: bool
    """The loss of the zone would leave fewer than `ack_floor` replicas."""
    is_single_point_of_failure: bool
    """Fewer than `ack_count` replicas are outside the zone."""
    is_unbalanced: bool
    queued_wave_count: int
    member_count: int

    @property
    def risks(self) -> tuple[bool, ...]:
        return self[:5]


def count_members(record: ClusterRecord) -> Counter[str]:
    """Count, by zone, the instances that stay in the cluster."""
    return Counter(
        instance.placement.zone
        for instance in record.instances.values()
        if instance.holds_slot and not instance.replacement_cause
    )


def needs_candidate(record: ClusterRecord, counts: Counter[str]) -> bool:
    """The first primary and the last replicas go to `primary_zones`. The others spread the cluster first."""
    remaining_count = record.spec.replicas + 1 - counts.total() if record.primary else 1
    return count_missing_candidates(record.spec, counts) >= max(1, remaining_count)


def rank_zones(record: ClusterRecord, wave_counts: Mapping[str, int]) -> dict[str, ZoneRank]:
    """`wave_counts` has, for each candidate zone, how many times its clones exceed its budget."""
    counts, primary = count_members(record), record.primary_instance
    replica_counts = counts - Counter(
        [primary.placement.zone] if primary and not primary.replacement_cause else []
    )
    min_count = min((counts[zone] for zone in wave_counts), default=0)
    avoided_zone = _find_avoided_zone(record, replica_counts)
    full_zones = {zone for zone in wave_counts if counts[zone] >= get_max_zone_size(record.spec)}
    # A replica in the primary's zone can stand by, but nothing compensates for an overfull zone.
    if wave_counts.keys() - full_zones == {avoided_zone} and not record.spec.cross_zone_acks:
        avoided_zone = None
    # A replacement keeps the spread that the cluster had.
    is_growth = not any(item.replacement_cause and not item.is_removed for item in record.instances.values())
    return {
        zone: ZoneRank(
            needs_candidate(record, counts)
            and (
                not adds_candidate(record.spec, counts, zone)
                or (record.spec.cross_zone_acks and zone == avoided_zone)
            ),
            zone == avoided_zone,
            zone in full_zones,
            counts[zone] > 0 and replica_counts.total() - replica_counts[zone] < record.spec.ack_count,
            counts[zone] > min_count + bool(min_count),
            wave_count if is_growth and record.completed_generation else 0,
            counts[zone],
        )
        for zone, wave_count in wave_counts.items()
    }


def _find_avoided_zone(record: ClusterRecord, replica_counts: Counter[str]) -> str | None:
    """Return the primary's zone if the next replica is needed elsewhere, or would be the K-th acker in it."""
    if (primary := record.primary_instance) is None:
        return None
    zone, spec = primary.placement.zone, record.spec
    if spec.cross_zone_acks:
        required_count = spec.ack_count + bool(record.restart and record.restart.has_spare)
        return zone if replica_counts.total() - replica_counts[zone] < required_count else None
    # A new replica acks before K rises, unless there is a spare acker (`ClusterView.standby_names`).
    can_stand_by = record.ack_count < spec.ack_count < len(record.durability.active_members)
    ack_counts = (spec.ack_count,) if can_stand_by else (record.ack_count, spec.ack_count)
    reaches_ack_count = replica_counts[zone] + 1 in ack_counts
    return zone if reaches_ack_count and not primary.replacement_cause else None
