"""Divides what the databases of a host leave of its CPUs and its link between its background jobs. No I/O.

The limiter of each disk and the round trips of each connection hold a job back further, within milliseconds.
A grant says whether they apply, and which resource limits the job (journal/decisions/host-allocator.md).
"""

import math
from collections.abc import Sequence
from enum import Enum, IntEnum
from typing import NamedTuple

from ackctl.protocol.grant import MIN_GRANTED_RATE, Grant
from ackctl.protocol.pacing import Limit, LimitKind, PacingMode, PacingOverride

RESERVED_CORE_SHARE = 0.25
MIN_RESERVED_CORE_COUNT = 1.0
"""A commit passes several threads, and each of them should find an idle core."""
MIN_SPARE_CORE_SHARE = 0.4
"""Jobs get this part of the spare cores even if that leaves less than the reserve."""
MIN_CORE_BUDGET = 0.25
MIN_JOB_CORE_COUNT = 0.02
MIN_PROTECTED_WRITE_RATE = 5.0
"""Transactions per second. Heartbeats and probes stay below this, and the jobs' low priority suffices."""
LINK_UTILIZATION = 0.9
"""Of a declared bandwidth. The rest absorbs the databases' bursts and the packet headers."""
DEMAND_FACTOR = 1.5
"""A job may grow by this factor before the allocator must take anything from another."""
MIN_REQUESTED_CORE_COUNT = 0.05
PRIOR_CORE_COUNT = 0.01
PRIOR_RATE_PER_CORE = 100e6
"""A job's cost is estimated as if it had also used `PRIOR_CORE_COUNT` cores at this efficiency."""
SUSPENDED_RATE = 1.0
"""Each sender raises this to its own minimum."""
MIN_LIMITING_WAIT_SHARE = 0.25
MIN_DOMINANT_WAIT_SHARE = 0.5
"""A job that waits this much below its granted rate is not limited by the CPU, whatever cores it uses."""
MIN_LIMITING_RATE_SHARE = 0.75


class Priority(IntEnum):
    REPAIR = -1
    """Writes are stopped until the job ends."""
    URGENT = 0
    """An operation on a cluster is blocked until the job ends."""
    NORMAL = 1
    BACKGROUND = 2
    """No operation waits for the job, so it gets what the others leave."""


class Direction(Enum):
    SEND = "send"
    RECEIVE = "receive"


class HostLoad(NamedTuple):
    """The rates include the jobs' own."""

    core_count: int
    idle_core_count: float
    send_rate: float = 0.0
    receive_rate: float = 0.0
    link_bandwidth: float | None = None
    write_rate: float = math.inf
    """The transactions per second of the databases on which clients depend."""

    @property
    def needs_idle_cores(self) -> bool:
        return self.write_rate >= MIN_PROTECTED_WRITE_RATE


class JobLoad(NamedTuple):
    """What a job has recently used."""

    core_count: float = 0.0
    rate: float = 0.0
    disk_wait_share: float = 0.0
    link_wait_share: float = 0.0


class Demand(NamedTuple):
    instance: str = ""
    priority: Priority = Priority.NORMAL
    override: PacingOverride | None = None
    direction: Direction | None = None
    """None for a job that transfers nothing, and so has no rate."""
    min_rate: float = 0.0
    """Below this rate the job would never finish."""
    load: JobLoad = JobLoad()
    device_rate: float = 0.0
    """The rate of all processes on the job's disk."""

    def has_mode(self, mode: PacingMode) -> bool:
        return self.override is not None and self.override.mode is mode

    @property
    def is_paced(self) -> bool:
        return self.priority is not Priority.REPAIR and not self.has_mode(PacingMode.UNPACED)


def compute_core_budget(core_count: int, spare_core_count: float) -> float:
    """`spare_core_count` is what would be idle without the paced jobs."""
    reserve = max(MIN_RESERVED_CORE_COUNT, RESERVED_CORE_SHARE * core_count)
    return max(MIN_CORE_BUDGET, MIN_SPARE_CORE_SHARE * spare_core_count, spare_core_count - reserve)


def divide_budget(budget: float, requests: Sequence[tuple[Priority, float]]) -> list[float]:
    """Serve the requested amounts by priority, and max-min fairly within one. A surplus scales them all."""
    amounts = [0.0] * len(requests)
    order = sorted(range(len(requests)), key=requests.__getitem__)
    for position, index in enumerate(order):
        priority, amount = requests[index]
        peer_count = sum(requests[other][0] == priority for other in order[position:])
        amounts[index] = min(amount, budget / peer_count)
        budget -= amounts[index]
    return [amount and (sum(amounts) + budget) * (amount / sum(amounts)) for amount in amounts]


def allocate_resources(host: HostLoad, demands: Sequence[Demand]) -> list[Grant]:
    """Return a grant for each of `demands`. A job that is not paced counts as load, like a database."""
    sharing = {
        index: demand
        for index, demand in enumerate(demands)
        if demand.is_paced and not demand.has_mode(PacingMode.SUSPENDED)
    }
    core_counts = _divide_cores(host, sharing)
    link_rates = _divide_link(host, sharing, Direction.SEND) | _divide_link(host, sharing, Direction.RECEIVE)
    return [
        _create_shared_grant(host, demand, core_counts[index], link_rates.get(index, math.inf))
        if index in sharing
        else _create_exceptional_grant(host, demand)
        for index, demand in enumerate(demands)
    ]


def _divide_cores(host: HostLoad, demands: dict[int, Demand]) -> dict[int, float]:
    used_core_count = sum(demand.load.core_count for demand in demands.values())
    spare_core_count = min(host.core_count, host.idle_core_count + used_core_count)
    budget = (
        compute_core_budget(host.core_count, spare_core_count) if host.needs_idle_cores else spare_core_count
    )
    requests = [
        (demand.priority, DEMAND_FACTOR * demand.load.core_count + MIN_REQUESTED_CORE_COUNT)
        for demand in demands.values()
    ]
    return dict(zip(demands, divide_budget(budget, requests), strict=True))


def _divide_link(host: HostLoad, demands: dict[int, Demand], direction: Direction) -> dict[int, float]:
    if not host.link_bandwidth:
        return {}
    demands = {index: demand for index, demand in demands.items() if demand.direction is direction}
    total_rate = host.send_rate if direction is Direction.SEND else host.receive_rate
    other_rate = max(0.0, total_rate - sum(demand.load.rate for demand in demands.values()))
    budget = max(0.0, LINK_UTILIZATION * host.link_bandwidth - other_rate)
    requests = [
        (demand.priority, DEMAND_FACTOR * demand.load.rate + MIN_GRANTED_RATE) for demand in demands.values()
    ]
    return dict(zip(demands, divide_budget(budget, requests), strict=True))


def _create_exceptional_grant(host: HostLoad, demand: Demand) -> Grant:
    if demand.is_paced:
        limit = Limit(LimitKind.SUSPENSION, 0.0, demand.instance)
        return Grant(rate=SUSPENDED_RATE, core_count=MIN_JOB_CORE_COUNT, limit=limit)
    # A repair still keeps the link's queue empty, which costs it under a tenth of its rate.
    return Grant(
        is_paced=False, ignores_link_queue=demand.has_mode(PacingMode.UNPACED), core_count=host.core_count
    )


def _create_shared_grant(host: HostLoad, demand: Demand, core_count: float, link_rate: float) -> Grant:
    load, core_count = demand.load, max(MIN_JOB_CORE_COUNT if host.needs_idle_cores else 1.0, core_count)
    rate, kind = _select_rate(host, demand, core_count, link_rate)
    used_share = load.rate / rate
    is_mostly_waiting = max(load.disk_wait_share, load.link_wait_share) >= MIN_DOMINANT_WAIT_SHARE
    if kind is LimitKind.CPU and host.needs_idle_cores and not is_mostly_waiting:
        used_share = max(used_share, load.core_count / core_count)
    limit = _find_limit(host, demand, kind if used_share >= MIN_LIMITING_RATE_SHARE else None, rate)
    return Grant(rate=rate if math.isfinite(rate) else None, core_count=core_count, limit=limit)


def _select_rate(
    host: HostLoad, demand: Demand, core_count: float, link_rate: float
) -> tuple[float, LimitKind]:
    if demand.direction is None:
        return math.inf, LimitKind.CPU
    rate_per_core = (demand.load.rate + PRIOR_CORE_COUNT * PRIOR_RATE_PER_CORE) / (
        demand.load.core_count + PRIOR_CORE_COUNT
    )
    cpu_rate = core_count * rate_per_core if host.needs_idle_cores else math.inf
    rate, kind = min((cpu_rate, LimitKind.CPU), (link_rate, LimitKind.LINK))
    rate = max(rate, MIN_GRANTED_RATE, demand.min_rate)
    if demand.override and demand.override.rate < rate:
        return max(SUSPENDED_RATE, demand.override.rate), LimitKind.OPERATOR
    return rate, kind


def _find_limit(host: HostLoad, demand: Demand, kind: LimitKind | None, rate: float) -> Limit | None:
    """`kind` is the reason for the granted `rate`, if the job uses all of that."""
    load = demand.load
    if kind:
        return Limit(kind, host.idle_core_count if kind is LimitKind.CPU else rate, demand.instance)
    if max(load.disk_wait_share, load.link_wait_share) < MIN_LIMITING_WAIT_SHARE:
        return None
    if load.disk_wait_share >= load.link_wait_share:
        return Limit(LimitKind.DISK, demand.device_rate, demand.instance)
    return Limit(LimitKind.LINK, load.rate, demand.instance)
