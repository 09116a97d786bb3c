"""The secrets from which drivers derive a cluster's passwords and certificates, and their rotation."""

from enum import StrEnum

from msgspec import Struct


class RotationPhase(StrEnum):
    """A phase begins only when every member has applied the previous one."""

    ACCEPTING = "accepting"
    """Members use the old secret, and accept the new one too."""
    SWITCHING = "switching"
    """Members use the new secret, and still accept the old one."""
    COMPLETE = "complete"


class AccountSecrets(Struct, frozen=True, forbid_unknown_fields=True):
    """They replace `cluster_secret`, which then only identifies the cluster. Never logged."""

    number: int
    """Rises with each phase."""
    accepted: tuple[str, ...]
    """The first is the one in use."""

    @property
    def phase(self) -> RotationPhase:
        return (RotationPhase.COMPLETE, RotationPhase.ACCEPTING, RotationPhase.SWITCHING)[self.number % 3]

    def begin_rotation(self, new_secret: str) -> "AccountSecrets":
        assert self.phase is RotationPhase.COMPLETE
        return AccountSecrets(self.number + 1, (*self.accepted, new_secret))

    def advance_phase(self) -> "AccountSecrets":
        assert self.phase is not RotationPhase.COMPLETE
        is_switch = self.phase is RotationPhase.ACCEPTING
        return AccountSecrets(self.number + 1, self.accepted[::-1] if is_switch else self.accepted[:1])

    def __repr__(self) -> str:
        return f"AccountSecrets(number={self.number})"
