"""The night before a sale: every cluster grows from 2 to 4 replicas by a deadline, and then shrinks again.

This module defines the scenario for any fleet that a `Client` reaches. `sale_report` has its figures.
"""

import asyncio
import contextlib
import math
import re
import time
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client
from ackctl.api.mysql_account import MysqlAccount
from ackctl.api.rollouts import RolloutOptions, RolloutStatus
from ackctl.config.spec import ClusterSpec, EngineName, MysqlSettings, SimSettings
from ackctl.controller.rollouts.schedule import MARGIN_FACTOR, MARGIN_SECONDS
from ackctl.lab.load import distribute_rate
from ackctl.lab.load.mysql_session import connect_mysql
from benchmarks.fleet.measurement import MIB
from benchmarks.mysql_data import insert_data

HOT_CLUSTER = "hot"
NORMAL_SIZE = {"replicas": 2, "ack_count": 1}
SALE_SIZE = {"replicas": 4, "ack_count": 2}
MIN_SIZE_FACTOR, MAX_SIZE_FACTOR = 2 / 3, 4 / 3
"""Of the mean size, as 1 TB and 2 TB are. The hot cluster has the largest."""
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
SETUP_CLONE_RATE = 200 * MIB
CANARY_DURATION = 5.0
REPLACE_AFTER = 30.0
"""These two durations are scaled down, as the clones are."""
STATUS_INTERVAL = 2.0


class Profile(NamedTuple):
    data_size: int
    write_rate: float
    clone_rate: int


@dataclass
class RolloutRecord:
    """What an operator who polls the status of the whole fleet sees of one rollout."""

    requested_at: float
    """Unix time."""
    command_duration: float
    plan_duration: float
    planned_seconds: float
    rollout: RolloutStatus
    status_durations: list[float] = field(default_factory=list)
    """A failed request has an infinite duration."""
    halts: list[str] = field(default_factory=list)
    """The reason of each halt. Each needed one `rollout resume`."""
    activities: list[dict[str, str]] = field(default_factory=list)
    """For each poll, what each unfinished cluster does or waits for."""
    link_sizes: dict[str, int] = field(default_factory=dict)
    """By cluster, the link bytes of one copy, extrapolated from the last poll of a clone."""

    @property
    def duration(self) -> float:
        """From the rollout's start until its last cluster was ready. Infinite if it is unfinished."""
        return (self.rollout.ready_at or math.inf) - self.rollout.start_at


def plan_profiles(
    cluster_count: int,
    *,
    mean_size: int,
    clone_rate: int,
    hot_rate: float,
    other_rate: float,
    min_rate: float,
) -> dict[str, Profile]:
    """Distribute `other_rate` by Zipf's law. `min_rate` gives every cluster enough writes for a p99."""
    profiles = {HOT_CLUSTER: Profile(round(MAX_SIZE_FACTOR * mean_size), hot_rate, clone_rate)}
    for index, rate in enumerate(distribute_rate(other_rate, cluster_count - 1)):
        # The sizes are evenly distributed, and independent of the rates and of the rollout's order.
        factor = MIN_SIZE_FACTOR + (MAX_SIZE_FACTOR - MIN_SIZE_FACTOR) * (index * GOLDEN_RATIO % 1)
        profiles[f"db{index:03}"] = Profile(round(factor * mean_size), max(min_rate, rate), clone_rate)
    return profiles


def build_specs(
    profiles: Mapping[str, Profile], engine: EngineName, *, is_setup: bool = False
) -> dict[str, ClusterSpec]:
    """Return the specs before the growth. The creation is not measured, so `is_setup` lifts the cap."""
    return {
        name: ClusterSpec(
            engine=engine,
            replicas=NORMAL_SIZE["replicas"],
            ack_count=NORMAL_SIZE["ack_count"],
            ack_floor=1,
            max_clone_rate=SETUP_CLONE_RATE if is_setup else profile.clone_rate,
            removal_retention=0.0,
            replace_after=REPLACE_AFTER,
            sim=SimSettings(profile.data_size, compression_ratio=1) if engine == "sim" else SimSettings(),
            mysql=MysqlSettings(encryption=True) if engine == "mysql" else MysqlSettings(),
        )
        for name, profile in profiles.items()
    }


def preload_mysql(client: Client, account: MysqlAccount, profiles: Mapping[str, Profile]) -> None:
    """Insert `data_size` bytes of the payments schema into each cluster of `profiles`."""

    async def preload_cluster(status: api.ClusterStatus) -> None:
        address = next(instance.address for instance in status.instances if instance.role == "primary")
        with contextlib.closing(await connect_mysql(address, account)) as connection:
            await insert_data(connection, "payments", profiles[status.name].data_size)

    async def preload_clusters(statuses: Iterable[api.ClusterStatus]) -> None:
        await asyncio.gather(*map(preload_cluster, statuses))

    asyncio.run(preload_clusters(client.call(api.STATUS, api.Selection(clusters=tuple(profiles))).clusters))


def start_rollout(client: Client, size: Mapping[str, int]) -> RolloutRecord:
    """Plan and request `size` for every cluster. A growth gets the latest deadline that starts it at once."""
    options = RolloutOptions(canary_duration=CANARY_DURATION)
    request = api.ResizeRequest(
        clusters=("*",), replicas=size["replicas"], ack_count=size["ack_count"], rollout=options
    )
    started_at = time.time()
    plan = client.call(api.RESIZE, replace(request, dry_run=True)).plan
    assert plan, "a dry run has a plan"
    planned_seconds, requested_at = plan.estimated_seconds, time.time()
    plan_duration = requested_at - started_at
    if size == SALE_SIZE:
        ready_after = MARGIN_FACTOR * planned_seconds + MARGIN_SECONDS
        request = replace(request, rollout=replace(options, ready_after=ready_after))
    rollout = client.call(api.RESIZE, request).rollout
    assert rollout, "a request with rollout options starts a rollout"
    return RolloutRecord(requested_at, time.time() - requested_at, plan_duration, planned_seconds, rollout)


def describe_activity(status: api.ClusterStatus) -> str:
    clones = [instance.clone for instance in status.instances if instance.clone]
    if running := next((clone for clone in clones if clone.donor), None):
        return f"copy at {running.limited_by.kind}" if running.limited_by else "copy"
    if clones:
        return "queue for " + re.sub(r" (of|on|in zone) \S+$", "", clones[0].queue_budget or "a turn")
    return status.reason_code or status.state


def _record_statuses(record: RolloutRecord, statuses: Sequence[api.ClusterStatus]) -> None:
    record.activities.append(
        {status.name: describe_activity(status) for status in statuses if status.state != "ready"}
    )
    for status in statuses:
        for clone in (instance.clone for instance in status.instances):
            if clone and clone.copied_bytes and clone.link_bytes:
                record.link_sizes[status.name] = clone.link_bytes * clone.total_bytes // clone.copied_bytes


def follow_rollout(client: Client, record: RolloutRecord, timeout: float) -> None:
    """Poll until the rollout has completed, or for `timeout`. Resume it at once after each halt."""
    name, halt_counts = record.rollout.name, Counter[str | None]()
    while record.rollout.state != "completed" and time.time() < record.requested_at + timeout:
        time.sleep(STATUS_INTERVAL)
        started_at = time.monotonic()
        try:
            statuses = client.call(api.STATUS, api.Selection()).clusters
            record.status_durations.append(time.monotonic() - started_at)
            _record_statuses(record, statuses)
            (record.rollout,) = client.call(api.ROLLOUTS, api.RolloutsRequest(rollout=name)).rollouts
            if record.rollout.state == "halted":
                cluster = record.rollout.halt_cluster
                halt_counts[cluster] += 1
                ignored = (cluster,) if cluster and halt_counts[cluster] > 1 else ()
                client.call(
                    api.RESUME_ROLLOUT, api.ResumeRolloutRequest(rollout=name, ignored_clusters=ignored)
                )
                record.halts.append(record.rollout.reason)
        except ApiError as error:
            if error.code != "unavailable":
                raise
            record.status_durations.append(math.inf)


def choose_lost_host(statuses: Sequence[api.ClusterStatus]) -> str:
    """Return the host with the most primaries, among those without an instance of the hot cluster."""
    hot_hosts = {item.host for status in statuses if status.name == HOT_CLUSTER for item in status.instances}
    hosts = (item.host for status in statuses for item in status.instances if item.role == "primary")
    return Counter(host for host in hosts if host not in hot_hosts).most_common(1)[0][0]


def list_host_clusters(statuses: Sequence[api.ClusterStatus], host: str) -> set[str]:
    return {status.name for status in statuses if any(item.host == host for item in status.instances)}
