"""Decides whether the jobs of an instance need the limiter of its disk."""

import contextlib
from pathlib import Path

from ackctl.agent.instance.instance import Instance
from ackctl.engines.disk.messages import DiskCapacity

MIN_COMMIT_RATE = 1.0
"""An idle cluster commits only its heartbeats."""


def ensure_disk_limiter(instance: Instance) -> str:
    """Return the path of the limiter's socket, or "" for no limit. Call at least once a second."""
    directory, host = _get_storage_directory(instance), instance.host
    if not instance.pacing.is_paced() or (device_number := _read_device_number(directory)) is None:
        return ""
    if not any(
        other.pacing.get_served_write_rate() >= MIN_COMMIT_RATE
        and _read_device_number(_get_storage_directory(other)) == device_number
        for other in host.list_instances()
    ):
        return ""
    declared = host.jobs.declared_capacity
    bandwidth, iops = declared.disk_bandwidth or 0, declared.disk_iops or 0
    limiter = host.disk_limiters.ensure_limiter(directory, DiskCapacity(bandwidth, iops, bandwidth, iops))
    instance.pacing.device_rate = limiter.report.byte_rate if limiter else 0.0
    return limiter.socket_path if limiter else ""


def _get_storage_directory(instance: Instance) -> Path:
    directory = instance.engine.context.data_directory
    return directory if directory.exists() else directory.parent


def _read_device_number(directory: Path) -> int | None:
    with contextlib.suppress(OSError):
        return directory.stat().st_dev
    return None
