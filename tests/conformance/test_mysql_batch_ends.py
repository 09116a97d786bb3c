"""What follows a run of batches."""

import contextlib
import math
import ssl
import struct

import pytest

from ackctl.engines.interface import ApplierMode
from ackctl.engines.mysql.batches import runner
from ackctl.engines.mysql.connection import wire
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from tests.conformance.test_mysql_batches import read_worker_report
from tests.support.batches import commit_in_batches, finish_catch_up, start_backlog
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql

WRITE = "REPLACE INTO items VALUES ('key', UUID())"
BINLOG_DUMP_COMMAND = struct.pack("<BIHI", 0x12, 4, 0, 77)


async def test_log_reader_is_disconnected_before_logging_resumes(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await primary.execute_as_root(
        "CREATE USER reader IDENTIFIED BY 'password'; "
        "GRANT REPLICATION SLAVE, CONNECTION_ADMIN ON *.* TO reader"
    )
    await replica.attach_to(primary, acking=False)
    await replica.wait_until_applied(primary)
    await start_backlog(primary, replica)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname, tls_context.verify_mode = False, ssl.CERT_NONE
    reader = await wire.log_in(replica.address, tls_context, "reader", b"password")
    with contextlib.closing(reader.socket):
        await reader.run_command(b"\x03SET @source_binlog_checksum = @@global.binlog_checksum")
        await reader.run_command(BINLOG_DUMP_COMMAND)
        await commit_in_batches(primary, replica, [WRITE])
        async with replica.open_root_session() as session:
            assert await session.list_threads(IS_DUMP_THREAD)
            await finish_catch_up(primary, replica)
            assert not await session.list_threads(IS_DUMP_THREAD)


async def test_delay_after_a_timeout_outlasts_the_connection(mysql_cluster, monkeypatch):
    monkeypatch.setattr(runner, "MIN_TIMEOUT_RETRY_DELAY", math.inf, raising=False)
    primary, replica = await mysql_cluster.start_members(1, ack_count=None)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, [WRITE])
    async with replica.open_root_session() as session:
        await session.execute("BEGIN; SELECT * FROM app.items FOR SHARE")
        assert await primary.write_row("key")
        await wait_until(lambda: read_worker_report(replica), lambda report: report.end_cause)
        await replica.engine.set_applier_mode(ApplierMode.BATCHES)
    await replica.wait_until_applied(primary)
    await replica.engine.connect()
    await start_backlog(primary, replica)
    assert await primary.write_row("later")
    await replica.wait_until_held(primary)
    await replica.engine.set_applier_mode(ApplierMode.BATCHES)
    assert replica.engine._connection.batch_runner._worker is None
