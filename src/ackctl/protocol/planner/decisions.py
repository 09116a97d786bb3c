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
    view: ClusterView,
    replicas: Sequence[InstanceRecord],
    required_count: int,
    max_lag: float,
    *,
    needs_fast_store: bool = False,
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
    if needs_fast_store and view.now - view.record.barrier_requested_at > max_lag:
        return RequestBarrier()
    holders = [replica for replica in replicas if replica.name not in lagging]
    return None if is_barrier_recent(view, holders, required_count, max_lag) else RequestBarrier()


def is_barrier_recent(
    view: ClusterView, holders: Sequence[InstanceRecord], required_count: int, max_lag: float
) -> bool:
    """Return whether the barrier that `holders` have applied was requested within `max_lag`.

    No barrier would be if a commit of the store takes longer. The age then excludes the store's delay,
    provided that `required_count` of `holders` themselves report a lag within `max_lag`.
    """
    requested_at = view.record.barrier_requested_at
    reports = filter(None, map(view.get_evidence, holders))
    timely_count = sum(item.lag_seconds is not None and item.lag_seconds <= max_lag for item in reports)
    delay = view.get_store_delay(requested_at) if timely_count >= required_count else 0.0
    return view.now - requested_at - delay <= max_lag
