"""Each engine's log is read in chunks, and replayed on a copy of the initial data."""

import subprocess
import time
import uuid

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.archive import replay
from ackctl.engines.transaction_log import CHUNK_SIZE, MissingLogError, ReplayError, ReplayLimit
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from tests.support.encryption import find_files_with_text
from tests.support.engine_cluster import EngineCluster


async def read_applied_set(instance):
    return (await instance.engine.read_status()).applied_set


def read_chunks(instance, needed_set):
    log, cursor, parts = instance.engine.get_transaction_log(), None, []
    while needed_set or cursor.pending_size:
        chunk = log.read_chunk(needed_set, cursor)
        assert chunk.gtid_set <= needed_set
        needed_set, cursor = needed_set - chunk.gtid_set, chunk.cursor
        parts.append(chunk.data)
    return parts


async def iterate_parts(parts):
    for part in parts:
        yield part


async def replay_parts(instance, parts, to_time=None, before_set=EMPTY_GTID_SET):
    await instance.engine.get_transaction_log().replay_parts(
        iterate_parts(parts), ReplayLimit(to_time, before_set)
    )
    return await read_applied_set(instance)


async def test_a_replay_ends_at_a_time_or_a_gtid_and_continues(cluster):
    primary, restored = await cluster.start_copies(2)
    await primary.promote(None)
    large_value = "x" * (3 * CHUNK_SIZE)
    sets, times = [await read_applied_set(primary)], []
    for key, value in (("a", "1"), ("b", large_value), ("c", "3"), ("d", "4"), ("unacknowledged", "5")):
        assert await primary.write_row(key, value)
        sets.append(await read_applied_set(primary))
        times.append(time.time())
    await primary.engine.stop()
    parts = read_chunks(primary, sets[4] - sets[0])

    assert await replay_parts(restored, parts, before_set=sets[2] - sets[1]) == sets[1]
    assert await replay_parts(restored, parts, to_time=times[2]) == sets[3]
    assert await replay_parts(restored, parts) == sets[4]
    await restored.promote(None)
    assert [await restored.read_row(key) for key in ("a", "b", "d", "unacknowledged")] == [
        "1",
        large_value,
        "4",
        None,
    ]
    with pytest.raises(MissingLogError, match="the log lacks"):
        read_chunks(primary, GtidSet.parse(f"{uuid.uuid4()}:1"))


async def test_a_replica_supplies_the_commit_times_of_its_primary(cluster):
    primary, replica, restored = await cluster.start_copies(3)
    await primary.promote(None)
    initial_set = await read_applied_set(primary)
    assert await primary.write_row("a")
    first_set, first_time = await read_applied_set(primary), time.time()
    assert await primary.write_row("b")
    await replica.attach_to(primary, acking=False)
    parts = read_chunks(replica, (await replica.wait_until_applied(primary)).applied_set - initial_set)
    assert await replay_parts(restored, parts, to_time=first_time) == first_set


STATEMENTS = [
    "CREATE TABLE app.cards (id INT PRIMARY KEY, number VARCHAR(40))",
    "INSERT INTO app.cards VALUES (1, 'clear-card-number')",
    "CREATE USER auditor IDENTIFIED BY 'password'; GRANT SELECT ON app.* TO auditor",
    "XA START 'a'; INSERT INTO app.cards VALUES (2, 'b'); XA END 'a'; XA PREPARE 'a'",
    "FLUSH LOCAL BINARY LOGS",
    "XA COMMIT 'a'",
    "XA START 'empty'; XA END 'empty'; XA PREPARE 'empty'; XA COMMIT 'empty'",
    "SET gtid_next = 'AUTOMATIC:import'; INSERT INTO app.cards VALUES (3, 'c')",
    "SET gtid_next = 'ffffffff-0000-1111-2222-333333333333:big:1099511627776'; "
    "DELETE FROM app.cards WHERE id = 3",
    "ALTER INSTANCE ROTATE INNODB MASTER KEY",
    "FLUSH LOCAL BINARY LOGS",
    "SET binlog_transaction_compression = ON; INSERT INTO app.cards VALUES (4, 'd')",
    "ALTER TABLE app.cards ADD COLUMN limit_cents INT DEFAULT 7",
    "SET GLOBAL binlog_checksum = NONE; INSERT INTO app.cards VALUES (5, 'e', 8)",
    "XA START 'open'; INSERT INTO app.cards VALUES (6, 'f', 9); XA END 'open'; XA PREPARE 'open'",
]


@pytest.mark.mysql
@pytest.mark.parametrize("max_relay_log_size", [1, replay.MAX_RELAY_LOG_SIZE])
async def test_mysql_replays_every_kind_of_transaction_encrypted(
    tmp_path, mysqld_path, monkeypatch, max_relay_log_size
):
    """Both servers have the same server_id, as the first instances of two clusters do."""
    monkeypatch.setattr(replay, "MAX_RELAY_LOG_SIZE", max_relay_log_size)
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True)
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        primary = cluster.create_instance(settings=settings)
        restored = cluster.create_instance(settings=settings, cluster="copy", instance="copy-1")
        for instance in (primary, restored):
            await instance.engine.initialize(is_first_copy=True)
            await instance.start_process()
        await primary.promote(None)
        initial_set = await read_applied_set(primary)
        for statement in STATEMENTS:
            await primary.execute_as_root(statement)
        needed_set = await read_applied_set(primary) - initial_set

        parts = read_chunks(primary, needed_set)
        command = [mysqld_path.with_name("mysqlbinlog"), "--no-defaults", "--verify-binlog-checksum", "-"]
        output = subprocess.run(
            command, input=b"".join([b"\xfebin", *parts]), capture_output=True, check=True
        )
        assert b"limit_cents" in output.stdout
        assert needed_set <= await replay_parts(restored, parts)
        rows_query = "SELECT GROUP_CONCAT(id, number, limit_cents ORDER BY id) FROM app.cards"
        assert await restored.execute_as_root(rows_query) == "1clear-card-number7,2b7,4d7,5e8"
        assert await restored.execute_as_root("SHOW GRANTS FOR auditor")
        async with restored.open_root_session() as session:
            assert [row["data"] for row in await session.execute("XA RECOVER")] == ["open"]
            assert not await session.execute("SHOW REPLICA STATUS")
        assert not find_files_with_text(restored.context.data_directory, "clear-card-number")


@pytest.mark.mysql
async def test_a_transaction_that_the_applier_refuses_ends_the_replay(mysql_cluster):
    primary, restored = await mysql_cluster.start_copies(2)
    await primary.promote(None)
    await primary.execute_as_root("CREATE TABLE app.omitted (id INT PRIMARY KEY)")
    start_set = await read_applied_set(primary)
    await primary.execute_as_root("INSERT INTO app.omitted VALUES (1)")
    parts = read_chunks(primary, await read_applied_set(primary) - start_set)
    with pytest.raises(ReplayError, match=r"cannot replay .*error 1146"):
        await replay_parts(restored, parts)


@pytest.mark.mysql
async def test_damage_matters_only_where_it_hides_a_needed_transaction(mysql_cluster):
    (primary,) = await mysql_cluster.start_copies(1)
    await primary.promote(None)
    sets = [await read_applied_set(primary)]
    for key in "abc":
        await primary.execute_as_root("FLUSH LOCAL BINARY LOGS")
        assert await primary.write_row(key)
        sets.append(await read_applied_set(primary))
    log = primary.engine.get_transaction_log()
    with log.list_paths()[-2].open("r+b") as file:
        log.read_header(file)
        file.write(bytes(19))
    assert any(read_chunks(primary, sets[3] - sets[2]))
    with pytest.raises(MissingLogError, match=f"the log lacks {sets[2] - sets[1]}"):
        read_chunks(primary, sets[3] - sets[1])


@pytest.mark.mysql
async def test_a_transaction_that_the_applier_never_gets_ends_the_replay(mysql_cluster, monkeypatch):
    (restored,) = await mysql_cluster.start_copies(1)
    monkeypatch.setattr(replay, "MAX_IDLE_POLL_COUNT", 5)
    limit = ReplayLimit(None, EMPTY_GTID_SET)
    limit.admit_transaction(str(uuid.uuid4()), 1, 0.0)
    with pytest.raises(ReplayError, match="without applying"):
        await restored.engine.get_transaction_log().replay_parts(iterate_parts([]), limit)
