"""After a crash, one volume of several returns to a snapshot that is newer than the last stamp."""

import asyncio
import contextlib
import itertools
import shutil
import signal
from dataclasses import replace

import psutil
import pytest

from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.log_volumes import find_volume_error, load_layout
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME
from ackctl.engines.mysql.server import log_search
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.lab.tools import install_package
from tests.support.engine_cluster import SMALL_FOOTPRINT_OPTIONS, EngineCluster, get_result, wait_until

pytestmark = pytest.mark.mysql

STATEMENTS_WITHOUT_ROWS = """
    ANALYZE TABLE app.t; FLUSH PRIVILEGES; FLUSH TABLES; DROP TABLE IF EXISTS app.absent;
    CREATE TABLE IF NOT EXISTS app.t (id INT); CREATE DATABASE IF NOT EXISTS app;
    DROP DATABASE IF EXISTS absent;
    DROP VIEW IF EXISTS app.absent; DROP PROCEDURE IF EXISTS app.absent;
    DROP TRIGGER IF EXISTS app.absent; DROP EVENT IF EXISTS app.absent; ALTER TABLE app.t DISABLE KEYS;
    ALTER TABLE app.t DISABLE KEYS, ALGORITHM = INPLACE;
    ALTER TABLE app.t; REPAIR TABLE app.t;
    XA START 'empty'; XA END 'empty'; XA PREPARE 'empty'; XA COMMIT 'empty';
    SET gtid_next = 'aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1'; BEGIN; COMMIT
"""
ACCOUNT_NO_OPS = """
    DROP USER IF EXISTS absent; CREATE USER IF NOT EXISTS app;
    USE app; GRANT USAGE ON *.* TO app; SET DEFAULT ROLE NONE TO app
"""
PREPARATION = "XA START '{0}'; INSERT INTO app.t VALUES (); XA END '{0}'; XA PREPARE '{0}'"


async def start_server(cluster, **options):
    server = cluster.create_instance(settings=MysqlSettings(SMALL_FOOTPRINT_OPTIONS | options))
    await server.engine.initialize(is_first_copy=True)
    await server.start_process()
    await server.promote(None)
    await server.execute_as_root("CREATE TABLE app.t (id SERIAL); INSERT INTO app.t VALUES ()")
    return server


async def take_snapshot(server, directory, snapshot):
    async def is_stopped():
        statuses = [psutil.Process(thread.id).status() for thread in server.engine.find_process().threads()]
        return set(statuses) == {psutil.STATUS_STOPPED}

    server.send_signal(signal.SIGSTOP)
    await wait_until(is_stopped)
    shutil.copytree(directory, snapshot)
    server.send_signal(signal.SIGCONT)


async def crash_and_restore(server, directory, snapshot):
    await server.engine.stop()
    shutil.rmtree(directory)
    snapshot.rename(directory)


@pytest.mark.parametrize(
    "statements",
    ["INSERT INTO app.t VALUES (); FLUSH LOCAL BINARY LOGS", "DROP TABLE app.t", PREPARATION.format("x")],
    ids=["insert", "ddl", "xa"],
)
async def test_data_that_lacks_one_logged_transaction_is_no_copy(series_cluster, tmp_path, statements):
    server = await start_server(series_cluster, log_bin="../logs/binlog")
    await take_snapshot(server, server.context.data_directory, tmp_path / "snapshot")
    await server.execute_as_root(f"{statements}; DO 0")
    await crash_and_restore(server, server.context.data_directory, tmp_path / "snapshot")
    assert find_volume_error(server.context) is None
    with pytest.raises(EngineError, match="InnoDB lacks logged transactions"):
        await server.start_process()
    assert "InnoDB lacks logged transactions" in find_volume_error(server.context)
    assert not server.engine.has_data_files()


async def test_server_with_an_older_log_claims_exactly_its_rows(mysql_cluster, tmp_path):
    server = await start_server(mysql_cluster, log_bin="../logs/binlog")
    (directory,) = load_layout(server.context.runtime_directory).directories
    earlier_set = (await server.engine.read_status()).applied_set
    await take_snapshot(server, directory, tmp_path / "snapshot")
    await server.execute_as_root("; ".join(["INSERT INTO app.t VALUES ()"] * 5))
    await crash_and_restore(server, directory, tmp_path / "snapshot")
    await server.start_process()
    status = await server.engine.read_status()
    later_set = status.applied_set - earlier_set
    assert await server.execute_as_root("SELECT COUNT(*) - 1 FROM app.t") == len(later_set) >= 4
    assert later_set <= status.purged_set


async def test_crash_without_a_rollback_keeps_the_copy_and_every_commit(series_cluster):
    server = await start_server(series_cluster, log_bin="../logs/binlog", binlog_transaction_compression="ON")
    committed_ids, branch_numbers = set(), itertools.count()

    async def write_rows(uses_xa):
        with contextlib.suppress(EngineError):
            async with server.open_root_session() as session:
                while True:
                    statements = "INSERT INTO app.t VALUES ()"
                    if uses_xa:
                        statements = (PREPARATION + "; XA COMMIT '{0}'").format(next(branch_numbers))
                    committed_ids.add(await session.read_value(f"{statements}; SELECT LAST_INSERT_ID()"))

    async def count_commits():
        return len(committed_ids)

    await server.execute_as_root(STATEMENTS_WITHOUT_ROWS)
    await server.restart_process()
    await server.promote(None)
    writers = [server.start_task(write_rows(uses_xa=index < 2)) for index in range(8)]
    await wait_until(count_commits, lambda count: count > 1000)
    await server.engine.stop()
    await asyncio.gather(*writers)
    await server.start_process()
    async with server.open_root_session() as session:
        assert committed_ids <= {row["id"] for row in await session.execute("TABLE app.t")}
    assert server.engine.has_data_files() and server.engine.suspect_file.suspects == ()


def require_undecided_copy(server):
    (suspect,) = server.engine.suspect_file.suspects
    assert suspect.table is None and suspect.blocks_promotion and suspect.doubts_reporter
    assert server.engine.has_data_files()


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_account_statement_without_a_stored_gtid_proves_nothing(
    series_cluster, tmp_path, is_rolled_back
):
    server = await start_server(series_cluster, log_bin="../logs/binlog")
    await server.execute_as_root("CREATE USER leaver")
    await server.restart_process()
    assert server.engine.suspect_file.suspects == ()
    await server.promote(None)
    await take_snapshot(server, server.context.data_directory, tmp_path / "snapshot")
    if is_rolled_back:
        await server.execute_as_root("DROP USER leaver")
        await crash_and_restore(server, server.context.data_directory, tmp_path / "snapshot")
    else:
        await server.execute_as_root(ACCOUNT_NO_OPS)
        await server.engine.stop()
    await server.start_process()
    assert await server.execute_as_root("SELECT COUNT(*) FROM mysql.user WHERE user = 'leaver'") == 1
    require_undecided_copy(server)


async def test_start_without_the_agent_is_unproved_only_after_a_crash(mysql_cluster):
    server = await start_server(mysql_cluster, log_bin="../logs/binlog")
    await server.shut_down_process()
    server.engine.record_external_start()
    assert server.engine.suspect_file.suspects == ()
    await server.start_process()
    await server.engine.stop()
    server.engine.record_external_start()
    require_undecided_copy(server)


async def test_power_loss_during_the_recovery_keeps_the_copy(series_cluster):
    server = await start_server(series_cluster, log_bin="../logs/binlog")
    await server.promote(1)
    await server.start_waiting_write("key", "prepared")
    await server.engine.stop()
    await server.engine.start()
    await get_result(server.engine.wait_for_exit())
    # The commit of the recovery is durable, and its report is not.
    (server.context.runtime_directory / ERROR_LOG_NAME).write_text("")
    server.engine = server.engine_class(server.context)
    await server.start_process()
    assert await server.execute_as_root("SELECT value FROM app.items") == "prepared"
    require_undecided_copy(server)


@pytest.mark.parametrize("cause", ["key_server", "tag"])
async def test_unreadable_transaction_keeps_the_copy(mysql_cluster, monkeypatch, cause):
    def fail_opening(*_):
        raise EngineError("the key of the log is unavailable")

    server = await start_server(mysql_cluster, log_bin="../logs/binlog")
    if cause == "key_server":
        monkeypatch.setattr(log_search, "open_log", fail_opening)
    gtid_next = "AUTOMATIC:tag" if cause == "tag" else "AUTOMATIC"
    await server.execute_as_root("SET gtid_next = %s; ANALYZE TABLE app.t", gtid_next)
    await server.restart_process()
    require_undecided_copy(server)


@pytest.mark.parametrize(
    ("options", "expected_run_count", "expected_tables"),
    [({"relay_log": "../logs/relay"}, 1, []), ({"innodb_log_group_home_dir": "../redo"}, 3, [None])],
    ids=["relay_log", "redo_log"],
)
async def test_only_a_crash_with_a_separate_redo_log_suspects_all_tables(
    mysql_cluster, monkeypatch, options, expected_run_count, expected_tables
):
    server, runs, spawn = await start_server(mysql_cluster, **options), [], ServerProcess.spawn

    def count_run(process, *arguments, **keywords):
        runs.append(arguments)
        return spawn(process, *arguments, **keywords)

    monkeypatch.setattr(ServerProcess, "spawn", count_run)
    await server.shut_down_process()
    await server.start_process()
    assert (len(runs), server.engine.suspect_file.suspects) == (1, ())
    await server.restart_process()
    assert len(runs) - 1 == expected_run_count
    assert [suspect.table for suspect in server.engine.suspect_file.suspects] == expected_tables
    assert all(item.blocks_promotion and item.doubts_reporter for item in server.engine.suspect_file.suspects)


async def test_check_precedes_the_upgrade_of_a_crashed_server(tmp_path, template_directory):
    old_program, new_program = (install_package(name) / "bin" / "mysqld" for name in ("mysql-8.4", "mysql-9"))
    async with EngineCluster(tmp_path, old_program, template_directory / "mysql-8.4") as cluster:
        server = await start_server(cluster, log_bin="../logs/binlog")
        await server.promote(1)
        await server.start_waiting_write("key", "prepared")
        await server.engine.stop()
        server.engine = server.engine_class(replace(server.context, mysqld_path=str(new_program)))
        # The third run completes the rollbacks, as after any crash before an upgrade.
        for is_check in (True, True, False):
            await server.engine.start()
            await get_result(server.engine.wait_for_exit())
            assert server.engine.has_finished_preparatory_run() == is_check
        await server.start_process()
        assert (await server.engine.read_status()).engine_version.startswith("9.")
        assert await server.execute_as_root("SELECT value FROM app.items") == "prepared"
