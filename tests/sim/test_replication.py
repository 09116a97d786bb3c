import asyncio
import contextlib
import os
import signal
import socket
import time

from ackctl.sim.faults import call_admin, drop_unsynced_data
from ackctl.sim.link import Link
from ackctl.sim.offline import read_contents, read_log
from ackctl.sim.peer import PeerConnection


async def test_replica_catches_up_across_segments_while_writes_continue(cluster):
    primary, _, replica = await cluster.start_members(2, 1, log_retention=65536)
    await primary.set_log_retention(retains_logs=True)
    await replica.set_source(None, acking=False)
    client = await primary.open_client()
    await client.write_rows(2000, b"old" * 100)
    await asyncio.gather(client.write_rows(1000, b"new"), replica.set_source(primary.address, acking=True))
    await replica.wait_until_applied(primary)
    await replica.wait_for_status(lambda status: status.lag_seconds == 0)
    reader = await replica.open_client()
    assert await reader.run_command("GET", "key999") == b"new"
    assert await reader.run_command("GET", "key1000") == b"old" * 100


async def test_paused_replica_delays_no_commit_and_catches_up(cluster):
    primary, _, replica = await cluster.start_members(2, 1)
    os.kill(replica.pid, signal.SIGSTOP)
    await (await primary.open_client()).write_rows(200, bytes(100_000))
    os.kill(replica.pid, signal.SIGCONT)
    await replica.wait_until_applied(primary)
    assert sum(batch.count for batch in read_log(replica.data_directory)) == 200


async def test_source_sends_no_backlog_beyond_the_tcp_window_of_its_peer(tmp_path):
    """The socket's send buffer would accept megabytes, which a real link does not carry."""
    loop, sent_size = asyncio.get_running_loop(), 0
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        connection = PeerConnection(Link(1024**3, tmp_path / "link"))
        await loop.create_connection(lambda: connection, *listener.getsockname())
        with listener.accept()[0] as peer:
            with contextlib.suppress(TimeoutError):
                while True:
                    size = await asyncio.wait_for(connection.wait_for_send_window(), 0.3)
                    connection.send_frame(bytes(size))
                    sent_size += size
            assert 0 < sent_size <= 32768
            peer.recv(sent_size, socket.MSG_WAITALL)
            assert await asyncio.wait_for(connection.wait_for_send_window(), 30) > 0
            connection.close_connection("the test has ended")


async def test_allow_list_disconnects_a_replica_and_readmits_it(cluster):
    primary, first, second = await cluster.start_members(2, 1)
    await primary.set_allowed_replicas(frozenset({first.name}))
    assert (await primary.read_status()).connected_replicas == {first.name}
    marker_set = await primary.write_marker()
    status = await second.wait_for_status(lambda status: "locked" in (status.replication_error or ""))
    assert not status.is_source_connected and not marker_set <= status.held_set

    await primary.set_allowed_replicas(frozenset({first.name, second.name}))
    assert (await second.wait_until_applied(primary)).replication_error is None


async def test_stalled_applier_acks_without_applying(cluster):
    primary, replica = await cluster.start_members(1, 1)
    replica.set_faults(stall_applier=True)
    await (await primary.open_client()).write_rows(1000, bytes(200))
    status = await replica.read_status()
    assert len(status.held_set - status.applied_set) == 1000 and status.lag_seconds > 0

    await replica.set_source(None, acking=False)
    replica.set_faults(stall_applier=False)
    await replica.wait_until_applied(primary)
    assert await (await replica.open_client()).run_command("GET", "key999") == bytes(200)


async def test_receiver_detects_a_silent_source_and_reconnects(cluster):
    primary, replica = await cluster.start_members(1, 1)
    os.kill(primary.pid, signal.SIGSTOP)
    status = await replica.wait_for_status(lambda status: not status.is_source_connected)
    assert status.source_address == primary.address and status.is_acking
    os.kill(primary.pid, signal.SIGCONT)
    await primary.write_marker()


async def test_stalled_receiver_misses_no_transaction_afterward(cluster):
    primary, _, replica = await cluster.start_members(2, 1)
    replica.set_faults(stall_receiver=True)
    marker_set = await primary.write_marker()
    assert not marker_set <= (await replica.read_status()).held_set
    replica.set_faults(stall_receiver=False)
    await primary.write_marker()
    await replica.wait_until_applied(primary)


async def test_replica_with_a_full_disk_does_not_ack(cluster):
    primary, replica = await cluster.start_members(1, 1)
    replica.set_faults(full_disk=True)
    marker = asyncio.create_task(primary.write_marker())
    await replica.wait_for_status(lambda status: status.is_log_failed)
    assert (await primary.read_status()).has_waiting_commits
    replica.set_faults(full_disk=False)
    assert await marker <= (await replica.read_status()).held_set


async def test_promoted_replica_serves_the_transactions_of_its_predecessor(cluster):
    primary, first, second = await cluster.start_members(2, 1)
    await second.set_source(None, acking=False)
    await (await primary.open_client()).write_rows(100)
    await primary.stop()
    await first.set_source(None, acking=False)
    await first.set_ack_count(1)
    await first.set_read_only(is_read_only=False)
    await cluster.attach_replica(second, first)
    await first.write_marker()
    await second.wait_until_applied(first)
    assert read_contents(second.data_directory).rows == read_contents(first.data_directory).rows


async def test_power_loss_keeps_acked_writes_by_default(cluster):
    primary, replica = await cluster.start_members(1, 1)
    await (await primary.open_client()).write_rows(100)
    for instance in (primary, replica):
        await instance.stop()
        assert drop_unsynced_data(instance.data_directory) == 0
        assert len(read_contents(instance.data_directory).rows) == 100


async def test_power_loss_drops_acked_writes_without_sync_before_ack(cluster):
    primary, replica = await cluster.start_members(1, 1, sync_before_ack=False)
    marker_set = await primary.write_marker()
    await replica.stop()
    assert drop_unsynced_data(replica.data_directory) > 0
    await replica.start_and_connect()
    assert not marker_set <= (await replica.read_status()).held_set
    await cluster.attach_replica(replica, primary)
    await replica.wait_until_applied(primary)


async def test_power_loss_keeps_writes_that_were_reported_as_applied(cluster):
    primary, replica = await cluster.start_members(1, 1, sync_before_ack=False)
    marker_set = await primary.write_marker()
    await replica.wait_until_applied(primary)
    await replica.stop()
    drop_unsynced_data(replica.data_directory)
    assert marker_set <= read_contents(replica.data_directory).held_set


async def test_acks_pass_through_the_link_of_the_replica(cluster):
    primary, replica = await cluster.start_members(1, 1)
    call_admin(replica.runtime_directory, "set_link_bandwidth", bandwidth=100)
    await primary.write_marker()
    assert (await primary.read_status()).ack_wait_seconds > 0.1


async def test_apply_rate_limits_the_applier_but_not_the_acks(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1, apply_rate=500)
    started_at = time.monotonic()
    await (await primary.open_client()).write_rows(500)
    await replica.wait_until_applied(primary)
    assert time.monotonic() - started_at > 0.9


async def test_relaxed_replica_keeps_its_writes_in_a_power_loss_after_the_flush(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.set_skips_fsync(skips_fsync=True)
    await (await primary.open_client()).write_rows(10)
    await replica.set_skips_fsync(skips_fsync=False)
    await replica.stop()
    assert drop_unsynced_data(replica.context.data_directory) == 0
