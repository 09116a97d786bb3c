"""The keys and values that controllers keep in the store."""

from typing import Any, Literal, TypeVar

import msgspec
from msgspec import Struct

from ackctl.api.types import ChangeResult
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import HostSpec
from ackctl.protocol.record import ClusterRecord
from ackctl.store.interface import Entry, Put, StoreError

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


class QueuedClone(Struct, frozen=True, order=True, kw_only=True):
    """A clone that waits for a budget. The field order is the queue order."""

    is_deferrable: bool = True
    """False if the cluster refuses writes for lack of this copy."""
    is_planned: bool
    queued_at: float
    cluster: str
    instance: str
    pools: tuple[str, ...]

    @property
    def priority(self) -> tuple[bool, bool]:
        """A clone leaves the budgets to those with a lower value."""
        return self.is_deferrable, self.is_planned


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
    first_index: int = 0
    """The number of events that the same transaction has stored under lower keys."""


ValueT = TypeVar("ValueT", bound=StoredValue)


def decode_entry(entry: Entry, value_type: type[ValueT]) -> ValueT:
    try:
        return msgspec.json.decode(entry.value, type=value_type)
    except msgspec.DecodeError as error:
        raise StoreError(f"key={entry.key} has a format that this version cannot read: {error}") from error


def create_put(key: str, value: StoredValue, lease_id: int | None = None) -> Put:
    return Put(key, msgspec.json.encode(value), lease_id)
