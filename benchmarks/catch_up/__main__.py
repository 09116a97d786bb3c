"""Let a third replica catch up under load from each source, and print one line per catch-up.

On MySQL the links are kernel queues, so run it as `unshare -rn python -m benchmarks.catch_up --engine mysql`.
"""

import argparse
import asyncio
import itertools
import sys
import time
from typing import NamedTuple

from ackctl.agent.transfer.latency import AckWaitHistory
from ackctl.lab.load import summarize_latency
from benchmarks.catch_up.links import Bottleneck, limit_links, prepare_loopback, set_congestion_control
from benchmarks.catch_up.pacing import record_baseline, start_paced_proxy
from benchmarks.deployment import MIB
from benchmarks.engine_cluster import (
    LATENCY_COLUMNS,
    UNLIMITED_RATE,
    EngineCluster,
    Member,
    format_latency,
    format_verdict,
    start_cluster,
)


class Link(NamedTuple):
    bandwidth: int
    backlog_size: int
    bottleneck: Bottleneck = "switch"
    congestion_control: str = "cubic"
    """This and `bottleneck` apply only to MySQL."""


WRITE_RATES = {"sim": 2000, "mysql": 1000}
WIDE_LINK = Link(20 * MIB, 100 * MIB)
LINKS = {
    "sim": {"wide": WIDE_LINK, "narrow": Link(3 * MIB, 4 * MIB)},
    "mysql": {
        "wide": WIDE_LINK,
        "wide-bbr": WIDE_LINK._replace(congestion_control="bbr"),
        "wide-host-queue": WIDE_LINK._replace(bottleneck="host"),
        "narrow": Link(int(1.75 * MIB), 6 * MIB),
    },
}
SETTLE_DURATION = 1.0
STEADY_DURATION = 2.0
"""Measures the latency with three current replicas on the same link."""
MAX_LAG = 0.5
SOURCES = ("primary", "donor", "primary-paced")


def get_log_size(member: Member) -> int:
    paths = member.context.data_directory.glob("binlog.*" if member.is_mysql else "log/*")
    return sum(path.stat().st_size for path in paths)


async def create_backlog(cluster: EngineCluster, recipient: Member, link: Link) -> None:
    """Large rows stand for the hours of log that accumulate during a clone at full size."""
    members = cluster.members[:3]
    limit_links(members, UNLIMITED_RATE // 10, "host")
    await recipient.engine.set_source(None, acking=False)
    await cluster.primary.write_filler_rows(link.backlog_size)
    for replica in members[1:]:
        await replica.wait_for_position(cluster.primary)
    limit_links(members, link.bandwidth, link.bottleneck)
    if recipient.is_mysql:
        set_congestion_control(link.congestion_control)


async def catch_up(cluster: EngineCluster, recipient: Member, source: str, history: AckWaitHistory) -> None:
    if source == "primary-paced":
        async with start_paced_proxy(cluster.primary, history) as address:
            await recipient.engine.set_source(address, acking=False)
            await wait_for_low_lag(recipient, cluster.primary)
    elif source == "donor":
        donor = cluster.members[1]
        await recipient.engine.set_source(donor.address, acking=False)
        await wait_for_low_lag(recipient, donor)
    await recipient.engine.set_source(cluster.primary.address, acking=False)
    await wait_for_low_lag(recipient, cluster.primary)


async def wait_for_low_lag(recipient: Member, source: Member) -> None:
    lag = float("inf")
    while lag > MAX_LAG:
        started = time.monotonic()
        await recipient.wait_for_position(source)
        lag = time.monotonic() - started


async def measure_catch_ups(arguments: argparse.Namespace, ack_count: int) -> bool:
    trials = []
    async with start_cluster(
        arguments.engine,
        replicas=3,
        ack_count=ack_count,
        write_rate=WRITE_RATES[arguments.engine],
        data_size=0,
    ) as cluster:
        _, donor, _, recipient = cluster.members
        await donor.engine.set_allowed_replicas(frozenset({recipient.name}))
        for link_name, _, source in itertools.product(
            arguments.links, range(arguments.runs), arguments.sources
        ):
            await create_backlog(cluster, recipient, LINKS[arguments.engine][link_name])
            await asyncio.sleep(SETTLE_DURATION)
            log_size = get_log_size(cluster.primary)
            ack_waits = await record_baseline(cluster.primary, arguments.baseline_duration)
            log_rate = (get_log_size(cluster.primary) - log_size) / arguments.baseline_duration
            start = time.monotonic()
            await catch_up(cluster, recipient, source, ack_waits)
            trials.append((link_name, source, log_rate, start, time.monotonic()))
            await asyncio.sleep(SETTLE_DURATION + STEADY_DURATION)
        await cluster.attach_replica(recipient)
        history, report = await cluster.check_history()
    for link_name, source, log_rate, start, end in trials:
        latency = format_latency(history, (start - arguments.baseline_duration, start), (start, end))
        steady = summarize_latency(history, end + SETTLE_DURATION, end + SETTLE_DURATION + STEADY_DURATION)
        figures = f"{log_rate / MIB:.2f} {end - start:.1f} {latency} {steady.p99 * 1000:.1f}"
        print(arguments.engine, link_name, ack_count, source, figures)
    print("checker:", format_verdict(report), flush=True)
    return report.is_ok


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.catch_up", description=__doc__)
    parser.add_argument("--engine", choices=WRITE_RATES, default="sim")
    parser.add_argument("--sources", nargs="+", choices=SOURCES, default=SOURCES)
    parser.add_argument("--links", nargs="+", choices=LINKS["mysql"], default=["wide", "narrow"])
    parser.add_argument("--ack-counts", nargs="+", type=int, choices=(1, 2), default=[1, 2])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--baseline-duration", type=float, default=5.0, help="in seconds")
    arguments = parser.parse_args()
    if unknown_links := set(arguments.links) - LINKS[arguments.engine].keys():
        parser.error(f"engine={arguments.engine} does not have the links {sorted(unknown_links)}")
    if arguments.engine == "mysql":
        prepare_loopback()
    print(f"engine link ack_count source log_MiB/s time_s {LATENCY_COLUMNS} steady_p99_ms")
    verdicts = [asyncio.run(measure_catch_ups(arguments, ack_count)) for ack_count in arguments.ack_counts]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
