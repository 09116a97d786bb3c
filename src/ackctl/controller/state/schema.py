"""The keys and values that controllers keep in the store."""

import time
from collections.abc import Collection
from typing import Any, Literal, Self, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ackctl.api.types import ChangeResult
from ackctl.config.limits import FleetLimits
from ackctl.config.spec import HostSpec
from ackctl.controller.monitoring.measurement import ResizeMeasurement
from ackctl.controller.rollouts.state import Rollout
from ackctl.protocol.configuration import Version
from ackctl.protocol.gtid import MIN_LARGE_ENTRY_COUNT, GtidSet, intern_entries
from ackctl.protocol.messages import PROTOCOL_VERSION
from ackctl.protocol.migrations import (
    FORMAT_VERSION,
    Document,
    migrate_document,
    migrate_record_v1,
    migrate_record_v4,
)
from ackctl.protocol.record import ClusterRecord
from ackctl.store.interface import Entry, Put, StoreError

CLUSTER_PREFIX = "clusters/"
HOST_PREFIX = "hosts/"
CLAIM_PREFIX = "claims/"
CONTROLLER_PREFIX = "controllers/"
EVENT_PREFIX = "events/"
REQUEST_PREFIX = "requests/"
ROLLOUT_PREFIX = "rollouts/"
LIMITS_KEY = "limits"
HEAD_KEY = "head"
"""Written by every transaction, so that its revision tells a cache how far it has to catch up."""
RESTORE_KEY = "restoring"
"""Exists from the first write of a restore to its last. No controller runs or commits meanwhile."""
INCOMPLETE_RESTORE_MESSAGE = (
    "a restore of the store is running or was interrupted; complete `ackctl store restore` first"
)

RESIZED_FIELDS = ("replicas", "ack_count", "ack_floor")


class StoredValue(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Unknown fields are refused at every depth of a value that is rewritten, so no rewrite drops one."""

    format_version: Literal[5] = FORMAT_VERSION

    @staticmethod
    def migrate_v1(document: Document) -> None:
        """Edit a value of format version 1 into one of version 2."""

    @staticmethod
    def migrate_v4(document: Document) -> None:
        """Edit a value of format version 2 to 4 into one of version 5."""

    def intern_gtid_sets(self) -> Self:
        """Return an equal value for the cache."""
        return self


class QueuedClone(Struct, frozen=True, order=True, kw_only=True, forbid_unknown_fields=True):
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
    resized_counts: dict[str, tuple[int, int]] = {}
    """For each field that a `resize` has set: its value before the resizes, and its present one."""
    resize_measurement: ResizeMeasurement | None = None
    discard_count: int = 0
    """Failed clones, and copies that became unusable."""
    failed_over_at: float | None = None
    incident_times: dict[str, float] | msgspec.UnsetType = msgspec.UNSET
    """By kind of incident, when its last event was stored."""
    summary_number: int = 0
    """The writer raises it for each change that `needs_new_summary`."""

    @property
    def summary_version(self) -> Version:
        return Version(self.record.version.epoch, self.summary_number)

    def intern_gtid_sets(self) -> Self:
        """Each pass compares the checkpoint with every reported set."""
        durability = self.record.durability
        if len(entries := durability.checkpoint.entries) < MIN_LARGE_ENTRY_COUNT:
            return self
        durability = replace(durability, checkpoint=GtidSet(intern_entries(entries)))
        return replace(self, record=replace(self.record, durability=durability))

    def declare_record(self, record: ClusterRecord, *, is_resize: bool) -> "StoredCluster":
        """Replace the record by the result of a command."""
        counts = dict(self.resized_counts)
        for field in RESIZED_FIELDS:
            old_value, new_value = getattr(self.record.spec, field), getattr(record.spec, field)
            if new_value != old_value:
                original_value, _ = counts.pop(field, (old_value, old_value))
                if is_resize and new_value != original_value:
                    counts[field] = original_value, new_value
        measurement = self.resize_measurement
        if self.record.completed_generation == self.record.generation < record.generation:
            measurement = ResizeMeasurement(
                started_at=time.time(),
                initial_counts={field: getattr(self.record.spec, field) for field in RESIZED_FIELDS},
                initial_instances=tuple(
                    name for name, instance in self.record.instances.items() if not instance.is_removed
                ),
            )
        elif measurement and self.record.generation < record.generation:
            # A cancellation leaves no spec to return to.
            measurement = replace(measurement, is_cancelled=not (record.previous_spec or record.decommission))
        return replace(self, record=record, resized_counts=counts, resize_measurement=measurement)

    def forget_resizes(self, kept_fields: Collection[str]) -> "StoredCluster":
        """A fleet file has declared the counts, except for `kept_fields`."""
        counts = {field: pair for field, pair in self.resized_counts.items() if field in kept_fields}
        return replace(self, resized_counts=counts)

    @staticmethod
    def migrate_v1(document: Document) -> None:
        migrate_record_v1(document["record"])

    @staticmethod
    def migrate_v4(document: Document) -> None:
        migrate_record_v4(document["record"])


class StoredHost(StoredValue, frozen=True, kw_only=True):
    spec: HostSpec
    is_cordoned: bool = False
    is_draining: bool = False
    has_failed_before_drain: bool | msgspec.UnsetType = msgspec.UNSET
    """Its agent did not answer at the `drain`, so the host still counts toward a mass failure."""
    is_unconfirmed: bool | msgspec.UnsetType = msgspec.UNSET
    """Rule R2. While every host has it, the store may lack hosts, so a creation needs a confirmation."""
    agent_id: str | None = None
    """The agent that last answered at the address. No other host name may use it.

    None until the instances of the host have been compared with the records.
    """


class StoredLimits(StoredValue, frozen=True, kw_only=True):
    limits: FleetLimits


class StoredRollout(StoredValue, frozen=True, kw_only=True):
    rollout: Rollout


class StoredController(StoredValue, frozen=True, kw_only=True):
    name: str
    address: str
    reaches_most_hosts: bool = True
    unreachable_hosts: frozenset[str] = frozenset()
    confirmed_hosts: frozenset[str] = frozenset()
    """Those in another controller's `unreachable_hosts` that have reported to this one since."""
    protocol_version: int = PROTOCOL_VERSION

    @staticmethod
    def migrate_v1(document: Document) -> None:
        document["protocol_version"] = 1


class StoredRequest(StoredValue, frozen=True, kw_only=True):
    """The result for one cluster or host of a request with an idempotency key."""

    time: float
    fingerprint: str
    result: ChangeResult | None = None
    selected_names: tuple[str, ...] = ()
    """Instead of `result`, in one more value: the clusters that its patterns and labels first matched."""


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


def decode_value(content: bytes, value_type: type[ValueT]) -> ValueT:
    """Decode and migrate `content`, or raise `msgspec.DecodeError`."""
    try:
        return msgspec.json.decode(content, type=value_type)
    except msgspec.ValidationError:
        document = msgspec.json.decode(content, type=Document)
    check_format_version(document.get("format_version"))
    migrations = {1: value_type.migrate_v1, 4: value_type.migrate_v4}
    return msgspec.convert(migrate_document(document, migrations), value_type)


def check_format_version(format_version: object) -> None:
    if format_version not in range(1, FORMAT_VERSION + 1):
        raise msgspec.DecodeError(
            f"format_version={format_version} is outside 1 to {FORMAT_VERSION}; upgrade ackctl"
        )


def decode_entry(entry: Entry, value_type: type[ValueT]) -> ValueT:
    try:
        return decode_value(entry.value, value_type)
    except msgspec.DecodeError as error:
        raise StoreError(f"key={entry.key} has a format that this version cannot read: {error}") from error


def create_put(key: str, value: StoredValue, lease_id: int | None = None) -> Put:
    if isinstance(value, StoredCluster):
        raise TypeError(f"key={key} holds a record, which only `create_cluster_put` may write")
    return Put(key, msgspec.json.encode(value), lease_id)
