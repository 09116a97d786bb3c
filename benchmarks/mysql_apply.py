"""A MySQL replica's apply rate under each variant of its settings, on a backlog of single-row transactions.

A variant is a comma-separated list of NAME=VALUE, with the names of BASE_SETTINGS or of global variables.
"""

import argparse
import asyncio
import contextlib
import math
import time
from collections import defaultdict
from unittest import mock

import psutil

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.replica import backlog_tuning
from ackctl.engines.mysql.server.process import PID_FILE_NAME
from benchmarks.engine_cluster import Member, format_verdict, start_cluster

VARIABLE_NAMES = {
    "workers": "replica_parallel_workers",
    "binlog": "sync_binlog",
    "redo": "innodb_flush_log_at_trx_commit",
    "ordered": "replica_preserve_commit_order",
    "delay": "binlog_group_commit_sync_delay",
    "delay_count": "binlog_group_commit_sync_no_delay_count",
    "log_threads": "innodb_log_writer_threads",
}
BASE_SETTINGS = "workers=64,binlog=1,redo=1,ordered=1,delay=0,delay_count=0,log_threads=1,gtid_only=0,batch=0"
DEFAULT_VARIANTS = (
    *(f"workers={count}" for count in (16, 64, 256)),
    "batch=1",
    "log_threads=0",
    "batch=1,log_threads=0",
    "gtid_only=1",
    "delay=2000,delay_count=48",
    *(f"binlog=0,workers={count}" for count in (16, 64)),
    *(f"binlog=0,redo=2,workers={count}" for count in (4, 8, 16, 64)),
    *(f"binlog=0,redo=2,workers={count},log_threads=0" for count in (8, 64)),
    "binlog=0,redo=0,workers=16",
    *(f"binlog=0,redo=2,workers={count},log_threads=0,ordered=0" for count in (8, 64)),
)
SERVER_SETTINGS = (
    f"SET GLOBAL innodb_buffer_pool_size = {2 * 1024**3}, GLOBAL innodb_redo_log_capacity = {1024**3}, "
    f"GLOBAL innodb_log_buffer_size = {64 * 1024**2}, GLOBAL innodb_log_spin_cpu_pct_hwm = DEFAULT"
)
SCHEMA_STATEMENTS = (
    "CREATE TABLE app.backlog (id BIGINT AUTO_INCREMENT PRIMARY KEY, account INT, content VARBINARY(200), "
    "KEY (account))",
    "CREATE PROCEDURE app.insert_rows(row_count INT) WHILE row_count > 0 DO "
    "INSERT INTO app.backlog (account, content) VALUES (POW(RAND(), 3) * 100000, RANDOM_BYTES(200)); "
    "SET row_count = row_count - 1; END WHILE",
)
WRITER_COUNT = 64
WARM_UP_DURATION = 1.0
SAMPLE_DURATION = 3.0
BACKLOG_TRANSACTION_COUNT = 300_000


async def count_backlog(primary: Member, replica: Member) -> int:
    held_set = (await primary.engine.read_status()).held_set
    return len(held_set - (await replica.engine.read_status()).applied_set)


async def fill_backlog(primary: Member, replica: Member) -> None:
    row_count = (BACKLOG_TRANSACTION_COUNT - await count_backlog(primary, replica)) // WRITER_COUNT

    async def insert_rows() -> None:
        async with primary.open_root_session() as session:
            await session.execute("CALL app.insert_rows(%s)", row_count)

    await asyncio.gather(*(insert_rows() for _ in range(WRITER_COUNT)))
    position = (await primary.engine.read_status()).held_set
    await replica.wait_for_status(lambda status: position <= status.held_set)


async def apply_settings(replica: Member, session: Session, settings: dict[str, str]) -> None:
    """Leave the applier stopped."""
    gtid_only = int(settings.pop("gtid_only"))
    if gtid_only != await session.read_value("SELECT gtid_only FROM mysql.slave_master_info"):
        # The change deletes the relay log, which holds acknowledged writes.
        await replica.engine.set_source(None, acking=False)
        await replica.wait_for_position(replica)
        await session.execute(
            f"STOP REPLICA; CHANGE REPLICATION SOURCE TO GTID_ONLY = {gtid_only}, "
            f"REQUIRE_ROW_FORMAT = {gtid_only}"
        )
    await session.execute("STOP REPLICA SQL_THREAD")
    for name, value in settings.items():
        await session.execute(f"SET GLOBAL {VARIABLE_NAMES.get(name, name)} = {value}")


async def measure_variant(primary: Member, replica: Member, variant: str) -> tuple[float, float]:
    """Return the transactions applied in a second, and the machine's CPU seconds for each."""
    settings = dict(item.split("=") for item in f"{BASE_SETTINGS},{variant}".split(","))
    is_batch = settings.pop("batch") == "1"
    async with replica.open_root_session() as session:
        await apply_settings(replica, session, settings)
        if (await replica.engine.read_status()).source_address is None:
            await replica.engine.set_source(primary.address, acking=True)
            await session.execute("STOP REPLICA SQL_THREAD")
        await fill_backlog(primary, replica)
        await session.execute("START REPLICA SQL_THREAD")
        await asyncio.sleep(WARM_UP_DURATION)
        pid = int((replica.context.runtime_directory / PID_FILE_NAME).read_text())
        await backlog_tuning.set_worker_policy(session, pid, is_batch=is_batch)
    initial_set, started_at = (await replica.engine.read_status()).applied_set, time.monotonic()
    psutil.cpu_percent(percpu=True)
    await asyncio.sleep(SAMPLE_DURATION)
    applied_count = len((await replica.engine.read_status()).applied_set - initial_set)
    rate = applied_count / (time.monotonic() - started_at)
    return rate, sum(psutil.cpu_percent(percpu=True)) / 100 / max(rate, 1.0)


async def measure_rates(variants: list[str], round_count: int) -> None:
    rates: dict[str, list[float]] = defaultdict(list)
    async with start_cluster("mysql", replicas=1, ack_count=1, write_rate=20, data_size=0) as cluster:
        primary, replica = cluster.members
        async with contextlib.AsyncExitStack() as stack:
            for member in (replica, primary):
                session = await stack.enter_async_context(member.open_root_session())
                await session.execute(SERVER_SETTINGS)
            for statement in SCHEMA_STATEMENTS:
                await session.execute(statement)
        for variant in variants * round_count:
            rate, cpu_seconds = await measure_variant(primary, replica, variant)
            rates[variant].append(rate)
            samples = ", ".join(f"{sample:,.0f}" for sample in rates[variant])
            print(f"{variant}: {samples} transactions/s; {cpu_seconds * 1e6:.0f} us of CPU each", flush=True)
        await replica.wait_for_position(primary)
        print(format_verdict((await cluster.check_history())[1]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", default=list(DEFAULT_VARIANTS))
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    # The driver's own tuning would override the variants.
    with mock.patch.object(backlog_tuning, "MIN_BACKLOG_COUNT", math.inf):
        asyncio.run(measure_rates(options.variants, options.rounds))
