"""An ALTER TABLE that the guard has not examined makes its table suspect, on the primary and on replicas."""

import asyncio
import uuid
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.checks import dependent_tables, unguarded_numbering
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.engines.suspect_file import SuspectFile
from tests.support import migrations
from tests.support.engine_cluster import get_result, wait_until
from tests.support.migrations import ADD, ALTER, SCHEMA

pytestmark = pytest.mark.mysql

SHARED_TABLE = (
    "CREATE TABLE app.{0} (amount INT) TABLESPACE innodb_system; INSERT INTO app.{0} VALUES (1), (2)"
)
NUMBERING = f"ALTER TABLE app.shared {ADD}"
DEPENDENT_TABLE = "CREATE TABLE t (id INT, id2 INT, share FLOAT AS (id / 3) STORED) TABLESPACE innodb_system"
CONVERSION = "ALTER TABLE t MODIFY share FLOAT"
NUMBERED_COLUMNS = "amount INT, number INT AUTO_INCREMENT PRIMARY KEY"
PARTITIONING = "PARTITION BY KEY () PARTITIONS 1"
EXCHANGE = "ALTER TABLE app.shared EXCHANGE PARTITION p0 WITH TABLE app.other"


@pytest.fixture(autouse=True)
def disable_periodic_checks(monkeypatch):
    """Each task runs once, and then only if it is woken up."""
    monkeypatch.setattr("ackctl.engines.mysql.checks.periodic.INTERVAL", 3600)


def disable_guard(monkeypatch):
    """Start servers as an agent before the guard did."""
    monkeypatch.setattr("ackctl.engines.mysql.configuration.files.create_guarded_uuid", uuid.uuid4)
    spawn = ServerProcess.spawn
    monkeypatch.setattr(
        ServerProcess,
        "spawn",
        lambda *arguments, **options: spawn(*arguments, **options | {"is_guarded": False}),
    )


async def wait_for_first_check(server):
    async def has_position():
        maintenance = server.engine._connection.maintenance
        return maintenance._numbering_check._position and maintenance.dependent_tables.baseline

    await wait_until(has_position)


async def start_cluster(cluster, replica_count=0):
    primary, *replicas = await cluster.start_members(replica_count, ack_count=None)
    for server in (primary, *replicas):
        await wait_for_first_check(server)
    for replica in replicas:
        await replica.attach_to(primary)
    await primary.execute_as_root(SHARED_TABLE.format("shared"))
    return primary, *replicas


async def read_final_suspects(server):
    """Return the tables that a new agent would report."""
    await server.engine.set_read_only(is_read_only=True)
    await server.wait_for_status(lambda status: not status.has_unexamined_log)
    suspects = SuspectFile(server.context.runtime_directory).suspects
    assert suspects == server.engine.suspect_file.suspects
    assert all(suspect.blocks_promotion for suspect in suspects)
    return [suspect.table for suspect in suspects]


async def list_new_suspects(server, statements):
    """Return the tables that become suspect if no check runs between `statements`."""
    server.engine.suspect_file.suspects = ()
    await server.execute_as_root(statements)
    await server.engine.set_read_only(is_read_only=True)
    await server.wait_for_status(lambda status: not status.has_unexamined_log)
    await server.engine.set_read_only(is_read_only=False)
    return [suspect.table for suspect in server.engine.suspect_file.suspects]


async def test_each_numbering_without_a_guard_is_suspected(series_cluster, monkeypatch):
    disable_guard(monkeypatch)
    (primary,) = await start_cluster(series_cluster)
    missed = [
        migration[-200:]
        for migration in migrations.NUMBERING_MIGRATIONS
        if not await list_new_suspects(primary, f"{SCHEMA}; {migration}")
    ]
    assert missed == []
    cases = {
        f"{ALTER} {ADD}": ["test.keyless"],
        f"{ALTER} {ADD}; DROP TABLE keyless": [None],
        f"{ALTER} {ADD}; RENAME TABLE keyless TO other, t TO keyless": [None],
        f"{ALTER} ADD note INT, ADD KEY (note); {ALTER} MODIFY note BIGINT; RENAME TABLE keyless TO u": [],
    }
    assert {case: await list_new_suspects(primary, f"{SCHEMA}; {case}") for case in cases} == cases


async def test_only_tables_in_a_shared_tablespace_are_suspected_under_the_guard(series_cluster):
    (primary,) = await start_cluster(series_cluster)
    set_up = (
        f"DROP DATABASE app; CREATE DATABASE app; USE app; {SHARED_TABLE.format('shared')}; "
        f"{SHARED_TABLE.format('spare')}; CREATE TABLE `own-é` (id INT PRIMARY KEY)"
    )
    cases = {
        NUMBERING: ["app.shared"],
        f"LOCK TABLES shared WRITE; {NUMBERING}": ["app.shared"],
        f"{NUMBERING}; ALTER TABLE shared TABLESPACE innodb_file_per_table": ["app.shared"],
        f"{NUMBERING}; RENAME TABLE shared TO other, `own-é` TO shared": ["app.other", "app.spare"],
        f"{NUMBERING}, RENAME TO other": ["app.other", "app.spare"],
        f"{NUMBERING}; FLUSH LOCAL BINARY LOGS; DROP TABLE shared, spare": [],
        f"{NUMBERING}; ALTER TABLE shared TABLESPACE innodb_file_per_table; RENAME TABLE shared TO u": [None],
        "ALTER TABLE `own-é` ADD number SERIAL": [],
        "ALTER TABLE shared ADD note INT": [],
    }
    assert {case: await list_new_suspects(primary, f"{set_up}; {case}") for case in cases} == cases


async def test_logged_statements_show_a_conversion_between_two_scans(series_cluster):
    (primary,) = await start_cluster(series_cluster)
    check = primary.engine._connection.maintenance._numbering_check
    cases = {
        CONVERSION: ["app.t"],
        "ALTER TABLE t CHANGE share part FLOAT, RENAME TO `U.v`": ["app.U.v"],
        f"{CONVERSION}; RENAME TABLE t TO u, `app`.u TO app.v": ["app.v"],
        f"RENAME TABLE t TO u; CREATE TABLE t (share INT); {CONVERSION}": [],
        "ALTER TABLE t RENAME COLUMN id2 TO b, RENAME u; ALTER TABLE u MODIFY share FLOAT": ["app.u"],
        "CREATE TABLE u LIKE t; DROP TABLE t; ALTER TABLE u MODIFY share FLOAT": ["app.u"],
        f"CREATE TABLE IF NOT EXISTS t (id INT); {CONVERSION}": ["app.t"],
        f"{CONVERSION}; DROP TABLE t": [],
        "ALTER TABLE t MODIFY id2 BIGINT": [],
        "ALTER TABLE t DROP share": [],
        "CREATE TABLE u (a INT, b INT AS (a * 2) STORED); ALTER TABLE u MODIFY b INT": [],
        "CREATE TABLE u (a DATETIME, b INT AS (HOUR(a)) STORED) TABLESPACE innodb_system; "
        "ALTER TABLE u MODIFY a TIMESTAMP; ALTER TABLE u MODIFY b INT": ["app.u"],
        "CREATE TABLE u (a INT, b INT); ALTER TABLE u MODIFY a BIGINT; ALTER TABLE u MODIFY b BIGINT": [],
    }
    set_up = f"DROP DATABASE app; CREATE DATABASE app; USE app; {DEPENDENT_TABLE}"
    assert {case: await list_new_suspects(primary, f"{set_up}; {case}") for case in cases} == cases
    for case, expected_tables in cases.items():
        await primary.execute_as_root(set_up)
        await check.examine_log()
        assert await list_new_suspects(primary, f"USE app; {case}") == expected_tables, case


@pytest.mark.parametrize("is_logged", [True, False])
async def test_only_a_redefined_operand_can_make_an_independent_table_suspect(mysql_cluster, is_logged):
    """A false suspect blocks a failover until the comparison of the table."""
    (primary,) = await start_cluster(mysql_cluster)
    redefinitions = "ALTER TABLE {0} MODIFY note CHAR(9); ALTER TABLE {0} CHANGE COLUMN note memo CHAR(20)"
    cases = {
        "unrelated": redefinitions,
        "operand": "ALTER TABLE {0} MODIFY COLUMN `A` TIMESTAMP; ALTER TABLE {0} MODIFY b INT",
        "indirect": "ALTER TABLE {0} MODIFY v DATETIME AS (t + INTERVAL 0 DAY); ALTER TABLE {0} MODIFY b INT",
    }
    for name in cases:
        await primary.execute_as_root(
            f"SET sql_log_bin = {int(is_logged)}; CREATE TABLE app.{name} (a DATETIME, t TIMESTAMP, "
            "note CHAR(1), v DATETIME AS (a), b INT AS (HOUR(v)) STORED) TABLESPACE innodb_system"
        )
    if not is_logged:
        await primary.engine.disconnect()
        await primary.engine.connect()
        await wait_for_first_check(primary)
    check = primary.engine._connection.maintenance._numbering_check

    async def has_examined_tables():
        await check.examine_log()
        return [name for name, table in check._position.tracked_tables.items() if not table.is_changed]

    await wait_until(has_examined_tables, lambda names: len(names) == len(cases))
    statements = "; ".join(case.format(f"app.{name}") for name, case in cases.items())
    assert sorted(await list_new_suspects(primary, statements)) == ["app.indirect", "app.operand"]


async def test_listed_table_is_suspected_after_a_rename_and_a_conversion(mysql_cluster):
    """The log of an adopted or cloned server lacks the table's creation."""
    (primary,) = await start_cluster(mysql_cluster)
    await primary.execute_as_root(f"SET sql_log_bin = OFF; USE app; {DEPENDENT_TABLE}")
    primary.engine.request_table_scan(1)
    await primary.wait_for_status(lambda status: status.nondeterministic_tables)
    await primary.execute_as_root("RENAME TABLE app.t TO app.u; ALTER TABLE app.u MODIFY share FLOAT")
    assert await read_final_suspects(primary) == ["app.u"]


async def test_replica_suspects_the_conversion_of_a_table_that_predates_its_log(series_cluster):
    primary, replica = await start_cluster(series_cluster, 1)
    await replica.wait_until_applied(primary)
    await replica.engine.disconnect()
    for server in (primary, replica):
        await server.execute_as_root(
            "SET sql_log_bin = OFF, @was_read_only = @@super_read_only, GLOBAL super_read_only = OFF; "
            f"USE app; {DEPENDENT_TABLE}; CREATE TABLE plain (id INT); "
            "SET GLOBAL super_read_only = @was_read_only"
        )
    (replica.context.runtime_directory / unguarded_numbering.FILE_NAME).unlink()
    await replica.engine.connect()
    await wait_for_first_check(replica)
    await primary.execute_as_root(f"USE app; {CONVERSION}; ALTER TABLE plain MODIFY id BIGINT")
    await replica.wait_until_applied(primary)
    await replica.detach()
    assert await read_final_suspects(replica) == ["app.t"]


async def test_each_redefined_column_is_suspected_until_a_scan_has_ended(mysql_cluster):
    (primary,) = await start_cluster(mysql_cluster)
    maintenance = primary.engine._connection.maintenance
    maintenance.dependent_tables.baseline = None
    maintenance._numbering_check._position = replace(
        maintenance._numbering_check._position, has_baseline=False
    )
    await primary.execute_as_root(f"SET sql_log_bin = OFF; USE app; {DEPENDENT_TABLE}")
    assert await list_new_suspects(primary, f"USE app; {CONVERSION}") == ["app.t"]


async def test_unreadable_log_suspects_all_tables_once_a_dependent_one_has_changed(
    mysql_cluster, monkeypatch
):
    (primary,) = await start_cluster(mysql_cluster)
    monkeypatch.setattr(
        unguarded_numbering, "open_log", Mock(side_effect=EngineError("the key is unavailable"))
    )
    relocation = "DROP TABLE shared; ALTER TABLE t TABLESPACE innodb_file_per_table"
    assert await list_new_suspects(primary, f"USE app; {DEPENDENT_TABLE}; {relocation}") == []
    assert await list_new_suspects(primary, "ALTER TABLE app.items FORCE") == []
    assert await list_new_suspects(primary, f"USE app; {CONVERSION}, RENAME TO u") == [None]


async def test_scan_that_hangs_reports_a_failure(mysql_cluster, monkeypatch):
    (primary,) = await start_cluster(mysql_cluster)
    # The first scan has the default timeout, so it must end before the patch.
    primary.engine.request_table_scan(1)
    await primary.wait_for_status(lambda status: status.table_scan_number == 1)
    with monkeypatch.context() as patch:
        patch.setattr(dependent_tables, "FAILURE_TIMEOUT", 0.1)
        patch.setattr(dependent_tables, "SCAN_TIMEOUT", 0.2)
        patch.setattr(
            dependent_tables, "list_dependent_tables", lambda session: session.execute("DO SLEEP(3600)")
        )
        primary.engine.request_table_scan(2)
        status = await primary.wait_for_status(lambda status: status.table_scan_error)
    assert "TimeoutError" in status.table_scan_error
    primary.engine.request_table_scan(3)
    await primary.wait_for_status(lambda status: status.table_scan_number == 3)


async def test_fenced_replica_suspects_a_conversion_that_its_lost_primary_has_not_reported(series_cluster):
    primary, replica = await start_cluster(series_cluster, 1)
    await primary.execute_as_root(f"USE app; {DEPENDENT_TABLE}")
    await replica.wait_until_applied(primary)
    await replica.engine._connection.maintenance._numbering_check.examine_log()
    await replica.engine.connect()
    await primary.execute_as_root(f"USE app; {CONVERSION}")
    await replica.wait_until_applied(primary)
    await primary.engine.stop()
    await replica.detach()
    assert await read_final_suspects(replica) == ["app.t"]


async def test_requested_scan_starts_once_the_server_is_writable_and_reports_its_failure(
    mysql_cluster, monkeypatch
):
    (primary,) = await start_cluster(mysql_cluster)
    scan = primary.engine._connection.maintenance.dependent_tables
    await primary.engine.set_read_only(is_read_only=True)
    primary.engine.request_table_scan(1)
    await primary.wait_for_status(lambda _: scan.is_deferred)
    await primary.engine.set_read_only(is_read_only=False)
    await primary.wait_for_status(lambda status: status.table_scan_number == 1)
    with monkeypatch.context() as patch:
        patch.setattr("ackctl.engines.mysql.checks.dependent_tables.FAILURE_TIMEOUT", 0)
        patch.setattr("ackctl.engines.mysql.checks.dependent_tables.list_dependent_tables", None)
        primary.engine.request_table_scan(2)
        status = await primary.wait_for_status(lambda status: status.table_scan_error)
        assert "TypeError" in status.table_scan_error and status.table_scan_number == 1
    primary.engine.request_table_scan(3)
    status = await primary.wait_for_status(lambda status: status.table_scan_number == 3)
    assert status.table_scan_error is None


async def test_move_of_a_table_that_awaits_its_comparison_suspects_all_tables(mysql_cluster):
    """The comparison would otherwise find the table that has taken its name equal."""
    (server,) = await start_cluster(mysql_cluster)
    suspect_file, check = server.engine.suspect_file, server.engine._connection.maintenance._numbering_check

    async def list_suspects(statements, *, is_pending):
        await server.execute_as_root(f"USE app; {statements}")
        suspect_file.awaits_comparison = lambda _: is_pending
        await check.examine_log()
        return [suspect.table for suspect in suspect_file.suspects]

    swap = "RENAME TABLE shared TO other, items TO shared, other TO items"
    unrelated = "RENAME TABLE items TO other; ALTER TABLE other RENAME items; ALTER TABLE shared FORCE"
    for statements in (swap, "ALTER TABLE shared RENAME other; CREATE TABLE shared (id INT)"):
        suspect_file.suspects = ()
        numbering = f"DROP TABLE shared; {SHARED_TABLE.format('shared')}; {NUMBERING}"
        assert await list_suspects(numbering, is_pending=True) == ["app.shared"]
        assert await list_suspects(unrelated, is_pending=True) == ["app.shared"]
        # The comparison has ended between the statement and the scan.
        assert await list_suspects(statements, is_pending=False) == [None]
    suspect_file.suspects = ()
    assert await list_suspects(f"DROP TABLE other; {numbering}", is_pending=True) == ["app.shared"]
    await list_suspects("DO 0", is_pending=False)
    assert await list_suspects(swap, is_pending=False) == ["app.shared"]


async def test_exchange_of_a_partition_after_a_numbering_without_a_guard_suspects_all_tables(
    series_cluster, monkeypatch
):
    disable_guard(monkeypatch)
    (primary,) = await start_cluster(series_cluster)
    set_up = f"DROP DATABASE app; CREATE DATABASE app; USE app; CREATE TABLE other ({NUMBERED_COLUMNS})"
    rows = "INSERT INTO shared (amount) VALUES (1), (2)"
    cases = {
        f"CREATE TABLE shared (amount INT); {rows}; {NUMBERING}; ALTER TABLE other {PARTITIONING}; "
        "ALTER TABLE `app`.`other` EXCHANGE PARTITION p0 WITH TABLE `shared` WITHOUT VALIDATION": [None],
        f"CREATE TABLE shared (amount INT); {rows}; {NUMBERING} {PARTITIONING}; {EXCHANGE}": [None],
        f"CREATE TABLE shared ({NUMBERED_COLUMNS}) {PARTITIONING}; {rows}; {EXCHANGE}": [],
    }
    assert {case: await list_new_suspects(primary, f"{set_up}; {case}") for case in cases} == cases


@pytest.mark.parametrize("is_already_suspect", [False, True])
async def test_exchange_of_a_partition_after_a_numbering_in_a_shared_tablespace_suspects_all_tables(
    series_cluster, is_already_suspect
):
    """Only a table that has left its shared tablespace can take part in an exchange."""
    (server,) = await start_cluster(series_cluster)
    suspect_file = server.engine.suspect_file
    suspect_file.awaits_comparison = lambda _: True
    await server.execute_as_root(
        f"{NUMBERING}; ALTER TABLE app.shared TABLESPACE innodb_file_per_table {PARTITIONING}; "
        f"CREATE TABLE app.other ({NUMBERED_COLUMNS})"
    )
    if is_already_suspect:
        await server.engine._connection.maintenance._numbering_check.examine_log()
        assert suspect_file.list_pending_tables() == {"app.shared"}
    await server.execute_as_root(EXCHANGE)
    assert await read_final_suspects(server) == [None]


@pytest.mark.parametrize("interruption", ["reconnection", "crash"])
async def test_numbering_is_suspected_after_an_interruption(mysql_cluster, interruption):
    (primary,) = await start_cluster(mysql_cluster)
    await primary.execute_as_root(f"{NUMBERING}; FLUSH LOCAL BINARY LOGS")
    await (primary.restart_process() if interruption == "crash" else primary.engine.connect())
    await primary.wait_for_status(lambda _: primary.engine.suspect_file.suspects)
    assert await read_final_suspects(primary) == ["app.shared"]


async def test_fenced_replica_suspects_a_numbering_that_its_lost_primary_has_not_reported(series_cluster):
    primary, replica = await start_cluster(series_cluster, 1)
    await primary.execute_as_root(NUMBERING)
    await replica.wait_until_applied(primary)
    await primary.engine.stop()
    await replica.detach()
    assert await read_final_suspects(replica) == ["app.shared"]


async def test_guarded_replica_suspects_a_numbering_from_an_unguarded_primary(mysql_cluster, monkeypatch):
    """That is the state during the rolling restart after an upgrade or an adoption."""
    with monkeypatch.context() as patch:
        disable_guard(patch)
        (primary,) = await start_cluster(mysql_cluster)
    (replica,) = await mysql_cluster.start_copies(1)
    await wait_for_first_check(replica)
    await replica.attach_to(primary)
    await primary.execute_as_root(f"{SCHEMA}; {ALTER} {ADD}")
    await replica.wait_until_applied(primary)
    await primary.engine.stop()
    await replica.detach()
    assert await read_final_suspects(replica) == ["test.keyless"]


async def test_running_alter_table_delays_no_fence_and_is_examined_at_its_end(series_cluster):
    primary, replica = await start_cluster(series_cluster, 1)
    await replica.wait_until_applied(primary)
    async with replica.open_root_session() as reader:
        await reader.execute("BEGIN; SELECT * FROM app.shared")
        await primary.execute_as_root(f"/* {'a' * 70000} */ {NUMBERING}")
        await wait_until(lambda: reader.list_threads("state = 'Waiting for table metadata lock'"))
        await replica.detach()
        assert await read_final_suspects(replica) == []
    await replica.wait_until_applied(primary)
    assert await read_final_suspects(replica) == ["app.shared"]


async def test_alter_table_whose_comment_hides_its_keywords_is_awaited(series_cluster):
    (primary,) = await start_cluster(series_cluster)
    check = primary.engine._connection.maintenance._numbering_check
    for index, comment in enumerate(["/* 😀\0 */", f"/* {'a' * 70000} */"]):
        async with primary.open_root_session() as reader:
            await reader.execute(
                f"SET sql_log_bin = ON; {SHARED_TABLE.format(f't{index}')}; BEGIN; TABLE app.t{index}"
            )
            alteration = primary.start_task(
                primary.execute_as_root(f"{comment} ALTER TABLE app.t{index} {ADD}")
            )
            await wait_until(lambda: reader.list_threads("state = 'Waiting for table metadata lock'"))
            await check.examine_log()
        await get_result(alteration)
    assert await read_final_suspects(primary) == ["app.t0", "app.t1"]


async def test_unreadable_or_purged_log_suspects_each_shared_table(mysql_cluster, monkeypatch):
    def fail_opening(*_):
        raise EngineError("the key of the log is unavailable")

    (primary,) = await start_cluster(mysql_cluster)
    purge = "FLUSH LOCAL BINARY LOGS; PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY"
    assert await list_new_suspects(primary, f"{NUMBERING}; {purge}") == ["app.shared"]
    monkeypatch.setattr(unguarded_numbering, "open_log", fail_opening)
    assert await list_new_suspects(primary, "ALTER TABLE app.shared FORCE") == ["app.shared"]


async def test_slow_scan_of_the_dictionary_delays_no_suspect(mysql_cluster, monkeypatch):
    is_scanning = asyncio.Event()

    async def scan_forever(_):
        is_scanning.set()
        await asyncio.Event().wait()

    monkeypatch.setattr("ackctl.engines.mysql.checks.periodic.INTERVAL", 0.1)
    monkeypatch.setattr("ackctl.engines.mysql.checks.dependent_tables.list_dependent_tables", scan_forever)
    (primary,) = await start_cluster(mysql_cluster)
    primary.engine.request_table_scan(1)
    await get_result(is_scanning.wait())
    await primary.execute_as_root(NUMBERING)
    await primary.wait_for_status(lambda _: primary.engine.suspect_file.suspects)
