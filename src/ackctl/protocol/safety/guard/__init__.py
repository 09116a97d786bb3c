"""The safety guard. The store writer calls `check_transition` for every record that it stores.

`fields` lists what each kind of transition may change. `rules` and `instances` have the conditions for the
planner's steps, which are the safety argument of docs/safety.md. `commands` and `recovery` have those for the
other kinds.
"""

from collections.abc import Mapping
from typing import Protocol

from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.safety.guard.commands import Command, check_new_record
from ackctl.protocol.safety.guard.errors import UnsafeTransitionError, require
from ackctl.protocol.safety.guard.rules import check_step

__all__ = ["Command", "StepSequence", "Transition", "UnsafeTransitionError", "check_step", "check_transition"]


class Transition(Protocol):
    """Why a record changes, with the evidence for that change."""

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None: ...


def check_transition(before: ClusterRecord | None, after: ClusterRecord, transition: Transition) -> None:
    """Raise `UnsafeTransitionError` unless `after` may replace the stored record `before`."""
    if before is None:
        check_new_record(after)
    elif after != before:
        transition.check_change(before, after)


class StepSequence:
    """Checks each step when it is added, so that the writer compares only the two ends."""

    def __init__(self, record: ClusterRecord, observations: Mapping[str, Observation]) -> None:
        self._first_record = self._last_record = record
        self._observations = observations

    def add_step(self, successor: ClusterRecord) -> None:
        check_step(self._last_record, successor, self._observations)
        self._last_record = successor

    def check_change(self, before: ClusterRecord, after: ClusterRecord) -> None:
        require(before == self._first_record, "rule 1: the checked steps do not start at the stored record")
        require(after == self._last_record, "rule 1: the record has changed since its last checked step")
