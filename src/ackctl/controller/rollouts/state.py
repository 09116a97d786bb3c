"""The stored state of a rollout. Every change replaces the whole value by compare-and-swap."""

from collections.abc import Mapping
from typing import Any, Literal

from msgspec import Struct, field
from msgspec.structs import replace

from ackctl.api.rollouts import EntryState, RolloutCommand, RolloutPhase
from ackctl.protocol.record import Rebalance

SpecValues = dict[str, Any]
"""JSON values by the name of a field of `ClusterSpec`. None stands for an unset field."""
HaltCode = Literal["gate_closed", "blocked", "latency_exceeded", "store_restored"]


class SpecChange(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Only the fields that differ, so that other commands can change the remaining ones meanwhile."""

    before: SpecValues
    after: SpecValues


class HostDrain(Struct, frozen=True, tag=True, omit_defaults=True, forbid_unknown_fields=True):
    hosts: tuple[str, ...]
    primaries_only: bool = False


Change = SpecChange | HostDrain | Rebalance


class RolloutEntry(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    change_index: int = 0
    state: EntryState = "pending"
    """It becomes `changing` before the record changes, so duplicate controllers share one limit."""
    baseline_latency: float | None = None
    skip_cause: str | None = None


class Halt(Struct, frozen=True, forbid_unknown_fields=True):
    code: HaltCode
    cluster: str | None
    detail: str


class Estimate(Struct, frozen=True, forbid_unknown_fields=True):
    finish_at: float
    obstacle: str | None = None
    """Why a cluster would not finish at all."""


class Rollout(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    command: RolloutCommand
    actor: str
    fingerprint: str
    created_at: float
    changes: tuple[Change, ...]
    entries: dict[str, RolloutEntry]
    """By cluster, in the order of their starts."""
    canary_count: int
    canary_clusters: tuple[str, ...] = ()
    canary_duration: float
    max_concurrent: int
    max_latency: float | None = None
    ready_by: float | None = None
    revert_at: float | None = None
    start_at: float
    phase: RolloutPhase = "changing"
    is_paused: bool = False
    halt: Halt | None = None
    canaries_done_at: float | None = None
    event_cursor: int = 0
    """Events up to this sequence do not halt the rollout."""
    estimate: Estimate | None = None
    is_behind_schedule: bool = field(default=False, name="is_slipping")
    """What the event log has last reported."""
    ready_at: float | None = None
    finished_at: float | None = None

    @property
    def is_finished(self) -> bool:
        return self.phase in ("completed", "cancelled")

    @property
    def is_reverted(self) -> bool:
        """Without `revert_at`, a rollout completes when it is ready, so only a revert ends it earlier."""
        return self.phase == "completed" and (self.ready_at is None or self.revert_at is not None)

    @property
    def is_stopped(self) -> bool:
        return self.is_paused or self.halt is not None

    @property
    def is_in_progress(self) -> bool:
        return self.phase in ("changing", "reverting")

    @property
    def has_schedule(self) -> bool:
        return self.ready_by is not None or self.revert_at is not None

    def list_clusters(self, *states: EntryState) -> list[str]:
        return [name for name, entry in self.entries.items() if entry.state in states]

    def get_change(self, cluster: str) -> Change:
        """Return what the present phase does to `cluster`."""
        change = self.changes[self.entries[cluster].change_index]
        is_inverted = self.phase == "reverting"
        return (
            SpecChange(change.after, change.before)
            if is_inverted and isinstance(change, SpecChange)
            else change
        )

    def has_work_for(self, cluster: str) -> bool:
        """Return whether the rollout has yet to change, await or revert `cluster`."""
        if self.is_finished or (entry := self.entries.get(cluster)) is None or entry.state == "skipped":
            return False
        return entry.state in ("pending", "changing") or (
            self.revert_at is not None and self.phase != "reverting"
        )

    def replace_states(self, states: Mapping[str, EntryState]) -> "Rollout":
        entries = {name: replace(self.entries[name], state=state) for name, state in states.items()}
        return replace(self, entries=self.entries | entries)

    def skip_clusters(self, causes: Mapping[str, str]) -> "Rollout":
        entries = {
            name: replace(self.entries[name], state="skipped", skip_cause=cause)
            for name, cause in causes.items()
        }
        return replace(self, entries=self.entries | entries)

    def halt_after_restore(self) -> "Rollout":
        """An operator may have cancelled the rollout, or changed its clusters, after the backup."""
        halt = Halt("store_restored", None, "the store was restored, so this rollout may be outdated")
        return self if self.is_finished else replace(self, halt=halt)
