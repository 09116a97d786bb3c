"""Rule R2: when a cluster may be created, and why a record is not managed."""

from collections.abc import Iterable, Set

from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec
from ackctl.protocol import commands
from ackctl.protocol.configuration import Version
from ackctl.protocol.observation import Observation
from ackctl.protocol.reasons import (
    AwaitingHosts,
    ConflictingHistories,
    CreationUnconfirmed,
    ImportIncomplete,
    NoCapacity,
    Reason,
    RecoveryRequired,
)
from ackctl.protocol.record import ClusterRecord, CreationDeferred, Importing, Managed, Mode, Recovering
from ackctl.protocol.recovery.histories import find_histories
from ackctl.protocol.recovery.identity import create_manifest
from ackctl.protocol.recovery.inventory import Inventory


def declare_new_cluster(
    name: str,
    spec: ClusterSpec,
    cluster_secret: str,
    inventory: Inventory,
    tombstone: ClusterRecord | None = None,
) -> ClusterRecord:
    """The successor of a deleted cluster reuses none of its instance names, versions and generations."""
    record, predecessors = (
        commands.create_record(name, spec, cluster_secret),
        inventory.find_deleted_clusters(),
    )
    if tombstone:
        predecessors[tombstone.cluster_id] = create_manifest(tombstone)
        record = replace(record, generation=tombstone.generation + 1)
    if manifests := predecessors.values():
        record = replace(
            record,
            version=Version(max(manifest.version.epoch for manifest in manifests) + 1, 0),
            last_instance_number=max(manifest.last_instance_number for manifest in manifests),
            abandoned_cluster_ids=tuple(
                sorted(set(predecessors).union(*(manifest.abandoned_cluster_ids for manifest in manifests)))
            ),
        )
    return replace(record, mode=choose_initial_mode(record, inventory))


def declare_stored_cluster(record: ClusterRecord, spec: ClusterSpec) -> ClusterRecord:
    """A fleet file that still lists a stopped or released cluster leaves it alone."""
    if record.is_managed and record.decommission:
        return record
    if isinstance(record.mode, Recovering):
        record = replace(record, mode=replace(record.mode, needs_fleet_file=False))
    return commands.declare_spec(record, spec)


def choose_initial_mode(record: ClusterRecord, inventory: Inventory) -> Mode:
    """Return the mode of a cluster that is new to the store."""
    has_unknown_predecessor = inventory.find_deleted_clusters().keys() - record.abandoned_cluster_ids
    if has_unknown_predecessor or inventory.is_name_in_use(record.abandoned_cluster_ids):
        return Recovering()
    needs_confirmation = not inventory.is_creation_ordered and (
        inventory.is_store_incomplete
        or (isinstance(record.mode, CreationDeferred) and record.mode.needs_confirmation)
    )
    if needs_confirmation or inventory.unreachable_hosts or not inventory.placements:
        return CreationDeferred(tuple(sorted(inventory.unreachable_hosts)), needs_confirmation)
    return Managed()


def choose_next_mode(record: ClusterRecord, inventory: Inventory) -> Mode:
    """Return the mode that follows from `inventory` without an operator."""
    if isinstance(record.mode, CreationDeferred):
        return choose_initial_mode(record, inventory)
    if not isinstance(record.mode, Recovering):
        return record.mode
    histories = find_histories(record, inventory)
    summaries = tuple(history.create_summary() for history in histories if len(histories) > 1)
    return replace(record.mode, conflicting_histories=summaries)


def find_awaited_hosts(record: ClusterRecord, unchecked_hosts: Set[str]) -> tuple[str, ...]:
    """Until a new cluster can commit, R2 also covers the hosts that are registered after its creation."""
    if record.established_ack_count or len(record.durability.ack_set) >= record.ack_count:
        return ()
    return tuple(sorted(unchecked_hosts - set(record.given_up_hosts)))


def explain_unconfirmed_creation(record: ClusterRecord) -> CreationUnconfirmed:
    content = f"from backup {record.restore.plan.backup_id}" if record.restore else "empty"
    return CreationUnconfirmed(record.name, content)


def find_unmanaged_reason(record: ClusterRecord, observations: Iterable[Observation]) -> Reason | None:
    """Return why the planner must take no step, or None."""
    match record.mode:
        case CreationDeferred(unreachable_hosts=(), needs_confirmation=True):
            return explain_unconfirmed_creation(record)
        case CreationDeferred(unreachable_hosts=hosts):
            return AwaitingHosts(record.name, hosts) if hosts else NoCapacity(record.spec.replicas + 1)
        case Importing(hosts=hosts):
            return ImportIncomplete(record.name, hosts)
        case Recovering(conflicting_histories=histories) if histories:
            return ConflictingHistories(record.name, tuple(history.describe() for history in histories))
        case Managed() if not any(is_newer_than_record(record, observation) for observation in observations):
            return None
    return RecoveryRequired(record.name)


def is_newer_than_record(record: ClusterRecord, observation: Observation) -> bool:
    instance = record.instances.get(observation.instance)
    return observation.accepted_version > (instance.configuration if instance else record).version


def proves_record_outdated(record: ClusterRecord, summary_version: Version, observation: Observation) -> bool:
    """Rule R5. The proof holds if `record` is still the stored one after `observation` was made."""
    return (
        is_newer_than_record(record, observation)
        or observation.summary_version > summary_version
        or observation.closed_epoch == record.version.epoch
    )
