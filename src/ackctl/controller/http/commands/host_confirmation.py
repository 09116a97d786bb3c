"""Rule R2: whether the store knows every host. If not, an unknown cluster may run on another one."""

import functools
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.config.spec import HostSpec
from ackctl.controller.http.idempotency import Edit
from ackctl.controller.http.selection import require_known_hosts
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import NewEvent, StoredHost


def create_host(stored_hosts: Mapping[str, StoredHost], spec: HostSpec) -> StoredHost:
    """A new host is confirmed if any of `stored_hosts` is. A new store looks the same as a lost one."""
    is_unconfirmed = all(host.is_unconfirmed for host in stored_hosts.values())
    return StoredHost(spec=spec, is_unconfirmed=is_unconfirmed or UNSET)


def create_confirmation_edits(cache: StoreCache) -> list[Edit]:
    """Store an operator's statement that every host of the fleet is registered."""

    def compute_value(name: str) -> tuple[StoredHost, NewEvent]:
        require_known_hosts([name], cache.hosts.values)
        event = NewEvent("adopt", f"host {name}: the list of hosts is confirmed as complete", {"host": name})
        return replace(cache.hosts.values[name], is_unconfirmed=UNSET), event

    return [
        Edit("host", name, functools.partial(compute_value, name))
        for name, host in cache.hosts.values.items()
        if host.is_unconfirmed
    ]
