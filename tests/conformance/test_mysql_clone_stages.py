"""Workloads that would fail or block a clone at the end of its page copy."""

import asyncio
import signal

import pytest

from ackctl.engines.mysql.cloning.redo_capacity import compute_capacity
from tests.support.engine_cluster import UNLIMITED_RATE, get_result, wait_until
from tests.support.paced_proxy import PacedProxy

pytestmark = pytest.mark.mysql

MIB = 1024**2
GIB = 1024**3
MIN_CAPACITY = 8 * MIB
CAPACITY_QUERY = "SELECT @@innodb_redo_log_capacity"
QUEUED_WORKER_QUERY = "SELECT COUNT(*) FROM information_schema.processlist WHERE INSTR(state, 'preceding')"
LSN_QUERY = (
    "SELECT variable_value + 0 FROM performance_schema.global_status "
    "WHERE variable_name = 'Innodb_redo_log_current_lsn'"
)


async def suspend_in_stage(recipient, stage):
    await recipient.wait_for_clone(lambda status: status.activity and status.activity.detail == stage)
    recipient.send_signal(signal.SIGSTOP)


def test_capacity_covers_a_page_copy_at_the_peak_but_no_archive_that_exceeds_the_disk():
    """An hour at 30 MB/s is 108 GB."""
    assert compute_capacity(108 * 10**9, free_size=2000 * GIB) * 1000 / 32 > 4 * 108 * 10**9
    assert compute_capacity(108 * 10**9, free_size=100 * GIB) < 3.3 * GIB


async def test_clone_finishes_with_more_redo_than_the_users_capacity_can_archive(mysql_cluster):
    (donor,), recipient = await asyncio.gather(
        mysql_cluster.start_members(0, ack_count=None), mysql_cluster.start_recipient()
    )
    async with donor.open_root_session() as session:
        await session.execute("SET sql_log_bin = OFF; SET GLOBAL innodb_redo_log_capacity = %s", MIN_CAPACITY)
        proxy = PacedProxy(donor, 20 * MIB)
        await recipient.engine.start_clone(await proxy.start_server(), UNLIMITED_RATE)
        await suspend_in_stage(recipient, "file copy")
        await wait_until(lambda: asyncio.to_thread(any, donor.context.runtime_directory.glob("redo-*")))
        for start in range(0, 12_000, 100):
            rows = ",".join(f"('{key:05}', REPEAT('a', 7000))" for key in range(start, start + 100))
            await session.execute(f"INSERT INTO app.items VALUES {rows}")
        await wait_until(lambda: session.read_value(CAPACITY_QUERY), lambda size: size > 1.25 * MIN_CAPACITY)
        recipient.send_signal(signal.SIGCONT)
        await suspend_in_stage(recipient, "page copy")
        end_lsn = await session.read_value(LSN_QUERY) + 1010 * MIN_CAPACITY / 32
        while await session.read_value(LSN_QUERY) < end_lsn:
            await session.execute("UPDATE app.items SET value = LEFT(REPEAT(UUID(), 200), 7000) LIMIT 50")
            await asyncio.sleep(0.01)

    # The next agent must know the user's value too.
    donor.engine, previous_engine = donor.engine_class(donor.context), donor.engine
    await previous_engine.disconnect()
    await donor.engine.connect()
    proxy.rate = UNLIMITED_RATE
    recipient.send_signal(signal.SIGCONT)
    status = await recipient.wait_for_clone(lambda status: status.error or status.is_complete)
    assert status.error is None
    await wait_until(lambda: donor.execute_as_root(CAPACITY_QUERY), lambda size: size == MIN_CAPACITY)


async def test_clone_does_not_wait_for_the_timeout_of_replicated_xa_transactions(mysql_cluster):
    (primary, donor), recipient = await asyncio.gather(
        mysql_cluster.start_members(1, ack_count=None), mysql_cluster.start_recipient()
    )
    await primary.execute_as_root("CREATE TABLE app.locked (id INT PRIMARY KEY)")
    await donor.attach_to(primary, acking=False)
    await donor.wait_until_applied(primary)
    await donor.detach()
    assert await primary.write_row("first after the reconnection, which runs alone")
    # An applier runs a transaction beside an XA transaction only if they overlapped on the primary.
    async with primary.open_app_session() as session, primary.open_app_session() as xa_session:
        await session.execute("BEGIN; INSERT INTO items VALUES ('prepared', 'value')")
        await xa_session.execute("XA START 'x'; INSERT INTO locked VALUES (1); XA END 'x'; XA PREPARE 'x'")
        await session.execute("COMMIT")
        await xa_session.execute("XA COMMIT 'x'")

    def read_donor_log():
        return asyncio.to_thread((donor.context.runtime_directory / "error.log").read_text)

    async with donor.open_root_session() as session:
        await session.execute("LOCK TABLES app.locked READ")
        await donor.attach_to(primary, acking=False)
        await wait_until(lambda: donor.execute_as_root(QUEUED_WORKER_QUERY))
        await donor.engine.disconnect()
        await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
        await wait_until(read_donor_log, lambda text: "Waiting for prepared transaction to exit" in text)
    await donor.engine.connect()
    await get_result(recipient.engine.wait_for_exit())

    assert recipient.engine.has_complete_clone()
    assert "XA operation too long" not in await read_donor_log()
    await donor.wait_for_status(lambda status: not status.is_applier_running)
    await recipient.start_process()
    for replica in (donor, recipient):
        await replica.attach_to(primary, acking=False)
        await replica.wait_until_applied(primary)
        query = "SELECT COUNT(*) FROM app.locked, app.items WHERE name = 'prepared'"
        assert await replica.execute_as_root(query) == 1
        assert await replica.execute_as_root("XA RECOVER") is None
