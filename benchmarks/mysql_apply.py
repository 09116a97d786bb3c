"""The rate at which an unsynced MySQL copy applies one backlog: in batches, and with MySQL's applier.

Each run starts from the same files, and lasts from the attachment until the last transaction is applied.
It ends with a comparison of all tables' checksums. The copy and its batch worker have `--cores` cores.
"""

import argparse
import asyncio
import math
import os
import shutil
import sys
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple
from unittest import mock

from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import ApplierMode
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.mysql.replica import backlog_tuning
from ackctl.lab.local.mysql import ensure_application_account
from benchmarks.deployment import CLUSTER
from benchmarks.engine_cluster import Member

WRITER_COUNT = 8
POLL_INTERVAL = 0.1
SCHEMA = """
    CREATE TABLE app.account (run_id BIGINT, key_index INT, write_id BIGINT, balance BIGINT,
        update_count BIGINT, PRIMARY KEY (run_id, key_index));
    CREATE TABLE app.entry (run_id BIGINT, write_id BIGINT AUTO_INCREMENT, key_index INT,
        payload VARBINARY(4000), PRIMARY KEY (write_id), KEY (key_index))
"""
INSERT = "INSERT INTO app.entry (run_id, key_index, payload) VALUES (1, @payer, RANDOM_BYTES(200))"
TRANSFER = """
    SET @payee = FLOOR(RAND() * {account_count}); START TRANSACTION;
    INSERT INTO app.entry (run_id, key_index, payload)
        VALUES (1, @payer, RANDOM_BYTES(LEAST(1024, 1 / (1 / 4000 + RAND() * (1 / 100 - 1 / 4000)))));
    INSERT INTO app.account
        VALUES (1, LEAST(@payer, @payee), 0, -1, 1), (1, GREATEST(@payer, @payee), 0, 1, 1)
        AS new ON DUPLICATE KEY UPDATE write_id = LAST_INSERT_ID(), balance = account.balance + new.balance,
        update_count = account.update_count + 1;
    COMMIT
"""
"""The statements of the lab's production workload."""


@dataclass(frozen=True)
class Workload:
    statements: str
    transaction_count: int
    account_count: int = 100_000
    skew_exponent: int = 3
    pool_size: int = 2 * 1024**3


COLD_DATA = {"account_count": 4_000_000, "skew_exponent": 1, "pool_size": 128 * 1024**2}
"""Uniform keys on about four times the buffer pool."""
WORKLOADS = {
    "insert": Workload(INSERT, 600_000),
    "production": Workload(TRANSFER, 250_000),
    "cold_insert": Workload(INSERT, 200_000, **COLD_DATA),
    "cold_production": Workload(TRANSFER, 80_000, **COLD_DATA),
}


@dataclass(frozen=True)
class Variant:
    mode: ApplierMode = ApplierMode.ORDERED
    worker_count: int = 64
    preserves_order: bool = True
    skips_fsync: bool = True
    has_backlog_tuning: bool = True


VARIANTS = {
    "batches": Variant(ApplierMode.BATCHES),
    "batches_untuned": Variant(ApplierMode.BATCHES, has_backlog_tuning=False),
    "ordered_64": Variant(),
    "unordered_8": Variant(worker_count=8, preserves_order=False),
    "unordered_64": Variant(preserves_order=False),
    "serving": Variant(skips_fsync=False),
    "serving_untuned": Variant(skips_fsync=False, has_backlog_tuning=False),
}
"""Release 0.3 chose between the two unordered ones."""


class Rates(NamedTuple):
    """Transactions/s."""

    overall: float
    sustained: float
    """After the first quarter of the backlog, so without the start of the applier."""

    def __str__(self) -> str:
        return f"{self.overall:,.0f} (sustained {self.sustained:,.0f})"


def create_member(directory: Path, name: str, pool_size: int) -> Member:
    member = Member(directory, name, "mysql", 0)
    options = {"innodb_buffer_pool_size": str(pool_size), "innodb_flush_method": "O_DIRECT"}
    member.context = replace(member.context, settings=MysqlSettings(options))
    member.engine = MysqlEngine(member.context)
    return member


async def execute_as_root(member: Member, statements: str) -> object:
    async with member.open_root_session() as session:
        return await session.execute(statements)


async def start_primary(primary: Member) -> None:
    await primary.start_process()
    await primary.engine.set_read_only(is_read_only=False)
    await execute_as_root(primary, "SET GLOBAL sync_binlog = 0, innodb_flush_log_at_trx_commit = 0")


async def prepare_backlog(primary: Member, base_directory: Path, workload: Workload) -> None:
    await primary.engine.initialize(is_first_copy=True)
    await start_primary(primary)
    count = workload.account_count
    await execute_as_root(
        primary,
        f"{SCHEMA}; SET sql_log_bin = OFF, cte_max_recursion_depth = {count}; INSERT INTO app.account "
        f"WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < {count - 1}) "
        "SELECT 1, id, 0, 0, 0 FROM ids; INSERT INTO app.entry (run_id, key_index, payload) "
        "SELECT 1, key_index, RANDOM_BYTES(16) FROM app.account; CREATE PROCEDURE app.write_rows(count INT) "
        f"WHILE count > 0 DO SET count = count - 1, "
        f"@payer = FLOOR(POW(RAND(), {workload.skew_exponent}) * {count}); "
        f"{workload.statements.format(account_count=count)}; END WHILE",
    )
    print(f"data {sum(path.stat().st_size for path in primary.context.data_directory.glob('app/*')):,} bytes")
    primary.engine.begin_shutdown()
    await primary.engine.wait_for_exit()
    shutil.copytree(primary.context.data_directory, base_directory)
    await start_primary(primary)
    call = f"CALL app.write_rows({workload.transaction_count // WRITER_COUNT})"
    await asyncio.gather(*(execute_as_root(primary, call) for _ in range(WRITER_COUNT)))


async def measure_variant(primary: Member, replica: Member, variant: Variant, is_cached: bool) -> Rates:
    await replica.start_process()
    if is_cached:
        await execute_as_root(replica, "CHECK TABLE app.account, app.entry")
    await execute_as_root(
        replica,
        f"SET GLOBAL replica_parallel_workers = {variant.worker_count}, "
        f"replica_preserve_commit_order = {int(variant.preserves_order)}",
    )
    expected_set = (await primary.engine.read_status()).applied_set
    backlog_count = len(expected_set - (await replica.engine.read_status()).applied_set)
    await replica.engine.set_skips_fsync(skips_fsync=variant.skips_fsync)
    started_at = measured_at = time.monotonic()
    measured_count = backlog_count
    await replica.engine.set_source(primary.address, acking=False)
    while remaining_count := len(expected_set - (await replica.engine.read_status()).applied_set):
        if measured_count > 0.75 * backlog_count:
            measured_at, measured_count = time.monotonic(), remaining_count
        if variant.mode is ApplierMode.BATCHES:
            await replica.engine.set_applier_mode(ApplierMode.BATCHES)
        await asyncio.sleep(POLL_INTERVAL)
    now = time.monotonic()
    await replica.engine.set_skips_fsync(skips_fsync=False)
    return Rates(backlog_count / (now - started_at), measured_count / (now - measured_at))


async def measure_workload(directory: Path, name: str, options: argparse.Namespace) -> bool:
    """Return whether all checksums were equal."""
    workload, base_directory, cores = WORKLOADS[name], directory / "base", sorted(os.sched_getaffinity(0))
    ensure_application_account(directory)
    primary = create_member(directory, f"{CLUSTER}-1", 2 * 1024**3)
    replica = create_member(directory, f"{CLUSTER}-2", workload.pool_size)
    query, is_equal = "CHECKSUM TABLE app.account, app.entry", True
    rates: dict[str, list[Rates]] = {variant: [] for variant in options.variants}
    try:
        os.sched_setaffinity(0, cores[options.cores :] or cores)
        await prepare_backlog(primary, base_directory, workload)
        os.sched_setaffinity(0, cores[: options.cores])
        await primary.engine.set_allowed_replicas(frozenset({replica.name}))
        await primary.engine.set_gate(is_open=True)
        expected_checksums = await execute_as_root(primary, query)
        for variant in options.variants * options.rounds:
            shutil.copytree(base_directory, replica.context.data_directory, dirs_exist_ok=True)
            os.sync()
            min_count = backlog_tuning.MIN_BACKLOG_COUNT if VARIANTS[variant].has_backlog_tuning else math.inf
            with mock.patch.object(backlog_tuning, "MIN_BACKLOG_COUNT", min_count):
                rate = await measure_variant(primary, replica, VARIANTS[variant], "cold" not in name)
            rates[variant].append(rate)
            print(f"  {variant}: {rate}", flush=True)
            is_equal &= await execute_as_root(replica, query) == expected_checksums
            await replica.engine.stop()
            await replica.delete_data()
    finally:
        os.sched_setaffinity(0, cores)
        for member in (primary, replica):
            await member.engine.stop()
            member.port_reservation.close()
    for variant, samples in rates.items():
        print(f"{name}, {variant}: {', '.join(map(str, samples))} transactions/s")
    print(f"{name}: checksums {'equal' if is_equal else 'DIFFER'}", flush=True)
    return is_equal


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cores", type=int, default=8)
    options, results = parser.parse_args(), []
    for name in options.workloads:
        with tempfile.TemporaryDirectory() as directory:
            results.append(asyncio.run(measure_workload(Path(directory), name, options)))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
