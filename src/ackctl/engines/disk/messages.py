"""What a device's limiter exchanges with its jobs. Each message is one packet on a Unix socket."""

from enum import IntEnum

from msgspec import Struct

MAX_MESSAGE_SIZE = 1024
MIN_RUNNING_SHARE = 0.02
DUTY_CYCLE_PERIOD = 0.02


class Direction(IntEnum):
    READ = 0
    WRITE = 1


class DiskCapacity(Struct, frozen=True):
    """Bytes and requests per second. 0 means unknown."""

    read_bandwidth: float = 0.0
    read_iops: float = 0.0
    write_bandwidth: float = 0.0
    write_iops: float = 0.0


class DiskReport(Struct, frozen=True, kw_only=True):
    capacity: DiskCapacity = DiskCapacity()
    """Learned from stalls that have recurred. A declared value is omitted."""
    is_limiting: bool = False
    """Jobs have waited for over a quarter of the last second."""
    byte_rate: float = 0.0
    """Of all processes, in both directions."""
    request_rate: float = 0.0


class PermitRequest(Struct, frozen=True, tag=True):
    """Answered with a `Permit` when the job may transfer `size` bytes."""

    direction: Direction
    size: int


class Permit(Struct, frozen=True):
    size: int
    """At least the requested size."""
    chunk_size: int
    """The largest write that does not delay a commit, or 0 for any."""
    rate: float
    """The bytes per second that the device is known to sustain."""


class ProcessJob(Struct, frozen=True, tag=True):
    """Answered with a `DiskReport`.

    Until the connection ends, the limiter writes the process's buffered files back, and suspends it above
    the budget.
    """

    pid: int
    has_permits: bool = False
    """Most of its I/O follows permits, so only a large excess or a burst of writes suspends it."""
    min_running_share: float = MIN_RUNNING_SHARE
    max_running_share: float = 1.0
    """The CPU budget. Two parties that suspend one process would resume it for each other."""


class CapacityDeclaration(Struct, frozen=True, tag=True):
    """Answered with a `DiskReport`."""

    capacity: DiskCapacity
