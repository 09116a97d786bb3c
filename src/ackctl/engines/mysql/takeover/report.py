"""What an import tells the operator before it changes anything."""

from enum import StrEnum
from typing import Literal

from msgspec import Struct

from ackctl.config.spec import ClusterSpec

Severity = Literal["blocker", "corrected", "warning"]


class StepKind(StrEnum):
    PREPARE = "prepare"
    MOVE_REPLICA = "move_replica"
    PASS_BARRIER = "pass_barrier"
    LOCK_ACCOUNTS = "lock_accounts"
    TAKE_OVER = "take_over"


class Finding(Struct, frozen=True):
    severity: Severity
    code: str
    host: str
    message: str


class ImportStep(Struct, frozen=True):
    kind: StepKind
    host: str
    changes: tuple[str, ...]


class ImportReport(Struct, frozen=True, kw_only=True):
    cluster: str
    spec: ClusterSpec
    instances: dict[str, str]
    """By host. The first is the primary."""
    findings: tuple[Finding, ...] = ()
    steps: tuple[ImportStep, ...] = ()

    @property
    def blockers(self) -> list[Finding]:
        return [finding for finding in self.findings if finding.severity == "blocker"]
