"""Clones. Numbers are rows of docs/development/mysql-driver.md."""

import asyncio

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from tests.support.engine_cluster import UNLIMITED_RATE, get_result, is_blocked
from tests.support.paced_proxy import PacedProxy

LOW_RATE = 1024**2
LINK_RATE = 32 * LOW_RATE


async def read_buffer_pool_size(instance):
    async with instance.open_root_session() as session:
        return await session.read_value("SELECT @@innodb_buffer_pool_size")


async def test_16_and_17_clone_outlives_its_agent_follows_the_rate_and_ends_the_process(cluster):
    primary, donor = await cluster.start_members(1, ack_count=1)
    await donor.attach_to(primary)
    assert await primary.write_row("cloned")
    donor_status = await donor.wait_until_applied(primary)
    await donor.engine.set_gate(is_open=False)
    recipient = await cluster.start_recipient()
    assert await recipient.engine.read_clone_status() is None
    await recipient.engine.start_clone(await PacedProxy(donor, LINK_RATE).start_server(), LOW_RATE)
    await recipient.wait_for_clone(lambda status: 0 < status.copied_bytes < status.total_bytes)

    await recipient.engine.disconnect()
    recipient.engine = recipient.engine_class(recipient.context)
    await recipient.engine.connect()
    assert await is_blocked(
        recipient.start_task(recipient.engine.wait_for_exit()), recipient.engine.read_clone_status
    )
    assert not recipient.engine.has_complete_clone() and recipient.engine.read_start_sample() is None
    await recipient.engine.set_clone_rate(UNLIMITED_RATE)
    await get_result(recipient.engine.wait_for_exit())
    assert recipient.engine.has_complete_clone()
    await recipient.engine.start()
    assert recipient.engine.read_start_sample() and recipient.engine.has_complete_clone()
    await recipient.start_process()
    clone_status = await recipient.engine.read_clone_status()
    assert clone_status.is_complete and clone_status.error is None

    status = await recipient.engine.read_status()
    assert status.held_set == status.applied_set == status.purged_set == donor_status.applied_set
    assert status.source_address is None and status.is_read_only and status.data_size > 0
    await donor.detach()
    await recipient.attach_to(primary)
    assert await primary.write_row("replicated")
    await recipient.wait_until_applied(primary)
    await recipient.engine.set_gate(is_open=True)
    assert await recipient.read_row("cloned") == await recipient.read_row("replicated") == "value"


async def test_19_waiting_commit_blocks_a_clone_until_it_is_released(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await primary.engine.set_allowed_replicas(frozenset({replica.name}))
    recipient = await cluster.start_recipient()
    await primary.start_waiting_write("key")
    await recipient.engine.start_clone(primary.address, UNLIMITED_RATE)
    await recipient.wait_for_clone(
        lambda status: status.copied_bytes > 0.9 * status.total_bytes or status.error
    )
    exit_task = recipient.start_task(recipient.engine.wait_for_exit())
    for _ in range(6):
        assert await is_blocked(exit_task, recipient.engine.read_clone_status)
    await primary.engine.set_gate(is_open=False)
    await primary.engine.set_ack_count(None)
    await primary.engine.set_ack_count(1)
    assert (await recipient.finish_clone()).is_complete
    assert not (await recipient.engine.read_status()).allowed_replicas


async def test_interrupted_clone_never_counts_as_complete(cluster):
    (donor,) = await cluster.start_copies(1)
    recipient = await cluster.start_recipient()
    await recipient.engine.start_clone(await PacedProxy(donor, LINK_RATE).start_server(), LOW_RATE)
    await recipient.wait_for_clone(lambda status: 0 < status.copied_bytes < status.total_bytes)

    await recipient.engine.stop()
    assert not recipient.engine.has_complete_clone()
    restart = recipient.start_task(recipient.start_process())
    while not restart.done():
        await asyncio.wait([restart], timeout=0.005)
        assert not recipient.engine.has_complete_clone()
    await restart


async def test_clone_from_another_cluster_fails(cluster):
    (donor,) = await cluster.start_copies(1)
    recipient = await cluster.start_recipient(cluster_secret="secret-of-another-cluster")
    await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
    assert not (await recipient.wait_for_clone(lambda status: status.error)).is_complete


@pytest.mark.mysql
async def test_clone_never_overwrites_a_copy(mysql_cluster):
    donor, member = await mysql_cluster.start_copies(2)
    with pytest.raises(EngineError, match="cannot clone over a copy"):
        await member.engine.start_clone(donor.address, UNLIMITED_RATE)


async def test_replica_without_the_initial_data_cannot_attach(cluster):
    (primary,) = await cluster.start_members(0, ack_count=1)
    assert len((await primary.engine.read_status()).purged_set) == 1
    empty = await cluster.start_recipient()
    await primary.engine.set_allowed_replicas(frozenset({empty.name}))
    await empty.engine.set_source(primary.address, acking=True)
    status = await empty.wait_for_status(lambda status: status.source_address is None)
    assert status.replication_error and not status.held_set


@pytest.mark.mysql
async def test_recipient_reports_completion_without_a_session_and_restarts_with_the_configured_buffers(
    mysql_cluster,
):
    (donor,) = await mysql_cluster.start_copies(1)
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"innodb_buffer_pool_size": "128M"})
    recipient = await mysql_cluster.start_recipient(settings=settings)
    assert await read_buffer_pool_size(recipient) == 64 * 1024**2
    await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
    await get_result(recipient.engine.wait_for_exit())
    assert (await recipient.engine.read_clone_status()).is_complete

    await recipient.restart_process()

    assert await read_buffer_pool_size(recipient) == 128 * 1024**2
    assert (await recipient.engine.read_status()).applied_set == (
        await donor.engine.read_status()
    ).applied_set


@pytest.mark.mysql
async def test_mysqld_path_can_be_a_symbolic_link(mysql_cluster, tmp_path):
    link_path = tmp_path / "mysqld"
    link_path.symlink_to(mysql_cluster.create_instance().context.mysqld_path)
    recipient = await mysql_cluster.start_recipient(mysqld_path=str(link_path))
    assert await recipient.engine.read_clone_status() is None
