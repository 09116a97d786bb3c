"""The keys and values that controllers keep in the store."""

from typing import Any, Literal

import msgspec
from msgspec import Struct

from ackctl.api.types import ChangeResult
from ackctl.core.limits import FleetLimits
from ackctl.core.record import ClusterRecord
from ackctl.core.spec import HostSpec
from ackctl.store.interface import Put

CLUSTER_PREFIX = "clusters/"
HOST_PREFIX = "hosts/"
CLAIM_PREFIX = "claims/"
CONTROLLER_PREFIX = "controllers/"
EVENT_PREFIX = "events/"
REQUEST_PREFIX = "requests/"
LIMITS_KEY = "limits"
HEAD_KEY = "head"
"""Written by every transaction, so that its revision tells a cache how far it has to catch up."""


class StoredValue(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1


class QueuedClone(Struct, frozen=True, order=True):
    """A clone that waits for a budget. The field order is the queue order."""

    is_planned: bool
    queued_at: float
    cluster: str
    instance: str
    pools: tuple[str, ...]


class StoredCluster(StoredValue, frozen=True, kw_only=True):
    record: ClusterRecord
    claims: frozenset[str] = frozenset()
    """The keys under CLAIM_PREFIX that this cluster holds."""
    queued_clones: tuple[QueuedClone, ...] = ()
    blocked_code: str | None = None
    """The code of the blocked reason that the event log has last reported."""


class StoredHost(StoredValue, frozen=True, kw_only=True):
    spec: HostSpec
    is_cordoned: bool = False
    is_draining: bool = False


class StoredLimits(StoredValue, frozen=True, kw_only=True):
    limits: FleetLimits


class StoredController(StoredValue, frozen=True, kw_only=True):
    name: str
    address: str
    reaches_most_hosts: bool = True


class StoredRequest(StoredValue, frozen=True, kw_only=True):
    """The result for one cluster or host of a request with an idempotency key."""

    time: float
    fingerprint: str
    result: ChangeResult


class NewEvent(Struct, frozen=True):
    kind: str
    message: str
    details: dict[str, Any] = {}


class StoredEvents(StoredValue, frozen=True, kw_only=True):
    time: float
    actor: str
    events: tuple[NewEvent, ...]


def create_put(key: str, value: StoredValue, lease_id: int | None = None) -> Put:
    return Put(key, msgspec.json.encode(value), lease_id)
