"""What an agent reports about its disk, and the thresholds at which space is given up."""

from enum import IntEnum

from msgspec import Struct, field

MIN_RESERVE = 256 * 1024**2


class DiskPressure(IntEnum):
    """Each level halves the free space of the one before it, and includes its effects."""

    NONE = 0
    LOW = 1
    """Free space is below the reserve. Stopped copies are deleted before `removal_retention` ends."""
    HIGH = 2
    """Log that no member needs is purged before its size limit or expiry."""
    CRITICAL = 3
    """Log that a member needs is purged too."""
    EXHAUSTED = 4
    """A replica with a large backlog stops receiving, and sessions that prevent a purge are ended."""


class FileSystem(Struct, frozen=True):
    capacity: int
    free_size: int
    managed_size: int = 0
    """What the agent's instances occupy."""

    def get_reserve(self, added_size: int = 0) -> int:
        """Return a tenth of the capacity, or less if the instances occupy a small part of a shared disk."""
        return min(self.capacity // 10, max(MIN_RESERVE, (self.managed_size + added_size) // 4))

    def get_pressure(self, freed_size: int = 0) -> DiskPressure:
        reserve, free_size = self.get_reserve(), self.free_size + freed_size
        return DiskPressure(sum(free_size < reserve >> shift for shift in range(DiskPressure.EXHAUSTED)))


class InstanceDisk(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Sizes are bytes, and rates bytes per second."""

    cluster: str
    total_size: int = 0
    data_size: int = 0
    """What a clone of the instance copies."""
    data_growth_rate: int = 0
    log_size: int = 0
    log_write_rate: int = 0
    log_seconds: int = 0
    """The age of the end of the oldest log file."""
    relay_log_size: int = 0
    max_log_size: int | None = None
    """From the last `LogHold`."""
    awaits_log_hold: bool = field(default=False, name="awaits_log_release")
    """A log file is due, but the last `LogHold` still keeps it."""
    is_stopped: bool = False
    file_system: FileSystem | None = None
    """Set if the data directory is not on the file system of the agent's state."""
    log_volumes: dict[str, FileSystem] = {}
    """The other file systems that hold its logs, by the directory that the cluster's options name."""

    def get_log_volume_pressure(self) -> DiskPressure:
        return max((volume.get_pressure() for volume in self.log_volumes.values()), default=DiskPressure.NONE)


class HostDisk(Struct, frozen=True, omit_defaults=True):
    file_system: FileSystem
    """The one that receives new instances."""
    deleting_size: int = 0
    """What paced deletions have yet to free."""
    instances: dict[str, InstanceDisk] = {}

    @property
    def retained_size(self) -> int:
        return sum(usage.total_size for usage in self.instances.values() if usage.is_stopped)

    def get_max_pressure(self) -> DiskPressure:
        others = (usage.file_system for usage in self.instances.values() if usage.file_system)
        volumes = (volume for usage in self.instances.values() for volume in usage.log_volumes.values())
        return max(file_system.get_pressure() for file_system in (self.file_system, *others, *volumes))
