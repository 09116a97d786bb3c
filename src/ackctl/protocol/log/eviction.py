"""Which old data a host gives up early. A stopped copy still needs its proof."""

from ackctl.protocol.disk import DiskPressure, HostDisk


def should_evict(disk: HostDisk | None, instance: str, clone_shortage: int = 0) -> bool:
    """Low pressure costs only the largest stopped copy of a host, and higher pressure all of them.

    `clone_shortage` is the space that the host lacks for a clone of which `instance` is the basis.
    """
    if disk is None or (usage := disk.instances.get(instance)) is None:
        return False
    if usage.get_log_volume_pressure() >= DiskPressure.LOW:
        return True
    if usage.file_system:
        return usage.file_system.get_pressure() >= DiskPressure.LOW
    if clone_shortage > disk.deleting_size:
        return True
    pressure = disk.file_system.get_pressure(disk.deleting_size)
    is_largest = all(
        (other.total_size, name) <= (usage.total_size, instance)
        for name, other in disk.instances.items()
        if other.is_stopped and not other.file_system
    )
    return pressure >= (DiskPressure.LOW if is_largest else DiskPressure.HIGH)


def should_delete_bases(disk: HostDisk | None, *, has_complete_copy: bool) -> bool:
    """A recipient keeps old pages through any failure of its clone, unless they cost other instances log."""
    return has_complete_copy or (disk is not None and disk.file_system.get_pressure() >= DiskPressure.HIGH)
