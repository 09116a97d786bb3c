"""When a commit reports success. Numbers are rows of docs/development/mysql-driver.md."""

import asyncio

from tests.support.engine_cluster import get_result


async def test_02_ack_count_of_three_is_unsafe_only_on_mysql(cluster):
    """MySQL Bug #109829. If this fails on MySQL, that release may have fixed it: review max_ack_count."""
    primary, first, second, third, observer = await cluster.start_members(4, ack_count=4)
    await observer.attach_to(primary, acking=False)
    assert not (await observer.engine.read_status()).is_acking

    async def acknowledge_log(replica):
        await replica.attach_to(primary)
        await replica.wait_until_held(primary)
        # MySQL polls a new replica's socket only after a 1 s timeout, and no variable shows single acks.
        await asyncio.sleep(2 if cluster.is_mysql else 0.2)
        await replica.detach()

    # MySQL waits once for each commit group. `leader` holds the commit stage while the next group forms.
    leader = await primary.start_waiting_write("leader")
    await acknowledge_log(second)
    await primary.start_waiting_write("earlier")
    await acknowledge_log(first)
    await acknowledge_log(third)
    write = await primary.start_waiting_write("subject")
    # A write is sent after its log is synced. Until then it cannot join the commit group of `earlier`.
    await observer.wait_until_held(primary)
    await primary.engine.set_ack_count(3)
    assert await get_result(leader)
    assert await primary.is_waiting_for_acks(write)

    await primary.engine.set_ack_count(4)
    await acknowledge_log(second)
    await primary.start_waiting_write("later")
    await acknowledge_log(first)
    assert await primary.is_waiting_for_acks(write)
    await primary.engine.set_ack_count(3)

    if cluster.is_mysql:
        assert await get_result(write)
    else:
        assert await primary.is_waiting_for_acks(write)
    assert await third.read_row("subject") is None
    status = await primary.engine.read_status()
    assert (status.ack_count, status.fallback_count) == (3, 0)


async def test_03_ack_of_a_destroyed_replica_still_counts(cluster):
    primary, first, second = await cluster.start_members(2, ack_count=2)
    await first.attach_to(primary)
    write = await primary.start_waiting_write("key")
    await first.wait_until_held(primary)
    assert await primary.is_waiting_for_acks(write)
    await first.engine.stop()
    await primary.engine.set_allowed_replicas(frozenset())
    await second.attach_to(primary)
    assert await get_result(write)


async def test_04_waiting_commit_is_held_but_not_applied(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary, acking=False)
    await primary.start_waiting_write("key")
    replica_status = await replica.wait_until_applied(primary)
    status = await primary.engine.read_status()
    assert len(status.held_set - status.applied_set) == 1
    assert replica_status.applied_set == status.held_set
    assert await primary.read_row("key") is None


async def test_07_write_commits_after_its_client_disconnects(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    write = await primary.start_waiting_write("key")
    write.cancel()
    await asyncio.wait([write])
    assert (await primary.engine.read_status()).has_waiting_commits
    await replica.attach_to(primary)
    await primary.wait_until_applied(primary)
    assert await primary.read_row("key") == "value"


async def test_11_waiting_commit_uses_the_new_ack_count(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    write = await primary.start_waiting_write("key")
    await primary.engine.set_ack_count(2)
    await replica.attach_to(primary)
    await replica.wait_until_held(primary)
    assert await primary.is_waiting_for_acks(write)
    await primary.engine.set_ack_count(1)
    assert await get_result(write)


async def test_12_set_source_switches_acks_in_both_directions(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    for index, acking in enumerate([True, False, True]):
        await replica.attach_to(primary, acking=acking)
        await primary.wait_for_status(lambda status, acking=acking: status.connected_acker_count == acking)
        assert (await replica.engine.read_status()).is_acking == acking
        write = primary.start_task(primary.write_row(f"key{index}"))
        assert await (get_result(write) if acking else primary.is_waiting_for_acks(write))


async def test_13_and_20_marker_releases_a_commit_whose_ack_was_lost(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary, acking=False)
    write = await primary.start_waiting_write("key")
    first_marker = primary.start_task(primary.engine.write_marker())
    await primary.wait_for_status(lambda status: len(status.held_set - status.applied_set) == 2)
    await replica.wait_until_held(primary)
    await replica.attach_to(primary, acking=True)
    assert await primary.is_waiting_for_acks(write)

    earlier_set = (await primary.engine.read_status()).held_set
    marker_set = await get_result(primary.engine.write_marker())
    assert earlier_set <= marker_set and len(marker_set - earlier_set) == 1
    assert await get_result(write) and await get_result(first_marker)


async def test_14_and_15_ack_means_receipt_and_the_backlog_is_reported(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.set_applier_stalled(is_stalled=True)
    assert all(await asyncio.gather(*(primary.write_row(f"key{index}") for index in range(50))))
    status = await replica.engine.read_status()
    assert len(status.held_set - status.applied_set) == 50
    await replica.set_applier_stalled(is_stalled=False)
    await replica.wait_until_applied(primary)
    assert await replica.read_row("key49") == "value"


async def test_finite_ack_timeout_and_its_fallback_are_reported(cluster):
    (primary,) = await cluster.start_members(0, ack_count=1)
    initial_status = await primary.engine.read_status()
    assert initial_status.unsafe_settings == ()
    await primary.set_ack_timeout(50)
    assert await primary.write_row("unreplicated")
    status = await primary.engine.read_status()
    assert status.ack_count is None and status.fallback_count > initial_status.fallback_count
    assert ["timeout=" in setting for setting in status.unsafe_settings] == [True]

    await primary.engine.restore_safe_settings()
    await primary.engine.set_ack_count(1)
    status = await primary.engine.read_status()
    assert (status.ack_count, status.unsafe_settings) == (1, ())
    assert await primary.is_waiting_for_acks(await primary.start_waiting_write("key"))


async def test_disabling_semi_sync_reports_success_and_is_counted(cluster):
    (primary,) = await cluster.start_members(0, ack_count=1)
    fallback_count = (await primary.engine.read_status()).fallback_count
    write = await primary.start_waiting_write("key")
    await primary.engine.set_ack_count(None)
    assert await get_result(write)
    await primary.engine.set_ack_count(1)
    assert (await primary.engine.read_status()).fallback_count > fallback_count


async def test_ack_waits_are_measured(cluster):
    primary, replica = await cluster.start_members(1, ack_count=1)
    write = await primary.start_waiting_write("key")
    await replica.attach_to(primary)
    assert await get_result(write)
    status = await primary.engine.read_status()
    assert status.ack_wait_count == 1 and status.ack_wait_seconds > 0
