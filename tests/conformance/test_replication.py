"""Source changes, restarts of replicas, and the export of transactions."""

import base64
import shutil
import signal

from tests.support.engine_cluster import get_result


async def test_source_change_and_restart_discard_no_received_transaction(cluster):
    primary, first, second = await cluster.start_members(2, ack_count=2)
    for replica in (first, second):
        await replica.attach_to(primary)
        await replica.set_applier_stalled(is_stalled=True)
    assert await primary.write_row("key")
    held_set = (await primary.engine.read_status()).held_set
    await primary.engine.stop()

    await first.engine.set_source(second.address, acking=False)
    await first.set_applier_stalled(is_stalled=False)
    await second.restart_process()
    assert (await second.engine.read_status()).held_set == held_set
    await second.detach()
    for replica in (first, second):
        await replica.wait_for_status(lambda status: status.applied_set == held_set)


async def test_roles_can_be_swapped_repeatedly(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    for index in range(3):
        assert await primary.write_row(f"key{index}")
        await primary.engine.set_gate(is_open=False)
        await replica.wait_until_applied(primary)
        await replica.detach()
        await primary.engine.set_ack_count(None)
        await primary.engine.set_read_only(is_read_only=True)
        await primary.engine.set_allowed_replicas(frozenset())
        primary, replica = replica, primary
        await replica.attach_to(primary)
        await primary.promote(1)
    assert [await primary.read_row(f"key{index}") for index in range(3)] == ["value"] * 3


async def test_former_primary_with_an_old_disk_receives_its_own_transactions(cluster, tmp_path):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await primary.engine.stop()
    shutil.copytree(primary.context.data_directory, tmp_path / "backup")
    await primary.start_process()
    await primary.promote(1)
    await replica.attach_to(primary)
    assert await primary.write_row("key")
    await replica.wait_until_applied(primary)
    await replica.detach()
    await primary.engine.stop()
    shutil.rmtree(primary.context.data_directory)
    (tmp_path / "backup").rename(primary.context.data_directory)

    await primary.start_process()
    await primary.attach_to(replica)
    await primary.wait_until_applied(replica)


async def test_silent_source_is_reported_as_lost_and_the_receiver_can_be_stopped(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    primary.send_signal(signal.SIGSTOP)
    status = await replica.wait_for_status(lambda status: not status.is_source_connected)
    assert status.source_address == primary.address and status.is_acking
    await get_result(replica.detach())
    status = await replica.engine.read_status()
    assert (status.source_address, status.is_acking, status.replication_error) == (None, False, None)


async def test_export_has_exactly_the_requested_transactions(cluster, tmp_path):
    (primary,) = await cluster.start_members(0, ack_count=None)
    assert await primary.write_row("replicated-row")
    replicated_set = (await primary.engine.read_status()).held_set
    assert await primary.write_row("first-errant-row")
    await primary.restart_process()
    await primary.promote(1)
    await primary.start_waiting_write("second-errant-row")
    errant_set = (await primary.engine.read_status()).held_set - replicated_set
    await primary.engine.stop()

    await primary.engine.export_transactions(errant_set, tmp_path / "export")
    content = (tmp_path / "export").read_bytes()
    encode = bytes if cluster.is_mysql else base64.b64encode
    assert content.index(encode(b"first-errant-row")) < content.index(encode(b"second-errant-row"))
    assert encode(b"replicated-row") not in content
