"""The capacity that an earlier limiter of a device has learned."""

from pathlib import Path

import msgspec

from ackctl.engines.disk.messages import DiskCapacity


def load_capacity(path: Path) -> DiskCapacity:
    """Without a readable file, the capacity is unknown and is learned again."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=DiskCapacity)
    except (OSError, msgspec.DecodeError):
        return DiskCapacity()
