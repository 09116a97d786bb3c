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

from ackctl.agent.resources.relay_process import SOURCE_DIRECTORY_PREFIX, list_relays
from ackctl.api.types import CloneStatus
from ackctl.lab import faults
from ackctl.lab.load import History, summarize_latency
from ackctl.relay.messages import RelayUpdate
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
RELAY_PAUSE_DURATION = 2.0
"""The stream bypasses the relay meanwhile, and it resumes at its offset."""


def reduce_donor_link(product: Product, clone: CloneStatus) -> None:
    limit_link(product.fleet, clone.donor, product.parameters.link_bandwidth // 3)


def slow_recipient(product: Product, clone: CloneStatus) -> None:
    limit_link(product.fleet, clone.chain[1], product.parameters.clone_rate // 4)


def kill_recipient(product: Product, clone: CloneStatus) -> None:
    """The agent dies too, so nothing reports the failure until the host returns."""
    product.fleet.kill_nodes([product.fleet.layout.get_node(product.fleet.get_instance(clone.chain[1]).host)])


def inject_chain_faults(product: Product, clone: CloneStatus) -> None:
    """Only the second recipient, whose relay dies, may lose its copy."""
    agents = tuple(f"agent:{name}" for name in (clone.donor, *clone.chain))
    product.experiment.inject(faults.Kill(("controllers", *agents))).heal()
    relays = [product.fleet.get_instance(name).find_relay_processes()[0] for name in clone.chain]
    relays[1].kill()
    for relay in (relays[0], relays[3]):
        relay.suspend()
        time.sleep(RELAY_PAUSE_DURATION)
        relay.resume()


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

    def adapt_parameters(self, parameters: Parameters) -> Parameters:
        peak_factor = BURST_FACTOR if self.disturb is start_burst else 1
        return replace(
            parameters,
            replicas=self.replicas,
            ack_count=self.ack_count,
            clone_rate=int(parameters.link_bandwidth * self.cap_factor),
            clone_duration=parameters.clone_duration / max(1, self.cap_factor),
            write_rate=parameters.write_rate / peak_factor,
            peak_factor=peak_factor,
        )


SCENARIOS = {
    "control": Scenario(2, 2, 2, 1),
    "2-to-8": Scenario(2, 1, 8, 0.5),
    "1-to-8": Scenario(1, 1, 8, 0.5),
    "cap-below-link": Scenario(2, 2, 4, 0.85),
    "full-link": Scenario(2, 2, 4, 1),
    "high-cap": Scenario(2, 2, 4, 5),
    "standing-queue": Scenario(3, 3, 6, 1),
    "link-drops": Scenario(2, 2, 4, 1, reduce_donor_link),
    "burst": Scenario(2, 2, 4, 1, start_burst),
    "six-catch-ups": Scenario(2, 2, 8, 1),
    "slow-recipient": Scenario(2, 1, 8, 0.5, slow_recipient),
    "dead-recipient": Scenario(2, 1, 8, 0.5, kill_recipient),
    "chain-faults": Scenario(2, 1, 8, 0.5, inject_chain_faults),
}


class CopyTrace:
    """Follows the first chain until its first copy is complete."""

    def __init__(self) -> None:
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
                self.source_offsets.append((started_at, time.monotonic(), status.link_bytes))
            await asyncio.sleep(SAMPLE_INTERVAL)

    def get_mean_rate(self) -> float:
        """Return the link bytes per second, until the source has read its last byte."""
        times = {offset: read_at for read_at, _, offset in reversed(self.source_offsets)}
        first, last = min(times, default=0), max(times, default=0)
        return (last - first) / (times[last] - times[first]) if last > first else math.nan

    def get_peak_rate(self) -> float:
        """Return the highest rate of the source over a second."""
        samples, rates = self.source_offsets, []
        for started_at, _, offset in samples:
            with contextlib.suppress(IndexError):
                _, ended_at, end_offset = samples[bisect.bisect(samples, (started_at + 1,))]
                rates.append((end_offset - offset) / (ended_at - started_at))
        return max(rates, default=math.nan)


class Growth(NamedTuple):
    baseline: tuple[float, float]
    start: float
    copied_at: float
    """When the first copy was complete."""
    end: float
    mean_rate: float
    peak_rate: float
    failed_clone_count: int
    is_correct: bool


def get_clone_duration(parameters: Parameters) -> float:
    return parameters.data_size / min(parameters.clone_rate, parameters.link_bandwidth)


def format_growth(growth: Growth, history: History, parameters: Parameters) -> str:
    """Return the values of `COLUMNS`."""
    baseline = summarize_latency(history, *growth.baseline).p99
    summary, duration = summarize_latency(history, growth.start, growth.end), get_clone_duration(parameters)
    ratios = (
        (growth.end - growth.start) / duration,
        (growth.copied_at - growth.start) / duration,
        growth.mean_rate / parameters.link_bandwidth,
        growth.peak_rate / parameters.clone_rate,
        baseline * 1000,
        summary.p99 / baseline,
        summary.worst_window_p99 / baseline,
    )
    counts = f"{summary.longest_stall * 1000:.0f} {summary.failed_count} {growth.failed_clone_count}"
    figures = " ".join(f"{ratio:.2f}" for ratio in ratios)
    return f"{figures} {counts} {'ok' if growth.is_correct else 'VIOLATION'}"


def measure_growth(
    scenario: Scenario, parameters: Parameters, prints_timeline: bool = False
) -> tuple[str, bool]:
    parameters, is_burst = scenario.adapt_parameters(parameters), scenario.disturb is start_burst
    link, duration = parameters.link_bandwidth, get_clone_duration(parameters)
    trace = CopyTrace()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        product = stack.enter_context(start_product(directory / "fleet", parameters))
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
    if prints_timeline:
        times = (start + second for second in range(-5, math.ceil(end - start)))
        latencies = (summarize_latency(history, time, time + 1).p99 for time in times)
        print("p99 by second, ms:", *(f"{latency * 1000:.0f}" for latency in latencies))
    growth = Growth(
        baseline=(baseline_start, baseline_start + BURST_DURATION if is_burst else start),
        start=start,
        copied_at=copied_at,
        end=end,
        mean_rate=trace.get_mean_rate(),
        peak_rate=trace.get_peak_rate(),
        failed_clone_count=failed_clone_count,
        is_correct=report.is_ok and not problems,
    )
    return format_growth(growth, history, parameters), growth.is_correct
