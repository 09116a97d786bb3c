"""Steps that prepare an instance's clients for planned work. No promise depends on them."""

from typing import ClassVar

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.configuration import Preparation
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.steps.base import Step


class SetPreparation(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str
    preparation: Preparation | None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_member(record, self.instance, now, preparation=self.preparation)

    def describe(self) -> str:
        if self.preparation is None:
            return f"end the preparation of {self.instance}"
        return f"prepare {self.instance} for its {self.preparation.kind}"


class EndClientWait(SetPreparation, frozen=True):
    is_reported: ClassVar[bool] = True

    blocker: str

    def describe(self) -> str:
        return f"{self.instance} no longer waits for {self.blocker}"


class SetHold(Step, frozen=True):
    instance: str
    is_held: bool

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_instance(
            record, self.instance, is_held=self.is_held, is_hold_strict=self.is_held or UNSET
        )

    def describe(self) -> str:
        if self.is_held:
            return f"{self.instance} is held for maintenance, so its applier may stay stopped"
        return f"the hold of {self.instance} ends"


class EndHold(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        holds = {name: until for name, until in record.holds.items() if name != self.instance}
        return record_updates.configure_member(
            replace(record, holds=holds), self.instance, now, is_held=False, is_hold_strict=UNSET
        )

    def describe(self) -> str:
        return f"the hold of {self.instance} ends early, because its agent had to start the applier"


class PreemptHold(EndHold, frozen=True):
    @property
    def kind(self) -> str:
        return "hold_ended"

    def describe(self) -> str:
        return f"the hold of {self.instance} ends early, because writes wait until it has applied its backlog"
