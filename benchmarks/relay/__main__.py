"""Grow from 2 to 8 replicas under load with each design, and print one line per run."""

import argparse
import asyncio
import functools
import itertools
import sys
import time

from benchmarks.deployment import MIB
from benchmarks.engine_cluster import (
    LATENCY_COLUMNS,
    UNLIMITED_RATE,
    format_latency,
    format_verdict,
    start_cluster,
)
from benchmarks.relay.designs import Growth, grow_by_relay, grow_in_waves

INITIAL_REPLICA_COUNT = 2
FINAL_REPLICA_COUNT = 8
CLONE_RATE = 20 * MIB
WRITE_RATES = {"sim": 1000, "mysql": 500}
WARM_UP_DURATION = 1.0
DESIGNS = {
    "waves": grow_in_waves,
    "relay": functools.partial(grow_by_relay, staging_rate=CLONE_RATE),
    "relay-unpaced-staging": functools.partial(grow_by_relay, staging_rate=UNLIMITED_RATE),
}
FAULTS = ("none", "slow-host", "killed-recipient")


async def measure_growth(arguments: argparse.Namespace, design: str, fault: str) -> bool:
    async with start_cluster(
        arguments.engine,
        replicas=INITIAL_REPLICA_COUNT,
        ack_count=1,
        write_rate=WRITE_RATES[arguments.engine],
        data_size=int(arguments.clone_duration * CLONE_RATE),
    ) as cluster:
        await asyncio.sleep(WARM_UP_DURATION + arguments.baseline_duration)
        donors = cluster.members[1:]
        clone_duration = (await donors[0].engine.read_status()).data_size / CLONE_RATE
        start = time.monotonic()
        cluster.declare_spec(FINAL_REPLICA_COUNT, 1)
        recipients = [cluster.add_member() for _ in range(FINAL_REPLICA_COUNT - INITIAL_REPLICA_COUNT)]
        await cluster.allow_all_replicas()
        growth = Growth(
            cluster=cluster,
            donors=donors,
            recipients=recipients,
            clone_rate=CLONE_RATE,
            slow_member=recipients[1] if fault == "slow-host" else None,
            failing_member=recipients[1] if fault == "killed-recipient" else None,
            failure_delay=clone_duration / 2,
        )
        await DESIGNS[design](growth)
        end = time.monotonic()
        history, report = await cluster.check_history()
    print(
        f"{arguments.engine} {fault} {design} {clone_duration:.1f}",
        ",".join(f"{(ready_time - start) / clone_duration:.2f}" for ready_time in growth.ready_times),
        f"{growth.staging_duration:.1f} {growth.staging_size / MIB:.0f}",
        format_latency(history, (start - arguments.baseline_duration, start), (start, end)),
        format_verdict(report),
        flush=True,
    )
    return report.is_ok


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.relay", description=__doc__)
    parser.add_argument("--engine", choices=WRITE_RATES, default="sim")
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=["waves", "relay"])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["none"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--clone-duration", type=float, default=20.0, help="T in seconds")
    parser.add_argument("--baseline-duration", type=float, default=10.0, help="in seconds")
    arguments = parser.parse_args()
    print(f"engine fault design T_s ready_times/T staging_s staging_MiB {LATENCY_COLUMNS} checker")
    verdicts = [
        asyncio.run(measure_growth(arguments, design, fault))
        for fault, _, design in itertools.product(arguments.faults, range(arguments.runs), arguments.designs)
    ]
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())
