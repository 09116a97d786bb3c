"""MySQL 9 starts on the files of a crashed 8.4 replica."""

import asyncio
from dataclasses import replace

import pytest

from ackctl.lab.tools import install_package
from tests.support.engine_cluster import EngineCluster, get_result, wait_until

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


async def test_interrupted_upgrade_is_recovered_before_it_is_repeated(tmp_path, template_directory):
    old_program, new_program = (install_package(name) / "bin" / "mysqld" for name in ("mysql-8.4", "mysql-9"))
    async with EngineCluster(tmp_path, old_program, template_directory / "mysql-8.4") as cluster:
        (member,) = await cluster.start_members(0, ack_count=None)
        assert await member.write_row("key", "kept")
        member.engine.begin_shutdown()
        await get_result(member.engine.wait_for_exit())
        await member.engine.stop()
        member.engine = engine = member.engine_class(replace(member.context, mysqld_path=str(new_program)))
        history_path = member.context.data_directory / "mysql_upgrade_history"

        await engine.start()
        async with asyncio.timeout(120):
            while '"version":"9.' not in history_path.read_text():
                await asyncio.sleep(0.005)
        await engine.stop()

        # Only a recovery run exits by itself.
        await engine.start()
        await get_result(engine.wait_for_exit())
        await member.start_process()
        assert await member.execute_as_root("SELECT value FROM app.items") == "kept"

        # The upgrade is complete, so a later crash needs no recovery run.
        await engine.stop()
        await member.start_process()
        assert (await engine.read_status()).engine_version.startswith("9.")
