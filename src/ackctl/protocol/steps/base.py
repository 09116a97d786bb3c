"""The interface that all steps share."""

from typing import ClassVar

from msgspec import Struct

from ackctl.protocol.names import convert_to_snake_case
from ackctl.protocol.record import ClusterRecord


class Step(Struct, frozen=True):
    """One change of a record. It takes effect when the record is stored and its configurations are sent."""

    is_reported: ClassVar[bool] = True
    """Whether the step appears in the event log."""

    @property
    def kind(self) -> str:
        return convert_to_snake_case(type(self).__name__)

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        raise NotImplementedError

    def describe(self) -> str:
        raise NotImplementedError
