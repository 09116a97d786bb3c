"""What a host's allocator grants a background job, and what the job reports back.

Rates are bytes per second, and None is no limit. Relays outlive their agent, so every field has a default.
"""

from msgspec import Struct
from msgspec.structs import replace

GRANT_LIFETIME = 10.0
MIN_EXPIRED_RATE = 8e6
MAX_EXPIRED_RATE = 64e6
"""A third of a core at most, at which a terabyte takes under five hours."""


class DiskCapacity(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The limits of a whole device, for all processes together. None is unknown."""

    read_bandwidth: float | None = None
    write_bandwidth: float | None = None
    read_iops: float | None = None
    write_iops: float | None = None


class DiskGrant(Struct, frozen=True, kw_only=True):
    declared: DiskCapacity = DiskCapacity()
    """From the fleet file. A limiter does not probe beyond these."""
    learned: DiskCapacity = DiskCapacity()
    """Limits that have recurred on this device. A limiter starts from these."""
    share: float = 1.0
    """The job's part of what the databases leave of the device's budget."""


class Grant(Struct, frozen=True, kw_only=True):
    is_paced: bool = True
    """If False, no limiter of the disk or the link holds the job back."""
    data_rate: float | None = None
    """Of the bytes that the job reads or writes on this host. It enforces the CPU budget."""
    link_rate: float | None = None
    """Of the bytes on the link."""
    disk: DiskGrant = DiskGrant()
    core_count: float = 1.0
    """The cores that the job may keep busy, for the choice of a codec and of a number of workers."""
    limited_by: str | None = None
    """The `Resource` that sets the lower of the two rates."""


class Usage(Struct, frozen=True, kw_only=True):
    """The sizes, seconds and counts are totals since the start of the job."""

    data_size: int = 0
    link_size: int = 0
    cpu_seconds: float = 0.0
    """Of all processes of the job."""
    disk_wait_seconds: float = 0.0
    """The time for which the disk limiter has held the job back."""
    link_wait_seconds: float = 0.0
    disk_estimate: DiskCapacity = DiskCapacity()
    """The limit that the job's disk limiter has last observed."""
    disk_estimate_count: int = 0
    """Rises with each observation, also of an equal limit."""
    link_estimate: float | None = None
    """The rate at which the link has repeatedly had a queue."""


def expire_grant(grant: Grant) -> Grant:
    """Return what a job may use while no agent measures the host's CPUs or shares its resources."""
    return replace(
        grant,
        is_paced=True,
        data_rate=min(max(grant.data_rate or MAX_EXPIRED_RATE, MIN_EXPIRED_RATE), MAX_EXPIRED_RATE),
        link_rate=grant.link_rate and max(grant.link_rate, MIN_EXPIRED_RATE),
        core_count=min(grant.core_count, 1.0),
    )


class GrantHolder:
    """The last grant of a process that can outlive its agent. `now` is a monotonic time."""

    def __init__(self, now: float) -> None:
        self.renew_grant(Grant(), now)

    def renew_grant(self, grant: Grant, now: float) -> None:
        self._grant, self._expired_grant, self._expires_at = grant, expire_grant(grant), now + GRANT_LIFETIME

    def get_grant(self, now: float) -> Grant:
        return self._grant if now < self._expires_at else self._expired_grant
