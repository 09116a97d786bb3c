"""An application's statements for which MySQL's applier computes other rows than the primary."""

import pytest

from ackctl.engines.mysql.checks.dependent_tables import list_dependent_tables
from ackctl.engines.mysql.checks.foreign_keys import MAX_NAMED_TABLE_COUNT
from ackctl.engines.mysql.connection.sessions import StatementError
from tests.support.administrator import open_administrator_session
from tests.support.migrations import DEPENDENT_ELEMENTS, INDEPENDENT_ELEMENTS, PAYMENT_COLUMNS


@pytest.mark.mysql
async def test_only_the_safe_forms_of_a_refusal_are_equal_on_all_copies(series_cluster):
    """The shared tablespace lets the refused forms pass."""
    primary, replica = await series_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    columns = {
        "hour INT AS (HOUR(paid_at)) STORED": False,
        "due_hour INT AS (HOUR(due_at)) STORED": True,
        "default_hour INT DEFAULT (HOUR(paid_at))": True,
        "quotient DECIMAL(20, 15) AS (id / 3) STORED": False,
        "product DECIMAL(20, 15) AS (id * 0.01) STORED": True,
        "cast_quotient DECIMAL(40, 30) AS (CAST(id AS DECIMAL(65, 30)) / 3) STORED": True,
        "float_quotient DOUBLE AS (id / 3e0) STORED": True,
        "formatted_month CHAR(20) AS (DATE_FORMAT(due_at, '%M')) STORED": True,
        "session_week INT AS (EXTRACT(WEEK FROM due_at)) STORED": False,
        "iso_week INT AS (WEEK(due_at, 3)) STORED": True,
    }
    await primary.execute_as_root(
        f"CREATE TABLE app.payments ({PAYMENT_COLUMNS}, {', '.join(columns)}) TABLESPACE innodb_system"
    )
    for row_id, increment, locale in [(1, 0, "de_DE"), (2, 30, "en_US")]:
        await primary.execute_as_root(
            f"FLUSH LOCAL TABLES; SET time_zone = '+13:30', div_precision_increment = {increment}; USE app; "
            f"SET lc_time_names = {locale}, default_week_format = 3; "
            f"BEGIN; INSERT INTO items VALUES ('{row_id}', ''); INSERT INTO payments (id, paid_at, due_at) "
            f"VALUES ({row_id}, '2027-01-01 01:00:00', '2027-01-01 01:00:00'); COMMIT"
        )
    await replica.wait_until_applied(primary)
    are_equal = {}
    for column in columns:
        query = f"SELECT GROUP_CONCAT({column.split()[0]} ORDER BY id) FROM app.payments"
        are_equal[column] = await primary.execute_as_root(query) == await replica.execute_as_root(query)
    assert are_equal == columns


@pytest.mark.mysql
async def test_status_names_each_table_that_stores_a_value_of_the_session(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    for index, element in enumerate(DEPENDENT_ELEMENTS + INDEPENDENT_ELEMENTS):
        name = f"t{index:02}"
        await primary.execute_as_root(
            f"CREATE TABLE app.{name} ({PAYMENT_COLUMNS}, {element.format(table=name)}) "
            "TABLESPACE innodb_system"
        )
    await primary.execute_as_root(
        "CREATE TABLE app.virtual (t TIMESTAMP, day DATE AS (DATE(t))); ALTER TABLE app.virtual ADD KEY (day)"
    )
    expected_names = [*(f"app.t{index:02}" for index in range(len(DEPENDENT_ELEMENTS))), "app.virtual"]
    async with primary.open_root_session() as session:
        assert await list_dependent_tables(session) == expected_names
    await primary.engine.connect()
    status = await primary.wait_for_status(lambda status: status.nondeterministic_tables)
    assert sorted(status.nondeterministic_tables) == expected_names
    expected_text = f"{', '.join(expected_names[:MAX_NAMED_TABLE_COUNT])} and 1 more tables"
    assert any(expected_text in warning.message for warning in status.warnings)


@pytest.mark.mysql
async def test_requested_scan_finds_a_new_table_and_suspects_a_converted_one(series_cluster, monkeypatch):
    monkeypatch.setattr("ackctl.engines.mysql.checks.periodic.INTERVAL", 3600)
    (primary,) = await series_cluster.start_members(0, ack_count=None)

    async def scan_tables(number):
        primary.engine.request_table_scan(number)
        status = await primary.wait_for_status(lambda status: status.table_scan_number == number)
        return status.nondeterministic_tables

    assert await scan_tables(1) == set()
    for name in ("converted", "dropped"):
        await primary.execute_as_root(
            f"CREATE TABLE app.{name} (id INT, share FLOAT AS (id / 3) STORED) TABLESPACE innodb_system"
        )
    assert await scan_tables(2) == {"app.converted", "app.dropped"}
    await primary.execute_as_root("ALTER TABLE app.converted MODIFY share FLOAT; DROP TABLE app.dropped")
    # A new connection has as little state as a new agent.
    await primary.engine.connect()
    assert await scan_tables(3) == set()
    assert [suspect.table for suspect in primary.engine.suspect_file.suspects] == ["app.converted"]


@pytest.mark.mysql
async def test_administrator_cannot_log_statements_on_a_temporary_table(mysql_cluster):
    """A restart drops the applier's temporary tables, and no event says that a table is temporary."""
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    async with open_administrator_session(primary) as session:
        await session.execute("CREATE TABLE app.totals (id INT PRIMARY KEY)")
        with pytest.raises(StatementError, match="1227"):
            await session.execute("SET binlog_format = STATEMENT")
        await session.execute("CREATE TEMPORARY TABLE app.totals (id INT)")
        await replica.wait_until_applied(primary)
        await replica.restart_process()
        await replica.attach_to(primary)
        await session.execute("INSERT INTO app.totals VALUES (1)")
        await replica.wait_until_applied(primary)
    assert await replica.execute_as_root("SELECT COUNT(*) FROM app.totals") == 0
