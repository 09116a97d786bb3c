"""Moves the primary role off a slow disk, once. `node/disk_latency.py` has the agents' verdicts."""

from msgspec import UNSET

from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.planner.switchover import get_switchover_targets, is_fast_target
from ackctl.protocol.reasons import PrimaryDiskSlow, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps import AbortSwitchover
from ackctl.protocol.steps.promotion import StartSlowDiskSwitchover
from ackctl.protocol.view import ClusterView

MIN_SWITCHOVER_INTERVAL = 3600.0
"""Seconds. A successor that is slow too suggests a cause that follows the role."""
RETRY_INTERVAL = 120.0
"""Seconds after the start of an attempt that was rolled back, and may have stalled writes."""


def plan_slow_primary(view: ClusterView, primary: InstanceRecord) -> Decisions:
    record, observation = view.record, view.primary_observation
    is_slow = observation is not None and observation.is_disk_slow
    if record.switchover:
        if record.switchover.is_for_slow_disk and not is_slow:
            yield AbortSwitchover(f"the disk of {primary.name} is no longer known to be slow")
        elif record.switchover.is_for_slow_disk and record.is_paused:
            yield AbortSwitchover("the cluster is paused")
        return
    if not is_slow:
        return
    retry_at = _get_retry_time(view)
    if record.is_paused or record.restart or record.decommission:
        obstacle = "the cluster is paused, restarting or being released"
    elif retry_at is not None:
        obstacle = "a recent switchover had the same cause"
    elif not any(is_fast_target(view, replica) for replica in get_switchover_targets(view)):
        obstacle = "no replica is ready, caught up and on a disk that is known to be fast"
    else:
        yield StartSlowDiskSwitchover(primary.name)
        return
    yield Wait(PrimaryDiskSlow(record.name, primary.name, primary.placement.host, obstacle), retry_at)


def _get_retry_time(view: ClusterView) -> float | None:
    """Return None if a switchover may start. A time from a clock that was ahead delays none."""
    if (started_at := view.record.slow_disk_switchover_at) is UNSET:
        return None
    retry_at = started_at + (
        MIN_SWITCHOVER_INTERVAL if view.record.promoted_at >= started_at else RETRY_INTERVAL
    )
    return retry_at if started_at - RETRY_INTERVAL <= view.now < retry_at else None
