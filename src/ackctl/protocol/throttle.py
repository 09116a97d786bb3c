"""An operator's temporary change of the pacing of a cluster's clones. Rates are bytes per second."""

from msgspec import Struct

from ackctl.protocol.pacing import LimitKind, PacingMode, PacingOverride

THROTTLE_KINDS = (LimitKind.OPERATOR, LimitKind.SUSPENSION)


class Throttle(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    mode: PacingMode
    rate: int = 0
    """Replaces `max_clone_rate` in the mode `rate`."""
    expires_at: float
    exemption: str | None = None
    """Why the throttle currently slows nothing."""

    def is_active(self, now: float) -> bool:
        return now < self.expires_at and self.exemption is None

    def is_suspending(self, now: float) -> bool:
        return self.mode is PacingMode.SUSPENDED and self.is_active(now)

    def create_override(self) -> PacingOverride:
        return PacingOverride(mode=self.mode, rate=self.rate, expires_at=self.expires_at)
