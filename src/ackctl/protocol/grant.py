"""What a host's allocator grants a background job, and what the job reports back.

Rates are bytes per second. Relays outlive their agent, so every field has a default.
"""

import math

from msgspec import Struct

from ackctl.protocol.pacing import Limit

GRANT_LIFETIME = 10.0
MIN_GRANTED_RATE = 2e6
"""Only an operator lowers a job further. A terabyte that shrinks to a third takes two days."""
MAX_EXPIRED_RATE = 32e6
"""A terabyte takes nine hours."""


class Grant(Struct, frozen=True, kw_only=True):
    is_paced: bool = True
    """If False, the disk's limiter does not hold the job back."""
    ignores_link_queue: bool = False
    rate: float | None = None
    """Of the bytes on the link. It enforces the budgets of the CPU and the link. None is no limit."""
    core_count: float = 1.0
    """The cores that the job may keep busy, for the choice of a codec and of a number of workers."""
    limit: Limit | None = None
    """What currently holds the job back on this host."""

    def get_share(self, max_rate: float) -> float:
        return min(1.0, self.rate / max_rate) if self.rate else 1.0


class Usage(Struct, frozen=True, kw_only=True):
    """The sizes and seconds are totals since the start of the job."""

    data_size: int = 0
    link_size: int = 0
    cpu_seconds: float = 0.0
    """Of all processes of the job."""
    disk_wait_seconds: float = 0.0
    """The time for which the disk's limiter has held the job back."""
    link_wait_seconds: float = 0.0


def expire_grant(grant: Grant) -> Grant:
    """Return what a job may use while no agent measures the host's CPUs or shares its resources."""
    rate = min(max(grant.rate or MAX_EXPIRED_RATE, MIN_GRANTED_RATE), MAX_EXPIRED_RATE)
    return Grant(rate=rate, core_count=min(grant.core_count, 1.0))


class GrantHolder:
    """The last grant of a process that can outlive its agent. `now` is a monotonic time."""

    def __init__(self, now: float, *, can_expire: bool = True) -> None:
        self._lifetime = GRANT_LIFETIME if can_expire else math.inf
        self.renew_grant(Grant(), now)

    def renew_grant(self, grant: Grant, now: float) -> None:
        self._grant, self._expired_grant, self._expires_at = grant, expire_grant(grant), now + self._lifetime

    def get_grant(self, now: float) -> Grant:
        return self._grant if now < self._expires_at else self._expired_grant
