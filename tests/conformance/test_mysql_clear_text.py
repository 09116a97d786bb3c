"""Files that MySQL itself writes in an encrypted cluster."""

from dataclasses import replace
from pathlib import Path

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.checks import temporary_space
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME
from ackctl.engines.mysql.engine import MysqlEngine
from tests.support.encryption import find_files_with_text
from tests.support.engine_cluster import EngineCluster, wait_until

pytestmark = pytest.mark.mysql

CARD_NUMBER = "4111111111111111"


@pytest.fixture
async def encrypted_cluster(tmp_path, mysqld_path):
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        yield cluster


def create_settings(**options):
    return MysqlSettings(SMALL_FOOTPRINT_OPTIONS | options, encryption=True)


@pytest.mark.parametrize("worker_count", ["0", "4"])
async def test_error_log_omits_a_row_that_failed_to_replicate(mysql_cluster, worker_count):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    settings = create_settings(replica_parallel_workers=worker_count)
    (replica,) = await mysql_cluster.start_copies(1, settings=settings)
    statement = f"INSERT INTO app.items VALUES ('{CARD_NUMBER}', 'value')"
    await replica.execute_as_root(
        f"SET sql_log_bin = OFF, GLOBAL super_read_only = OFF; {statement}; SET GLOBAL super_read_only = ON"
    )
    await replica.attach_to(primary, acking=False)
    await primary.execute_as_root(statement)
    status = await replica.wait_for_status(
        lambda status: status.replication_error and not status.is_applier_running
    )
    assert "1062" in status.replication_error
    await replica.shut_down_process()
    text = (replica.context.runtime_directory / ERROR_LOG_NAME).read_text()
    assert CARD_NUMBER not in text
    assert "[ERROR] [MY-010584]" in text and "Shutdown complete" in text


async def test_error_log_omits_the_row_of_a_failed_event(encrypted_cluster):
    (primary,) = await encrypted_cluster.start_copies(1, settings=create_settings(event_scheduler="ON"))
    await primary.promote(ack_count=None)
    statement = f"INSERT INTO app.items VALUES ('{CARD_NUMBER}', 'value')"
    await primary.execute_as_root(
        f"{statement}; CREATE EVENT app.duplicate ON SCHEDULE EVERY 1 SECOND DO {statement}"
    )
    path = primary.context.runtime_directory / ERROR_LOG_NAME
    await primary.wait_for_status(lambda _: "execution failed" in path.read_text())
    assert not [line for line in path.read_text().splitlines() if CARD_NUMBER in line]


async def list_temporary_warnings(server):
    warnings = (await server.engine.read_status()).warnings
    return [warning.message for warning in warnings if warning.kind == "temporary_tablespaces"]


async def find_temporary_rows(server):
    """Return the names of the files with the card number, beside the data and on the tmpfs."""
    await server.promote(ack_count=None)
    async with server.open_app_session() as session:
        # The row exceeds the buffer pool, so some of its pages are in the file when the statement ends.
        await session.execute("CREATE TEMPORARY TABLE cards SELECT REPEAT(%s, 1500000) AS value", CARD_NUMBER)
        directories = (server.context.data_directory.parent, server.context.temporary_root)
        return [
            find_files_with_text(directory, CARD_NUMBER) if directory else [] for directory in directories
        ]


async def test_temporary_tablespaces_move_to_memory_once_the_host_has_a_volume(
    encrypted_cluster, memory_directory
):
    settings = create_settings(
        innodb_buffer_pool_size="16M", innodb_temp_data_file_path="ibtmp1:13M:autoextend:max:1G"
    )
    (server,) = await encrypted_cluster.start_copies(1, settings=settings, temporary_root=None)
    on_disk, _ = await find_temporary_rows(server)
    (warning,) = await list_temporary_warnings(server)
    assert on_disk and "temporary_directory" in warning

    await server.engine.stop()
    server.context = replace(server.context, temporary_root=memory_directory)
    server.engine = MysqlEngine(server.context)
    await server.start_process()
    on_disk, in_memory = await find_temporary_rows(server)
    assert in_memory and not on_disk
    assert await list_temporary_warnings(server) == []
    assert (await server.engine.read_status()).settings.pending_options == ()
    assert (await server.execute_as_root("SELECT @@innodb_temp_data_file_path")).endswith(
        "13M:autoextend:max:1G"
    )

    await server.engine.stop()
    assert list(memory_directory.iterdir()) == []


@pytest.mark.parametrize("is_connected", [True, False])
async def test_session_that_fills_the_temporary_volume_is_ended(
    encrypted_cluster, memory_directory, monkeypatch, is_connected
):
    settings = create_settings()
    (server,) = await encrypted_cluster.start_copies(1, settings=settings, temporary_root=memory_directory)
    await server.promote(ack_count=None)
    async with server.open_app_session() as large, server.open_app_session() as small:
        await small.execute("CREATE TEMPORARY TABLE cards SELECT 1")
        await large.execute("CREATE TEMPORARY TABLE cards SELECT REPEAT('x', 8000000) AS value")
        large_id = await large.read_value("SELECT CONNECTION_ID()")
        if not is_connected:
            await server.engine.disconnect()
        # Mounting a small volume needs root. With this share, every volume counts as nearly full.
        monkeypatch.setattr(temporary_space, "RESERVED_SHARE", 1.1)
        if not is_connected:
            await server.engine.connect()
        query = "SELECT COUNT(*) = 0 FROM information_schema.processlist WHERE id = %s"
        await wait_until(lambda: server.execute_as_root(query, large_id))
        assert await small.read_value("SELECT COUNT(*) FROM cards") == 1


async def test_encrypted_server_refuses_a_temporary_directory_that_is_not_in_memory(mysql_cluster):
    (plain,) = await mysql_cluster.start_copies(1, temporary_root=Path("/proc"))
    assert await list_temporary_warnings(plain) == []
    with pytest.raises(EngineError, match="temporary_directory=/proc is not a directory on a tmpfs"):
        await mysql_cluster.start_copies(1, settings=create_settings(), temporary_root=Path("/proc"))


async def test_error_log_of_an_adopted_server_is_filtered(encrypted_cluster):
    """An adoption derives the server options, and never `encryption`."""
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"binlog_encryption": "ON"})
    (server,) = await encrypted_cluster.start_copies(1, settings=settings)
    query = "SELECT INSTR(@@log_error_services, 'log_filter_dragnet')"
    await wait_until(lambda: server.execute_as_root(query))
