"""What the planner's operations yield, and the lag check that they share."""

from collections.abc import Iterator, Sequence

from msgspec import Struct

from ackctl.protocol.reasons import Blocked, CatchingUp, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import RequestBarrier, Step
from ackctl.protocol.view import ClusterView


class Timer(Struct, frozen=True):
    """Plan again at `until`. Unlike `Wait`, it does not keep a cluster from being ready."""

    until: float


Decision = Step | Wait | Blocked | Timer
Decisions = Iterator[Decision]


def check_lag(
    view: ClusterView, replicas: Sequence[InstanceRecord], required_count: int, max_lag: float
) -> Decision | None:
    """Return None if `required_count` of `replicas` have applied a barrier requested within `max_lag`.

    The time from request to evidence bounds the lag from above without comparing the clocks of two hosts.
    """
    barrier = view.get_barrier()
    lagging = tuple(
        replica.name for replica in replicas if barrier is None or not view.has_applied(replica, barrier)
    )
    if len(replicas) - len(lagging) < required_count:
        return Wait(CatchingUp(lagging))
    return RequestBarrier() if view.now - view.record.barrier_requested_at > max_lag else None
