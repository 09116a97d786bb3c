"""Send a generated clone of encrypted payments through real relays, without storing it.

It fails unless every recipient gets the exact bytes, and the rate and the relays' memory stay flat.
"""

import argparse
import asyncio
import contextlib
import math
import multiprocessing
import socket
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from ackctl.lab.local.mysql import ensure_application_account
from ackctl.relay.messages import RelayUpdate
from ackctl.transport.addresses import format_address
from benchmarks.deployment import CLUSTER, MIB
from benchmarks.engine_cluster import Member
from benchmarks.relay import payments
from benchmarks.relay.copy_rate import create_member, fill_donor
from benchmarks.relay.generated_donor import TEMPLATE_PATHS, get_generated_path, receive_stream, serve_stream
from benchmarks.relay.relay_chain import CORE_COUNT, ChainMember, RelayChain, UsageMeter, run_chain

FILE_SIZE_PER_PAYMENT = 300
"""The mean of the templates."""
SAMPLE_INTERVAL = 0.5
STALL_TIMEOUT = 120.0
PART_COUNT = 10
MIN_RATE_RATIO = 0.9
MAX_MEMORY_RATIO = 1.1
"""Between the medians of the last and the first half of the parts. The first part is the start."""


class Sample(NamedTuple):
    time: float
    offset: int
    link_size: int
    source_size: int
    member_size: int


async def sample_chain(chain: RelayChain, meters: list[UsageMeter], samples: list[Sample]) -> None:
    while True:
        status = await chain.source.exchange_update(RelayUpdate())
        sampled_at = time.monotonic()
        for meter in meters:
            meter.sample_usage()
        if status and status.offset > (samples[-1].offset if samples else 0):
            sizes = meters[0].size, max(meter.size for meter in meters[1:])
            samples.append(Sample(sampled_at, status.offset, status.link_bytes, *sizes))
        await asyncio.sleep(SAMPLE_INTERVAL)


def report_samples(samples: list[Sample], meters: list[UsageMeter]) -> bool:
    """Return whether the rate and the memory are flat. A run of a few samples cannot show that."""
    if len(samples) <= PART_COUNT:
        print(f"sample_count={len(samples)} is too low to judge the rate and the memory")
        return False
    rows = []
    print("data_GB data_MB/s link_MB/s source_MiB member_MiB")
    for index in range(PART_COUNT):
        start, end = ((index + shift) * (len(samples) - 1) // PART_COUNT for shift in (0, 1))
        (first, *_, last) = part = samples[start : end + 1]
        rates = [(last[field] - first[field]) / (last.time - first.time) / 1e6 for field in (1, 2)]
        rows.append([*rates, *(max(sample[field] for sample in part) / MIB for field in (3, 4))])
        print(f"{last.offset / 1e9:.1f}", *(f"{value:.0f}" for value in rows[-1]))
    print("relay loop_cpu_s/GB process_cpu_s/GB total_cpu_s/GB workers")
    for index, meter in enumerate(meters):
        seconds = meter.loop_seconds, meter.relay_seconds, meter.cpu_seconds
        costs = (f"{value / samples[-1].offset * 1e9:.2f}" for value in seconds)
        print(f"member-{index}" if index else "source", *costs, meter.peak_worker_count)
    rate_ratio, _, *memory_ratios = (
        statistics.median(column[PART_COUNT // 2 :]) / statistics.median(column[1 : PART_COUNT // 2])
        for column in zip(*rows, strict=True)
    )
    print(f"rate_ratio={rate_ratio:.2f} memory_ratio={max(memory_ratios):.2f}")
    return rate_ratio >= MIN_RATE_RATIO and max(memory_ratios) <= MAX_MEMORY_RATIO


async def measure_stream(
    donor: Member, file_count: int, bases: list[Path], arguments: argparse.Namespace
) -> tuple[bool, bool]:
    """Return whether the bytes are exact, and whether the rate and the memory are flat."""
    loop, endpoint, samples = asyncio.get_running_loop(), donor.engine.get_clone_endpoint(), []
    members = {
        f"member-{index + 1}": ChainMember(donor.engine, bases) for index in range(arguments.recipients)
    }
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        multiprocessing.get_context("spawn").Pool(1 + len(members)) as pool,
    ):
        address, max_rate = format_address(*listener.getsockname()), int(arguments.cap * 1e6)
        results = [pool.apply_async(serve_stream, (listener, endpoint, donor.address, file_count))]
        async with run_chain(donor.engine, address, members, max_rate, core_count=arguments.cores) as chain:
            for member in chain.members:
                results.append(
                    pool.apply_async(receive_stream, (endpoint, member.read_settings().engine_address))
                )
            meters = [UsageMeter(relay) for relay in (chain.source, *chain.members)]
            sampling = loop.create_task(sample_chain(chain, meters, samples))
            started_at = time.monotonic()
            while not all(result.ready() for result in results[1:]):
                if time.monotonic() - (samples[-1].time if samples else started_at) > STALL_TIMEOUT:
                    raise TimeoutError(f"the stream has stalled after {samples[-1:]}")
                await asyncio.sleep(SAMPLE_INTERVAL / 10)
            sampling.cancel()
            *received, sent = [result.get() for result in reversed(results)]
    is_exact = set(received) == {sent}
    print(f"file_count={file_count} size={sent.size}", "exact" if is_exact else "DIFFERENT")
    return is_exact, report_samples(samples, meters)


async def run_benchmark(arguments: argparse.Namespace) -> tuple[bool, bool]:
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        ensure_application_account(directory)
        donor = create_member(directory, f"{CLUSTER}-1", "1G", is_encrypted=True)
        stack.push_async_callback(donor.engine.stop)
        size = arguments.gigabytes * 1e9
        batch_count = math.ceil(size / arguments.files / FILE_SIZE_PER_PAYMENT / payments.BATCH_SIZE)
        await fill_donor(donor, 1, directory, batch_count * payments.BATCH_SIZE)
        await donor.start_process()
        file_size = statistics.mean((directory / "donor" / path).stat().st_size for path in TEMPLATE_PATHS)
        file_count = max(arguments.files, math.ceil(size / file_size))
        for number in range(file_count):
            (directory / "basis" / get_generated_path(number)).symlink_to(
                TEMPLATE_PATHS[number % len(TEMPLATE_PATHS)]
            )
        return await measure_stream(donor, file_count, [directory / "basis"] * arguments.delta, arguments)


def parse_arguments(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.relay.long_stream", description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=2000, help="at least")
    parser.add_argument("--files", type=int, default=10_000, help="at least")
    parser.add_argument("--recipients", type=int, default=1)
    parser.add_argument("--cap", type=float, default=200, help="MB/s")
    parser.add_argument("--cores", type=float, default=CORE_COUNT, help="that each relay is granted")
    parser.add_argument("--delta", action="store_true", help="from a basis that lacks 10%% of the payments")
    return parser.parse_args(words)


if __name__ == "__main__":
    sys.exit(0 if all(asyncio.run(run_benchmark(parse_arguments(sys.argv[1:])))) else 1)
