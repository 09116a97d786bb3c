"""The guard refuses each dump that would ack commits, unless it is a member's."""

import contextlib
import ssl
import struct

import pytest

from ackctl.engines.clone_stream import CloneStreamError
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection import wire
from ackctl.engines.mysql.primary.allow_list import update_accounts
from tests.support.administrator import get_error_code
from tests.support.engine_cluster import get_result, wait_until
from tests.support.syscall_guard import inject_guard_fault, lock_out_guard, read_final_notices, watch_guard

pytestmark = pytest.mark.mysql

_COM_QUERY, _COM_BINLOG_DUMP, _NON_BLOCKING_FLAG = b"\x03", 0x12, 1
ANNOUNCEMENTS = ("@rpl_semi_sync_replica = 1", "@rpl_semi_sync_slave = -1", "@`RPL_semi_sync_réplica` = '1'")


@contextlib.asynccontextmanager
async def open_reader(primary, user):
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname, tls_context.verify_mode = False, ssl.CERT_NONE
    connection = await wire.log_in(primary.address, tls_context, user, b"password")
    with contextlib.closing(connection.socket):
        await connection.run_command(_COM_QUERY + b"SET NAMES utf8mb4, @source_binlog_checksum = 'CRC32'")
        yield connection


async def dump_from_end(primary, connection, assignment):
    """Return whether the dump began. With semi-sync, its start position acks every waiting commit."""
    async with primary.open_root_session() as session:
        (status,) = await session.execute("SHOW BINARY LOG STATUS")
    request = struct.pack("<BIHI", _COM_BINLOG_DUMP, status["Position"], _NON_BLOCKING_FLAG, 4_000_000_000)
    await connection.run_command(_COM_QUERY + f"SET {assignment}".encode())
    try:
        await connection.run_command(request + status["File"].encode())
    except (CloneStreamError, EngineError, OSError, EOFError):
        return False
    return True


async def create_reader(primary, account):
    statements = (
        f"CREATE USER {account} IDENTIFIED BY 'password'; GRANT REPLICATION SLAVE ON *.* TO {account}"
    )
    assert await get_error_code(primary, statements) is None


async def test_reader_gets_the_log_and_releases_no_commit(series_cluster):
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await create_reader(primary, "reader")
    await primary.execute_as_root("FLUSH BINARY LOGS; FLUSH BINARY LOGS; SHOW BINARY LOGS")
    await replica.wait_until_applied(primary)
    await replica.detach()
    write = await primary.start_waiting_write("key")

    for assignment in (*ANNOUNCEMENTS, "@rpl_semi_sync_replica = 0", "@other = 1"):
        async with open_reader(primary, "reader") as connection:
            has_begun = await dump_from_end(primary, connection, assignment)
        assert await primary.is_waiting_for_acks(write)
        assert has_begun == (assignment not in ANNOUNCEMENTS)
    await replica.attach_to(primary)
    assert await get_result(write)
    await primary.engine.stop()
    kinds = [kind for kind, _ in await read_final_notices(primary.engine)]
    assert kinds.count("acker_refused") == len(ANNOUNCEMENTS) and "reader_unchecked" not in kinds


@pytest.mark.parametrize("user", ["ackctl_replica_2", "ackctl_replica_9"])
async def test_look_alike_account_releases_no_commit_and_the_member_stays(mysql_cluster, user):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    assert await primary.write_row("first")
    # The agent would lock the account.
    await primary.engine.disconnect()
    await create_reader(primary, f"{user}@'127.%'")
    async with open_reader(primary, user) as connection:
        await primary.engine.connect()
        query = "SELECT account_locked = 'Y' FROM mysql.user WHERE host = '127.%'"
        await wait_until(lambda: primary.execute_as_root(query))
        await primary.execute_as_root("FLUSH BINARY LOGS")
        assert await get_result(primary.write_row("second"))
        await replica.detach()
        write = await primary.start_waiting_write("third")
        has_begun = await dump_from_end(primary, connection, ANNOUNCEMENTS[0])
    assert await primary.is_waiting_for_acks(write)
    assert not has_begun


async def test_guard_that_cannot_read_sessions_checks_by_queries(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await create_reader(primary, "reader")
    await replica.detach()
    with inject_guard_fault(primary, "get_robust_list:error=ENOSYS"):
        write = await primary.start_waiting_write("key")
        async with open_reader(primary, "reader") as connection:
            assert not await dump_from_end(primary, connection, ANNOUNCEMENTS[0])
        assert await primary.is_waiting_for_acks(write)
        await replica.attach_to(primary)
        assert await get_result(write)
        watch_guard(primary)
        await primary.wait_for_status(
            lambda status: "guard_sessions" in (item.kind for item in status.warnings)
        )


async def test_guard_that_can_neither_read_sessions_nor_query_releases_no_commit(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await create_reader(primary, "reader")
    await replica.detach()
    write = await primary.start_waiting_write("key")
    await lock_out_guard(primary)
    with inject_guard_fault(primary, "get_robust_list:error=ENOSYS"):
        async with open_reader(primary, "reader") as connection:
            assert not await dump_from_end(primary, connection, ANNOUNCEMENTS[0])
    assert not await get_result(write)
    await get_result(primary.engine.wait_for_exit())
    assert "server_killed" in dict(await read_final_notices(primary.engine))


async def test_guard_without_a_session_refuses_a_reader_and_accepts_a_member(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await create_reader(primary, "reader")
    await replica.detach()
    write = await primary.start_waiting_write("first")
    await lock_out_guard(primary)

    async with open_reader(primary, "reader") as connection:
        assert not await dump_from_end(primary, connection, ANNOUNCEMENTS[0])
    assert not write.done()
    await replica.engine.set_source(primary.address, acking=True)
    assert await get_result(write)
    await primary.execute_as_root("FLUSH BINARY LOGS; SHOW BINARY LOGS")
    assert await get_result(primary.write_row("second"))


async def test_session_of_a_dropped_look_alike_account_starts_no_dump(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    user = "ackctl_replica_2"
    # The agent would lock the account.
    await primary.engine.disconnect()
    await create_reader(primary, f"{user}@'127.%'")
    async with open_reader(primary, user) as acker, open_reader(primary, user) as reader:
        assert await get_error_code(primary, f"DROP USER {user}@'127.%'") is None
        await primary.engine.connect()
        await replica.detach()
        write = await primary.start_waiting_write("key")
        assert not await dump_from_end(primary, acker, ANNOUNCEMENTS[0])
        assert not await dump_from_end(primary, reader, "@other = 1")
    assert await primary.is_waiting_for_acks(write)
    await replica.attach_to(primary)
    assert await get_result(write)


async def test_session_of_a_dropped_account_does_not_inherit_a_later_members_account(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    user = "ackctl_replica_9"
    await primary.engine.disconnect()
    await create_reader(primary, user)
    async with open_reader(primary, user) as connection:
        assert await get_error_code(primary, f"DROP USER {user}") is None
        async with primary.open_root_session() as session:
            await update_accounts(session, primary.context, {"ackctl_replica_2", user})
        # This statement makes the server read the privileges of the session's account again.
        with contextlib.suppress(EngineError, OSError, EOFError):
            await connection.run_command(_COM_QUERY + b"SET ROLE NONE")
            assert not await dump_from_end(primary, connection, ANNOUNCEMENTS[0])
    assert await get_result(primary.write_row("key"))
