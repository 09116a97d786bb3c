"""MySQL 9 starts on the files of a crashed 8.4 server."""

import asyncio
from dataclasses import replace

import pytest

from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.server.upgrade import PROGRAM_RECORD_NAME
from ackctl.lab.tools import install_package
from tests.support.engine_cluster import EngineCluster, get_result, wait_until
from tests.support.known_issues import mark_mysql_limit

pytestmark = pytest.mark.mysql


async def test_new_release_starts_although_the_applier_had_a_prepared_transaction(
    tmp_path, template_directory
):
    old_program, new_program = (install_package(name) / "bin" / "mysqld" for name in ("mysql-8.4", "mysql-9"))
    async with EngineCluster(tmp_path, old_program, template_directory / "mysql-8.4") as cluster:
        primary, replica = await cluster.start_members(1, ack_count=None)
        await replica.attach_to(primary, acking=False)
        # The applier's commit then stays prepared, while it waits for an ack.
        await replica.execute_as_root("SET GLOBAL rpl_semi_sync_source_enabled = ON")
        assert await primary.write_row("key", "prepared")
        query = "SELECT COUNT(*) FROM information_schema.processlist WHERE INSTR(state, 'semi-sync ACK')"
        await wait_until(lambda: replica.execute_as_root(query))
        await replica.engine.stop()

        replica.engine = replica.engine_class(replace(replica.context, mysqld_path=str(new_program)))
        await replica.engine.start()
        await get_result(replica.engine.wait_for_exit())
        await replica.start_process()

        assert (await replica.engine.read_status()).engine_version.startswith("9.")
        assert await replica.execute_as_root("SELECT value FROM app.items") == "prepared"


class UnreadableDictionaryError(Exception):
    pass


async def start_recovered_member(member):
    try:
        await member.start_process()
    except EngineError as error:
        error_log = (member.context.runtime_directory / "error.log").read_text()
        if "Data Dictionary initialization failed" in error_log:
            raise UnreadableDictionaryError from error
        raise


UNREADABLE_DICTIONARY = mark_mysql_limit(
    "MySQL sometimes cannot recover a crash in the last transaction of its dictionary upgrade",
    raises=UnreadableDictionaryError,
    is_deterministic=False,
)


@pytest.mark.parametrize(
    ("file_name", "crash_text"),
    [
        pytest.param("run/error.log", "Running queries to upgrade MySQL server", id="system_tables"),
        pytest.param(
            "data/mysql_upgrade_history", '"version":"9.', id="dictionary", marks=UNREADABLE_DICTIONARY
        ),
    ],
)
async def test_interrupted_upgrade_is_recovered_before_it_is_repeated(
    tmp_path, template_directory, file_name, crash_text
):
    old_program, new_program = (install_package(name) / "bin" / "mysqld" for name in ("mysql-8.4", "mysql-9"))
    async with EngineCluster(tmp_path, old_program, template_directory / "mysql-8.4") as cluster:
        (member,) = await cluster.start_members(0, ack_count=None)
        assert await member.write_row("key", "kept")
        await member.shut_down_process()
        await member.engine.stop()
        member.engine = engine = member.engine_class(replace(member.context, mysqld_path=str(new_program)))
        watched_path = member.context.data_directory.parent / file_name

        await engine.start()
        async with asyncio.timeout(120):
            while crash_text not in watched_path.read_text():
                await asyncio.sleep(0.005)
        await engine.stop()

        # Only a recovery run exits by itself.
        await engine.start()
        await get_result(engine.wait_for_exit())
        await start_recovered_member(member)
        assert await member.execute_as_root("SELECT value FROM app.items") == "kept"

        # The upgrade is complete, so a later crash needs no recovery run.
        await engine.stop()
        await member.start_process()
        assert (await engine.read_status()).engine_version.startswith("9.")


@pytest.fixture
async def old_member(tmp_path, template_directory):
    old_program = install_package("mysql-8.4") / "bin" / "mysqld"
    async with EngineCluster(tmp_path, old_program, template_directory / "mysql-8.4") as cluster:
        (member,) = await cluster.start_members(0, ack_count=None)
        yield member


def install_new_release(member, **options):
    settings = MysqlSettings({**member.context.settings.options, **options})
    program = install_package("mysql-9") / "bin" / "mysqld"
    member.engine = member.engine_class(replace(member.context, mysqld_path=str(program), settings=settings))


async def recover_and_upgrade(member):
    await member.engine.start()
    await get_result(member.engine.wait_for_exit())
    await member.start_process()
    assert (await member.engine.read_status()).engine_version.startswith("9.")


async def crash_with_prepared_ddl(member):
    await member.engine.set_ack_count(1)
    member.start_task(member.execute_as_root("CREATE TABLE app.created (id INT PRIMARY KEY)"))
    await member.wait_for_status(lambda status: status.has_waiting_commits)
    await member.engine.stop()


async def test_prepared_ddl_is_recovered_by_the_release_that_crashed(old_member):
    await crash_with_prepared_ddl(old_member)
    install_new_release(old_member)

    await recover_and_upgrade(old_member)

    assert await old_member.execute_as_root("SELECT COUNT(*) FROM app.created") == 0


async def test_crashed_files_are_kept_until_their_release_is_available(old_member):
    await crash_with_prepared_ddl(old_member)
    install_new_release(old_member)
    # A package manager replaces the program at its path.
    record_path = old_member.context.runtime_directory / PROGRAM_RECORD_NAME
    record_path.write_text(old_member.engine.context.mysqld_path)

    for _ in range(2):
        with pytest.raises(EngineError, match=rf"install MySQL 8\.4 .*{PROGRAM_RECORD_NAME}"):
            await old_member.engine.start()

    record_path.write_text(f"{old_member.context.mysqld_path}\n")
    await recover_and_upgrade(old_member)
    assert await old_member.execute_as_root("SELECT COUNT(*) FROM app.created") == 0


async def test_recovery_leaves_no_open_transaction_for_the_upgrade(old_member):
    """A fast shutdown waits only for the transaction whose rollback has begun."""
    async with old_member.open_root_session() as first, old_member.open_root_session() as second:
        for name, session in (("first", first), ("second", second)):
            await session.execute(
                "SET cte_max_recursion_depth = 200000; BEGIN;"
                "INSERT INTO app.items WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL "
                f"SELECT n + 1 FROM numbers WHERE n < 200000) SELECT CONCAT('{name}', n), '' FROM numbers"
            )
        assert await old_member.write_row("key", "kept")
        await old_member.engine.stop()
    install_new_release(old_member)

    await recover_and_upgrade(old_member)

    assert await old_member.execute_as_root("SELECT GROUP_CONCAT(value) FROM app.items") == "kept"
    assert "must be rolled back" not in (old_member.context.runtime_directory / "error.log").read_text()


async def test_rejected_option_after_a_clean_shutdown_needs_no_old_release(old_member):
    await old_member.shut_down_process()
    await old_member.engine.stop()
    (old_member.context.runtime_directory / PROGRAM_RECORD_NAME).unlink()
    install_new_release(old_member, sql_mode="UNKNOWN")
    with pytest.raises(EngineError, match="is not running"):
        await old_member.start_process()

    install_new_release(old_member)
    await recover_and_upgrade(old_member)
