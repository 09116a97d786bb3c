"""One growth under load, with its figures."""

import asyncio
import bisect
import contextlib
import math
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.agent.transfer.relay.messages import RelayUpdate
from ackctl.agent.transfer.relay_process import SOURCE_DIRECTORY_PREFIX, list_relays
from ackctl.api.types import CloneStatus
from ackctl.lab.load import summarize_latency
from benchmarks.deployment import CLUSTER, Parameters
from benchmarks.product import TIMEOUT_CLONE_COUNT, Product, start_product
from benchmarks.relay.links import limit_link

COLUMNS = (
    "time/T first_copy/T link_share peak/cap baseline_p99_ms p99_ratio worst_5s_ratio stall_ms failed "
    "failed_clones checker"
)
SAMPLE_INTERVAL = 0.1
SETTLE_DURATION = 3.0
BURST_DURATION = 6.0
BURST_FACTOR = 4


def reduce_donor_link(product: Product, clone: CloneStatus) -> None:
    limit_link(product.fleet, clone.donor, product.parameters.link_bandwidth // 3)


def slow_recipient(product: Product, clone: CloneStatus) -> None:
    limit_link(product.fleet, clone.chain[1], product.parameters.clone_rate // 4)


def kill_recipient(product: Product, clone: CloneStatus) -> None:
    """The agent dies too, so nothing reports the failure until the host returns."""
    product.fleet.kill_nodes([product.fleet.layout.get_node(product.fleet.get_instance(clone.chain[1]).host)])


def start_burst(product: Product, clone: CloneStatus | None = None) -> None:
    product.load.start_burst(CLUSTER, BURST_DURATION, BURST_FACTOR)


class Scenario(NamedTuple):
    replicas: int
    ack_count: int
    final_replicas: int
    cap_factor: float
    """The cap as a multiple of the link. T is the duration of a copy at the lower of the two."""
    disturb: Callable[[Product, CloneStatus], None] | None = None
    """Called a quarter into the copy."""


SCENARIOS = {
    "control": Scenario(2, 2, 2, 1),
    "2-to-8": Scenario(2, 1, 8, 0.5),
    "1-to-8": Scenario(1, 1, 8, 0.5),
    "cap-below-link": Scenario(2, 2, 4, 0.85),
    "full-link": Scenario(2, 2, 4, 1),
    "high-cap": Scenario(2, 2, 4, 5),
    "link-drops": Scenario(2, 2, 4, 1, reduce_donor_link),
    "burst": Scenario(2, 2, 4, 1, start_burst),
    "six-catch-ups": Scenario(2, 2, 8, 1),
    "slow-recipient": Scenario(2, 1, 8, 0.5, slow_recipient),
    "dead-recipient": Scenario(2, 1, 8, 0.5, kill_recipient),
}


class CopyTrace:
    """Follows the first chain until its first copy is complete."""

    def __init__(self) -> None:
        self.reported_at: dict[int, float] = {}
        """By copied bytes."""
        self.source_offsets: list[tuple[float, float, int]] = []
        """Each offset was read between its two times."""

    async def follow_copy(self, product: Product, scenario: Scenario) -> None:
        recipient, disturb, relays = None, scenario.disturb, []
        while True:
            clones = {
                item.name: item.clone for item in product.fleet.get_status(CLUSTER).instances if item.clone
            }
            recipient = recipient or next(
                (name for name, clone in clones.items() if clone.donor and clone.chain[:1] in ((), (name,))),
                None,
            )
            if recipient and recipient not in clones:
                return
            if recipient and (clone := clones[recipient]).copied_bytes:
                self.reported_at.setdefault(clone.copied_bytes, time.monotonic())
                directory = product.fleet.get_instance(clone.donor).runtime_directory
                relays = relays or [
                    item for item in list_relays(directory, SOURCE_DIRECTORY_PREFIX) if item.find_process()
                ]
                if (
                    disturb
                    and clone.copied_bytes > product.parameters.data_size / max(1, scenario.cap_factor) / 4
                ):
                    disturb(product, clone)
                    disturb = None
            started_at = time.monotonic()
            if relays and (status := await relays[0].exchange_update(RelayUpdate())):
                self.source_offsets.append((started_at, time.monotonic(), status.offset))
            await asyncio.sleep(SAMPLE_INTERVAL)

    def get_mean_rate(self) -> float:
        if len(self.reported_at) < 2:
            return math.nan
        first, last = min(self.reported_at), max(self.reported_at)
        return (last - first) / (self.reported_at[last] - self.reported_at[first])

    def get_peak_rate(self) -> float:
        """Return the highest rate of the source over a second."""
        samples, rates = self.source_offsets, []
        for started_at, _, offset in samples:
            with contextlib.suppress(IndexError):
                _, ended_at, end_offset = samples[bisect.bisect(samples, (started_at + 1,))]
                rates.append((end_offset - offset) / (ended_at - started_at))
        return max(rates, default=math.nan)


def measure_growth(
    scenario: Scenario, parameters: Parameters, prints_timeline: bool = False
) -> tuple[str, bool]:
    link, duration, is_burst = (
        parameters.link_bandwidth,
        parameters.clone_duration,
        scenario.disturb is start_burst,
    )
    parameters = replace(
        parameters,
        replicas=scenario.replicas,
        ack_count=scenario.ack_count,
        clone_rate=int(link * scenario.cap_factor),
        clone_duration=duration / max(1, scenario.cap_factor),
        write_rate=parameters.write_rate / (BURST_FACTOR if is_burst else 1),
        peak_factor=BURST_FACTOR if is_burst else 1,
    )
    trace = CopyTrace()
    with tempfile.TemporaryDirectory() as directory, start_product(Path(directory), parameters) as product:
        fleet = product.fleet
        if parameters.engine == "mysql":
            product.preload_mysql()
            fleet.wait_for_status(
                CLUSTER, lambda status: all((item.lag_seconds or 0) < 0.1 for item in status.instances)
            )
        for instance in fleet.list_instances():
            limit_link(fleet, instance.name, link)
        time.sleep(SETTLE_DURATION)
        baseline_start = time.monotonic()
        if is_burst:
            start_burst(product)
        time.sleep(parameters.baseline_duration)
        start = time.monotonic()
        if scenario.final_replicas == scenario.replicas:
            time.sleep(duration)
        else:
            product.experiment.resize(CLUSTER, replicas=scenario.final_replicas)
            timeout = 60 + TIMEOUT_CLONE_COUNT * duration
            asyncio.run(asyncio.wait_for(trace.follow_copy(product, scenario), timeout))
        copied_at = time.monotonic()
        fleet.start_process(*(node.name for node in fleet.layout.get_nodes("agent")))
        product.wait_until_ready()
        end = time.monotonic()
        failed_clone_count = sum(event.kind == "fail_clone" for event in fleet.get_events(CLUSTER))
        history, report, problems = product.check_history()
    baseline_end = baseline_start + BURST_DURATION if is_burst else start
    baseline, growth = (
        summarize_latency(history, baseline_start, baseline_end).p99,
        summarize_latency(history, start, end),
    )
    if prints_timeline:
        times = (start + second for second in range(-5, math.ceil(end - start)))
        latencies = (summarize_latency(history, time, time + 1).p99 for time in times)
        print("p99 by second, ms:", *(f"{latency * 1000:.0f}" for latency in latencies))
    ratios = (
        (end - start) / duration,
        (copied_at - start) / duration,
        trace.get_mean_rate() / link,
        trace.get_peak_rate() / parameters.clone_rate,
        baseline * 1000,
        growth.p99 / baseline,
        growth.worst_window_p99 / baseline,
    )
    is_correct = report.is_ok and not problems
    counts = f"{growth.longest_stall * 1000:.0f} {growth.failed_count} {failed_clone_count}"
    figures = " ".join(f"{ratio:.2f}" for ratio in ratios)
    return f"{figures} {counts} {'ok' if is_correct else 'VIOLATION'}", is_correct
