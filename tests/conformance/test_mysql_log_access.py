"""Who may read a server's log, and whose acks count."""

import contextlib
import functools
import os
import shutil
import subprocess

import asyncmy
import pytest
from asyncmy.errors import MySQLError

from ackctl.engines.interface import EngineError, ProcessState
from ackctl.engines.mysql.connection.credentials import derive_password
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from tests.support.engine_cluster import get_result, wait_until
from tests.support.log_readers import disable_acker_check

pytestmark = pytest.mark.mysql


async def start_unmanaged_copy(cluster, replica, primary):
    """Restart `replica`, and start a server without an agent on a copy of its data directory."""
    copy = cluster.create_instance()
    await replica.engine.stop()
    shutil.copytree(replica.context.data_directory, copy.context.data_directory, dirs_exist_ok=True)
    await copy.engine.start()
    await replica.start_process()
    await replica.attach_to(primary)

    async def start_replication():
        with contextlib.suppress(Exception):
            return await copy.execute_as_root(
                "SET GLOBAL rpl_semi_sync_replica_enabled = ON; START REPLICA; SELECT 1"
            )

    await wait_until(start_replication)
    return copy


async def wait_for_receiver_error(server, text):
    query = "SELECT last_error_message FROM performance_schema.replication_connection_status"
    await wait_until(lambda: server.execute_as_root(query), lambda error: text in error)


async def test_copy_of_a_data_directory_cannot_ack_and_is_reported(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=2)
    await replica.attach_to(primary)
    assert not (await primary.engine.read_status()).warnings
    copy = await start_unmanaged_copy(mysql_cluster, replica, primary)
    write = await primary.start_waiting_write("key")
    await wait_for_receiver_error(copy, "Access denied")
    (warning,) = (await primary.wait_for_status(lambda status: status.warnings)).warnings
    assert (warning.kind, replica.name in warning.message) == ("unmanaged_copy", True)
    assert await primary.is_waiting_for_acks(write)
    password = derive_password(replica.context, "ackctl_replica_2").encode()
    paths = [path for path in copy.context.data_directory.iterdir() if path.is_file()]
    assert not [path for path in paths if password in path.read_bytes()]


async def test_receiver_that_a_dba_restarts_gets_its_password_again(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.execute_as_root("STOP REPLICA; START REPLICA")
    assert await get_result(primary.write_row("key"))


async def test_reader_is_left_alone_and_foreign_acker_is_refused(mysql_cluster, mysqld_path):
    primary, replica, foreign = await mysql_cluster.start_members(2, ack_count=1)
    disable_acker_check(primary.context.runtime_directory)
    await replica.attach_to(primary)
    await primary.execute_as_root(
        "CREATE USER reader, acker; GRANT REPLICATION SLAVE ON *.* TO reader, acker"
    )
    await replica.wait_until_applied(primary)
    query = f"SELECT id FROM information_schema.processlist WHERE user = 'reader' AND {IS_DUMP_THREAD}"
    with contextlib.ExitStack() as cleanup:
        thread_ids = []
        for member in (primary, replica):
            command = [mysqld_path.with_name("mysqlbinlog"), "--no-defaults", "--read-from-remote-server"]
            command += ["--stop-never", "-ureader", "-h127.0.0.1", f"-P{member.context.port}"]
            command.append(await member.execute_as_root("SHOW BINARY LOG STATUS"))
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL)).kill)
            thread_ids.append(await wait_until(lambda member=member: member.execute_as_root(query)))
        assert (await primary.engine.read_status()).connected_replicas == {replica.name}
        assert not (await replica.engine.read_status()).connected_replicas

        await foreign.execute_as_root(
            "SET GLOBAL rpl_semi_sync_replica_enabled = ON; CHANGE REPLICATION SOURCE TO "
            "SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %s, SOURCE_USER = 'acker', SOURCE_AUTO_POSITION = 1, "
            "SOURCE_SSL = 1, SOURCE_CONNECT_RETRY = 1; START REPLICA",
            primary.context.port,
        )
        await primary.wait_for_status(lambda status: status.connected_replicas - {replica.name})
        await primary.engine.set_allowed_replicas(frozenset())
        await replica.engine.set_allowed_replicas(frozenset())
        await wait_for_receiver_error(foreign, "Access denied")
        assert [await member.execute_as_root(query) for member in (primary, replica)] == thread_ids
        assert await primary.is_waiting_for_acks(await primary.start_waiting_write("key"))


async def test_only_allowed_replicas_have_an_account(mysql_cluster):
    (server,) = await mysql_cluster.start_copies(1)
    query = "SELECT GROUP_CONCAT(user) FROM mysql.user WHERE LEFT(user, 15) = 'ackctl_replica_'"
    for number in range(2, 6):
        await server.engine.set_allowed_replicas(frozenset({f"test-{number}"}))
        assert await server.execute_as_root(query) == f"ackctl_replica_{number}"
        if number == 3:
            await server.restart_process()


async def test_user_name_in_the_error_log_is_not_read_as_a_message_of_the_server(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    for user in ("[System] [MY-013172]", "[ERROR] [MY-1] [InnoDB] text"):
        await primary.execute_as_root("CREATE USER %s IDENTIFIED BY 'password'", user)
        with pytest.raises(MySQLError, match="Access denied"):
            await asyncmy.connect(host="127.0.0.1", port=primary.context.port, user=user)
        query = "SELECT COUNT(*) FROM performance_schema.error_log WHERE INSTR(data, %s)"
        await wait_until(functools.partial(primary.execute_as_root, query, user))
    assert primary.engine.get_process_state() is ProcessState.RUNNING
    assert primary.engine.read_storage_error() is None


async def test_backup_and_stalled_reader_prevent_a_purge_until_they_are_ended(mysql_cluster, mysqld_path):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(
        "CREATE USER reader; GRANT REPLICATION SLAVE ON *.* TO reader; "
        "INSERT INTO app.items VALUES ('large', REPEAT('x', 40000000)); "
        "INSERT INTO app.items VALUES ('larger', REPEAT('x', 50000000)); FLUSH BINARY LOGS"
    )
    assert await primary.write_row("key")
    *files, newest = (await primary.engine.read_log_inventory()).files
    oldest = next(file for file in files if file.size > 40_000_000)

    async def purge_log():
        with contextlib.suppress(EngineError):
            await primary.engine.purge_log(newest)
        return not os.path.exists(oldest.path)

    async with primary.open_root_session() as backup:
        await backup.execute("LOCK INSTANCE FOR BACKUP")
        assert not await purge_log()
        assert await primary.engine.end_log_holders(includes_backups=False) == 0
        assert await primary.engine.end_log_holders(includes_backups=True) == 1

    command = [mysqld_path.with_name("mysqlbinlog"), "--no-defaults", "-R", "--stop-never", "-ureader"]
    command += ["-h127.0.0.1", f"-P{primary.context.port}", os.path.basename(oldest.path)]
    # Nothing reads the pipe, so the reader stalls at the first large row.
    with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
        try:
            query = (
                "SELECT 1 FROM information_schema.processlist WHERE user = 'reader' AND state LIKE 'Sending%'"
            )
            await wait_until(lambda: primary.execute_as_root(query))
            assert not await purge_log()
            assert await primary.engine.end_log_holders(includes_backups=False) == 1
            await wait_until(purge_log)
        finally:
            reader.kill()
    assert (await primary.engine.read_status()).connected_replicas == {replica.name}
