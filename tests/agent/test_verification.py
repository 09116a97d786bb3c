"""An agent carries out a `VerificationOrder` on either engine, and keeps its result with the data."""

import asyncio
import os
import signal

import pytest
from msgspec import UNSET

from ackctl.agent.verification import comparison, verifier
from ackctl.agent.verification.checkpoint_file import get_checkpoint_path, read_checkpoint
from ackctl.lab.faults.mysql_rows import change_first_row
from ackctl.protocol.configuration import Peer, ReplicaRole, VerificationOrder
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.verification import VerificationState
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA
from tests.support.comparisons import order_verification, verify_copy
from tests.support.engine_cluster import wait_until
from tests.support.mysql_agent import open_root_session, run_mysql_agent

ROW_COUNT = 200


async def write_rows(agent):
    host, port = agent.observations[PRIMARY].client_address.rsplit(":", 1)
    reader, writer = await asyncio.open_connection(host, port)
    for number in range(ROW_COUNT):
        writer.write(b"*3\r\n$3\r\nSET\r\n$4\r\nk%03d\r\n$1\r\nv\r\n" % number)
        assert await reader.readline() == b"+OK\r\n"
    writer.close()


async def wait_for_blocker(agent, name, text):
    await agent.wait_until(
        name, lambda seen: seen.verification_progress and text in (seen.verification_progress.blocker or "")
    )


async def restart_replica(agent):
    incarnation = agent.observations[REPLICA].incarnation
    os.kill(agent.host.instances[REPLICA].engine.find_process().pid, signal.SIGKILL)
    await agent.wait_until(
        REPLICA, lambda seen: seen.state is InstanceState.RUNNING and seen.incarnation != incarnation
    )
    await agent.attach_replica(REPLICA)


async def test_a_changed_row_is_found_against_each_reference_under_writes(agent):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    await write_rows(agent)
    is_stopped = False

    async def write_until_stopped():
        while not is_stopped:
            assert await agent.write_key() == "OK"

    writer = asyncio.create_task(write_until_stopped())
    for reference in (PRIMARY, SECOND_REPLICA):
        report = await verify_copy(agent, REPLICA, reference)
        assert (report.state, report.references) == (VerificationState.EQUAL, {reference})
        assert len(report.gtid_set) > ROW_COUNT
    assert agent.call_admin(REPLICA, "change_first_row")
    for reference in (PRIMARY, SECOND_REPLICA):
        (difference,) = (await verify_copy(agent, REPLICA, reference)).differences
        assert difference.describe() == (
            f"the rows of data in the keys after 'ackctl:marker' up to 'k000' "
            f"differ from those of {reference}"
        )
    assert (await verify_copy(agent, REPLICA, PRIMARY, "typo")).state is VerificationState.REFUSED
    is_stopped = True
    await writer
    assert (await agent.confirm_configuration(REPLICA, verification=UNSET)).verification is None


async def test_progress_outlives_restarts_and_a_change_of_the_reference(agent, monkeypatch):
    monkeypatch.setattr(comparison.Comparison, "_get_row_count", lambda *_: 10)
    monkeypatch.setattr(verifier, "SAVE_INTERVAL", 0.1)
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    await write_rows(agent)
    lower_keys, is_half_done, compare_chunk = [], asyncio.Event(), comparison.Comparison._compare_chunk

    async def compare_first_half(self, pair, chunk):
        if len(lower_keys) == 10 and not is_half_done.is_set():
            is_half_done.set()
            await asyncio.Future()
        lower_key = chunk.key_range.lower
        await compare_chunk(self, pair, chunk)
        lower_keys.append(lower_key)

    monkeypatch.setattr(comparison.Comparison, "_compare_chunk", compare_first_half)
    order = await order_verification(agent, REPLICA, PRIMARY)
    await is_half_done.wait()
    context = agent.host.instances[REPLICA].engine.context
    await wait_until(
        lambda: asyncio.to_thread(read_checkpoint, context),
        lambda checkpoint: (
            checkpoint
            and [chunk.key_range.describe() for chunk in checkpoint.chunks] == ["the keys after 'k098'"]
        ),
    )
    assert b"k098" not in get_checkpoint_path(context).read_bytes()
    unreachable = Peer(SECOND_REPLICA, "", f"{agent.settings.bind_host}:1")
    changed_order = VerificationOrder(number=order.number, reference=unreachable, primary=order.primary)
    await agent.confirm_configuration(REPLICA, verification=changed_order)
    await agent.restart_agent()
    await restart_replica(agent)
    await wait_for_blocker(agent, REPLICA, SECOND_REPLICA)

    report = await verify_copy(agent, REPLICA, SECOND_REPLICA, number=order.number)
    assert (report.state, report.references) == (VerificationState.EQUAL, {PRIMARY, SECOND_REPLICA})
    assert len(lower_keys) == len(set(lower_keys)) == ROW_COUNT // 10 + 1


async def test_a_result_outlives_a_restart_but_not_its_files(agent):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    await write_rows(agent)
    report = await verify_copy(agent, REPLICA, PRIMARY)
    assert report.state is VerificationState.EQUAL
    agent.call_admin(REPLICA, "change_first_row")
    await agent.restart_agent()
    await restart_replica(agent)
    assert (await agent.wait_until(REPLICA, lambda seen: seen.verification)).verification == report

    # A rollback of the volume to a time before the verification has this effect.
    get_checkpoint_path(agent.host.instances[REPLICA].engine.context).unlink()
    await restart_replica(agent)
    incarnation = agent.observations[REPLICA].incarnation
    await agent.wait_until(REPLICA, lambda seen: seen.verification and seen.verification.differences)
    assert not any(seen.incarnation == incarnation and seen.verification == report for seen in agent.history)


async def test_a_copy_without_fsyncs_is_compared_only_afterward(agent):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    await agent.confirm_role(REPLICA, ReplicaRole(agent.get_peer(PRIMARY), skips_fsync=True))
    orders = {
        name: await order_verification(agent, name, reference)
        for name, reference in ((REPLICA, PRIMARY), (SECOND_REPLICA, REPLICA))
    }
    for name in orders:
        await wait_for_blocker(agent, name, "fsyncs")
    await agent.change_role(REPLICA, skips_fsync=False)
    for name, order in orders.items():
        report = await verify_copy(agent, name, order.reference.instance, number=order.number)
        assert report.state is VerificationState.EQUAL


@pytest.mark.mysql
async def test_a_changed_row_of_mysql_is_found_by_its_agent(tmp_path, mysqld_path):
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        await agent.create_cluster(REPLICA)
        async with open_root_session(agent) as session:
            await session.execute("INSERT INTO app.items VALUES ('a', 'secret'), ('b', 'secret')")
        assert (await verify_copy(agent, REPLICA, PRIMARY)).state is VerificationState.EQUAL
        assert await change_first_row(agent.get_directory(REPLICA) / "run", "app.items")
        (difference,) = (await verify_copy(agent, REPLICA, PRIMARY)).differences
        assert (difference.table, difference.key_range) == ("app.items", "the keys up to (name='a')")
