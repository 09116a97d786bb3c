"""The steps of a password rotation. They hold no secret, because steps become events."""

from typing import ClassVar

from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.account_secrets import RotationPhase
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.steps.base import Step


class UpdateAccountSecrets(Step, frozen=True):
    is_reported: ClassVar[bool] = False

    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_instance(
            record, self.instance, account_secrets=record.account_secrets
        )

    def describe(self) -> str:
        return f"update the passwords of {self.instance}"


class AdvanceRotation(Step, frozen=True):
    phase: RotationPhase

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        assert record.account_secrets
        return replace(record, account_secrets=record.account_secrets.advance_phase())

    def describe(self) -> str:
        is_switch = self.phase is RotationPhase.SWITCHING
        return "switch to the new passwords" if is_switch else "discard the old passwords"
