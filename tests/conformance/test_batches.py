"""What batches mean for other copies on both engines, and how they read MySQL's rows and encrypted logs."""

import random
from pathlib import Path

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import ApplierMode
from ackctl.engines.mysql.batches import runner
from ackctl.engines.mysql.batches.builder import BatchBuilder
from ackctl.engines.mysql.batches.commit import BRANCH_TABLE
from ackctl.engines.mysql.batches.prefetch import Prefetcher
from ackctl.engines.mysql.encryption import cloned_keys
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.protocol.gtid import EMPTY_GTID_SET
from tests.support.batches import advance_batches, start_backlog
from tests.support.encryption import find_files_with_text
from tests.support.engine_cluster import UNLIMITED_RATE, get_result
from tests.support.mysql_transactions import COLUMNS, SCHEMA

CARD_NUMBER = "card-4000123412341234"
ENUM_COLUMN = next(f"c{index}" for index, name in enumerate(COLUMNS) if name.startswith("ENUM"))


async def apply_in_batches(primary, replica, value):
    if isinstance(replica.context.settings, MysqlSettings):
        await start_backlog(primary, replica)
    else:
        await replica.attach_to(primary, acking=False)
        await replica.engine.set_skips_fsync(skips_fsync=True)
        await replica.engine.set_applier_mode(ApplierMode.BATCHES)
    assert await primary.write_row("key", value)
    expected_set = (await primary.engine.read_status()).applied_set
    # InnoDB shows a commit before it writes its redo log. The lag ends only after the reply to COMMIT.
    await advance_batches(
        replica, lambda status: expected_set <= status.applied_set and not status.lag_seconds
    )
    return expected_set


async def test_no_replica_can_receive_batched_transactions_from_the_copy(cluster):
    primary, batched, other = await cluster.start_members(2, ack_count=None)
    expected_set = await apply_in_batches(primary, batched, "value")

    await batched.restart_process()
    status = await batched.engine.read_status()
    assert status.applied_set == status.purged_set == expected_set
    await batched.engine.set_skips_fsync(skips_fsync=False)
    await batched.promote(ack_count=None)
    assert await batched.read_row("key") == "value"
    await batched.engine.set_allowed_replicas(frozenset({other.name}))
    await other.engine.set_source(batched.address, acking=False)
    await other.wait_for_status(lambda status: "purged required" in (status.replication_error or ""))


@pytest.mark.mysql
async def test_batches_of_an_encrypted_log_leave_no_clear_row_on_disk(mysql_cluster, tmp_path):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True)
    primary = mysql_cluster.create_instance(settings=settings)
    await primary.engine.initialize(is_first_copy=True)
    await primary.start_process()
    await primary.promote(ack_count=None)
    replica = await mysql_cluster.start_recipient(settings=settings)
    await replica.engine.start_clone(primary.address, UNLIMITED_RATE)
    await get_result(replica.engine.wait_for_exit())
    cloned_keys.add_master_keys(replica.context, cloned_keys.encode_master_keys(primary.context))
    await replica.start_process()
    await replica.execute_as_root(
        "SET GLOBAL general_log = ON, GLOBAL slow_query_log = ON, GLOBAL long_query_time = 0"
    )

    expected_set = await apply_in_batches(primary, replica, CARD_NUMBER)
    assert "ENCRYPTION='Y'" in await replica.execute_as_root(
        "SELECT create_options FROM information_schema.tables WHERE table_name = %s", BRANCH_TABLE
    )
    for variable in ("general_log_file", "slow_query_log_file"):
        log = Path(await replica.execute_as_root(f"SELECT @@{variable}")).read_bytes()
        assert b"SOURCE_DELAY" in log and b"BINLOG '" not in log, variable
    await replica.engine.set_skips_fsync(skips_fsync=False)
    assert (await replica.engine.read_status()).purged_set == expected_set
    assert await replica.execute_as_root("SELECT value FROM app.items") == CARD_NUMBER
    assert not find_files_with_text(tmp_path, CARD_NUMBER)


@pytest.mark.parametrize(
    ("previous_delay", "run_duration", "expected"),
    [(256, 1.0, 512), (4096, 1.0, 8192), (4096, 6.0, 0.5), (1, None, 2), (256, None, 300), (512, None, 512)],
)
def test_retry_delay_is_unlimited_only_after_short_runs(previous_delay, run_duration, expected):
    assert runner.compute_retry_delay(previous_delay, run_duration) == expected


def split_events(log):
    offset = 4
    while offset < len(log):
        (size,) = events.SIZE_FIELD.unpack_from(log, offset + events.SIZE_OFFSET)
        yield log[offset : offset + size]
        offset += size


@pytest.mark.mysql
async def test_prefetch_finds_each_key_and_a_damaged_event_reaches_no_batch(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    rng, row_count = random.Random(1), 50
    async with primary.open_root_session() as session:
        await session.execute(f"{SCHEMA}; SET time_zone = '+00:00'; FLUSH LOCAL BINARY LOGS")
        for key in range(row_count):
            values = ", ".join(str(create(rng)) for create in COLUMNS.values())
            await session.execute(f"INSERT INTO types VALUES ({key}, {values})")
        log_name = await session.read_value("SHOW BINARY LOG STATUS")
        log_events = list(split_events((primary.context.data_directory / log_name).read_bytes()))
        builder = BatchBuilder(EMPTY_GTID_SET)
        builder.batch_size = 2**30
        builder.add_events(log_events)
        builder.end_batch()
        queries = await Prefetcher(session, None).create_queries(builder.batches.pop())
        # An index lookup finds an ENUM by its number, but the row comparison after it needs the conversion.
        found_counts = [
            await session.read_value(query.replace(f"`{ENUM_COLUMN}`,", f"`{ENUM_COLUMN}` + 0,"))
            for query in queries
        ]
    # The primary key, and 6 integer, 3 temporal, 6 string and 1 ENUM columns.
    assert len({query.partition(" WHERE ")[0] for query in queries}) == 17
    assert sum(found_counts) == 17 * row_count, [
        query for query, count in zip(queries, found_counts, strict=True) if not count
    ]

    index = max(
        index for index, event in enumerate(log_events) if event[events.TYPE_OFFSET] == events.WRITE_ROWS
    )
    log_events[index] = log_events[index][:-5] + bytes([log_events[index][-5] ^ 1]) + log_events[index][-4:]
    builder = BatchBuilder(EMPTY_GTID_SET)
    with pytest.raises(events.UnbatchableError, match="wrong checksum"):
        builder.add_events(log_events)
    builder.end_batch()
    assert sum(len(batch.get_gtid_set()) for batch in builder.batches) == row_count - 1
