"""The guard refuses DDL that would give each server other values, and passes all other DDL."""

import asyncio

import pytest

from ackctl.engines.mysql.checks.dependent_tables import list_dependent_tables
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import StatementError
from tests.support import migrations
from tests.support.engine_cluster import wait_until
from tests.support.migrations import ADD, ALTER, PAYMENT_COLUMNS, SCHEMA
from tests.support.syscall_guard import watch_guard

pytestmark = pytest.mark.mysql

STORAGE_ENGINE_ERROR = 1030


async def is_refused(server, statements):
    """A refused statement must be the last of `statements`."""
    try:
        await server.execute_as_root(f"USE test; {statements}")
    except StatementError as error:
        if error.code != STORAGE_ENGINE_ERROR:
            raise AssertionError(f"{statements[-300:]}: {error}") from error
        return True
    return False


async def read_checksums(server):
    async with server.open_root_session() as session:
        names = [next(iter(row.values())) for row in await session.execute("SHOW TABLES FROM test")]
        return await session.execute("CHECKSUM TABLE " + ", ".join(f"test.`{name}`" for name in names))


async def start_pair(cluster):
    primary, replica = await cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    await primary.execute_as_root(SCHEMA)
    return primary, replica


async def test_each_migration_that_numbers_rows_is_refused(series_cluster):
    primary, replica = await start_pair(series_cluster)
    passed = []
    for migration in migrations.NUMBERING_MIGRATIONS:
        await primary.execute_as_root(SCHEMA)
        if not await is_refused(primary, migration):
            passed.append(migration[-200:])
    assert passed == []
    await replica.wait_until_applied(primary)
    assert not list(primary.context.data_directory.glob("test/#sql*"))
    await primary.restart_process()
    assert await read_checksums(primary) == await read_checksums(replica)


async def test_each_harmless_migration_passes_and_gives_equal_rows(series_cluster):
    primary, replica = await start_pair(series_cluster)
    for migration in migrations.HARMLESS_MIGRATIONS:
        # The guard's queries must then open their tables while the statement holds InnoDB's locks.
        await primary.execute_as_root(f"{SCHEMA}; FLUSH LOCAL TABLES")
        assert not await is_refused(primary, migration), migration[-200:]
        await replica.wait_until_applied(primary)
        assert await read_checksums(primary) == await read_checksums(replica), migration[-200:]
    for server in (primary, replica):
        await server.engine.set_read_only(is_read_only=True)
    await replica.detach()
    for server in (primary, replica):
        await server.wait_for_status(lambda status: not status.has_unexamined_log)
        assert server.engine.suspect_file.suspects == ()


async def test_refusal_is_an_event_with_the_cause_and_the_safe_form(mysql_cluster):
    primary, _ = await start_pair(mysql_cluster)
    notices = watch_guard(primary)
    logged_set = (await primary.engine.read_status()).held_set
    assert await is_refused(primary, f"{ALTER} {ADD}")
    assert await is_refused(
        primary, "CREATE TABLE fees (cents INT, amount DECIMAL(9, 2) AS (cents / 100) STORED)"
    )
    status = await primary.wait_for_status(lambda _: len(notices) == 2)
    assert status.held_set == logged_set
    (numbering_kind, numbering), (division_kind, division) = notices
    assert numbering_kind == division_kind == "ddl_refused"
    assert (
        "ALTER TABLE test.keyless: the table has no primary key" in numbering and "copy the rows" in numbering
    )
    assert "CREATE TABLE test.fees: column amount" in division and "cents * 0.01" in division


async def test_value_of_the_session_is_refused_in_a_new_and_in_an_altered_table(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root("CREATE DATABASE test")
    cases = dict.fromkeys(migrations.DEPENDENT_ELEMENTS, True) | dict.fromkeys(
        migrations.INDEPENDENT_ELEMENTS, False
    )
    creations, alterations = {}, {}
    for index, case in enumerate(cases):
        new, old = f"new{index}", f"old{index}"
        creations[case] = await is_refused(
            primary, f"CREATE TABLE {new} ({PAYMENT_COLUMNS}, {case.format(table=new)})"
        )
        alterations[case] = await is_refused(
            primary,
            f"CREATE TABLE {old} ({PAYMENT_COLUMNS}); "
            f"ALTER TABLE {old} ADD ({case.format(table=old)}), ALGORITHM = COPY",
        )
    assert (creations, alterations) == (cases, cases)
    other_cases = {
        "CREATE TABLE {0} (a INT); SET div_precision_increment = 9; "
        "ALTER TABLE {0} ADD third DECIMAL(20, 15) DEFAULT (a / 3)": True,
        "CREATE TABLE {0} (a INT); ALTER TABLE {0} ADD third DECIMAL(20, 15) DEFAULT (a / 3)": False,
        "CREATE TABLE {0} (t DATETIME, day DATE AS (DATE(t)) STORED); "
        "ALTER TABLE {0} MODIFY t TIMESTAMP": True,
        "CREATE TABLE {0} (a INT, CONSTRAINT c CHECK (a / 3 > 1) NOT ENFORCED); "
        "ALTER TABLE {0} ALTER CHECK c ENFORCED": True,
        "CREATE TABLE {0} (t TIMESTAMP, hour INT AS (HOUR(t))) PARTITION BY HASH (hour)": True,
        "CREATE TABLE {0} (t TIMESTAMP, hour INT AS (HOUR(t))); "
        "ALTER TABLE {0} PARTITION BY HASH (hour)": True,
        "CREATE TABLE {0} (t TIMESTAMP); CREATE INDEX day ON {0} ((DATE(t))) ALGORITHM = COPY": True,
        "CREATE TABLE {0} (t TIMESTAMP, hour INT AS (HOUR(t))) PARTITION BY HASH (UNIX_TIMESTAMP(t))": False,
        "CREATE TABLE {0} (date TIMESTAMP, t DATETIME); "
        "ALTER TABLE {0} ADD day DATE AS (IFNULL(DATE(t), CAST(t AS DATE))) STORED": False,
    }
    assert {
        case: await is_refused(primary, case.format(f"other{index}"))
        for index, case in enumerate(other_cases)
    } == other_cases
    async with primary.open_root_session() as session:
        assert await list_dependent_tables(session) == []


async def test_table_with_an_existing_dependent_column_can_be_altered_and_converted(mysql_cluster):
    primary, replica = await start_pair(mysql_cluster)
    columns = "(id INT PRIMARY KEY, paid_at TIMESTAMP, day DATE AS (DATE(paid_at)) STORED)"
    await primary.execute_as_root(f"CREATE TABLE test.payments {columns} TABLESPACE innodb_system")
    cases = {
        "ALTER TABLE payments TABLESPACE innodb_file_per_table": False,
        "ALTER TABLE payments MODIFY id BIGINT": False,
        "ALTER TABLE payments ADD hour INT AS (HOUR(paid_at)) STORED": True,
        "CREATE TABLE copy LIKE payments": True,
        f"CREATE TABLE _keyed_new {columns}": True,
        f"CREATE TABLE _payments_new {columns}": False,
        "ALTER TABLE _payments_new MODIFY day DATE, FORCE": False,
    }
    assert {case: await is_refused(primary, case) for case in cases} == cases
    await replica.wait_until_applied(primary)


async def test_statement_is_read_beside_binary_statements_and_a_nul_hides_nothing(series_cluster):
    """MySQL 9 then fails each read of information_schema.processlist."""
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root(f"{SCHEMA}; SET GLOBAL performance_schema_show_processlist = ON")
    async with primary.open_root_session() as session:
        await session.execute("DO GET_LOCK('end', -1)")
        text = b"DO GET_LOCK('end', -1), _binary '\xff" + "😀'".encode()
        primary.start_task(
            primary.execute_as_root(f"SET @text = x'{text.hex()}'; PREPARE s FROM @text; EXECUTE s")
        )
        await wait_until(lambda: session.list_threads("state = 'User lock'"))
        cases = {
            migrations.WIDEN: False,
            f"/* {'a' * 2000} */ {ALTER} {ADD}": True,
            f"/* \0 */ {ALTER} {ADD}": True,
            f"{ALTER} ADD note INT COMMENT '\0', {ADD}": True,
        }
        assert {case: await is_refused(primary, case) for case in cases} == cases


async def test_statement_of_a_scheduled_event_is_refused(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    primary.engine._connection.maintenance.cancel_tasks()
    notices = watch_guard(primary)
    await primary.execute_as_root(
        f"{SCHEMA}; SET GLOBAL event_scheduler = ON; "
        f"CREATE EVENT e ON SCHEDULE EVERY 1 SECOND DO {ALTER} {ADD}"
    )
    await primary.wait_for_status(lambda _: notices)
    assert "refused ALTER TABLE test.keyless" in notices[0][1]


async def test_guard_without_a_session_refuses_clients_and_passes_the_applier(series_cluster):
    primary, replica = await start_pair(series_cluster)
    await replica.wait_until_applied(primary)

    async def lock_out_guard(server):
        await server.engine.disconnect()
        async with server.open_root_session() as session:
            await session.execute(
                "SET sql_log_bin = OFF; SET GLOBAL super_read_only = OFF; "
                f"ALTER USER {ADMIN_USER}@localhost ACCOUNT LOCK"
            )
            await session.end_threads(await session.list_threads("user = %s", ADMIN_USER))

    await lock_out_guard(replica)
    await primary.execute_as_root("CREATE TABLE test.applied (id INT)")
    await wait_until(lambda: replica.execute_as_root("SHOW TABLES FROM test LIKE 'applied'"))
    await lock_out_guard(primary)
    assert await is_refused(primary, "CREATE TABLE unexamined (id INT)")


async def test_concurrent_statements_are_refused_without_an_agent(mysql_cluster):
    primary, _ = await start_pair(mysql_cluster)
    await primary.engine.disconnect()

    async def repeat_migration(name):
        await primary.execute_as_root(f"CREATE TABLE test.{name} (amount INT)")
        results = []
        for _ in range(10):
            results.append(
                await is_refused(primary, f"INSERT INTO {name} VALUES (1); ALTER TABLE {name} FORCE")
            )
            results.append(await is_refused(primary, f"ALTER TABLE {name} {ADD}"))
        return results

    assert (
        await asyncio.gather(*(repeat_migration(f"t{index}") for index in range(4)))
        == [[False, True] * 10] * 4
    )
