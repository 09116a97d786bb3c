"""A clone with a damaged page never becomes a copy."""

import asyncio

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.protocol.configuration import Bootstrap
from tests.support.agent_harness import PRIMARY, REPLICA, AgentHarness
from tests.support.engine_cluster import UNLIMITED_RATE, EngineCluster, get_result
from tests.support.pages import find_damaged_page, overwrite_bytes, run_clone_check

pytestmark = pytest.mark.mysql

LEAF_PAGE_NUMBER = 7


@pytest.mark.parametrize("page_size", [4096, 16384])
async def test_check_accepts_each_format_and_finds_its_damage(tmp_path, mysqld_path, page_size):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"innodb_page_size": str(page_size)}, encryption=True)
    tables = {
        "plain": ("ENCRYPTION = 'N'", page_size),
        "encrypted": ("", page_size),
        "compressed": ("ENCRYPTION = 'N' KEY_BLOCK_SIZE = 2", 2048),
        "compressed_encrypted": ("KEY_BLOCK_SIZE = 2", 2048),
    }
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        (donor,), recipient = await asyncio.gather(
            cluster.start_copies(1, settings=settings), cluster.start_recipient(settings=settings)
        )
        await donor.promote(ack_count=None)
        for name, (options, _) in tables.items():
            await donor.execute_as_root(
                f"CREATE TABLE app.{name} (id INT AUTO_INCREMENT PRIMARY KEY, value BLOB) {options}; "
                f"INSERT INTO app.{name} (value) VALUES {','.join(['(RANDOM_BYTES(200))'] * 2000)}; "
                f"FLUSH TABLES app.{name} FOR EXPORT"
            )
        await donor.execute_as_root(
            "CREATE TABLE app.others (shape POINT NOT NULL SRID 0, body TEXT, "
            "SPATIAL (shape), FULLTEXT (body)); "
            "INSERT INTO app.others VALUES (POINT(1, 2), REPEAT('word ', 10000))"
        )
        await donor.shut_down_process()
        await donor.start_process()
        await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
        await get_result(recipient.engine.wait_for_exit())

        assert await run_clone_check(recipient) == (0, "")
        for name, (_, size) in tables.items():
            path, start = recipient.context.data_directory / f"app/{name}.ibd", LEAF_PAGE_NUMBER * size
            for offset, content in ((start + 512, b"damage"), (start, bytes(512)), (start, bytes(size))):
                intact_content = overwrite_bytes(path, offset, content)
                assert await run_clone_check(recipient) == (
                    1,
                    f"page {LEAF_PAGE_NUMBER} of app/{name}.ibd is damaged",
                )
                overwrite_bytes(path, offset, intact_content)


async def test_damaged_page_fails_the_attempt_and_a_retry_replaces_it(tmp_path, mysqld_path, monkeypatch):
    monkeypatch.setattr("tests.support.agent_harness.WAIT_TIMEOUT", 240.0)
    agent = AgentHarness(tmp_path, mysqld_path=str(mysqld_path))
    agent.engine_settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS)
    await agent.start_agent()
    try:
        await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
        path, offset = agent.get_directory(PRIMARY) / "data/sys/sys_config.ibd", 4 * 16384 + 512
        intact_content = overwrite_bytes(path, offset, b"damage")
        await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order())
        observation = await agent.wait_until(
            REPLICA, lambda seen: seen.incarnation or (seen.clone and seen.clone.error)
        )
        assert "page 4 of sys/sys_config.ibd is damaged" in str(observation.error)
        assert observation.clone.copied_bytes == 0

        overwrite_bytes(path, offset, intact_content)
        await agent.confirm_configuration(REPLICA, provisioning=agent.create_clone_order(attempt=2))
    finally:
        await agent.close()


@pytest.fixture
async def stopped_server(tmp_path, mysqld_path):
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        (server,) = await cluster.start_members(0, ack_count=None)
        await server.execute_as_root(
            "CREATE TABLE app.documents (id INT PRIMARY KEY, body LONGBLOB); "
            "INSERT INTO app.documents VALUES (1, REPEAT('x', 200000))"
        )
        await server.shut_down_process()
        yield server.context


async def test_empty_page_of_a_large_value_is_damaged_unless_recovery_can_fill_it(stopped_server):
    paths = stopped_server.data_directory / "app/documents.ibd", stopped_server.keyring_path
    assert find_damaged_page(*paths, checkpoint_lsn=2**63) is None
    overwrite_bytes(paths[0], LEAF_PAGE_NUMBER * 16384, bytes(16384))
    assert find_damaged_page(*paths, checkpoint_lsn=2**63) == LEAF_PAGE_NUMBER
    assert find_damaged_page(*paths, checkpoint_lsn=1) is None


async def test_former_doublewrite_area_is_not_examined(stopped_server):
    path = stopped_server.data_directory / "ibdata1"
    # MySQL before 8.0.20 padded a compressed page with zeros there.
    overwrite_bytes(path, 141 * 16384, b"\x01" * 8192)
    assert find_damaged_page(path, stopped_server.keyring_path, checkpoint_lsn=2**63) is None
