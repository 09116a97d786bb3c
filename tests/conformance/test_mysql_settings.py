"""Server settings and states, outside the fixed options, that could break a guarantee or the driver."""

import asyncio
import contextlib
import socket
import struct
import tempfile
from dataclasses import replace

import pytest

from ackctl.config.mysql_options import FENCING_OPTIONS, SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.configuration.option_check import find_option_error
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from tests.support.engine_cluster import APP_PASSWORD, get_result, wait_until

pytestmark = pytest.mark.mysql

X_AUTHENTICATE_START = X_AUTHENTICATE_OK = 4
X_NOTICE = 11
X_STATEMENT_EXECUTE = 12
X_STATEMENT_EXECUTE_OK = 17


async def restart_with_options(instance, **options: str) -> None:
    await instance.engine.stop()
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | options)
    instance.engine = instance.engine_class(replace(instance.context, settings=settings))
    await instance.start_process()


async def send_x_request(reader, writer, message_type: int, *fields: str) -> int:
    """Send an X Protocol message whose protobuf fields are short strings, and return the reply's type."""
    body = b"".join(
        bytes([number << 3 | 2, len(field)]) + field.encode() for number, field in enumerate(fields, 1)
    )
    writer.write(struct.pack("<IB", len(body) + 1, message_type) + body)
    while True:
        length, reply_type = struct.unpack("<IB", await reader.readexactly(5))
        await reader.readexactly(length - 1)
        if reply_type != X_NOTICE:
            return reply_type


async def test_commit_of_an_x_protocol_session_is_not_released(mysql_cluster, monkeypatch):
    """An adopted server can run the X plugin until its first restart."""
    with tempfile.TemporaryDirectory() as socket_directory, socket.socket() as port_reservation:
        port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port_reservation.bind(("127.0.0.1", 0))
        socket_path = f"{socket_directory}/x.sock"
        for name, value in {
            "loose_mysqlx": "ON",
            "mysqlx_bind_address": "127.0.0.1",
            "mysqlx_port": port_reservation.getsockname()[1],
            "mysqlx_socket": socket_path,
        }.items():
            monkeypatch.setitem(FENCING_OPTIONS, name, value)
        (primary,) = await mysql_cluster.start_copies(1)
        await primary.promote(1)
        query = "SELECT COUNT(*) FROM performance_schema.threads WHERE name LIKE 'thread/mysqlx/acceptor%%'"
        await wait_until(lambda: primary.execute_as_root(query))
        reader, writer = await asyncio.open_unix_connection(socket_path)
        with contextlib.closing(writer):
            login = f"app\0app\0{APP_PASSWORD}"
            reply_type = await send_x_request(reader, writer, X_AUTHENTICATE_START, "PLAIN", login)
            assert reply_type == X_AUTHENTICATE_OK
            assert await send_x_request(reader, writer, X_STATEMENT_EXECUTE, "DO 1") == X_STATEMENT_EXECUTE_OK
            # An idle session is no reason to refuse.
            await primary.engine.set_ack_count(None)
            await primary.engine.set_ack_count(1)
            statement = "INSERT INTO items VALUES ('key', '')"
            write = primary.start_task(send_x_request(reader, writer, X_STATEMENT_EXECUTE, statement))
            await primary.wait_for_status(lambda status: status.has_waiting_commits)
            await primary.engine.set_gate(is_open=False)
            with pytest.raises(EngineError, match="X Protocol"):
                await primary.engine.set_ack_count(None)
            assert await primary.is_waiting_for_acks(write)
            # This is what the driver prevents: the closed gate has not disconnected the client.
            await primary.execute_as_root("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
            assert await get_result(write) == X_STATEMENT_EXECUTE_OK


@pytest.mark.parametrize(
    ("privilege", "withdrawal"),
    [
        ("SUPER", "REVOKE SUPER ON *.* FROM app"),
        ("CONNECTION_ADMIN", "REVOKE CONNECTION_ADMIN ON *.* FROM app"),
        ("CONNECTION_ADMIN", "ALTER USER app ACCOUNT LOCK"),
        ("CONNECTION_ADMIN", "DROP USER app"),
    ],
)
async def test_gate_ends_a_session_whose_account_has_lost_its_privilege(mysql_cluster, privilege, withdrawal):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await primary.execute_as_root(f"GRANT {privilege} ON *.* TO app")
    async with primary.open_app_session() as session, primary.open_root_session() as root_session:
        await primary.engine.set_gate(is_open=False)
        await session.execute("DO 1")
        await primary.engine.set_gate(is_open=True)
        await root_session.execute(withdrawal)
        dump_threads = await root_session.list_threads(IS_DUMP_THREAD)
        await primary.engine.set_gate(is_open=False)
        with pytest.raises(EngineError, match=r"gone away|Lost connection"):
            await session.execute("DO 1")
        assert await root_session.list_threads(IS_DUMP_THREAD) == dump_threads


async def test_restoring_the_wait_point_reports_no_success_without_acks(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.execute_as_root("SET GLOBAL max_allowed_packet = 65536, replica_max_allowed_packet = 65536")
    await primary.execute_as_root("SET GLOBAL rpl_semi_sync_source_wait_point = AFTER_COMMIT")
    await primary.start_waiting_write("acked")
    # This commit has passed AFTER_SYNC and queues for AFTER_COMMIT. The replica cannot receive it.
    write = await primary.start_waiting_write("oversized", "x" * 1024**2)
    await wait_until(lambda: primary.read_row("oversized"))
    await primary.engine.restore_safe_settings()
    await primary.engine.set_allowed_replicas(frozenset({replica.name}))
    await replica.engine.set_source(primary.address, acking=True)
    assert not await get_result(write)


async def test_log_is_reported_as_failed_before_its_file_number_gets_a_seventh_digit(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    await primary.execute_as_root("RESET BINARY LOGS AND GTIDS TO 998999")
    assert not (await primary.engine.read_status()).is_log_failed
    await primary.execute_as_root("FLUSH LOCAL BINARY LOGS")
    status = await primary.engine.read_status()
    assert status.is_log_failed and "999000" in status.replication_error
    await primary.execute_as_root("RESET BINARY LOGS AND GTIDS TO 1200000")
    assert not (await primary.engine.read_status()).is_log_failed


async def test_table_that_a_clone_would_copy_empty_cannot_be_created(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    async with primary.open_app_session() as session:
        for engine_name in ("MyISAM", "MEMORY", "CSV"):
            with pytest.raises(EngineError, match="is disabled"):
                await session.execute(f"CREATE TABLE other (id INT NOT NULL) ENGINE = {engine_name}")


@pytest.mark.parametrize(
    "assignment",
    [
        "completion_type = 'RELEASE'",
        "sql_select_limit = 1",
        "transaction_read_only = ON",
        "max_join_size = 1",
        "terminology_use_previous = BEFORE_8_0_26",
    ],
)
async def test_session_defaults_do_not_affect_the_driver(mysql_cluster, assignment):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root(f"SET GLOBAL {assignment}")
    await primary.engine.connect()
    for replicas in ({"test-2", "test-3"}, set()):
        await primary.engine.set_allowed_replicas(frozenset(replicas))
        assert (await primary.engine.read_status()).allowed_replicas == replicas
    assert await primary.engine.write_marker() == (await primary.engine.read_status()).applied_set
    await get_result(primary.engine.set_read_only(is_read_only=True))


async def test_password_policy_and_expiry_do_not_lock_the_driver_out(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await primary.execute_as_root(
        "SET sql_log_bin = OFF; INSTALL COMPONENT 'file://component_validate_password'"
    )
    await primary.engine.set_allowed_replicas(frozenset({replica.name}))
    await primary.execute_as_root(
        "SET sql_log_bin = OFF; UPDATE mysql.user SET password_last_changed = NOW() - INTERVAL 100 DAY; "
        "FLUSH PRIVILEGES; SET GLOBAL default_password_lifetime = 90"
    )
    await primary.engine.connect()
    await replica.attach_to(primary)
    await primary.engine.write_marker()
    await replica.wait_until_applied(primary)


async def test_additional_plugin_is_loaded(mysql_cluster):
    (instance,) = await mysql_cluster.start_copies(1)
    await restart_with_options(instance, plugin_load_add="auth_socket.so")
    query = "SELECT COUNT(*) FROM information_schema.plugins WHERE plugin_name IN ('auth_socket', 'clone')"
    assert await instance.execute_as_root(query) == 2


async def test_persisted_startup_options_are_ignored(mysql_cluster):
    (instance,) = await mysql_cluster.start_copies(1)
    await instance.execute_as_root(
        "SET PERSIST_ONLY relay_log_recovery = ON, skip_replica_start = OFF, replica_skip_errors = 'all'"
    )
    await instance.restart_process()
    query = "SELECT CONCAT_WS(' ', @@relay_log_recovery, @@skip_replica_start, @@replica_skip_errors)"
    assert await instance.execute_as_root(query) == "0 1 OFF"


@pytest.mark.parametrize(
    ("ack_count", "row_size", "expected_rotation_count"), [(None, 2**20, 1), (1, 2**20, 0), (None, 1, 0)]
)
async def test_first_allowed_replica_rotates_a_long_log_only_before_semi_sync_is_enabled(
    mysql_cluster, ack_count, row_size, expected_rotation_count
):
    candidate, replica = await mysql_cluster.start_copies(2)
    await candidate.execute_as_root(
        "SET GLOBAL super_read_only = OFF; SET sql_log_bin = 1; "
        f"CREATE TABLE app.filler AS SELECT REPEAT('x', {row_size}) AS content; "
        "SET GLOBAL super_read_only = ON"
    )
    await candidate.engine.set_ack_count(ack_count)
    async with candidate.open_root_session() as session:
        file_count = len(await session.execute("SHOW BINARY LOGS"))
        await candidate.engine.set_allowed_replicas(frozenset({replica.name}))
        assert len(await session.execute("SHOW BINARY LOGS")) == file_count + expected_rotation_count


async def test_option_of_a_component_passes_the_check_once_that_is_installed(mysql_cluster, mysqld_path):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)

    async def check_option():
        known_names = await server.engine.read_extension_variables()
        return find_option_error(str(mysqld_path), {"validate_password.length": "9"}, known_names)

    assert "unknown variable" in await check_option()
    await server.execute_as_root("INSTALL COMPONENT 'file://component_validate_password'")
    assert await check_option() is None


async def test_replication_filter_is_removed_and_marks_a_copy_that_has_skipped_rows(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    await replica.execute_as_root("SET GLOBAL init_replica = ''")
    for index, (rule, has_write, is_marked) in enumerate(
        [
            ("REPLICATE_IGNORE_TABLE = (app.other)", True, False),
            ("REPLICATE_DO_DB = (other)", False, False),
            ("REPLICATE_IGNORE_TABLE = (app.items)", True, True),
            ("REPLICATE_WILD_IGNORE_TABLE = ('app.i_ems') FOR CHANNEL ''", True, True),
            ("REPLICATE_IGNORE_DB = (app)", True, True),
            ("REPLICATE_DO_DB = (other), REPLICATE_DO_TABLE = (other.items)", True, True),
            ("REPLICATE_REWRITE_DB = ((app, other)), REPLICATE_IGNORE_DB = (other)", True, True),
        ]
    ):
        await replica.execute_as_root(f"STOP REPLICA SQL_THREAD; CHANGE REPLICATION FILTER {rule}")
        await replica.set_applier_stalled(is_stalled=False)
        if has_write:
            assert await primary.write_row(str(index))
        before = await replica.wait_until_applied(primary)
        assert before.unsafe_settings
        await replica.engine.restore_safe_settings()
        after = await replica.engine.read_status()
        assert (after.unsafe_settings, len(after.applied_set - before.applied_set)) == ((), is_marked), rule
        assert (await replica.read_row(str(index)) is None) == (is_marked or not has_write)

    await replica.execute_as_root("CHANGE REPLICATION FILTER REPLICATE_IGNORE_DB = (app)")
    assert await primary.write_row("last")
    await replica.attach_to(primary)
    await replica.wait_until_applied(primary)
    assert await replica.read_row("last")
    applied_set = (await replica.engine.read_status()).applied_set
    await replica.restart_process()
    assert (await replica.engine.read_status()).applied_set == applied_set


async def test_channel_works_after_a_reset_by_hand(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await replica.attach_to(primary)
    await replica.execute_as_root("STOP REPLICA; RESET REPLICA")
    assert await primary.write_row("key")
    await replica.attach_to(primary)
    await replica.wait_until_applied(primary)
    assert await replica.read_row("key")
