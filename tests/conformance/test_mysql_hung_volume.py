"""The guard ends the reads of a server whose volume hangs, unless an agent or a commit shows progress."""

import asyncio
import contextlib
import signal

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.server.dump_threads import read_dump_threads
from tests.support.engine_cluster import POLL_INTERVAL, get_result, wait_until
from tests.support.syscall_guard import find_guard, inject_fault, read_final_notices, watch_guard

pytestmark = pytest.mark.mysql


def hang_volume(instance, call_name="preadv2", *strace_options):
    fault = f"{call_name}:delay_enter=600s"
    return inject_fault(find_guard(instance).pid, fault, "--follow-forks", *strace_options)


async def lose_agent(instance):
    """The guard has had one probe, and gets no further one."""
    assert await instance.engine._process.guard_monitor._probe_guard()


async def test_guard_closes_only_the_gates_that_may_serve_stale_rows(mysql_cluster):
    members = await mysql_cluster.start_members(5, ack_count=1)
    primary, acker, supervised, replica, healthy, isolated = members
    await acker.attach_to(primary)
    await isolated.promote(1)

    async def write_forever():
        async with primary.open_app_session() as session:
            while True:
                await session.execute("REPLACE INTO items VALUES ('key', UUID())")
                await asyncio.sleep(POLL_INTERVAL)

    def is_gate_closed(instance):
        return sessions[instance].read_value("SELECT @@offline_mode")

    async def read_status_forever():
        while True:
            await supervised.engine.read_status()
            await asyncio.sleep(10 * POLL_INTERVAL)

    tasks = [primary.start_task(write_forever()), supervised.start_task(read_status_forever())]
    watch_guard(supervised)
    for instance in (primary, acker, replica, healthy, isolated):
        await lose_agent(instance)
    async with contextlib.AsyncExitStack() as stack:
        # A closure ends the logins in progress, also those of the superuser.
        sessions = {item: await stack.enter_async_context(item.open_root_session()) for item in members}
        readers = [await stack.enter_async_context(item.open_app_session()) for item in (replica, isolated)]
        for instance in (primary, acker, supervised, isolated):
            stack.enter_context(hang_volume(instance))
        await wait_until(lambda: is_gate_closed(isolated))
        # This hang begins last, so every other one has outlasted the longest timeout when it closes the gate.
        stack.enter_context(hang_volume(replica, "pwritev2"))
        await wait_until(lambda: is_gate_closed(replica))
        for reader in readers:
            with pytest.raises(EngineError):
                await reader.execute("SELECT * FROM items")
        assert not any([await is_gate_closed(item) for item in (primary, acker, supervised, healthy)])
        assert not any(task.done() for task in tasks)
    notices = watch_guard(replica)
    await wait_until(lambda: asyncio.sleep(0, notices))
    assert [kind for kind, _ in notices] == ["gate_closed"]


async def test_guard_kills_a_server_that_does_not_close_its_gate(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    await lose_agent(primary)
    with hang_volume(primary, "preadv2", "--inject=sendto:error=EPIPE"):
        await get_result(primary.engine.wait_for_exit())
    assert "has hung for" in str(await read_final_notices(primary.engine))


async def test_idle_primary_keeps_its_gate_while_its_ackers_answer(series_cluster):
    """No successor can exist, and without an agent a closure would outlast the hang."""
    primary, acker, non_acker = await series_cluster.start_members(2, ack_count=1)
    await acker.attach_to(primary)
    await non_acker.attach_to(primary, acking=False)
    async with primary.open_root_session() as session, non_acker.open_root_session() as replica_session:
        (thread_id,) = (key for key, item in (await read_dump_threads(session)).items() if item.is_acking)
        os_thread_id = await session.read_value(
            "SELECT thread_os_id FROM performance_schema.threads WHERE processlist_id = %s", thread_id
        )
        await lose_agent(primary)
        with hang_volume(primary):
            # The replica's timeout expires twice during the primary's hang.
            for _ in range(2):
                await lose_agent(non_acker)
                with hang_volume(non_acker):
                    await wait_until(lambda: replica_session.read_value("SELECT @@offline_mode"))
                await replica_session.execute("SET GLOBAL offline_mode = OFF")
            assert not await session.read_value("SELECT @@offline_mode")
            # The acker does not reconnect, and a dump thread that is blocked on the volume never retransmits.
            acker.send_signal(signal.SIGSTOP)
            with inject_fault(os_thread_id, "sendto,write:delay_enter=600s"):
                await wait_until(lambda: session.read_value("SELECT @@offline_mode"))
