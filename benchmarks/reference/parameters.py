"""What a run does. A size, a case and the command line each override the defaults, in that order."""

from collections.abc import Mapping
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta, Struct

MB = 1000**2
CAPACITY_FACTORS = {"halve_capacity": 0.5, "double_capacity": 2.0}

Side = Literal["primary", "donor", "recipient"]
Limit = Literal["none", "throttle", "queue", "iops", "link", "cpu"]
Operation = Literal[
    "grow", "replace", "shrink", "regrow", "concurrent", "switchover", "failover", "control", "stock_clone"
]
Change = Literal["none", "halve_capacity", "double_capacity", "double_load", "noise", "failover"]
Positive = Annotated[float, Meta(gt=0)]
NonNegative = Annotated[float, Meta(ge=0)]
Share = Annotated[float, Meta(gt=0, lt=1)]


class Parameters(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Sizes are MB, bandwidths MB/s and durations seconds. The defaults are those of the full size."""

    operation: Operation = "grow"
    replicas: Annotated[int, Meta(ge=3, le=8)] = 4
    """After a growth, and before a shrink. The other count is 2, with ack_count=1."""
    ack_count: Annotated[int, Meta(ge=1, le=2)] = 2
    """With `replicas` replicas."""
    data_size: Positive = 4800
    clone_rate: Positive = 40
    encryption: bool = True
    basis_age: Share = 0.1
    """The share of the data that is added between the shrink and the regrowth."""

    workload: Literal["payments", "uniform", "incompressible", "single_row"] = "payments"
    row_rate: NonNegative = 2100
    """Row changes per second of the resized cluster."""
    read_ratio: NonNegative = 0.0
    """Reads per transaction, over all members. `single_row` has none."""
    connection_count: Annotated[int, Meta(ge=1)] = 128
    neighbors: Literal["none", "donor", "recipient", "both"] = "both"
    """The sides whose first two hosts have the primary and the only acker of another cluster."""
    neighbor_row_rate: Positive = 700
    neighbor_data_size: Positive = 30

    primary_limit: Limit = "none"
    donor_limit: Limit = "none"
    """Of both initial replicas' hosts, so that the choice of the donor cannot avoid it."""
    recipient_limit: Limit = "none"
    disk_bandwidth: Positive = 100
    """Each way for `throttle`, and in total for `queue`."""
    disk_iops: Positive = 8000
    """Each way. The limit `iops` also splits requests at 16 KiB."""
    member_disk_factor: Positive = 1.75
    """Multiplies both on the sides `primary` and `donor`, whose disks also carry the cluster's own load."""
    link_bandwidth: Positive = 50
    """Each way."""
    short_core_count: Annotated[int, Meta(ge=1)] = 2
    busy_share: Share = 0.4
    """A host with the limit `cpu` has `short_core_count` cores, and another program takes this share."""

    change: Change = "none"
    change_progress: Share = 0.3
    """The share of the copy at which `change` happens."""
    noise_share: Share = 0.1
    """The share of the primary's cores that `noise` takes at real-time priority."""

    buffer_pool_size: Positive = 4096
    redo_capacity: Positive = 2048
    neighbor_redo_capacity: Positive = 128
    """InnoDB's first flush, at a tenth of this, is a burst. It must happen during the warm-up."""
    io_capacity: Annotated[int, Meta(ge=0)] = 0
    """0 keeps MySQL's default `innodb_io_capacity`."""
    reduces_footprint: bool = False
    """Neighbors always have small buffers. True gives them to the resized cluster too."""

    warm_up_duration: NonNegative = 20
    baseline_duration: Positive = 30
    control_duration: Positive = 60
    contention_core_count: Annotated[int, Meta(ge=0)] = 0
    """During `control`, this many cores of each recipient host compress memory, as a relay's workers do."""
    timeout: Positive = 240
    """The load stops this long after the command, even if the cluster is not ready."""
    verifies_rows: bool = False
    """End with `ackctl verify`."""

    core_weights: dict[Side | Literal["harness"], Positive] = {}
    """Overrides the shares of the cores, which for each host and the harness are those of `_CORE_WEIGHTS`."""
    server_options: dict[str, str] = {}
    cluster_keys: dict[str, Any] = {}
    """Further keys of the resized cluster in the fleet file."""
    host_keys: dict[str, Any] = {}
    agent_settings: dict[str, Any] = {}

    @property
    def host_sides(self) -> dict[str, Side]:
        recipient_count = self.replicas - 2 if self.operation in ("grow", "shrink", "regrow") else 2
        sides: list[Side] = ["primary", "donor", "donor", *["recipient"] * max(2, recipient_count)]
        return {f"host-{index}": side for index, side in enumerate(sides, 1)}

    @property
    def io_capacities(self) -> tuple[int, int]:
        """`innodb_io_capacity` and its maximum, which was 2000 beside MySQL 8.0's default of 200."""
        return self.io_capacity, max(2000, 2 * self.io_capacity)

    def get_limit(self, side: Side) -> Limit:
        return getattr(self, f"{side}_limit")

    def get_capacity(self, side: Side) -> float:
        """Return bytes or requests per second, or 0 if the limit of `side` has no such capacity."""
        factor = 1.0 if side == "recipient" else self.member_disk_factor
        bandwidth = self.disk_bandwidth * factor * MB
        capacities = {"throttle": bandwidth, "queue": bandwidth, "link": self.link_bandwidth * MB}
        return (capacities | {"iops": self.disk_iops * factor}).get(self.get_limit(side), 0.0)


SIZES: dict[str, dict[str, Any]] = {
    "full": {},
    "small": {
        "data_size": 200,
        "clone_rate": 12,
        "row_rate": 560,
        "connection_count": 24,
        "neighbor_row_rate": 350,
        "neighbor_data_size": 2,
        "neighbors": "recipient",
        "disk_bandwidth": 40,
        "disk_iops": 3200,
        "link_bandwidth": 12,
        "short_core_count": 1,
        "buffer_pool_size": 256,
        "redo_capacity": 128,
        "neighbor_redo_capacity": 32,
        "reduces_footprint": True,
        "warm_up_duration": 5,
        "baseline_duration": 15,
        "control_duration": 20,
        "timeout": 120,
    },
}

_DEFAULT_CLONE_RATE = {"clone_rate": 200}
"""The cap of a case with a limit exceeds that limit, which then sets the duration."""
_LIMIT_CASES = {
    f"{limit}-{side}": _DEFAULT_CLONE_RATE | {f"{side}_limit": limit, "neighbors": side}
    for limit in get_args(Limit)[1:]
    for side in ("recipient", "donor")
}
_THROTTLE = _LIMIT_CASES["throttle-recipient"]
_PEAK = {"row_rate": 20_000, "connection_count": 256, "read_ratio": 0.25, "neighbors": "none"}
_PEAK_CASES = {
    f"{prefix}-{name}": _PEAK | workload | settings
    for prefix, workload in (("peak", {}), ("single-row", {"workload": "single_row"}))
    for name, settings in {
        "lag": {"operation": "control", "control_duration": 600},
        "grow": {},
        "replace": {"operation": "replace"},
        "shrink": {"operation": "shrink"},
        "switchover": {"operation": "switchover"},
        "failover": {"operation": "failover", "warm_up_duration": 570},
        "failover-in-resize": {"change": "failover"},
    }.items()
}
CASES: dict[str, dict[str, Any]] = {
    **{operation: {"operation": operation} for operation in get_args(Operation)},
    "contention": {"operation": "control", "contention_core_count": 3, "neighbors": "donor"},
    "grow-to-8": {"replicas": 8},
    "copy-at-real-cap": _DEFAULT_CLONE_RATE | {"row_rate": 0, "neighbors": "none"},
    "incompressible": {"workload": "incompressible"},
    "uniform": {"workload": "uniform", "row_rate": 4000},
    "idle": _DEFAULT_CLONE_RATE
    | {"data_size": 1, "row_rate": 0, "neighbors": "none", "warm_up_duration": 0, "baseline_duration": 5},
    **_LIMIT_CASES,
    "capacity-halves": _THROTTLE | {"change": "halve_capacity"},
    "capacity-doubles": _THROTTLE | {"change": "double_capacity"},
    "load-doubles": _THROTTLE | {"change": "double_load"},
    "noise": {"change": "noise"},
    "concurrent": _THROTTLE | {"operation": "concurrent"},
    **_PEAK_CASES,
    "cold-data": _PEAK | {"operation": "control", "workload": "uniform", "buffer_pool_size": 960},
}


def resolve_parameters(size: str, case: str, overrides: Mapping[str, Any]) -> Parameters:
    parameters = msgspec.convert(SIZES[size] | CASES[case] | dict(overrides), Parameters, strict=False)
    has_capacity = any(parameters.get_capacity(side) for side in get_args(Side))
    if parameters.change in CAPACITY_FACTORS and not has_capacity:
        raise msgspec.ValidationError(f"change={parameters.change} needs a limit on a disk or a link")
    if parameters.operation == "concurrent" and parameters.neighbors not in ("recipient", "both"):
        raise msgspec.ValidationError("operation=concurrent needs neighbors=recipient or neighbors=both")
    return parameters


_CORE_WEIGHTS = {"harness": 6, "primary": 8, "donor": 5, "recipient": 4}


def assign_cores(cores: list[int], parameters: Parameters) -> dict[str, list[int]]:
    """Give each host and `harness` cores of its own, if there are at least two for each.

    Otherwise they share all cores, except those of the hosts with the limit `cpu`.
    """
    sides = parameters.host_sides
    short_hosts = [name for name, side in sides.items() if parameters.get_limit(side) == "cpu"]
    side_weights = _CORE_WEIGHTS | parameters.core_weights
    weights = {name: side_weights[side] for name, side in ({"harness": "harness"} | sides).items()}
    short_count = parameters.short_core_count
    if len(cores) < 2 * len(weights):
        shared_cores = (cores[:-short_count] if short_hosts else cores) or cores
        return {name: cores[-short_count:] if name in short_hosts else shared_cores for name in weights}
    counts = dict.fromkeys(weights, 1)
    for _ in cores[len(weights) :]:
        counts[min(weights, key=lambda name: (counts[name] + 0.5) / weights[name])] += 1
    remaining = iter(cores)
    assignment = {name: [next(remaining) for _ in range(count)] for name, count in counts.items()}
    return assignment | {name: assignment[name][:short_count] for name in short_hosts}
