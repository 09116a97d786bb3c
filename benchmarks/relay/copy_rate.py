"""Time MySQL's copy alone through a chain of relays on this machine, with TLS and an idle donor.

The first run fills DIRECTORY with a donor, and with a copy of it from before 10% more payments.
"""

import argparse
import asyncio
import contextlib
import itertools
import shutil
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from pathlib import Path

from msgspec import UNSET

from ackctl.agent.resources import relay_process
from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.relay import fork_server
from ackctl.relay.messages import RelayUpdate
from benchmarks.deployment import CLUSTER, MIB
from benchmarks.engine_cluster import POLL_INTERVAL, STEP_TIMEOUT, Member
from benchmarks.relay import payments
from benchmarks.relay.relay_chain import UsageMeter, clone_through_chain

COLUMNS = "case time/T data_MB/s data/link source_cpu_s/GB member_cpu_s/GB source_MiB member_MiB checksums"
PAYMENTS_PER_DATABASE = 1_500_000
"""About 1 GB."""
SAMPLE_INTERVAL = 0.1
STALL_START, STALL_DURATION = 2.0, 4.5
"""The case `stall` suspends one recipient of a regrowth, which fills every buffer of every relay."""

_NUMBERS = itertools.count(2)


def create_member(directory: Path, name: str, buffer_pool_size: str, *, is_encrypted: bool = False) -> Member:
    member = Member(directory, name, "mysql", 0)
    options = {"innodb_buffer_pool_size": buffer_pool_size, "innodb_redo_log_capacity": "1G"}
    member.context = replace(
        member.context, settings=MysqlSettings(SMALL_FOOTPRINT_OPTIONS | options, is_encrypted or UNSET)
    )
    member.engine = MysqlEngine(member.context)
    return member


async def run_in_databases(
    member: Member, database_count: int, function: Callable[[Session], Awaitable[object]]
) -> list[object]:
    async def run_in_database(name: str) -> object:
        async with member.open_root_session() as session:
            await session.execute_batch(f"SET sql_log_bin = OFF; USE {name}")
            return await function(session)

    return await asyncio.gather(*(run_in_database(f"shard_{index}") for index in range(database_count)))


async def compute_checksums(member: Member, database_count: int) -> list[object]:
    async def read_checksums(session: Session) -> object:
        return [row["Checksum"] for row in (await session.execute_batch(payments.CHECKSUM_QUERY))[0]]

    return await run_in_databases(member, database_count, read_checksums)


async def fill_donor(
    donor: Member, database_count: int, directory: Path, count: int = PAYMENTS_PER_DATABASE
) -> None:
    """Copy the data to the directory `basis` with `count` payments in each database, and later to `donor`."""

    async def change_data(function: Callable[[Session], Awaitable[object]], copy_name: str) -> None:
        await donor.start_process()
        await donor.engine.set_read_only(is_read_only=False)
        async with donor.open_root_session() as session:
            for index in range(database_count):
                await session.execute(f"CREATE DATABASE IF NOT EXISTS shard_{index}")
        await run_in_databases(donor, database_count, function)
        donor.engine.begin_shutdown()
        await donor.engine.wait_for_exit()
        shutil.copytree(donor.context.data_directory, directory / copy_name)

    await donor.engine.initialize(is_first_copy=True)
    await change_data(lambda session: payments.create_payments(session, count), "basis")
    await change_data(lambda session: payments.add_payments(session, count, count // 10), "donor")


async def measure_copy(
    donor: Member, recipients: list[Member], bases: list[Path], max_rate: int, stalls: bool
) -> str:
    """Return the values of `COLUMNS` from time/T to member_MiB. The time includes the relays' start."""
    started_at = time.monotonic()
    async with (
        clone_through_chain(donor.engine, {item.engine: bases for item in recipients}, max_rate) as chain,
        asyncio.timeout(STEP_TIMEOUT),
    ):
        source, *members = meters = [UsageMeter(relay) for relay in (chain.source, *chain.members)]
        if stalls:
            process, loop = recipients[-1].engine.find_process(), asyncio.get_running_loop()
            loop.call_later(STALL_START, process.suspend)
            loop.call_later(STALL_START + STALL_DURATION, process.resume)
        while not all(item.engine.has_complete_clone() for item in recipients):
            for meter in meters:
                meter.sample_usage()
            await asyncio.sleep(SAMPLE_INTERVAL)
        duration = time.monotonic() - started_at
        while not (status := await chain.source.exchange_update(RelayUpdate())):
            await asyncio.sleep(POLL_INTERVAL)
    figures = (
        duration * max_rate / status.offset,
        status.offset / duration / 1e6,
        status.offset / (status.link_bytes or status.offset),
        source.cpu_seconds / status.offset * 1e9,
        max(meter.cpu_seconds for meter in members) / status.offset * 1e9,
        source.peak_size / MIB,
        max(meter.peak_size for meter in members) / MIB,
    )
    return " ".join(f"{figure:.{3 if figure < 1 else 1}f}" for figure in figures)


async def run_case(donor: Member, case: str, expected: list[object], arguments: argparse.Namespace) -> bool:
    kind, _, count = case.partition(":")
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        ensure_application_account(directory)
        recipients = [
            create_member(directory, f"{CLUSTER}-{next(_NUMBERS)}", "256M") for index in range(int(count))
        ]
        for recipient in recipients:
            stack.push_async_callback(recipient.engine.stop)
        await asyncio.gather(*(recipient.start_empty() for recipient in recipients))
        bases = [arguments.directory / "basis"] if kind != "grow" else []
        figures = await measure_copy(donor, recipients, bases, int(arguments.cap * 1e6), kind == "stall")

        async def verify_copy(recipient: Member) -> bool:
            await recipient.engine.wait_for_exit()
            await recipient.start_process()
            return await compute_checksums(recipient, len(expected)) == expected

        is_equal = all(await asyncio.gather(*map(verify_copy, recipients)))
    print(case, figures, "equal" if is_equal else "DIFFERENT", flush=True)
    return is_equal


async def run_cases(arguments: argparse.Namespace) -> bool:
    directory = arguments.directory
    directory.mkdir(exist_ok=True)
    async with contextlib.AsyncExitStack() as stack:
        donor_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=directory)))
        ensure_application_account(donor_directory)
        is_new = not (directory / "donor").exists()
        donor = create_member(
            donor_directory, f"{CLUSTER}-1", f"{arguments.gigabytes}G" if is_new else "256M"
        )
        stack.push_async_callback(donor.engine.stop)
        if is_new:
            await fill_donor(donor, arguments.gigabytes, directory)
        else:
            shutil.copytree(directory / "donor", donor.context.data_directory, dirs_exist_ok=True)
        await donor.start_process()
        expected = await compute_checksums(donor, arguments.gigabytes)
        print(COLUMNS)
        return all([await run_case(donor, case, expected, arguments) for case in arguments.cases])


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.relay.copy_rate", description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("cases", nargs="*", metavar="{grow,regrow,stall}:RECIPIENTS")
    parser.add_argument("--gigabytes", type=int, default=8)
    parser.add_argument("--cap", type=float, default=200, help="MB/s")
    parser.add_argument("--release", type=Path, help="run the relays from this src directory")
    arguments = parser.parse_args()
    if arguments.release:
        environment = ("/usr/bin/env", f"PYTHONPATH={arguments.release.resolve()}")
        script = (
            "import runpy; from ackctl.relay.__main__ import run_relay; "
            f"runpy.run_path({fork_server.__file__!r})['serve_requests'](run_relay)"
        )
        relay_process.RELAY_COMMAND = (*environment, sys.executable, "-c", script)
    return 0 if asyncio.run(run_cases(arguments)) else 1


if __name__ == "__main__":
    sys.exit(main())
