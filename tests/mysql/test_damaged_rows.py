"""Row verification finds the damaged pages that a clone copies, and its scan crashes a server only once."""

import asyncio

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.lab.tools import install_package
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.verification import VerificationState
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA
from tests.support.comparisons import compare_copies, verify_copy
from tests.support.engine_cluster import UNLIMITED_RATE, EngineCluster, get_result
from tests.support.mysql_agent import open_root_session, run_mysql_agent
from tests.support.pages import overwrite_bytes

pytestmark = pytest.mark.mysql

PAGE_SIZE = 16384
OPTIONS = SMALL_FOOTPRINT_OPTIONS | {"innodb_buffer_pool_load_at_startup": "OFF"}
LARGE_VALUES = "(1, 0, REPEAT('x', 200000)), (2, 0, REPEAT('y', 200000))"
SMALL_VALUES = ", ".join(f"({number}, {number}, REPEAT('x', 200))" for number in range(300))
DAMAGES = {
    "zeroed_value": (LARGE_VALUES, 9 * PAGE_SIZE, bytes(PAGE_SIZE), "zeroed_value"),
    "changed_value": (LARGE_VALUES, 9 * PAGE_SIZE + 9000, b"damage", "changed_value"),
    "changed_rows": (SMALL_VALUES, 8 * PAGE_SIZE + 9000, b"damage", "changed_rows"),
    "changed_index": (SMALL_VALUES, 5 * PAGE_SIZE + 9000, b"damage", "changed_index (the index v"),
}
"""The rows, the offset and the bytes of the damage, and the start of the report's error, by table name."""


def format_table(name):
    return (
        f"CREATE TABLE app.{name} (id INT PRIMARY KEY, v INT, body LONGBLOB, KEY (v)) STATS_AUTO_RECALC = 0; "
        f"INSERT INTO app.{name} VALUES {DAMAGES[name][0]}"
    )


def damage_table(data_directory, name):
    _, offset, content, _ = DAMAGES[name]
    overwrite_bytes(data_directory / f"app/{name}.ibd", offset, content)


@pytest.mark.parametrize("package", ["mysql-8.4", "mysql-9"])
async def test_damage_that_the_page_check_misses_fails_the_clone_and_spares_the_donor(tmp_path, package):
    settings = MysqlSettings(OPTIONS, encryption=True)
    mysqld_path = install_package(package) / "bin" / "mysqld"
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        (donor,), copy = await asyncio.gather(
            cluster.start_copies(1, settings=settings), cluster.start_recipient(settings=settings)
        )
        await donor.promote(ack_count=None)
        await donor.execute_as_root(
            f"{'; '.join(map(format_table, DAMAGES))}; SET GLOBAL innodb_fast_shutdown = 0"
        )
        await donor.shut_down_process()
        for name in DAMAGES:
            # The copy skips the page check, like one that is damaged later.
            damage_table(donor.context.data_directory, name)
        await donor.start_process()
        await donor.promote(ack_count=None)
        await copy.engine.start_clone(donor.address, UNLIMITED_RATE)
        await copy.finish_clone()
        await copy.attach_to(donor, acking=False)
        assert (await compare_copies(copy, donor, donor, "items")).state is VerificationState.EQUAL

        for name, (*_, error) in DAMAGES.items():
            report = await compare_copies(copy, donor, donor, name)
            assert report.state is VerificationState.UNREADABLE, report
            assert report.error.startswith(f"app.{error}")
            await copy.restart_process()
            await copy.attach_to(donor, acking=False)
        assert await donor.write_row("after")


async def test_a_crash_in_the_scan_is_reported_for_the_right_copy_and_not_repeated(tmp_path, mysqld_path):
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        agent.engine_settings = MysqlSettings(OPTIONS)
        await agent.create_cluster(REPLICA, SECOND_REPLICA)
        async with open_root_session(agent) as session:
            await session.execute(format_table("zeroed_value"))
        assert (await verify_copy(agent, REPLICA, PRIMARY)).state is VerificationState.EQUAL
        engine = agent.host.instances[REPLICA].engine
        await agent.stop_agent()
        engine.begin_shutdown()
        await get_result(engine.wait_for_exit())
        damage_table(engine.context.data_directory, "zeroed_value")
        (engine.context.data_directory / "ib_buffer_pool").unlink(missing_ok=True)
        await agent.start_agent()

        async def attach_next_incarnation():
            earlier_incarnation = agent.configurations[REPLICA].incarnation
            await agent.wait_until(
                REPLICA,
                lambda seen: seen.state is InstanceState.RUNNING and seen.incarnation != earlier_incarnation,
            )
            await agent.attach_replica(REPLICA)

        await attach_next_incarnation()
        report = await verify_copy(agent, REPLICA, SECOND_REPLICA)
        assert report.state is VerificationState.UNREADABLE
        assert report.error == "app.zeroed_value: the scan has crashed the server"
        await attach_next_incarnation()
        await agent.restart_agent()
        observation = await agent.wait_until(REPLICA, lambda seen: seen.verification)
        assert observation.verification == report
        assert observation.incarnation == agent.configurations[REPLICA].incarnation

        report = await verify_copy(agent, SECOND_REPLICA, REPLICA)
        assert report.state is VerificationState.REFERENCE_UNREADABLE
        assert report.error == f"app.zeroed_value: on {REPLICA} the scan has crashed the server"
