"""Messages on the WebSocket `/v1/stream` from a controller to an agent, one MessagePack value per frame."""

from msgspec import Struct

from ackctl.protocol.configuration import Configuration
from ackctl.protocol.disk import HostDisk
from ackctl.protocol.gtid import Entry, GtidSet
from ackctl.protocol.log.purge import LogHold
from ackctl.protocol.observation import Observation
from ackctl.protocol.pacing import DeclaredCapacity, HostCapacity
from ackctl.protocol.recovery.summary import RecordSummary

PROTOCOL_VERSION = 5
"""A controller ignores an agent with a lower version, which would confirm fields that it does not apply."""
LEASE_PROBE = b"lease"
"""The payload of a ping that a controller answers only while it holds its lease in the store."""

GtidPatch = dict[int, Entry]
"""By index, the entries that differ from those of the previous set, which has as many."""


class Subscribe(Struct, frozen=True, tag=True):
    """Add and remove clusters. The agent at once reports every instance of the added ones."""

    added_clusters: tuple[str, ...] = ()
    removed_clusters: tuple[str, ...] = ()
    capacity: DeclaredCapacity | None = None
    """Of the agent's host. None if it is unchanged."""
    accepts_gtid_patches: bool = False
    """True enables `Report.gtid_patches` for the rest of the connection."""


class Configure(Struct, frozen=True, tag=True):
    """Idempotent. The agent answers with an observation, also when it rejects the configuration."""

    configuration: Configuration


class StoreSummary(Struct, frozen=True, tag=True):
    """Idempotent. The agent reports `Observation.summary_version` once it has fsynced the summary."""

    instance: str
    summary: RecordSummary


class Watch(Struct, frozen=True, tag=True):
    """A hint: report without delay when `instance` holds `gtid_set`, and again when it has applied it."""

    instance: str
    gtid_set: GtidSet


class CpuShortage(Struct, frozen=True):
    machine_id: str
    """Equal for the agents that share a kernel, and so its CPUs."""
    max_clone_count: int
    """Planned clones wait while the machine sends or receives this many."""


class Report(Struct, frozen=True, tag=True):
    """Each observation replaces the previous one of its instance and stays valid while the stream lives."""

    observations: tuple[Observation, ...] = ()
    subscribed_clusters: tuple[str, ...] = ()
    """The clusters whose initial observations this report completes."""
    protocol_version: int = 1
    mysqld_version: str = ""
    """The version that a new MySQL instance on the host would have."""
    cpu_shortage: CpuShortage | None = None
    disk: HostDisk | None = None
    """None if it is unchanged."""
    capacity: HostCapacity | None = None
    """None if no limit is known."""
    spare_core_count: float | None = None
    """The cores that a new clone could expect on the host. Only estimates use it."""
    gtid_patches: dict[str, dict[str, GtidPatch]] = {}
    """By instance and field. That field of the observation is empty until `report_patches` restores it."""


ControllerMessage = Subscribe | Configure | StoreSummary | Watch | LogHold
