"""A manifest for instances whose configurations have none: after an import, or from format version 1."""

from ackctl.config.spec import MAX_REPLICA_COUNT
from ackctl.protocol.commands import CommandError
from ackctl.protocol.configuration import (
    FENCED_ROLE,
    Lifecycle,
    Manifest,
    ManifestMember,
    PrimaryRole,
    ReplicaRole,
)
from ackctl.protocol.record import UNKNOWN_INCARNATION, ClusterRecord, InstanceRecord
from ackctl.protocol.recovery.histories import History
from ackctl.protocol.recovery.identity import create_manifest_member
from ackctl.protocol.recovery.inventory import FoundInstance, Inventory
from ackctl.protocol.recovery.serving import has_ack_quorum

UNKNOWN_HOST_PREFIX = "host-of-"


def derive_manifest(record: ClusterRecord, history: History, inventory: Inventory) -> Manifest:
    """Read the primary and the members from roles, and the checkpoint from the GTID sets."""
    instances = {
        instance.name: instance
        for instance in history.instances
        if instance.configuration.lifecycle is Lifecycle.RUNNING
    }
    members = _collect_members(record, history, inventory)
    name = _find_primary_name([instance for instance in instances.values() if instance.has_data])
    primary = instances.get(name or "")
    role = primary.configuration.role if primary else None
    checkpoint, incarnation = record.durability.checkpoint, UNKNOWN_INCARNATION
    if primary and has_ack_quorum(primary, instances.values()):
        # What it lacks of the backup's checkpoint was dropped by an accepted data loss.
        checkpoint &= primary.observation.held_set
    else:
        for instance in instances.values():
            if (
                instance.has_data
                and not instance.is_running
                and instance.placement.host not in inventory.lost_hosts
            ):
                if instance.is_start_progressing:
                    raise CommandError(
                        f"{record.name}: {instance.name} is still starting, so its transactions are unknown; "
                        "repeat the command for this cluster alone, which then waits longer"
                    )
                raise CommandError(
                    f"{record.name}: {instance.name} does not run, so its transactions are unknown; "
                    f"repair it, or give it up with --lost-host {instance.placement.host}"
                )
            checkpoint |= instance.observation.held_set - instance.configuration.errant_set
    if primary and primary.is_role_in_effect:
        uuid, held_set = str(primary.configuration.incarnation), primary.observation.held_set
        if checkpoint.exclude_uuid(uuid) <= held_set:
            checkpoint, incarnation = checkpoint | held_set.exclude_uuid(uuid), uuid
    member_count = sum(not member.is_removed for member in members.values())
    return Manifest(
        cluster_id=history.cluster_id,
        version=history.version,
        primary=(name, incarnation) if name else None,
        checkpoint=checkpoint,
        ack_count=role.ack_count if isinstance(role, PrimaryRole) else record.spec.ack_count,
        replica_count=min(member_count - 1, MAX_REPLICA_COUNT),
        last_instance_number=record.last_instance_number,
        members=tuple(members.items()),
    )


def needs_progressing_start(inventory: Inventory) -> bool:
    """Return whether `derive_manifest` is needed, and must refuse until a crash recovery has ended."""
    instances = inventory.list_instances()
    return (
        not inventory.list_manifests()
        and not any(has_ack_quorum(instance, instances) for instance in instances)
        and any(
            item.has_data and item.is_start_progressing and item.placement.host not in inventory.lost_hosts
            for item in instances
        )
    )


def _find_primary_name(copies: list[FoundInstance]) -> str | None:
    """Return the primary of the newest configuration that names one, or else the most advanced copy."""
    if attached := [copy for copy in copies if copy.configuration.role != FENCED_ROLE]:
        newest = max(attached, key=lambda copy: copy.configuration.version)
        return newest.source_name or newest.name
    ranks = [
        (not copy.configuration.errant_set, len(copy.observation.held_set), copy.name) for copy in copies
    ]
    return max(ranks)[-1] if ranks else None


def _collect_members(
    record: ClusterRecord, history: History, inventory: Inventory
) -> dict[str, ManifestMember]:
    """Return the instances that were found or that a role names, and the backup's on unreachable hosts."""
    members = {
        name: create_manifest_member(instance)
        for name, instance in record.instances.items()
        if record.cluster_id == history.cluster_id and instance.placement.host in inventory.unreachable_hosts
    }
    for found in history.instances:
        if found.configuration.lifecycle is not Lifecycle.DELETED:
            members[found.name] = create_manifest_member(
                InstanceRecord(
                    placement=found.placement, configuration=found.configuration, has_data=found.has_data
                )
            )
    placements = {placement.agent_address: placement for placement in inventory.placements.values()}
    addresses: dict[str, str] = {}
    for found in history.instances:
        match found.configuration.role:
            case PrimaryRole(allowed_replicas=names):
                addresses = dict.fromkeys(sorted(names), "") | addresses
            case ReplicaRole(source=source) if source:
                addresses[source.instance] = source.agent_address
    for name, address in addresses.items():
        placement = placements.get(address)
        host, zone = (placement.host, placement.zone) if placement else (UNKNOWN_HOST_PREFIX + name, "")
        members.setdefault(
            name, ManifestMember(instance_id="", host=host, zone=zone, agent_address=address, has_data=True)
        )
    return members
