import asyncio

import pytest

from ackctl.sim.offline import read_contents
from tests.support.sim_cluster import POLL_INTERVAL, TIMEOUT, UNLIMITED_RATE

MEBIBYTE = 1024**2


async def wait_for_clone(recipient, predicate):
    async with asyncio.timeout(TIMEOUT):
        while not predicate(status := await recipient.read_clone_status()):
            await asyncio.sleep(POLL_INTERVAL)
    return status


async def test_clone_under_writes_copies_every_byte_and_row(cluster):
    primary, donor = await cluster.start_members(1, 1, data_size=4 * MEBIBYTE + 1)
    client = await primary.open_client()
    await client.write_rows(5000, b"old")
    _, replica = await asyncio.gather(client.write_rows(3000, b"new"), cluster.clone_instance(donor))
    clone_status, status = await replica.read_clone_status(), await replica.read_status()
    assert clone_status.is_complete and clone_status.copied_bytes == status.data_size
    assert status.purged_set == status.applied_set
    assert (replica.data_directory / "bulk").read_bytes() == (donor.data_directory / "bulk").read_bytes()

    await cluster.attach_replica(replica, primary)
    await replica.wait_until_applied(primary)
    assert read_contents(replica.data_directory).rows == read_contents(primary.data_directory).rows


async def test_rate_limit_changes_during_a_clone_that_outlives_the_session(cluster):
    (donor,) = await cluster.start_members(0, None, data_size=8 * MEBIBYTE)
    recipient = await cluster.start_instance()
    assert await recipient.read_clone_status() is None
    await recipient.start_clone(donor.address, 10_000)
    await recipient.connect()
    status = await wait_for_clone(recipient, lambda status: status.copied_bytes > 2000)
    assert status.copied_bytes < MEBIBYTE < status.total_bytes
    await recipient.set_clone_rate(UNLIMITED_RATE)
    await wait_for_clone(recipient, lambda status: status.is_complete)


@pytest.mark.parametrize("victim_name", ["donor", "recipient"])
async def test_interrupted_clone_leaves_no_data_and_can_be_repeated(cluster, victim_name):
    (donor,) = await cluster.start_members(0, None, data_size=8 * MEBIBYTE)
    recipient = await cluster.start_instance()
    await recipient.start_clone(donor.address, 10_000)
    await wait_for_clone(recipient, lambda status: status.copied_bytes)
    if victim_name == "donor":
        await donor.restart_process()
        assert donor.address in (await wait_for_clone(recipient, lambda status: status.error)).error
    else:
        await recipient.restart_process()
        assert await recipient.read_clone_status() is None
    assert not (await recipient.read_status()).held_set

    await recipient.start_clone(donor.address, UNLIMITED_RATE)
    await recipient.finish_clone()
    assert (await recipient.read_status()).held_set == (await donor.read_status()).held_set


async def test_clone_from_a_stopped_donor_reports_an_error(cluster):
    donor, recipient = await cluster.start_instance(), await cluster.start_instance()
    await donor.stop()
    await recipient.start_clone(donor.address, UNLIMITED_RATE)
    assert "cannot connect" in (await wait_for_clone(recipient, lambda status: status.error)).error


async def test_clone_to_a_full_disk_reports_an_error(cluster):
    (donor,) = await cluster.start_members(0, None)
    recipient = await cluster.start_instance()
    recipient.set_faults(full_disk=True)
    await recipient.start_clone(donor.address, UNLIMITED_RATE)
    assert "No space left" in (await wait_for_clone(recipient, lambda status: status.error)).error


async def test_waiting_commit_blocks_a_clone_from_the_primary(cluster):
    (primary,) = await cluster.start_members(0, 1, data_size=MEBIBYTE)
    marker = asyncio.create_task(primary.write_marker())
    recipient = await cluster.start_instance()
    await recipient.start_clone(primary.address, UNLIMITED_RATE)
    await wait_for_clone(recipient, lambda status: status.copied_bytes >= MEBIBYTE)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(recipient.wait_for_exit(), 0.2)
    await primary.set_ack_count(None)
    await recipient.finish_clone()
    assert await marker == (await recipient.read_status()).applied_set


async def test_unthrottled_clone_delays_the_acks_of_its_donor(cluster):
    primary, donor = await cluster.start_members(1, 1, data_size=2 * MEBIBYTE, link_bandwidth=MEBIBYTE)
    recipient = await cluster.start_instance()
    await recipient.start_clone(donor.address, UNLIMITED_RATE)
    await wait_for_clone(recipient, lambda status: status.copied_bytes > 50_000)
    for _ in range(3):
        await primary.write_marker()
    assert (await primary.read_status()).ack_wait_seconds > 0.05


async def test_stalled_clone_resumes(cluster):
    (donor,) = await cluster.start_members(0, None, data_size=MEBIBYTE)
    donor.set_faults(stall_clone=True)
    recipient = await cluster.start_instance()
    await recipient.start_clone(donor.address, UNLIMITED_RATE)
    assert (await wait_for_clone(recipient, lambda status: status.total_bytes)).copied_bytes == 0
    donor.set_faults(stall_clone=False)
    await wait_for_clone(recipient, lambda status: status.is_complete)
