"""What a `rebalance` asks of each cluster. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from ackctl.config.host_classes import matches_labels
from ackctl.controller.capacity.resources import FleetResources
from ackctl.protocol.planner.rebalance import find_replica_move
from ackctl.protocol.planner.sizing import would_restore_zone
from ackctl.protocol.record import ClusterRecord, Rebalance
from ackctl.protocol.view import ClusterView


class Location(NamedTuple):
    zone: str
    host: str = ""
    """Empty for a replica that has yet to be placed."""


def plan_rebalance(
    records: Iterable[ClusterRecord],
    names: Collection[str],
    resources: FleetResources,
    now: float,
    *,
    moves_replicas: bool,
) -> dict[str, Rebalance]:
    """Return the requests of the clusters in `names` that change. The primaries of all `records` count."""
    primaries, options, uneven_names = {}, {}, set()
    for record in records:
        if (primary := record.primary_instance) is None or record.decommission or not record.is_managed:
            continue
        primaries[record.name] = Location(primary.placement.zone, primary.placement.host)
        if record.name not in names:
            continue
        view = ClusterView(record, {}, now)
        usable_replicas = [
            replica
            for replica in view.get_attachable_replicas()
            if not resources.is_cordoned(host := replica.placement.host)
            and host not in resources.unreachable_since
            and matches_labels(record.spec.host_labels, resources.get_host_labels(host) or {})
            and (not record.spec.zones or replica.placement.zone in record.spec.zones)
        ]
        returned = [item for item in usable_replicas if moves_replicas and would_restore_zone(view, item)]
        move = find_replica_move(view, resources) if moves_replicas else None
        locations = [
            Location(replica.placement.zone, replica.placement.host)
            for replica in usable_replicas
            if (replica in returned or not replica.replacement_cause)
            and not (move and move.instance == replica.name)
        ] + ([Location(move.zone)] if move else [])
        options[record.name] = [item for item in locations if record.spec.is_primary_zone(item.zone)]
        if move or returned:
            uneven_names.add(record.name)
    targets = assign_primaries(primaries, options)
    return {
        name: Rebalance(
            requested_at=now,
            moves_replicas=name in uneven_names,
            primary_zone=targets[name].zone if name in targets else None,
            primary_host=targets[name].host or None if name in targets else None,
        )
        for name in uneven_names | targets.keys()
    }


def assign_primaries(
    primaries: Mapping[str, Location], options: Mapping[str, Iterable[Location]]
) -> dict[str, Location]:
    """Even out the zones, and then the hosts, with at most one switchover for each cluster in `options`."""
    zone_counts = Counter(location.zone for location in primaries.values())
    host_counts = Counter(primaries.values())
    targets: dict[str, Location] = {}
    names_by_location = defaultdict[Location, list[str]](list)
    for name, locations in options.items():
        for location in locations:
            names_by_location[location].append(name)

    def get_load(location: Location) -> tuple[int, bool, int, Location]:
        return zone_counts[location.zone], not location.host, host_counts[location], location

    def evens_zones(source: Location, target: Location) -> bool:
        return zone_counts[source.zone] > zone_counts[target.zone] + 1

    def evens_hosts(source: Location, target: Location) -> bool:
        keeps_zones_even = source.zone == target.zone or zone_counts[source.zone] > zone_counts[target.zone]
        return bool(target.host) and keeps_zones_even and host_counts[source] > host_counts[target] + 1

    def move_primaries(is_improvement: Callable[[Location, Location], bool]) -> None:
        open_locations = set(names_by_location)
        while open_locations:
            target = min(open_locations, key=get_load)
            names = (
                name
                for name in names_by_location[target]
                if name not in targets and is_improvement(primaries[name], target)
            )
            if (name := max(names, key=lambda name: (get_load(primaries[name]), name), default=None)) is None:
                open_locations.remove(target)
                continue
            targets[name] = target
            for location, difference in ((primaries[name], -1), (target, 1)):
                zone_counts[location.zone] += difference
                host_counts[location] += difference

    move_primaries(evens_zones)
    move_primaries(evens_hosts)
    return targets
