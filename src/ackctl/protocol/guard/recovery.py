"""The checks of the transitions that follow a loss or restore of the store, or import existing servers."""

from msgspec import Struct

from ackctl.protocol.configuration import FENCED_ROLE, Lifecycle, PrimaryRole
from ackctl.protocol.guard.commands import check_new_record
from ackctl.protocol.guard.errors import require
from ackctl.protocol.guard.fields import (
    ORPHAN,
    REBUILD,
    SUSPENSION,
    check_changed_fields,
    check_struct_fields,
)
from ackctl.protocol.guard.rules import check_record, check_versions
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.recovery.inventory import Inventory


class Suspension:
    """The record is outdated. The planner takes no step until a `Rebuild`."""

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_changed_fields(before, after, SUSPENSION)
        require(after.needs_adoption, f"{after.name} is managed again without a rebuild")


class ImportReservation:
    """A repeated import replaces the record that an interrupted one has reserved."""

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_new_record(after)
        require(
            before.adoption_hosts and after.needs_adoption and after.cluster_secret == before.cluster_secret,
            f"an import replaces the record or the secret of {after.name}",
        )


class OrphanListing:
    """An unlisted instance enters the record as a stopped copy, so that rule 10 governs its deletion."""

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_changed_fields(before, after, ORPHAN)
        check_versions(before, after)
        for name in before.instances.keys() ^ after.instances.keys():
            instance = after.instances.get(name)
            require(
                instance
                and instance.has_data
                and instance.configuration.lifecycle is Lifecycle.STOPPED
                and instance.configuration.role == FENCED_ROLE
                and instance.required_barrier is None,
                f"rule 10: {name} is not listed as a stopped copy without a proof",
            )


class Rebuild(Struct, frozen=True):
    """The record is built anew from what the agents hold, and claims the least that is certain."""

    inventory: Inventory

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        check_struct_fields(before.name, before, after, REBUILD)
        check_record(after)
        held = {
            entry.configuration.instance: entry
            for entries in self.inventory.entries.values()
            for entry in entries
            if entry.configuration.lifecycle is not Lifecycle.DELETED
        }
        epoch = max([before.version, *(entry.configuration.version for entry in held.values())]).epoch
        omitted_names = sorted(held.keys() - after.instances.keys())
        require(not omitted_names, f"rule 10: the rebuilt record omits {omitted_names}")
        for name, instance in after.instances.items():
            configuration, entry = instance.configuration, held.get(name)
            require(
                epoch < configuration.version.epoch and configuration.version <= after.version,
                f"rule 1: {name} has {configuration.version}; expected a recorded one after epoch={epoch}",
            )
            known = entry or before.instances.get(name)
            require(
                not instance.is_removed
                or (known and known.configuration.lifecycle is configuration.lifecycle),
                f"rule 10: a rebuild gives {name} lifecycle={configuration.lifecycle}",
            )
            require(
                instance.has_data or not (entry and entry.is_role_in_effect),
                f"rule 10: {name} runs as a member, but has_data=False",
            )
            if isinstance(role := configuration.role, PrimaryRole):
                held_role = entry.configuration.role if entry and entry.is_role_in_effect else None
                require(
                    isinstance(held_role, PrimaryRole) and held_role.ack_count == role.ack_count,
                    f"rule 9: {name} does not run as the primary at ack_count={role.ack_count}",
                )
        durability = after.durability
        has_copy = any(instance.has_data and not instance.is_removed for instance in after.instances.values())
        require(
            not has_copy or (after.primary and durability.is_exposed and durability.min_ack_count == 1),
            f"rule 9: without a barrier, a rebuild claims primary={after.primary}, "
            f"is_exposed={durability.is_exposed} and min_ack_count={durability.min_ack_count}",
        )
