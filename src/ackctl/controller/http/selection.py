"""Selection of clusters by name, pattern and label, and of hosts by name, zone and label."""

import difflib
import fnmatch
from collections.abc import Collection, Mapping, Sequence

from ackctl.api.types import HostSelection
from ackctl.controller.http.errors import RequestError
from ackctl.controller.state.schema import StoredCluster, StoredHost

MAX_PATTERN_COUNT = 100
"""Each pattern is compiled and matched against every cluster on the event loop that also runs failovers."""


def create_not_found_error(kind: str, name: str, known_names: Collection[str]) -> RequestError:
    matches = difflib.get_close_matches(name, known_names, n=1)
    suggestion = f"; did you mean {matches[0]!r}?" if matches else ""
    return RequestError("not_found", f"no {kind} matches {name!r}{suggestion}")


def require_known_hosts(names: Collection[str], known_names: Collection[str]) -> None:
    for name in names:
        if name not in known_names:
            raise create_not_found_error("host", name, known_names)


def select_hosts(hosts: Mapping[str, StoredHost], selection: HostSelection) -> tuple[str, ...]:
    """Return the named hosts, which may be unknown, and then the others in the zones that have the labels."""
    if not (selection.hosts or selection.zones or selection.host_labels):
        raise RequestError("invalid", "the request needs hosts or zones, or host_labels")
    known_zones = {host.spec.zone for host in hosts.values()}
    for zone in selection.zones:
        if zone not in known_zones:
            raise create_not_found_error("zone", zone, known_zones)
    names = {name for name, host in hosts.items() if host.spec.zone in selection.zones}
    names = names | (hosts.keys() & selection.hosts) if selection.hosts or selection.zones else set(hosts)
    for label in selection.host_labels:
        key, value = _parse_label(label)
        other_names = {name for name in names if (hosts[name].spec.labels or {}).get(key) != value}
        if named_hosts := sorted(other_names.intersection(selection.hosts)):
            raise RequestError("invalid", f"host {named_hosts[0]} lacks the label {label!r}")
        if not (names := names - other_names):
            raise RequestError("not_found", f"no selected host has the label {label!r}")
    return (*selection.hosts, *sorted(names - set(selection.hosts)))


def _parse_label(label: str) -> tuple[str, str]:
    key, separator, value = label.partition("=")
    if not separator:
        raise RequestError("invalid", f"label={label!r} is invalid; expected key=value")
    return key, value


def select_clusters(
    clusters: Mapping[str, StoredCluster], patterns: Sequence[str], labels: Sequence[str]
) -> list[str]:
    """Return the sorted names that match any of `patterns`, if there is one, and all of `labels`."""
    listed_names = [name for name, cluster in clusters.items() if not cluster.record.is_tombstone]
    names = set() if patterns else set(listed_names)
    if (pattern_count := len(set(patterns) - clusters.keys())) > MAX_PATTERN_COUNT:
        raise RequestError(
            "invalid", f"{pattern_count} patterns or unknown names exceed the limit of {MAX_PATTERN_COUNT}"
        )
    for pattern in dict.fromkeys(patterns):
        matches = [pattern] if pattern in clusters else fnmatch.filter(listed_names, pattern)
        if not matches:
            raise create_not_found_error("cluster", pattern, clusters)
        names.update(matches)
    for label in labels:
        key, value = _parse_label(label)
        names = {name for name in names if clusters[name].record.spec.labels.get(key) == value}
        if not names:
            raise RequestError("not_found", f"no selected cluster has the label {label!r}")
    return sorted(names)
