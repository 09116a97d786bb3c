"""The gate, the allow list and restarts. Numbers are rows of docs/development/mysql-driver.md."""

import asyncio
import signal

import pytest

from ackctl.engines.interface import EngineError, ProcessState
from tests.support.engine_cluster import get_result, wait_until


async def test_01_shutdown_needs_a_permit_and_then_reports_success_without_acks(cluster):
    (primary,) = await cluster.start_members(0, ack_count=1)
    write = await primary.start_waiting_write("key")
    assert not primary.engine.has_stop_request()
    primary.send_signal(signal.SIGTERM)
    await wait_until(lambda: asyncio.to_thread(primary.engine_class(primary.context).has_stop_request))
    assert await primary.is_waiting_for_acks(write)
    assert primary.engine.get_process_state() is ProcessState.RUNNING

    primary.engine.permit_shutdown()
    primary.send_signal(signal.SIGTERM)
    assert await get_result(write)
    assert primary.engine.get_process_state() in (ProcessState.SHUTTING_DOWN, ProcessState.SHUT_DOWN)
    await get_result(primary.engine.wait_for_exit())
    assert primary.engine_class(primary.context).get_process_state() is ProcessState.SHUT_DOWN
    await primary.start_process()
    assert primary.engine.get_process_state() is ProcessState.RUNNING
    assert not primary.engine.has_stop_request()


@pytest.mark.parametrize("is_paused", [False, True])
async def test_01_and_06_stop_reports_no_success_and_recovery_commits_the_write(cluster, is_paused):
    (primary,) = await cluster.start_members(0, ack_count=1)
    write = await primary.start_waiting_write("key")
    held_set = (await primary.engine.read_status()).held_set
    if is_paused:
        primary.send_signal(signal.SIGSTOP)
    await get_result(primary.engine.stop())
    assert not await get_result(write)
    assert primary.engine.get_process_state() is ProcessState.EXITED

    await primary.start_process()
    assert (await primary.engine.read_status()).applied_set == held_set
    await primary.engine.set_gate(is_open=True)
    assert await primary.read_row("key") == "value"


async def test_05_and_18_restart_is_fenced_and_has_a_new_uuid(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    assert await primary.write_row("key")
    await replica.wait_until_applied(primary)
    for instance in (primary, replica):
        previous_status = await instance.engine.read_status()
        await instance.restart_process()
        status = await instance.engine.read_status()
        assert status.incarnation != previous_status.incarnation
        assert status.applied_set == previous_status.applied_set
        assert status.is_read_only and not status.is_gate_open and not status.is_acking
        assert status.source_address is None and status.ack_count is None
        assert not status.allowed_replicas and not status.connected_replicas
        assert not await instance.write_row("refused")
        with pytest.raises(EngineError):
            await instance.engine.write_marker()
    await replica.engine.set_source(primary.address, acking=True)
    assert not (await replica.wait_for_status(lambda status: status.replication_error)).is_source_connected


async def test_08_read_only_blocks_behind_a_waiting_commit_and_the_gate_does_not(cluster):
    (primary,) = await cluster.start_members(0, ack_count=1)
    write = await primary.start_waiting_write("key")
    change = primary.start_task(primary.engine.set_read_only(is_read_only=True))
    assert await primary.is_waiting_for_acks(change)
    await get_result(primary.engine.set_gate(is_open=False))
    assert not await get_result(write)
    change.cancel()
    await get_result(primary.engine.set_ack_count(None))
    await get_result(primary.engine.set_read_only(is_read_only=True))
    assert (await primary.engine.read_status()).is_read_only


async def test_09_closed_gate_fails_clients_and_admits_replicas_and_markers(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    writes = [await primary.start_waiting_write(f"key{index}") for index in range(20)]
    await primary.engine.set_gate(is_open=False)
    await replica.attach_to(primary)
    marker_set = await get_result(primary.engine.write_marker())
    assert marker_set <= (await replica.engine.read_status()).held_set
    assert [await get_result(write) for write in writes] == [False] * 20
    assert not await primary.write_row("refused")
    await primary.engine.set_gate(is_open=True)
    assert await primary.write_row("accepted")
    assert await primary.read_row("refused") is None


async def test_10_denied_replica_stays_out_until_it_is_allowed(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    held_set = (await primary.engine.read_status()).held_set
    replica.send_signal(signal.SIGSTOP)
    await get_result(primary.engine.set_allowed_replicas(frozenset()))
    status = await primary.engine.read_status()
    assert not status.allowed_replicas and not status.connected_replicas and not status.connected_acker_count
    assert status.held_set == held_set
    replica.send_signal(signal.SIGCONT)

    write = await primary.start_waiting_write("key")
    assert (await replica.wait_for_status(lambda status: status.replication_error)).held_set == held_set
    assert await primary.is_waiting_for_acks(write)
    await primary.engine.set_allowed_replicas(frozenset({replica.name}))
    assert await get_result(write)


async def test_session_never_reaches_a_later_run(cluster):
    (instance,) = await cluster.start_copies(1)
    successor = instance.engine_class(instance.context)
    assert successor.get_process_state() is ProcessState.RUNNING
    await successor.stop()
    previous_engine, instance.engine = instance.engine, successor
    await instance.start_process()
    for _ in range(3):
        with pytest.raises(EngineError):
            await previous_engine.set_gate(is_open=True)
    await previous_engine.disconnect()
    assert not (await successor.read_status()).is_gate_open


async def test_connect_cancels_the_blocked_operation_of_an_earlier_agent(cluster):
    (primary,) = await cluster.start_members(0, ack_count=1)
    await primary.start_waiting_write("key")
    previous_engine = primary.engine
    change = primary.start_task(previous_engine.set_read_only(is_read_only=True))
    assert await primary.is_waiting_for_acks(change)
    primary.engine = primary.engine_class(primary.context)
    await get_result(primary.engine.connect())
    with pytest.raises(EngineError):
        await get_result(change)
    await previous_engine.disconnect()
    await primary.engine.set_ack_count(None)
    assert await primary.write_row("later")


async def test_log_retention_is_read_back(cluster):
    (instance,) = await cluster.start_copies(1)
    for retains_logs in (False, True, False):
        await instance.engine.set_log_retention(retains_logs=retains_logs)
        assert (await instance.engine.read_status()).retains_logs == retains_logs
