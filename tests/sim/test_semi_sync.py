"""Commits wait for acks, with the hazards that MySQL has."""

import asyncio
import os
import signal

import pytest

from ackctl.engines.interface import EngineError, ProcessState
from ackctl.sim.faults import call_admin


async def start_waiting_write(primary, key="key"):
    client = await primary.open_client()
    previous_set = (await primary.read_status()).held_set
    client.send_command("COMMIT", key, "value")
    await primary.wait_for_status(
        lambda status: status.has_waiting_commits and status.held_set != previous_set
    )
    return client


async def assert_commit_waits(primary):
    """The round trips give an ack that is in flight the opportunity to arrive."""
    for _ in range(20):
        assert (await primary.read_status()).has_waiting_commits


@pytest.mark.parametrize("ack_count", [1, 2, 3])
async def test_commit_waits_for_exactly_ack_count_replicas(cluster, ack_count):
    primary, *replicas = await cluster.start_members(3, ack_count)
    for replica in replicas:
        await replica.set_source(None, acking=False)
    client = await start_waiting_write(primary)
    for replica in replicas[:ack_count]:
        await assert_commit_waits(primary)
        await replica.set_source(primary.address, acking=True)
        await replica.wait_until_applied(primary)
    assert await client.read_reply() == f"+{(await primary.read_status()).incarnation}:1 {ack_count}"


async def test_replica_without_acks_releases_no_commit(cluster):
    primary, replica = await cluster.start_members(1, 1)
    await cluster.attach_replica(replica, primary, acking=False)
    await start_waiting_write(primary)
    await replica.wait_until_applied(primary)
    await assert_commit_waits(primary)
    status = await primary.read_status()
    assert (status.connected_replicas, status.connected_acker_count) == ({replica.name}, 0)


async def test_waiting_commit_is_invisible_until_a_restart_recovers_it(cluster):
    (primary,) = await cluster.start_members(0, 1)
    await start_waiting_write(primary)
    status = await primary.read_status()
    assert str(status.held_set - status.applied_set) == f"{status.incarnation}:1"
    assert await (await primary.open_client()).run_command("GET", "key") is None

    await primary.restart_process()
    restarted = await primary.read_status()
    assert restarted.applied_set == status.held_set
    assert restarted.incarnation != status.incarnation
    assert (restarted.is_gate_open, restarted.is_read_only, restarted.ack_count) == (False, True, None)


async def test_commit_reports_the_lowest_ack_count_during_the_call(cluster):
    primary, first, second = await cluster.start_members(2, 1)
    for replica in (first, second):
        await replica.set_source(None, acking=False)
    client = await start_waiting_write(primary)
    await primary.set_ack_count(2)
    await first.set_source(primary.address, acking=True)
    await first.wait_until_applied(primary)
    await assert_commit_waits(primary)
    await second.set_source(primary.address, acking=True)
    assert (await client.read_reply()).endswith(":1 1")

    await second.set_source(None, acking=False)
    client = await start_waiting_write(primary)
    await primary.set_ack_count(1)
    assert (await client.read_reply()).endswith(":2 1")


async def test_ack_of_a_disconnected_replica_still_counts(cluster):
    primary, first, second = await cluster.start_members(2, 2)
    await second.set_source(None, acking=False)
    client = await start_waiting_write(primary)
    await first.wait_until_applied(primary)
    await first.stop()
    await second.set_source(primary.address, acking=True)
    assert (await client.read_reply()).endswith(" 2")


async def test_lost_ack_is_repaired_by_the_next_write_only(cluster):
    primary, replica = await cluster.start_members(1, 1)
    replica.set_faults(lose_acks=True)
    client = await start_waiting_write(primary)
    await replica.wait_until_applied(primary)
    replica.set_faults(lose_acks=False)
    await cluster.attach_replica(replica, primary)
    await assert_commit_waits(primary)
    await primary.write_marker()
    assert (await client.read_reply()).endswith(":1 1")


async def test_ack_timeout_falls_back_to_async_and_resumes(cluster):
    primary, replica = await cluster.start_members(1, 1)
    await replica.set_source(None, acking=False)
    call_admin(primary.runtime_directory, "set_ack_timeout", seconds=0.05)
    client = await primary.open_client()
    assert (await client.run_command("COMMIT", "key", "value")).endswith(":1 0")
    status = await primary.read_status()
    assert (status.ack_count, status.fallback_count, status.unsafe_settings) == (
        None,
        1,
        ("ack_timeout=0.05",),
    )

    await primary.restore_safe_settings()
    await replica.set_source(primary.address, acking=True)
    status = await primary.wait_for_status(lambda status: status.ack_count == 1)
    assert (status.fallback_count, status.unsafe_settings) == (1, ())


async def test_closed_gate_ends_waiting_writes_and_refuses_new_ones(cluster):
    primary, replica = await cluster.start_members(1, 2)
    client = await start_waiting_write(primary)
    waiting_set = (await primary.read_status()).held_set
    await replica.wait_for_status(lambda status: waiting_set <= status.applied_set)
    await primary.set_gate(is_open=False)
    counts = "required acks: 2, available acks: 1"
    reply = await client.read_reply()
    assert reply.startswith("-UNKNOWN") and counts in reply
    reply = await client.run_command("SET", "other", "value")
    assert reply.startswith("-NOREPLICAS") and counts in reply

    await primary.set_ack_count(1)
    marker_set = await primary.write_marker()
    assert marker_set == (await primary.read_status()).applied_set
    await primary.set_gate(is_open=True)
    assert await client.run_command("GET", "key") == b"value"
    assert await client.run_command("GET", "other") is None


async def test_graceful_shutdown_reports_success_for_waiting_commits(cluster):
    (primary,) = await cluster.start_members(0, 1)
    client = await start_waiting_write(primary)
    primary.permit_shutdown()
    os.kill(primary.pid, signal.SIGTERM)
    assert (await client.read_reply()).endswith(":1 0")
    assert primary.get_process_state() in (ProcessState.SHUTTING_DOWN, ProcessState.SHUT_DOWN)
    await primary.wait_for_exit()
    assert primary.get_process_state() == ProcessState.SHUT_DOWN

    await primary.start_and_connect()
    assert primary.get_process_state() == ProcessState.RUNNING


async def test_stop_answers_no_waiting_commit_even_if_the_process_is_paused(cluster):
    (primary,) = await cluster.start_members(0, 1)
    client = await start_waiting_write(primary)
    os.kill(primary.pid, signal.SIGSTOP)
    await primary.stop()
    assert await client.read_reply() == ""
    assert primary.get_process_state() == ProcessState.EXITED


async def test_read_only_blocks_behind_a_waiting_commit(cluster):
    (primary,) = await cluster.start_members(0, 1)
    client = await start_waiting_write(primary)
    change = asyncio.create_task(primary.set_read_only(is_read_only=True))
    await assert_commit_waits(primary)
    assert not change.done() and not (await primary.read_status()).is_read_only
    await primary.set_ack_count(None)
    await change
    assert (await client.read_reply()).endswith(":1 0")
    assert (await client.run_command("SET", "key", "value")).startswith("-READONLY")
    with pytest.raises(EngineError, match="READONLY"):
        await primary.write_marker()


async def test_crash_before_send_leaves_a_transaction_that_no_replica_holds(cluster):
    primary, replica = await cluster.start_members(1, 1)
    incarnation = (await primary.read_status()).incarnation
    primary.set_faults(crash_before_send=True)
    assert await (await primary.open_client()).run_command("SET", "key", "value") == ""
    await primary.wait_for_exit()
    await primary.start_and_connect()
    errant_set = (await primary.read_status()).held_set - (await replica.read_status()).held_set
    assert str(errant_set) == f"{incarnation}:1"


async def test_full_disk_refuses_writes_in_request_order(cluster):
    (primary,) = await cluster.start_members(0, 1)
    client = await start_waiting_write(primary)
    primary.set_faults(full_disk=True)
    client.send_command("SET", "other", "value")
    await primary.wait_for_status(lambda status: status.is_log_failed)
    with pytest.raises(EngineError, match="cannot write the log"):
        await primary.write_marker()
    await primary.set_ack_count(None)
    assert (await client.read_reply()).endswith(":1 0")
    assert (await client.read_reply()).startswith("-IOERR")

    primary.set_faults(full_disk=False)
    assert (await client.run_command("COMMIT", "key", "value")).endswith(":2 0")
    assert not (await primary.read_status()).is_log_failed


@pytest.mark.parametrize("ends_session", [True, False])
async def test_blocked_read_only_change_ends_with_its_session_or_a_later_call(cluster, ends_session):
    (primary,) = await cluster.start_members(0, 1)
    client = await start_waiting_write(primary)
    change = asyncio.create_task(primary.set_read_only(is_read_only=True))
    await assert_commit_waits(primary)
    await (primary.connect() if ends_session else primary.set_read_only(is_read_only=False))
    await primary.set_ack_count(None)
    with pytest.raises(EngineError):
        await change
    await client.read_reply()
    assert await client.run_command("SET", "key", "value") == "+OK"
    assert (await primary.read_status()).fallback_count == 1
