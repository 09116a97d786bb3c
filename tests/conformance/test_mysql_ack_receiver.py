"""The end of one acker's connection must not keep MySQL from reading the acks of the others."""

import asyncio
import contextlib
import signal
import uuid
from unittest import mock

import pytest

from ackctl.engines.mysql.connection.credentials import derive_password, get_replica_user
from ackctl.engines.mysql.primary import ack_receiver
from tests.support.batching_acker import connect_acker
from tests.support.engine_cluster import APP_PASSWORD, QUIET_PERIOD, get_result, wait_until
from tests.support.log_readers import disable_acker_check
from tests.support.paced_proxy import PacedProxy

pytestmark = pytest.mark.mysql

ACKER = "test-9"
IS_READING_QUERY = (
    "SELECT LEFT(processlist_state, 7) = 'Reading' FROM performance_schema.threads "
    "WHERE name = 'thread/semisync/Ack_receiver'"
)


async def allow_acker(primary, replica):
    """Return the arguments of `connect_acker`."""
    await primary.engine.set_allowed_replicas(frozenset({replica.name, ACKER}))
    user = get_replica_user(primary.context, ACKER)
    return primary.address, user, derive_password(primary.context, user)


async def read_thread_state(primary, thread_id):
    query = "SELECT state FROM information_schema.processlist WHERE id = %s"
    return await primary.execute_as_root(query, thread_id)


async def test_denial_of_an_acker_does_not_block_the_acks_of_another(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    for index in range(5):
        async with connect_acker(*await allow_acker(primary, replica)):
            assert await get_result(primary.write_row(f"before-{index}"))
            await primary.engine.set_allowed_replicas(frozenset({replica.name}))
            assert (await primary.engine.read_status()).connected_replicas == {replica.name}
            write = primary.start_task(primary.write_row(f"after-{index}"))
            status = await primary.wait_for_status(
                lambda status, write=write: status.are_acks_blocked or write.done()
            )
            assert not status.are_acks_blocked and write.result()


async def test_denial_disconnects_an_acker_that_does_not_read(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    login = await allow_acker(primary, replica)
    async with connect_acker(*login, reads_events=False, sends_acks=False) as thread_id:
        await primary.execute_as_root("INSERT INTO app.items VALUES ('large', REPEAT('x', 30000000))")
        await wait_until(lambda: read_thread_state(primary, thread_id), lambda state: "to client" in state)
        await get_result(primary.engine.set_allowed_replicas(frozenset({replica.name})))
        assert (await primary.engine.read_status()).connected_replicas == {replica.name}
    assert await get_result(primary.write_row("key"))


async def test_partial_ack_does_not_block_the_acks_of_another(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    async with connect_acker(*await allow_acker(primary, replica), sends_acks=False, first_bytes=b"\x10"):
        await wait_until(lambda: primary.execute_as_root(IS_READING_QUERY))
        write = primary.start_task(primary.write_row("key"))
        assert await primary.is_waiting_for_acks(write)

        async with asyncio.timeout(10):
            await primary.wait_for_status(lambda _: write.done())

        assert write.result()


class AckSplittingProxy(PacedProxy):
    """While `is_open` is clear, only one byte of the replica's next message passes."""

    def __init__(self, primary):
        super().__init__(primary, rate=None)
        self.is_open = asyncio.Event()
        self.is_open.set()

    async def _forward_bytes(self, reader, writer):
        is_to_primary = writer.get_extra_info("peername")[1] == self._donor.context.port
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(4096):
                writer.write(chunk[:1])
                if is_to_primary:
                    await self.is_open.wait()
                writer.write(chunk[1:])


@pytest.mark.parametrize("is_agent_killed", [False, True])
async def test_replica_whose_ack_was_interrupted_replaces_an_acker_that_hangs(
    mysql_cluster, monkeypatch, is_agent_killed
):
    async def commit_row(key):
        write = primary.start_task(primary.write_row(key))
        async with asyncio.timeout(20):
            await primary.wait_for_status(lambda _: write.done())
        assert write.result()

    primary, interrupted, other = await mysql_cluster.start_members(2, ack_count=1)
    await interrupted.attach_to(primary)
    await other.attach_to(primary)
    proxy = AckSplittingProxy(primary)
    await interrupted.engine.set_source(await proxy.start_server(), acking=True)
    await interrupted.wait_for_status(lambda status: status.is_source_connected)
    await commit_row("first")
    await interrupted.wait_until_held(primary)
    await primary.wait_for_status(lambda status: status.connected_acker_count == 2)
    if is_agent_killed:
        monkeypatch.setattr(ack_receiver.PartialAckBreaker, "_refresh_ackers", mock.AsyncMock())
    proxy.is_open.clear()
    # The primary requests no ack for a commit that the other replica has acked, and logs no unchanged row.
    while not await primary.execute_as_root(IS_READING_QUERY):
        await asyncio.wait(
            [primary.start_task(primary.write_row("split", uuid.uuid4().hex))], timeout=QUIET_PERIOD
        )
    await commit_row("interrupted")
    proxy.is_open.set()
    if is_agent_killed:
        monkeypatch.undo()
        await primary.engine.disconnect()
        primary.engine = primary.engine_class(primary.context)
        await primary.engine.connect()

    other.send_signal(signal.SIGSTOP)
    try:
        await commit_row("last")
    finally:
        other.send_signal(signal.SIGCONT)


async def test_acker_that_blocks_reads_repeatedly_is_ignored_until_commits_need_it(
    mysql_cluster, monkeypatch
):
    async def commit_row(key):
        write = primary.start_task(primary.write_row(key, uuid.uuid4().hex))
        async with asyncio.timeout(20):
            await primary.wait_for_status(lambda _: write.done())
        assert write.result()

    async def split_ack():
        """Return whether a read was blocked. The proxy then holds the rest of that ack."""
        proxy.is_open.set()
        await commit_row("complete")
        await interrupted.wait_until_held(primary)
        proxy.is_open.clear()
        for _ in range(20):
            write = primary.start_task(primary.write_row("split", uuid.uuid4().hex))
            if await primary.is_waiting_for_acks(write):
                await commit_row("interrupted")
                return True
        return False

    monkeypatch.setattr(ack_receiver, "MIN_REFRESH_INTERVAL", 600)
    primary, interrupted, other = await mysql_cluster.start_members(2, ack_count=1)
    await interrupted.attach_to(primary)
    await other.attach_to(primary)
    proxy = AckSplittingProxy(primary)
    await interrupted.engine.set_source(await proxy.start_server(), acking=True)
    await interrupted.wait_for_status(lambda status: status.is_source_connected)
    await primary.wait_for_status(lambda status: status.connected_acker_count == 2)
    await wait_until(split_ack)

    # The exit of the first refresh's dump, or a commit that is slow for another reason, also refreshes.
    assert not all([await split_ack() for _ in range(5)])

    proxy.is_open.set()
    other.send_signal(signal.SIGSTOP)
    try:
        await commit_row("last")
    finally:
        other.send_signal(signal.SIGCONT)


async def test_acks_that_a_kill_has_blocked_are_reported(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    login = await allow_acker(primary, replica)

    async def kill_acker():
        """Return whether the acks are blocked. A KILL between two TLS records has no such effect."""
        # The ack receiver can read from the killed connection's descriptor after a new session has reused it.
        async with primary.open_root_session() as session, connect_acker(*login) as thread_id:
            # The ack receiver adds a new acker only after its current poll, which this commit ends.
            await session.execute("REPLACE INTO app.items VALUES ('key', UUID())")
            await wait_until(lambda: session.read_value(IS_READING_QUERY))
            await session.execute("KILL %s", thread_id)
            while await session.list_threads("id = %s", thread_id):
                if (await primary.engine.read_status()).are_acks_blocked:
                    return True
        return False

    await wait_until(kill_acker)
    assert await primary.is_waiting_for_acks(await primary.start_waiting_write("key"))


async def test_foreign_acker_is_revoked_after_the_gate_has_closed_and_its_other_sessions_stay(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    disable_acker_check(primary.context.runtime_directory)
    await primary.execute_as_root("GRANT REPLICATION SLAVE ON *.* TO app")
    await primary.engine.set_ack_count(1)
    async with connect_acker(primary.address, "app", APP_PASSWORD):
        await primary.wait_for_status(lambda status: status.connected_replicas)
        await primary.engine.set_gate(is_open=False)
    await primary.engine.set_gate(is_open=True)
    assert (await primary.engine.read_status()).connected_replicas
    async with primary.open_app_session() as session:
        await primary.engine.set_allowed_replicas(frozenset())
        assert await session.read_value("SELECT 1")
    assert not (await primary.engine.read_status()).connected_replicas
    assert await primary.execute_as_root("SELECT repl_slave_priv FROM mysql.user WHERE user = 'app'") == "N"
