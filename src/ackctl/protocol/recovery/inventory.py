"""What the agents hold of a cluster, whatever the store says."""

from collections.abc import Collection, Mapping

from msgspec import Struct

from ackctl.protocol.configuration import Configuration, Disposition, Manifest, ReplicaRole
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.record import CreationDeferred, Importing, Mode, Placement, Recovering
from ackctl.protocol.recovery.summary import RecordSummary


def needs_confirmation(mode: Mode) -> bool:
    return isinstance(mode, CreationDeferred | Recovering) and mode.needs_confirmation


def get_import_hosts(mode: Mode) -> tuple[str, ...]:
    if isinstance(mode, Recovering):
        return mode.import_hosts or ()
    return mode.hosts if isinstance(mode, Importing) else ()


class InventoryEntry(Struct, frozen=True):
    """What an agent holds for one instance, also a deleted one. It includes the cluster's secret."""

    configuration: Configuration
    observation: Observation
    summary: RecordSummary | None = None

    @property
    def is_running(self) -> bool:
        return self.observation.state is InstanceState.RUNNING

    @property
    def has_data(self) -> bool:
        is_provisioning = self.observation.state is InstanceState.PROVISIONING
        return self.configuration.provisioning is None and not is_provisioning

    @property
    def is_starting(self) -> bool:
        is_expected_to_run = self.configuration.is_supervised
        return is_expected_to_run and self.observation.state is InstanceState.DOWN

    @property
    def is_start_progressing(self) -> bool:
        start = self.observation.activities.get(ActivityKind.START)
        return self.is_starting and start is not None and start.state is ActivityState.PROGRESSING

    @property
    def is_role_in_effect(self) -> bool:
        return self.is_running and self.observation.incarnation == self.configuration.incarnation

    @property
    def is_serving(self) -> bool:
        role = self.configuration.role
        return self.is_role_in_effect and (not isinstance(role, ReplicaRole) or role.serving)

    @property
    def source_name(self) -> str | None:
        role = self.configuration.role
        return role.source.instance if isinstance(role, ReplicaRole) and role.source else None


class FoundInstance(InventoryEntry, frozen=True, kw_only=True):
    placement: Placement

    @property
    def name(self) -> str:
        return self.configuration.instance


class Inventory(Struct, frozen=True):
    placements: Mapping[str, Placement]
    """Every registered host."""
    entries: Mapping[str, Collection[InventoryEntry]]
    """The cluster's instances on each host that answered."""
    lost_hosts: Collection[str] = ()
    """The hosts that an operator has given up, together with the writes that only they hold."""
    is_store_incomplete: bool = False
    """The store may lack hosts, or some cluster awaits its recovery or has instances and no record."""
    is_creation_ordered: bool = False
    """An operator states that no host has the cluster."""

    @property
    def unreachable_hosts(self) -> set[str]:
        return self.placements.keys() - self.entries.keys()

    def lacks_confirmation(self, mode: Mode) -> bool:
        """Return whether a recovery would create an empty cluster that no operator has asked for."""
        is_confirmed = self.is_creation_ordered or not self.unreachable_hosts.isdisjoint(self.lost_hosts)
        return needs_confirmation(mode) and not is_confirmed and not self.list_instances()

    def list_manifests(self) -> list[Manifest]:
        manifests = (entry.configuration.manifest for entries in self.entries.values() for entry in entries)
        return list(filter(None, manifests))

    def find_deleted_clusters(self) -> dict[str, Manifest]:
        """Return, by cluster ID, the manifests that prove a final deletion."""
        return {
            manifest.cluster_id: manifest
            for manifest in self.list_manifests()
            if manifest.is_ended and manifest.disposition is Disposition.DELETION
        }

    def is_name_in_use(self, abandoned_cluster_ids: Collection[str]) -> bool:
        return not all(
            instance.configuration.is_final
            and instance.configuration.cluster_id in (None, *abandoned_cluster_ids)
            and abandoned_cluster_ids
            for instance in self.list_instances()
        )

    def list_instances(self) -> list[FoundInstance]:
        """Omit the tombstones of deleted clusters."""
        deleted_ids = self.find_deleted_clusters()
        return [
            FoundInstance(
                entry.configuration, entry.observation, entry.summary, placement=self.placements[host]
            )
            for host, entries in self.entries.items()
            for entry in entries
            if not (entry.configuration.is_final and entry.configuration.cluster_id in deleted_ids)
        ]
