"""The interface that all steps share."""

import re
from typing import ClassVar

from msgspec import Struct

from ackctl.core.record import ClusterRecord


def format_type_name(value: object) -> str:
    """Return the class name of `value` in snake case."""
    return re.sub(r"(?<=[a-z])(?=[A-Z])", "_", type(value).__name__).lower()


class Step(Struct, frozen=True):
    """One change of a record. It takes effect when the record is stored and its configurations are sent."""

    is_reported: ClassVar[bool] = True
    """Whether the step appears in the event log."""

    @property
    def kind(self) -> str:
        return format_type_name(self)

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        raise NotImplementedError

    def describe(self) -> str:
        raise NotImplementedError
