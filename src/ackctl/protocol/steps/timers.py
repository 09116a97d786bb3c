"""The record's timers are wall times, which a clock that steps back leaves in the future."""

from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from ackctl.protocol.record import ClusterRecord
from ackctl.protocol.steps.base import Step

MAX_CLOCK_SKEW = 2.0
"""Seconds by which the clock of a previous controller may be ahead."""

_INSTANCE_TIMERS = ("unhealthy_since", "ack_failed_at", "clone_failed_at", "clone_stalled_since")
"""`stopped_at` is omitted, because a later deletion does no harm."""

_StructType = TypeVar("_StructType", bound=Struct)


def _clamp_times(value: _StructType, now: float, *names: str) -> _StructType:
    changes = {name: now for name in names if (getattr(value, name) or now) > now + MAX_CLOCK_SKEW}
    return replace(value, **changes) if changes else value


class RestartTimers(Step, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        instances = {}
        for name, instance in record.instances.items():
            instances[name] = _clamp_times(instance, now, *_INSTANCE_TIMERS)
            if instance.gtid_difference:
                difference = _clamp_times(instance.gtid_difference, now, "observed_at")
                instances[name] = replace(instances[name], gtid_difference=difference)
        # The age of the barrier is unknown, so it must prove no bound on a lag.
        is_barrier_ahead = record.barrier_requested_at > max(now + MAX_CLOCK_SKEW, 0.0)
        return replace(
            _clamp_times(record, now, "promoted_at"),
            instances=instances,
            barrier_requested_at=0.0 if is_barrier_ahead else record.barrier_requested_at,
            failover=record.failover and _clamp_times(record.failover, now, "started_at"),
            switchover=record.switchover and _clamp_times(record.switchover, now, "requested_at", "gated_at"),
        )

    def describe(self) -> str:
        return "the controller's clock is behind the recorded times, so their timeouts start again"
