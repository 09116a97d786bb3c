"""What operators declare, order and see of the pacing of background jobs. Rates are bytes per second."""

from enum import StrEnum

from msgspec import Struct

from ackctl.config.spec import HostSpec


class LimitKind(StrEnum):
    CAP = "cap"
    """`max_clone_rate`."""
    DISK = "disk"
    LINK = "link"
    CPU = "cpu"
    OPERATOR = "operator"
    SUSPENSION = "suspension"


class Limit(Struct, frozen=True, omit_defaults=True):
    """What holds a job back."""

    kind: str
    """A `LimitKind`. It is a string, so that a program can decode the kinds of a later release."""
    value: float
    """The idle cores for `cpu`, the rate of the whole device for `disk`, and otherwise the job's rate."""
    instance: str = ""
    """The instance on whose host the limit applies. In a chain, it can be the donor or another recipient."""


class PacingMode(StrEnum):
    RATE = "rate"
    SUSPENDED = "suspended"
    """A transfer continues at a minimal rate, so that no connection times out."""
    UNPACED = "unpaced"


class PacingOverride(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An operator's order for the jobs of an instance. A repair that writes wait for ignores it."""

    mode: PacingMode
    rate: int = 0
    """The highest rate in the mode `rate`. The cap and the host's resources still apply."""
    expires_at: float | None = None
    """A Unix time, at which the agent ends the override even without a controller."""


class DeclaredCapacity(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """From the fleet file. Each value holds for each direction, and the agent learns those that are None."""

    disk_bandwidth: int | None = None
    disk_iops: int | None = None
    link_bandwidth: int | None = None

    @classmethod
    def from_spec(cls, host: HostSpec) -> "DeclaredCapacity":
        return cls(**{name: getattr(host, name) or None for name in cls.__struct_fields__})


class HostCapacity(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The declared or learned limits of a host, for all of its processes. None is unknown."""

    disk_read_bandwidth: float | None = None
    disk_write_bandwidth: float | None = None
    disk_read_iops: float | None = None
    disk_write_iops: float | None = None
    link_bandwidth: float | None = None
