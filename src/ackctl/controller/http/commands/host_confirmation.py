"""Rule R2: whether the store knows every host. If not, an unknown cluster may run on another one."""

import functools
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.spec import HostSpec
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import require_known_hosts, select_clusters
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredHost


def create_host(stored_hosts: Mapping[str, StoredHost], spec: HostSpec) -> StoredHost:
    """A new host is confirmed if any of `stored_hosts` is. A new store looks the same as a lost one."""
    if not all(host.unconfirmed_after for host in stored_hosts.values()):
        return StoredHost(spec=spec)
    cause = next((host.unconfirmed_after for host in stored_hosts.values()), None)
    return StoredHost(spec=spec, unconfirmed_after=cause or "empty_store")


def confirm_host(host: StoredHost) -> StoredHost:
    return replace(host, unconfirmed_after=UNSET)


def lists_restored_fleet(cache: StoreCache, request: api.ApplyRequest) -> bool:
    """Return whether `request` has every host and cluster of a backup, and so the whole fleet."""
    hosts = cache.hosts.values
    if not all(host.unconfirmed_after == "restore" and name in request.hosts for name, host in hosts.items()):
        return False
    cluster_names = select_clusters(cache.clusters.values, (), ())
    return bool(hosts and cluster_names) and request.clusters.keys() >= set(cluster_names)


def create_confirmation_edits(cache: StoreCache) -> list[Edit]:
    """Store an operator's statement that every host of the fleet is registered."""

    def compute_value(name: str) -> tuple[StoredHost, NewEvent]:
        require_known_hosts([name], cache.hosts.values)
        event = NewEvent("adopt", f"host {name}: the list of hosts is confirmed as complete", {"host": name})
        return confirm_host(cache.hosts.values[name]), event

    return [
        Edit("host", name, functools.partial(compute_value, name))
        for name, host in cache.hosts.values.items()
        if host.unconfirmed_after
    ]
