"""The capacity that an earlier limiter of a device has learned."""

from pathlib import Path

import msgspec
from msgspec.structs import astuple

from ackctl.engines.disk.messages import DiskCapacity

MIN_CAPACITY = DiskCapacity(read_bandwidth=1e6, read_iops=10, write_bandwidth=1e6, write_iops=10)
"""A lower bandwidth would delay the permit after the first one, by hours at 1 B/s."""
MAX_CAPACITY_VALUE = 1e12


def load_capacity(path: Path) -> DiskCapacity:
    """Without a readable file of plausible values, the capacity is unknown and is learned again."""
    try:
        capacity = msgspec.json.decode(path.read_bytes(), type=DiskCapacity)
    except (OSError, msgspec.DecodeError):
        return DiskCapacity()
    pairs = zip(astuple(capacity), astuple(MIN_CAPACITY), strict=True)
    return DiskCapacity(
        *(value if minimum <= value <= MAX_CAPACITY_VALUE else 0.0 for value, minimum in pairs)
    )
