"""MySQL 9 fails reads of information_schema while a client's statement is not valid utf8mb3."""

import contextlib

import pytest

from ackctl.engines.mysql.clients import xa
from ackctl.engines.mysql.cloning.donor import find_import_error
from ackctl.engines.mysql.connection import processlist
from ackctl.engines.mysql.connection.sessions import SerialSession, StatementError
from ackctl.engines.mysql.server.dump_threads import read_dump_threads
from ackctl.lab.tools import install_package
from tests.support.engine_cluster import EngineCluster, get_result, wait_until

pytestmark = pytest.mark.mysql

EMOJI = "😀".encode()
TEXTS = [(b"utf8mb4", EMOJI), (b"utf8mb4", b"\xff\xfe\x01"), (b"binary", b"\xff" + EMOJI)]


@pytest.fixture
async def cluster(tmp_path, template_directory):
    mysqld_path = install_package("mysql-9") / "bin" / "mysqld"
    async with EngineCluster(tmp_path, mysqld_path, template_directory / "mysql-9") as cluster:
        yield cluster


@contextlib.asynccontextmanager
async def run_statement(server, text=EMOJI, character_set=b"utf8mb4"):
    """Yield the ID of a session whose statement contains `text`."""
    async with server.open_root_session() as root, server.open_app_session() as client:
        await root.execute("DO GET_LOCK('end', -1)")
        thread_id = await client.read_value("SELECT CONNECTION_ID()")
        await client.execute(b"SET NAMES " + character_set)

        async def wait_for_lock():
            # The closure of the gate ends the session, and the error would name a statement of type str.
            with contextlib.suppress(StatementError, TypeError):
                await client.execute(b"DO GET_LOCK('end', -1), _binary'%s'" % text)

        statement = server.start_task(wait_for_lock())
        await wait_until(lambda: root.execute("SHOW PROCESSLIST"), lambda rows: "User lock" in str(rows))
        yield thread_id
        await root.execute("DO RELEASE_LOCK('end')")
        await get_result(statement)


async def test_status_and_gate_work_during_any_statement(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    expected = await primary.wait_for_status(lambda status: status.connected_acker_count == 1)
    async with primary.open_root_session() as root:
        dump_threads = await read_dump_threads(root)
        for character_set, text in TEXTS:
            async with run_statement(primary, text, character_set) as thread_id:
                with pytest.raises(StatementError, match="3854"):
                    await root.execute("SELECT id FROM information_schema.processlist")
                status = await primary.engine.read_status()
                assert status.connected_replicas == expected.connected_replicas
                assert status.replica_ports == expected.replica_ports
                assert await read_dump_threads(root) == dump_threads
                assert await root.list_threads("user = %s AND state = 'user LOCK'", "app") == {thread_id}
                assert await root.wait_for_exit([thread_id], timeout=0) == {thread_id}
                connection = primary.engine._connection
                admin_session = SerialSession(None, root)
                assert await connection.maintenance._limiter.enforce_limits(admin_session) == []
        async with run_statement(primary) as thread_id:
            await get_result(primary.engine.set_gate(is_open=False))
            assert not await get_result(root.wait_for_exit([thread_id]))


async def test_conditions_see_every_thread_and_its_whole_statement(cluster, monkeypatch):
    monkeypatch.setattr(processlist, "MAX_DOCUMENT_SIZE", 500)
    (server,) = await cluster.start_members(0, ack_count=None)
    text = EMOJI + b"\x01" * 60000 + b" XA COMMIT " + b"x" * 100000
    async with server.open_root_session() as root, run_statement(server, text) as thread_id:
        await root.execute("SET GLOBAL performance_schema_show_processlist = ON")
        assert await xa.list_running_statements(root) == {thread_id}
        assert not await root.read_value("SELECT @@global.performance_schema_show_processlist")
        assert await root.list_threads("user = 'app' AND info LIKE 'DO%?%'") == {thread_id}
        is_stable = "user IN ('ackctl_superuser', 'app', 'system user')"
        rows = await root.execute("SHOW PROCESSLIST")
        assert await root.list_threads(is_stable) == {row["Id"] for row in rows if row["User"] in is_stable}


async def test_import_is_found_during_any_statement(cluster):
    (server,) = await cluster.start_members(0, ack_count=None)
    async with server.open_root_session() as importer, run_statement(server):
        await importer.execute(
            "SET sql_log_bin = OFF; SET GLOBAL gtid_purged = '+aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1'"
        )
        thread_id = await importer.read_value("SELECT CONNECTION_ID()")
        async with server.open_root_session() as root:
            assert f"session {thread_id} " in await find_import_error(root)
