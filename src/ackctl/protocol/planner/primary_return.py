"""Switch over to `primary_zones` once a replica there is ready."""

from msgspec import UNSET

from ackctl.protocol.lifecycle_reasons import PrimaryOutsideZones
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.planner.departures import explain_switchover_wait
from ackctl.protocol.planner.primary_zones import is_outside_primary_zones
from ackctl.protocol.planner.rebalance import choose_move_target
from ackctl.protocol.planner.slow_disk import MIN_SWITCHOVER_INTERVAL
from ackctl.protocol.planner.switchover import get_switchover_targets
from ackctl.protocol.reasons import Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps.zones import ReturnPrimary
from ackctl.protocol.view import ClusterView

RETRY_DELAYS = (15.0, 60.0, 240.0, 960.0, 3600.0)
"""Seconds from the start of one return to the next. Each can stall writes, even if it is rolled back."""
BACKOFF_RESET_INTERVAL = 2 * RETRY_DELAYS[-1]


def list_return_targets(
    view: ClusterView, primary: InstanceRecord, resources: Resources
) -> list[InstanceRecord]:
    """Return the replicas, healthy or not, to which a `primary` outside `primary_zones` may move."""
    if not is_outside_primary_zones(view, primary):
        return []
    return [
        replica
        for replica in view.get_retained_instances()
        if not (is_outside_primary_zones(view, replica) or resources.is_cordoned(replica.placement.host))
    ]


def _has_usable_disk(view: ClusterView, replica: InstanceRecord) -> bool:
    """After a switchover from a slow disk, a return to that disk could not be undone for an hour."""
    observation, started_at = view.get_live_observation(replica), view.record.slow_disk_switchover_at
    if observation is None or observation.is_disk_slow:
        return False
    return observation.is_disk_fast or started_at is UNSET or view.now >= started_at + MIN_SWITCHOVER_INTERVAL


def _get_backoff(view: ClusterView) -> tuple[int, float]:
    """Return the count of recent returns and the earliest time of the next. A future time delays none."""
    started_at, count = view.record.primary_return_at, view.record.primary_return_count
    if (
        started_at is UNSET
        or not count
        or not -RETRY_DELAYS[0] <= view.now - started_at < BACKOFF_RESET_INTERVAL
    ):
        return 0, view.now
    return count, started_at + RETRY_DELAYS[min(count, len(RETRY_DELAYS)) - 1]


def plan_primary_return(view: ClusterView, primary: InstanceRecord, resources: Resources) -> Decisions:
    """A restart, a replacement and a rebalance choose the target of their own switchover."""
    record, replicas = view.record, list_return_targets(view, primary, resources)
    if (
        not replicas
        or record.switchover
        or record.restart
        or record.decommission
        or primary.replacement_cause
    ):
        return
    if record.pending_rebalance and record.pending_rebalance.primary_zone:
        return
    targets = [
        target
        for target in get_switchover_targets(view)
        if target in replicas and _has_usable_disk(view, target) and not view.is_lagging(target)
    ]
    count, retry_at = _get_backoff(view)
    if targets and view.now < retry_at:
        yield Timer(retry_at)
    elif targets:
        target = choose_move_target(view, targets, resources)
        cause = f"{primary.name} is outside primary_zones"
        yield explain_switchover_wait(view, primary) or ReturnPrimary(target.name, cause, count + 1)


def explain_outside_primary(view: ClusterView) -> Wait | None:
    """This delays no step and no completion."""
    if view.primary is None or not is_outside_primary_zones(view, view.primary):
        return None
    return Wait(PrimaryOutsideZones(view.record.name, view.primary.name, view.primary.placement.zone))
