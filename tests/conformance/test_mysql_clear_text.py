"""Files that MySQL itself writes in an encrypted cluster."""

import asyncio

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME
from tests.support.engine_cluster import EngineCluster, wait_until
from tests.support.known_issues import mark_known_issue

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


@mark_known_issue("InnoDB cannot encrypt a temporary tablespace")
async def test_temporary_tablespace_has_no_row_in_clear_text(encrypted_cluster):
    settings = create_settings(innodb_buffer_pool_size="16M")
    (primary,) = await encrypted_cluster.start_copies(1, settings=settings)
    await primary.promote(ack_count=None)
    async with primary.open_app_session() as session:
        # The row exceeds the buffer pool, so some of its pages are on disk when the statement ends.
        await session.execute("CREATE TEMPORARY TABLE cards SELECT REPEAT(%s, 1500000) AS value", CARD_NUMBER)
        for path in primary.context.data_directory.glob("#innodb_temp/*"):
            is_in_clear_text = CARD_NUMBER.encode() in await asyncio.to_thread(path.read_bytes)
            assert not is_in_clear_text


async def test_error_log_of_an_adopted_server_is_filtered(encrypted_cluster):
    """An adoption derives the server options, and never `encryption`."""
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"binlog_encryption": "ON"})
    (server,) = await encrypted_cluster.start_copies(1, settings=settings)
    query = "SELECT INSTR(@@log_error_services, 'log_filter_dragnet')"
    await wait_until(lambda: server.execute_as_root(query))
