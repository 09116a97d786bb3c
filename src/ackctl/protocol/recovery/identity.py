"""Rule R1: the manifest that accompanies each configuration, and the configurations that an agent rejects."""

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.protocol.configuration import (
    FENCED_ROLE,
    Configuration,
    Disposition,
    Lifecycle,
    Manifest,
    ManifestMember,
    Predecessor,
    PrimaryRole,
)
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.recovery.rows import summarize_rows


def create_manifest_member(instance: InstanceRecord, checkpoint: GtidSet | None = None) -> ManifestMember:
    return ManifestMember(
        instance_id=instance.configuration.instance_id,
        host=instance.placement.host,
        zone=instance.placement.zone,
        agent_address=instance.placement.agent_address,
        has_data=instance.has_data,
        is_removed=instance.is_removed,
        is_replacement_requested=instance.request is not None,
        failover_checkpoint=UNSET if checkpoint is None or instance.follows_primary else checkpoint,
        rows=summarize_rows(instance.rows),
    )


def create_manifest(record: ClusterRecord) -> Manifest:
    return Manifest(
        cluster_id=record.cluster_id,
        version=record.version,
        term=record.term,
        earlier_terms=record.earlier_terms,
        forced_epoch=record.forced_epoch,
        abandoned_cluster_ids=record.abandoned_cluster_ids,
        primary=record.primary,
        checkpoint=record.durability.checkpoint,
        no_op_set=record.no_op_set,
        failover_marks=record.failover_marks or UNSET,
        ack_count=record.ack_count,
        replica_count=record.spec.replicas,
        last_instance_number=record.last_instance_number,
        disposition=record.disposition
        if record.is_ended or record.disposition is Disposition.DELETION
        else None,
        is_ended=record.is_ended,
        members=tuple(
            (name, create_manifest_member(instance, record.get_pending_checkpoint(name)))
            for name, instance in record.instances.items()
        ),
        predecessors=tuple(item.pending_fence for item in record.instances.values() if item.pending_fence),
        detached_replicas=_list_detached_replicas(record) or UNSET,
    )


def _list_detached_replicas(record: ClusterRecord) -> tuple[Predecessor, ...]:
    """A promotion, a denial and an admission each give the primary a new version, and so this list."""
    if record.primary is None or (role := record.primary_role) is None:
        return ()
    return tuple(
        Predecessor(*instance.member, instance.peer_address)
        for name, instance in record.instances.items()
        if instance.unhealthy_since is not None
        # A switchover leaves every replica disconnected for a moment, and they keep their sessions.
        and (instance.unhealthy_since < record.promoted_at or instance.configuration.role == FENCED_ROLE)
        and instance.member
        and instance.peer_address
        and name != record.primary.instance
        and name not in role.allowed_replicas
    )


def attach_manifest(record: ClusterRecord, name: str) -> Configuration:
    """Return the configuration to send for the instance `name` of the stored `record`."""
    return replace(record.instances[name].configuration, manifest=create_manifest(record))


def is_same_instance(instance_id: str, other_instance_id: str) -> bool:
    """Compare the IDs of two instances that have the same name. An empty ID equals any."""
    return instance_id == other_instance_id or not (instance_id and other_instance_id)


def is_promotion_in_epoch(stored: Configuration, received: Configuration, epoch: int | None) -> bool:
    """An agent that has answered a recovery in `epoch` rejects these, which only a lost store can order."""
    is_promotion = isinstance(received.role, PrimaryRole) and not isinstance(stored.role, PrimaryRole)
    return is_promotion and received.version.epoch == epoch


def find_identity_conflict(stored: Configuration, received: Configuration) -> str | None:
    """Return why an agent that holds `stored` rejects `received`, whatever its version, or None."""
    if stored.lifecycle is Lifecycle.DELETED:
        return None
    if received.cluster_id != stored.cluster_id:
        return f"cluster_id={received.cluster_id} differs from the stored {stored.cluster_id}"
    if not is_same_instance(received.instance_id, stored.instance_id):
        return f"instance_id={received.instance_id} differs from the stored {stored.instance_id}"
    if received.manifest and received.manifest.has_forked_from(stored):
        return f"forced_epoch={received.manifest.forced_epoch} is above the stored epoch"
    if stored.manifest and received.manifest and not received.manifest.includes_term(stored.manifest.term):
        return f"its history lacks the stored term={tuple(stored.manifest.term)}"
    return None
