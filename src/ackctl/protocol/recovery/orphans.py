"""Rule R4: instances that an agent holds and a managed record does not list."""

from msgspec.structs import replace

from ackctl.protocol.commands import CommandError
from ackctl.protocol.configuration import FENCED_ROLE, Configuration, Disposition, Lifecycle, Version
from ackctl.protocol.record import UNREPORTED_INCARNATION, ClusterRecord, InstanceRecord, Orphan, Recovering
from ackctl.protocol.recovery.histories import get_instance_history, get_record_history
from ackctl.protocol.recovery.identity import is_same_instance
from ackctl.protocol.recovery.inventory import FoundInstance


def contradicts_record(record: ClusterRecord, instance: FoundInstance) -> bool:
    """Return whether `instance` knows a version, a promotion or a cluster that `record` does not."""
    recorded, history = get_record_history(record), get_instance_history(instance)
    if history is None or recorded.has_abandoned(history):
        return False
    return history.version > recorded.version or not recorded.is_successor_of(history)


def _is_duplicate(member: InstanceRecord, instance: FoundInstance) -> bool:
    """A member that a recovery did not find may be on a host that has another name now."""
    own_incarnations = (None, UNREPORTED_INCARNATION, instance.observation.incarnation)
    is_elsewhere = instance.placement.host != member.placement.host
    return is_elsewhere and member.configuration.incarnation not in own_incarnations


def _is_orphan(record: ClusterRecord, instance: FoundInstance) -> bool:
    configuration, member = instance.configuration, record.instances.get(instance.name)
    is_member = (
        member is not None
        and configuration.cluster_id == record.cluster_id
        and is_same_instance(configuration.instance_id, member.configuration.instance_id)
        and not _is_duplicate(member, instance)
    )
    return not is_member and not configuration.is_final


def review_host(record: ClusterRecord, host: str, instances: list[FoundInstance]) -> ClusterRecord:
    """Compare a managed record with all that `host` holds of it. `record` must be read after `instances`."""
    if not record.is_managed:
        return record
    if any(contradicts_record(record, instance) for instance in instances):
        is_store_outdated = any(
            item.configuration.cluster_id == record.cluster_id and item.configuration.version > record.version
            for item in instances
        )
        return replace(record, mode=Recovering(needs_fleet_file=is_store_outdated))
    names = {instance.name for instance in instances if _is_orphan(record, instance)}
    orphans = [orphan for orphan in record.orphans if orphan.host != host or orphan.instance in names]
    names -= {orphan.instance for orphan in orphans if orphan.host == host}
    return replace(record, orphans=(*orphans, *(Orphan(name, host) for name in sorted(names))))


def create_orphan_configuration(record: ClusterRecord, instance: FoundInstance) -> Configuration | None:
    """Return the configuration that a non-member of the stored `record` has yet to accept, or None."""
    configuration = instance.configuration
    version = Version(configuration.version.epoch, configuration.version.number + 1)
    if configuration.lifecycle is Lifecycle.RELEASED and not configuration.is_name_freed:
        # Its host was not registered when the name was freed, or ackctl 0.4 has freed it.
        is_superseded = configuration.cluster_id in record.abandoned_cluster_ids
        if is_superseded:
            return replace(configuration, version=version, disposition=Disposition.DELETION)
    for orphan in record.orphans if record.is_managed else ():
        lifecycle = Lifecycle.DELETED if orphan.is_deletion_requested else Lifecycle.STOPPED
        is_pending = configuration.lifecycle not in (lifecycle, Lifecycle.DELETED)
        if (orphan.instance, orphan.host) == (instance.name, instance.placement.host) and is_pending:
            return replace(
                configuration, version=version, lifecycle=lifecycle, role=FENCED_ROLE, provisioning=None
            )
    return None


def request_orphan_deletion(record: ClusterRecord, instance: str, host: str) -> ClusterRecord:
    requested = Orphan(instance, host, is_deletion_requested=True)
    orphans = tuple(requested if orphan == Orphan(instance, host) else orphan for orphan in record.orphans)
    if requested not in orphans:
        names = ", ".join(f"{orphan.instance} on {orphan.host}" for orphan in orphans)
        raise CommandError(f"{record.name}: {instance} on {host} is no orphan; orphans: {names or 'none'}")
    return replace(record, orphans=orphans)
