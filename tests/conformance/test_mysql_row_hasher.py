"""The comparison of rows on MySQL: each type and shape of table, concurrent writes and DDL, and damage."""

import asyncio
import contextlib
import itertools
import random

import pytest

from ackctl.agent.verification import comparison
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.formats.sql_tokens import quote_name
from ackctl.engines.mysql.server.read_only import open_local_writer
from ackctl.engines.row_hasher import KeyRange, Table
from ackctl.protocol.verification import DifferenceKind, VerificationState
from tests.support.comparisons import compare_copies
from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql

LARGE_SIZE = 3 * 1024**2
VALUE_PAIRS = [
    ("BIGINT UNSIGNED", "18446744073709551615", "18446744073709551614"),
    ("INT", "NULL", "0"),
    ("DECIMAL(65, 30)", "1", "1.000000000000000000000000000001"),
    ("FLOAT", "1", "1.0000001"),
    ("DOUBLE", "-1.2345678901234568e-300", "-1.234567890123457e-300"),
    ("DOUBLE NOT NULL", "0.1", "0.10000000000000002"),
    ("BIT(64)", "0xffffffffffffffff", "0xfffffffffffffffe"),
    ("YEAR", "0", "2000"),
    ("TIME(6)", "'-838:00:00.000001'", "'-838:00:00.000002'"),
    ("DATETIME(6)", "'2026-01-01 00:00:00.000001'", "'2026-01-01'"),
    ("TIMESTAMP(6) NULL", "'2026-10-25 00:30:00'", "'2026-10-25 01:30:00'"),
    ("VARCHAR(10)", "NULL", "''"),
    ("VARCHAR(10)", "'a'", "'A'"),
    ("VARCHAR(10) COLLATE utf8mb4_general_ci", "'a'", "'a '"),
    ("VARCHAR(10) CHARSET utf16", "'😀'", "'😁'"),
    ("CHAR(10) CHARSET latin1", "'é'", "'e'"),
    ("VARBINARY(10)", "''", "0x00"),
    ("LONGBLOB", f"REPEAT('a', {LARGE_SIZE})", f"CONCAT(REPEAT('a', {LARGE_SIZE - 1}), 'b')"),
    ("ENUM('', 'a')", "NULL", "''"),
    ("SET('a', 'b')", "'a'", "'a,b'"),
    ("JSON", "NULL", "'null'"),
    ("JSON", """'{"a": [1]}'""", """'{"a": ["1"]}'"""),
    ("GEOMETRY", "POINT(1, 2)", "ST_SRID(POINT(1, 2), 4326)"),
    ("INT INVISIBLE", "1", "2"),
]
KEY_SHAPES = {
    "a INT, b INT, v INT, PRIMARY KEY (a, b)": "n % 7 - 3, n",
    "a INT, b INT, v INT, PRIMARY KEY (a DESC, b)": "n % 7, n",
    "a VARCHAR(40) COLLATE utf8mb4_de_pb_0900_ai_ci, b INT, v INT, PRIMARY KEY (a)": (
        "CONCAT(ELT(1 + n % 5, 'ä', 'B', '''', '\\\\', '😀'), n), 0"
    ),
    "a VARCHAR(40) CHARSET utf16, b INT, v INT, PRIMARY KEY (a)": "CONCAT('é', n), 0",
    "a CHAR(3) CHARSET latin1, b INT, v INT, PRIMARY KEY (a, b)": "ELT(1 + n % 2, 'é', 'x'), n",
    "a BINARY(16), b INT, v INT, PRIMARY KEY (a)": "UNHEX(HEX(CRC32(n))), 0",
    "a ENUM('z', 'y'',''', 'x'), b DECIMAL(20, 5), v INT, PRIMARY KEY (a, b)": "1 + n % 3, n / 7",
    "a DATETIME(6), b FLOAT, v INT, PRIMARY KEY (a, b)": "'2026-01-01' + INTERVAL n % 9 MICROSECOND, n / 7",
    "a TIMESTAMP(3), b BIT(20), v INT, PRIMARY KEY (a, b)": "FROM_UNIXTIME(1e9 + n % 9), n",
    "a YEAR, b TIME, v INT, PRIMARY KEY (a, b)": "2000 + n % 9, SEC_TO_TIME(n - 100)",
    "a INT NOT NULL, b INT, v INT, UNIQUE KEY (a)": "n, NULL",
    "a INT, b INT, v INT, KEY (a DESC, b)": "NULLIF(n % 50, 3), NULLIF(n % 11, 0)",
    "a INT, b INT, v INT, PRIMARY KEY (a)) PARTITION BY HASH (a) (PARTITION p, PARTITION q": "n, 0",
}
"""The definitions that an index divides, with the values of `a` and `b` for the row number `n`."""
UNDIVIDED_SHAPES = {
    "a INT, b INT, v INT": "n % 2, 0",
    "a TEXT, b INT, v INT, PRIMARY KEY (a(8))": "n, 0",
}
ROW_COUNT = 500


def format_insert(table, values, row_count=ROW_COUNT):
    return (
        f"SET cte_max_recursion_depth = {row_count}; INSERT INTO {table} WITH RECURSIVE numbers (n) AS "
        f"(SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {row_count}) SELECT {values} FROM numbers"
    )


async def start_copies(cluster, replica_count=1):
    primary, *replicas = await cluster.start_members(replica_count, ack_count=1)
    for replica in replicas:
        await replica.attach_to(primary)
    return primary, *replicas


async def change_copy(replica, primary, *statements):
    await replica.wait_until_applied(primary)
    async with replica.open_root_session() as session:
        await session.execute("SET sql_log_bin = OFF")
        async with open_local_writer(session) as writer:
            for statement in statements:
                await writer.execute(statement)


def get_differences(report):
    assert report.state is VerificationState.DIFFERENT, report
    return {difference.table: difference for difference in report.differences}


@pytest.fixture
def small_chunks(monkeypatch):
    monkeypatch.setattr(comparison.Comparison, "_get_row_count", lambda *_: 37)


async def test_the_least_change_of_each_type_is_found(series_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.agent.verification.checkpoint.MAX_DIFFERENCE_COUNT", 100)
    primary, replica = await start_copies(series_cluster)
    pairs = list(VALUE_PAIRS)
    if not (await primary.execute_as_root("SELECT VERSION()")).startswith("8."):
        pairs.append(("VECTOR(2)", "TO_VECTOR('[1, 2]')", "TO_VECTOR('[1, 3]')"))
    changes = {}
    for index, (column_type, value, other_value) in enumerate(pairs):
        await primary.execute_as_root(
            f"CREATE TABLE app.t{index} (id INT PRIMARY KEY, v {column_type}); "
            f"INSERT INTO app.t{index} (id, v) VALUES (1, {value}), (2, {value}), (3, {value})"
        )
        changes[f"app.t{index}"] = f"UPDATE app.t{index} SET v = {other_value} WHERE id = 2"
    await primary.execute_as_root(
        "CREATE TABLE app.moved (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9)); "
        "INSERT INTO app.moved VALUES (1, '', ''), (2, 'x,', 'y'), (3, '', ''); "
        "CREATE TABLE app.nulls (id INT PRIMARY KEY, a INT, b INT); "
        "INSERT INTO app.nulls VALUES (1, 0, 0), (2, NULL, 1), (3, 0, 0)"
    )
    changes["app.moved"] = "UPDATE app.moved SET a = 'x', b = ',y' WHERE id = 2"
    changes["app.nulls"] = "UPDATE app.nulls SET a = 1, b = NULL WHERE id = 2"
    await replica.execute_as_root("SET GLOBAL time_zone = '+05:00', GLOBAL max_allowed_packet = 4194304")
    assert (await compare_copies(replica, primary, primary)).state is VerificationState.EQUAL

    await change_copy(replica, primary, *changes.values())
    await replica.execute_as_root("SET GLOBAL max_allowed_packet = 1048576")
    differences = get_differences(await compare_copies(replica, primary, primary))
    assert {table: difference.key_range for table, difference in differences.items()} == dict.fromkeys(
        changes, "the keys after (id=1) up to (id=2)"
    )


async def test_ranges_cover_each_row_once_and_use_the_index(series_cluster):
    primary, _ = await start_copies(series_cluster)
    primary_uuid = (await primary.engine.read_status()).incarnation
    row_count = 20_000
    for index, (definition, values) in enumerate(KEY_SHAPES.items()):
        await primary.execute_as_root(
            f"CREATE TABLE app.t{index} ({definition}); CREATE INDEX i ON app.t{index} (v); "
            + format_insert(f"app.t{index}", f"{values}, NULLIF(n % 3, 0)", row_count)
            + f"; ANALYZE TABLE app.t{index}"
        )
    hasher = primary.engine.get_row_hasher()
    entries = [entry for entry in await hasher.list_tables() if entry.table.name != "items"]
    assert len(entries) >= 2 * len(KEY_SHAPES)
    for entry in entries:
        with contextlib.closing(await hasher.open_reader()) as reader:
            await reader.reserve_position(primary_uuid, 0, None)
            await reader.open_snapshot()
            keys = [None]
            while key := await reader.find_range_end(entry.table, KeyRange(keys[-1]), 400):
                keys.append(key)
            ranges = [KeyRange(*bounds) for bounds in itertools.pairwise([*keys, None])]
            hashes = [await reader.hash_range(entry.table, key_range) for key_range in ranges]
            read_count = await reader._session.read_value(
                "SELECT SUM(variable_value) FROM performance_schema.session_status "
                "WHERE variable_name IN ('Handler_read_next', 'Handler_read_prev')"
            )
            whole = await reader.hash_range(entry.table, KeyRange())
            bounds = itertools.pairwise([None, *await reader.guess_split_keys(entry.table, 5), None])
            stripes = [await reader.hash_range(entry.table, KeyRange(*keys)) for keys in bounds]
        assert sum(int(item.checksum) for item in stripes) == int(whole.checksum), entry
        assert sum(item.row_count for item in hashes) == whole.row_count == row_count, entry
        assert sum(int(item.checksum) for item in hashes) == int(whole.checksum), entry
        assert read_count < 4 * row_count, (entry, read_count)
        assert len(ranges) > (1 if entry.table.index else 10), entry


async def test_a_changed_row_is_found_in_each_shape_of_table(mysql_cluster, small_chunks, monkeypatch):
    monkeypatch.setattr(comparison, "MIN_STRIPE_SIZE", 4096)
    primary, replica = await start_copies(mysql_cluster)
    schema = "a`b.%s'c\\ é"
    await primary.execute_as_root(f"CREATE DATABASE {quote_name(schema)}")
    sources = {}
    for index, (definition, values) in enumerate((KEY_SHAPES | UNDIVIDED_SHAPES).items()):
        name = f"{index}`; DROP %d 'x"
        source = sources[f"{schema}.{name}"] = f"{quote_name(schema)}.{quote_name(name)}"
        await primary.execute_as_root(
            f"CREATE TABLE {source} ({definition}); {format_insert(source, f'{values}, 7000000 + n')}; "
            f"ALTER TABLE {source} RENAME COLUMN b TO `%s``b`, ADD g INT AS (v / 3) VIRTUAL"
        )
    await replica.execute_as_root("SET GLOBAL div_precision_increment = 0")
    assert (await compare_copies(replica, primary, primary)).state is VerificationState.EQUAL

    changes = (f"UPDATE {source} SET v = 7999999 WHERE v = 7000333" for source in sources.values())
    await change_copy(replica, primary, *changes)
    report = await compare_copies(replica, primary, primary)
    assert get_differences(report).keys() == sources.keys()
    assert "7000333" not in str(report) and "7999999" not in str(report)
    first_name = next(iter(sources))
    assert get_differences(await compare_copies(replica, primary, primary, first_name)).keys() == {first_name}
    assert (await compare_copies(replica, primary, primary, "items")).state is VerificationState.EQUAL
    assert (await compare_copies(replica, primary, primary, "app.typo")).state is VerificationState.REFUSED


async def test_missing_rows_tables_and_definitions_are_found(mysql_cluster, small_chunks):
    primary, replica = await start_copies(mysql_cluster)
    for name in ("dropped", "altered", "emptied", "first", "last", "extra_row", "exchanged"):
        await primary.execute_as_root(
            f"CREATE TABLE app.{name} (id INT PRIMARY KEY, v INT); {format_insert(f'app.{name}', 'n, n')}"
        )
    insert_time = "INSERT INTO app.{} (id, t) VALUES (1, '2026-01-01 23:00:00+00:00')"
    await primary.execute_as_root(
        "CREATE TABLE app.duplicates (v INT); INSERT INTO app.duplicates VALUES (1), (1), (2), (2); "
        # The guard refuses such a column in a table that gets a file of its own.
        "CREATE TABLE app.indexed (id INT PRIMARY KEY, t TIMESTAMP, d DATE AS (DATE(t)), KEY day (d)) "
        "TABLESPACE innodb_system; "
        "CREATE TABLE app.stored (id INT PRIMARY KEY, t TIMESTAMP, d DATE AS (DATE(t)) STORED) "
        "TABLESPACE innodb_system; "
        f"SET time_zone = '+00:00'; {insert_time.format('indexed')}; {insert_time.format('stored')}"
    )
    await change_copy(
        replica,
        primary,
        "DROP TABLE app.dropped",
        "CREATE TABLE app.created (id INT PRIMARY KEY)",
        "ALTER TABLE app.altered MODIFY v BIGINT",
        "DELETE FROM app.emptied",
        "DELETE FROM app.first WHERE id = 1",
        f"DELETE FROM app.last WHERE id = {ROW_COUNT}",
        "INSERT INTO app.extra_row VALUES (1000, 0)",
        "UPDATE app.exchanged SET v = 41 - v WHERE id IN (20, 21)",
        "UPDATE app.duplicates SET v = 3 WHERE v = 1",
        "DELETE FROM app.indexed",
        "DELETE FROM app.stored",
        "SET time_zone = '+13:00'",
        insert_time.format("indexed"),
        insert_time.format("stored"),
    )
    differences = get_differences(await compare_copies(replica, primary, primary))
    assert {table: (item.kind, item.key_range) for table, item in differences.items()} == {
        "app.dropped": (DifferenceKind.MISSING_TABLE, ""),
        "app.created": (DifferenceKind.EXTRA_TABLE, ""),
        "app.altered": (DifferenceKind.DEFINITION, ""),
        "app.emptied": (DifferenceKind.ROWS, differences["app.emptied"].key_range),
        "app.first": (DifferenceKind.ROWS, "the keys up to (id=1)"),
        "app.last": (DifferenceKind.ROWS, f"the keys after (id={ROW_COUNT - 1})"),
        "app.extra_row": (DifferenceKind.ROWS, f"the keys after (id={ROW_COUNT})"),
        "app.exchanged": (DifferenceKind.ROWS, "the keys after (id=19) up to (id=20)"),
        "app.duplicates": (DifferenceKind.ROWS, ""),
        "app.indexed": (DifferenceKind.ROWS, "the index day"),
        "app.stored": (DifferenceKind.ROWS, ""),
    }


async def test_generated_columns_neither_cause_nor_hide_a_difference(series_cluster, small_chunks):
    primary, replica = await start_copies(series_cluster)
    await primary.execute_as_root(
        # A multi-valued index has no entry for a row whose array is empty.
        "CREATE TABLE app.arrays (id INT, j JSON, KEY (id, (CAST(j AS UNSIGNED ARRAY)))); "
        f"{format_insert('app.arrays', 'n, IF(n = 99, JSON_ARRAY(), JSON_ARRAY(n, -n + 1000))')}; "
        # MySQL does not compute a new virtual column for the existing rows, and reading it fails.
        "CREATE TABLE app.invalid (id INT PRIMARY KEY, t TEXT); INSERT INTO app.invalid VALUES (1, 'x'); "
        "ALTER TABLE app.invalid ADD g TEXT AS (t->>'$.a') VIRTUAL; "
        # A replica parses the expression of CREATE TABLE ... SELECT in another character set.
        "SET NAMES latin1; "
        "CREATE TABLE app.selected (id INT PRIMARY KEY, g TEXT AS (CONCAT(id, 'z'))) SELECT 1 AS id; "
        "CREATE TABLE app.redefined (id INT PRIMARY KEY, g TEXT AS (CONCAT(id, 'a_b')))"
    )
    report = await compare_copies(replica, primary, primary)
    assert report.state is VerificationState.EQUAL, report

    await change_copy(
        replica,
        primary,
        "UPDATE app.arrays SET id = 98 WHERE JSON_LENGTH(j) = 0",
        "INSERT INTO app.invalid (id, t) VALUES (2, '{}')",
        "ALTER TABLE app.redefined MODIFY g TEXT AS (CONCAT(id, 'a_c'))",
    )
    differences = get_differences(await compare_copies(replica, primary, primary))
    assert differences.keys() == {"app.arrays", "app.invalid", "app.redefined"}

    await primary.execute_as_root("ALTER TABLE app.invalid DISCARD TABLESPACE")
    await replica.wait_until_applied(primary)
    report = await compare_copies(replica, primary, primary, "invalid")
    assert report.state is VerificationState.REFUSED and "discarded" in report.error


DDL_STATEMENTS = (
    "ALTER TABLE changing ADD COLUMN c INT DEFAULT 5",
    "RENAME TABLE changing TO swapped, other TO changing, swapped TO other",
    "CREATE TABLE brief (id INT PRIMARY KEY)",
    "ALTER TABLE other DROP PRIMARY KEY, ADD PRIMARY KEY (v, id)",
    "RENAME TABLE changing TO swapped, other TO changing, swapped TO other",
    "ALTER TABLE changing DROP COLUMN c, ADD INDEX i (v), ALGORITHM = COPY",
    "TRUNCATE brief",
    "ALTER TABLE changing DROP PRIMARY KEY, ADD PRIMARY KEY (id), DROP INDEX i",
    "DROP TABLE brief",
)


async def test_writes_and_ddl_cause_no_difference_and_lose_no_transaction(series_cluster):
    primary, replica, second_replica = await start_copies(series_cluster, 2)
    for name, value in (("accounts", "0"), ("changing", "n"), ("other", "-n")):
        await primary.execute_as_root(
            f"CREATE TABLE app.{name} (id INT PRIMARY KEY, v INT NOT NULL, KEY (v)); "
            + format_insert(f"app.{name}", f"n, {value}", 100)
        )
    commit_count, is_stopped = 0, False

    async def update_rows(seed):
        nonlocal commit_count
        generator = random.Random(seed)
        async with primary.open_app_session() as session:
            while not is_stopped:
                await session.execute(
                    "UPDATE accounts SET v = v + 1 WHERE id = %s", generator.randint(1, 100)
                )
                commit_count += 1
                await asyncio.sleep(0.005)
                if generator.random() < 0.02:  # On a busy machine the lag would grow without a bound.
                    await replica.wait_until_applied(primary)
                    await second_replica.wait_until_applied(primary)

    async def change_definitions():
        async with primary.open_app_session() as session:
            for statement in itertools.takewhile(lambda _: not is_stopped, itertools.cycle(DDL_STATEMENTS)):
                await session.execute(statement)
                await replica.wait_until_applied(primary)
                await second_replica.wait_until_applied(primary)
                await asyncio.sleep(0.05)

    clients = [primary.start_task(client) for client in (*map(update_rows, range(8)), change_definitions())]
    for reference in (primary, second_replica) * 3:
        report = await compare_copies(replica, reference, primary)
        assert report.state is VerificationState.EQUAL, report
    is_stopped = True
    await get_result(asyncio.gather(*clients))
    for copy in (replica, second_replica):
        await copy.wait_until_applied(primary)
        assert await copy.execute_as_root("SELECT SUM(v) FROM app.accounts") == commit_count


async def test_a_snapshot_has_exactly_the_transactions_of_its_set(mysql_cluster):
    primary, replica = await start_copies(mysql_cluster)
    await primary.execute_as_root(
        "CREATE TABLE app.log (id SERIAL); "
        "CREATE PROCEDURE app.fill() WHILE TRUE DO INSERT INTO app.log VALUES (); DO SLEEP(0.002); END WHILE"
    )
    status = await primary.engine.read_status()
    await replica.wait_until_applied(primary)

    async def insert_rows():
        async with primary.open_app_session() as session:
            await session.execute("CALL fill()")

    clients = [primary.start_task(insert_rows()) for _ in range(8)]
    row_counts, transaction_counts = [], []
    for copy in [replica] * 5 + [primary] * 400:
        with contextlib.closing(await copy.engine.get_row_hasher().open_reader()) as reader:
            await reader.reserve_position(status.incarnation, 0, None)
            transaction_counts.append(len(await reader.open_snapshot() - status.applied_set))
            row_counts.append((await reader.hash_range(Table("app", "log"), KeyRange())).row_count)
    assert not any(client.done() for client in clients)
    assert row_counts == transaction_counts


async def test_a_paused_replica_acks_and_resumes_without_its_agent(mysql_cluster):
    primary, replica = await start_copies(mysql_cluster)
    primary_uuid = (await primary.engine.read_status()).incarnation
    assert await primary.write_row("before")
    reader = await replica.engine.get_row_hasher().open_reader()
    await reader.reserve_position(primary_uuid, 0, None)
    assert await primary.write_row("during")
    await replica.wait_until_applied(primary)
    assert await replica.read_row("during") == "value"
    with pytest.raises(EngineError, match="has not paused"):
        await reader.open_snapshot()


async def test_a_snapshot_does_not_keep_ddl_waiting(mysql_cluster):
    primary, _ = await start_copies(mysql_cluster)
    primary_uuid = (await primary.engine.read_status()).incarnation
    hasher, table = primary.engine.get_row_hasher(), Table("app", "items")
    for index, locked_table in enumerate((None, table)):
        reader = await hasher.open_reader()
        await reader.reserve_position(primary_uuid, 0, locked_table)
        await reader.open_snapshot()
        await reader.hash_range(table, KeyRange())
        await get_result(primary.execute_as_root(f"ALTER TABLE app.items ADD c{index} INT, ALGORITHM = COPY"))
        with pytest.raises(EngineError):
            await reader.hash_range(table, KeyRange())
    query = "SELECT COUNT(*) FROM information_schema.innodb_trx"
    await wait_until(lambda: primary.execute_as_root(query), lambda count: count == 0)
