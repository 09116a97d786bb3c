"""The checks of the transitions that follow a loss or restore of the store, or import existing servers."""

from msgspec import Struct

from ackctl.protocol.configuration import FENCED_ROLE, Lifecycle, PrimaryRole
from ackctl.protocol.record import ClusterRecord, CreationDeferred, Importing, Recovering
from ackctl.protocol.recovery.identity import create_manifest
from ackctl.protocol.recovery.inventory import FoundInstance, Inventory, get_import_hosts
from ackctl.protocol.safety.guard.commands import check_new_record
from ackctl.protocol.safety.guard.errors import require
from ackctl.protocol.safety.guard.fields import (
    ORPHAN,
    REBUILD,
    SUSPENSION,
    check_changed_fields,
    check_struct_fields,
)
from ackctl.protocol.safety.guard.rules import check_record


class Suspension:
    """The record is outdated. The planner takes no step until a `Rebuild`."""

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_changed_fields(before, after, SUSPENSION)
        require(isinstance(after.mode, Recovering), f"{after.name} is managed again without a rebuild")


class ModeUpdate(Struct, frozen=True):
    """Without a rebuild, only a deferred creation becomes managed."""

    inventory: Inventory

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_changed_fields(before, after, SUSPENSION)
        is_name_free = not (
            self.inventory.unreachable_hosts
            or (self.inventory.is_store_incomplete and not self.inventory.is_creation_ordered)
            or self.inventory.lacks_confirmation(before.mode)
            or self.inventory.is_name_in_use(before.abandoned_cluster_ids)
        )
        require(
            isinstance(after.mode, Recovering)
            or (isinstance(before.mode, CreationDeferred) and (is_name_free or not after.is_managed)),
            f"rule R2: {after.name} gets mode={after.mode} while a host may have a cluster of that name",
        )


class ImportReservation:
    """A repeated import replaces the record that an interrupted one has reserved."""

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_new_record(after)
        require(
            get_import_hosts(before.mode)
            and isinstance(after.mode, Importing)
            and after.cluster_secret == before.cluster_secret,
            f"an import replaces the record or the secret of {after.name}",
        )


class OrphanListing:
    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_changed_fields(before, after, ORPHAN)
        for orphan in set(after.orphans) - set(before.orphans):
            require(
                not orphan.is_deletion_requested,
                f"rule R4: no operator has ordered the deletion of {orphan.instance}",
            )


class Rebuild(Struct, frozen=True):
    """The record is built anew from what the agents hold, and claims the least that is certain."""

    inventory: Inventory
    is_history_chosen: bool = False

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_struct_fields(before.name, before, after, REBUILD)
        check_record(after)
        require(
            not self.inventory.lacks_confirmation(before.mode),
            f"rule R2: no operator has confirmed that {after.name} is new",
        )
        found = self.inventory.list_instances()
        self._check_decommission(before, after)
        if after.is_ended:
            return
        self._check_history(before, after, found)
        self._check_instances(before, after, found)
        self._check_durability(after)

    def _check_decommission(self, before: ClusterRecord, after: ClusterRecord) -> None:
        manifests = [item for item in self.inventory.list_manifests() if item.cluster_id == after.cluster_id]
        sources = (
            [*manifests, create_manifest(before)] if before.cluster_id == after.cluster_id else manifests
        )
        endings = {(manifest.disposition, manifest.is_ended) for manifest in sources}
        newest = max(sources, key=lambda manifest: manifest.version, default=None)
        require(
            (after.is_ended or self.is_history_chosen or not (newest and newest.is_ended))
            and (after.decommission is None or (after.disposition, after.is_ended) in endings),
            f"rule 17: decommission={after.decommission} is not what the manifests of {after.name} show",
        )
        require(
            after.is_paused or not (before.is_paused or (after.decommission and not after.is_ended)),
            f"rule 17: a rebuild resumes {after.name} or its deletion",
        )

    def _check_history(self, before: ClusterRecord, after: ClusterRecord, found: list[FoundInstance]) -> None:
        has_ack_quorum = after.primary_role and len(after.durability.active_members) >= after.ack_count
        hosts = sorted(self.inventory.unreachable_hosts - set(self.inventory.lost_hosts))
        require(has_ack_quorum or not hosts, f"rule R3: {hosts} may know a higher term")
        manifests = [manifest for instance in found if (manifest := instance.configuration.manifest)]
        if self.is_history_chosen or not manifests:
            return
        foreign_ids = {manifest.cluster_id for manifest in manifests}.difference(
            [after.cluster_id],
            before.abandoned_cluster_ids,
            *(manifest.abandoned_cluster_ids for manifest in manifests),
        )
        require(not foreign_ids, f"rule R3: no operator has abandoned the clusters {sorted(foreign_ids)}")
        newest = max(
            manifests, key=lambda manifest: (manifest.cluster_id == after.cluster_id, manifest.version)
        )
        is_superseded = newest.cluster_id != after.cluster_id or newest.version < before.version
        is_complete = len(manifests) == len(found)
        require(
            is_superseded or not is_complete or (after.term, after.primary) == (newest.term, newest.primary),
            f"rule R3: primary={after.primary} is not that of the highest term={tuple(newest.term)}",
        )
        for name, member in newest.members if is_complete and not is_superseded else ():
            if (checkpoint := member.failover_checkpoint) and (instance := after.instances.get(name)):
                require(
                    instance.follows_primary or instance.failover_checkpoint == checkpoint,
                    f"rule 19: {name} must have failover_checkpoint={checkpoint}",
                )

    def _check_instances(
        self, before: ClusterRecord, after: ClusterRecord, found: list[FoundInstance]
    ) -> None:
        epoch = max([before.version, *(instance.configuration.version for instance in found)]).epoch
        entries = {
            (entry.name, entry.placement): entry
            for entry in found
            if entry.configuration.cluster_id == after.cluster_id
        }
        for name, instance in after.instances.items():
            configuration, entry = instance.configuration, entries.get((name, instance.placement))
            is_running = (
                entry
                and entry.is_role_in_effect
                and entry.configuration.instance_id == configuration.instance_id
            )
            require(
                epoch < configuration.version.epoch and configuration.version <= after.version,
                f"rule 1: {name} has {configuration.version}; expected a recorded one after epoch={epoch}",
            )
            require(configuration.lifecycle is not Lifecycle.DELETED, f"rule 10: a rebuild deletes {name}")
            require(
                instance.has_data or not is_running, f"rule 10: {name} runs as a member, but has_data=False"
            )
            if isinstance(role := configuration.role, PrimaryRole):
                held_role = entry.configuration.role if entry and is_running else None
                require(
                    isinstance(held_role, PrimaryRole) and held_role.ack_count == role.ack_count,
                    f"rule 9: {name} does not run as the primary at ack_count={role.ack_count}",
                )

    def _check_durability(self, after: ClusterRecord) -> None:
        durability = after.durability
        require(
            after.primary_role or after.ack_count >= after.spec.ack_floor,
            f"rule 7: the fenced ack_count={after.ack_count} is below ack_floor={after.spec.ack_floor}",
        )
        has_had_primary = after.primary or any(
            instance.configuration.role != FENCED_ROLE
            and instance.configuration.cluster_id == after.cluster_id
            for instance in ([] if self.is_history_chosen else self.inventory.list_instances())
        )
        require(
            not has_had_primary
            or (after.primary and durability.is_exposed and durability.min_ack_count == 1),
            f"rule 9: without a barrier, a rebuild claims primary={after.primary}, "
            f"is_exposed={durability.is_exposed} and min_ack_count={durability.min_ack_count}",
        )
