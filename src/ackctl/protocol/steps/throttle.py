"""The steps that apply and end an operator's throttle."""

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.config.units import format_rate
from ackctl.protocol import record_updates
from ackctl.protocol.pacing import PacingMode, PacingOverride
from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.steps.base import Step


class SetPacing(Step, frozen=True):
    instance: str
    override: PacingOverride | None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        override = self.override or UNSET
        return record_updates.configure_member(record, self.instance, now, pacing_override=override)

    def describe(self) -> str:
        if self.override is None:
            return f"restore the default pacing of {self.instance}"
        return {
            PacingMode.RATE: f"limit the transfers to {self.instance} to {format_rate(self.override.rate)}",
            PacingMode.SUSPENDED: f"suspend the transfers to {self.instance}",
            PacingMode.UNPACED: f"stop pacing the jobs of {self.instance}",
        }[self.override.mode]


class SetThrottleExemption(Step, frozen=True):
    exemption: str | None

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        assert record.throttle
        return replace(record, throttle=replace(record.throttle, exemption=self.exemption))

    def describe(self) -> str:
        return f"ignore the throttle while {self.exemption}" if self.exemption else "apply the throttle again"


class ExpireThrottle(Step, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, throttle=UNSET)

    def describe(self) -> str:
        return "the throttle has expired"
