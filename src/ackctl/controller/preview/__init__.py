"""Dry runs: the real planner, placement and clone budgets, driven by modeled agents in virtual time."""

import asyncio
import heapq
import pickle
import sys
from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from ackctl.api.types import FleetPlan
from ackctl.controller.capacity.claims import FLEET_CLONE_POOL
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http.errors import RequestError
from ackctl.controller.preview.dry_run import ClusterRun
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord

_BUDGET_WARNING = "clusters outside this plan hold its clone budgets; the estimate excludes the wait for them"


async def preview_in_subprocess(
    records: Sequence[ClusterRecord],
    observations: Mapping[str, Mapping[str, Observation]],
    resources: FleetResources,
    now: float,
) -> FleetPlan:
    """A large plan takes seconds of CPU. In a thread it would hold the GIL and delay failovers."""
    arguments = pickle.dumps((records, observations, resources, now))
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", __name__, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
    )
    try:
        output, _ = await process.communicate(arguments)
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode:
        raise RequestError(
            "unavailable", f"the dry run exited with code {process.returncode}; see the controller's log"
        )
    return msgspec.json.decode(output, type=FleetPlan)


def preview_changes(
    records: Sequence[ClusterRecord],
    observations: Mapping[str, Mapping[str, Observation]],
    resources: FleetResources,
    now: float,
) -> FleetPlan:
    """Plan `records` together, assuming that no instance fails or recovers. This modifies `resources`."""
    runs = {
        record.name: ClusterRun(record, observations.get(record.name, {}), resources, now)
        for record in records
    }
    pending = runs
    wait_times: Counter[str] = Counter()
    while pending:
        step_count = sum(run.step_count for run in pending.values())
        now = _run_until_idle(pending, runs, resources, now, wait_times)
        has_progressed = step_count < sum(run.step_count for run in pending.values())
        # A cluster that found no host tries again, since others may have released slots.
        pending = {name: run for name, run in runs.items() if not run.is_complete}
        if has_progressed:
            continue
        if not resources.queue or not _can_budgets_bind(resources):
            break
        for clone in resources.queue:
            if FLEET_CLONE_POOL in clone.pools:
                runs[clone.cluster].add_warning(_BUDGET_WARNING)
        _double_clone_budgets(resources)
    plans = tuple(run.create_plan(resources) for run in runs.values())
    available_sizes = {
        host: resources.space.get_available_size(host)
        for host in {host for plan in plans for host in plan.hosts}
    }
    return FleetPlan(
        binding_budget=max(wait_times, key=wait_times.__getitem__, default=None),
        available_sizes={
            host: max(0, size) for host, size in sorted(available_sizes.items()) if size is not None
        },
        clusters=plans,
        estimated_seconds=max((plan.estimated_seconds for plan in plans), default=0.0),
    )


def _run_until_idle(
    pending: Mapping[str, ClusterRun],
    runs: Mapping[str, ClusterRun],
    resources: FleetResources,
    now: float,
    wait_times: Counter[str],
) -> float:
    """Advance `pending`, and each cluster whose queued clone becomes admissible. Return the virtual time.

    Add to `wait_times`, by budget, the milliseconds for which clones wait.
    """
    wakeups = sorted((now, name) for name in pending)
    scheduled_times = dict.fromkeys(pending, now)

    def schedule_run(name: str, time: float) -> None:
        if time < scheduled_times.get(name, float("inf")):
            scheduled_times[name] = time
            heapq.heappush(wakeups, (time, name))

    while wakeups:
        time, name = heapq.heappop(wakeups)
        if scheduled_times.get(name) != time:
            continue
        del scheduled_times[name]
        if time > now:
            for pool, count in resources.count_waiting_clones().items():
                wait_times[resources.describe_budget(pool)] += round(1000 * (time - now) * count)
        now, run = time, runs[name]
        claims = resources.ledger.get_claims(name)
        if (next_time := run.advance_cluster(resources, now)) is not None:
            schedule_run(name, next_time)
        if claims - resources.ledger.get_claims(name):
            for admissible_name in resources.find_admissible_clusters(runs.__contains__):
                schedule_run(admissible_name, now)
    return now


def _can_budgets_bind(resources: FleetResources) -> bool:
    """A clone can also wait for what no budget provides, such as its donor's disk space."""
    limits = resources.limits
    clone_count = resources.ledger.count_claims(FLEET_CLONE_POOL) + len(resources.queue)
    # Each clone has two ends.
    return min(limits.clones_per_host, limits.clones_per_zone, limits.clones_per_fleet) < 2 * clone_count


def _double_clone_budgets(resources: FleetResources) -> None:
    """Stand in for the end of the clones of other clusters, which the dry run does not advance."""
    limits = resources.limits
    resources.limits = replace(
        limits,
        clones_per_host=2 * limits.clones_per_host,
        clones_per_zone=2 * limits.clones_per_zone,
        clones_per_fleet=2 * limits.clones_per_fleet,
    )
