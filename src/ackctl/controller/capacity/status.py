"""Conversion of disk reports to the API's status types."""

from ackctl.api.types import HostDiskStatus, InstanceDiskStatus
from ackctl.controller.capacity.resources import FleetResources
from ackctl.protocol.disk import HostDisk
from ackctl.protocol.record import InstanceRecord


def _get_current_disk(resources: FleetResources, host: str) -> HostDisk | None:
    return None if host in resources.unreachable_since else resources.space.disks.get(host)


def create_host_disk_status(resources: FleetResources, host: str) -> HostDiskStatus | None:
    if (disk := _get_current_disk(resources, host)) is None:
        return None
    usages = [usage for usage in disk.instances.values() if not usage.is_stopped]
    log_size = sum(usage.log_size + usage.relay_log_size for usage in usages)
    return HostDiskStatus(
        capacity=disk.file_system.capacity,
        free_size=disk.file_system.free_size,
        data_size=max(0, sum(usage.total_size for usage in usages) - log_size),
        data_growth_rate=sum(usage.data_growth_rate for usage in usages),
        log_size=log_size,
        log_write_rate=sum(usage.log_write_rate for usage in usages),
        retained_size=disk.retained_size,
        deleting_size=disk.deleting_size,
        reserved_size=resources.space.get_reserved_size(host),
        is_low=bool(disk.get_max_pressure()),
    )


def create_instance_disk_status(
    resources: FleetResources, instance: InstanceRecord
) -> InstanceDiskStatus | None:
    disk = _get_current_disk(resources, instance.placement.host)
    if disk is None or (usage := disk.instances.get(instance.name)) is None:
        return None
    file_systems = (usage.file_system or disk.file_system, *usage.log_volumes.values())
    file_system = max(file_systems, key=lambda item: (item.get_pressure(), -item.free_size))
    return InstanceDiskStatus(
        total_size=usage.total_size,
        data_growth_rate=usage.data_growth_rate,
        log_size=usage.log_size,
        log_write_rate=usage.log_write_rate,
        log_seconds=usage.log_seconds,
        relay_log_size=usage.relay_log_size,
        free_size=file_system.free_size,
        is_low=bool(file_system.get_pressure()),
    )
