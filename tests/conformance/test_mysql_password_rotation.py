"""A rotation of the passwords never costs a primary its ackers."""

import pytest

from tests.support.engine_cluster import get_result, wait_until

pytestmark = pytest.mark.mysql

NEW_SECRET = "new-secret-of-the-test-cluster"


@pytest.mark.parametrize("restarts_agent", [False, True])
async def test_rotation_does_not_block_the_admission_of_the_missing_acker(mysql_cluster, restarts_agent):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    log_name = await primary.execute_as_root("SHOW BINARY LOG STATUS")
    write = await primary.start_waiting_write("key")
    for instance in (primary, replica):
        instance.engine.declare_secrets((NEW_SECRET, instance.context.cluster_secret))
        await get_result(instance.engine.update_passwords())
        assert not instance.engine.has_pending_passwords()
    if restarts_agent:
        await get_result(primary.engine.connect())

    assert not write.done()
    await get_result(replica.attach_to(primary))
    assert await get_result(write)
    await wait_until(lambda: primary.execute_as_root("SHOW BINARY LOG STATUS"), lambda name: name != log_name)


async def test_replica_is_pending_until_it_receives_again(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await get_result(primary.engine.write_marker())
    for instance in (primary, replica):
        instance.engine.declare_secrets((NEW_SECRET, instance.context.cluster_secret))
        await get_result(instance.engine.update_passwords())

    await replica.wait_for_status(lambda status: status.is_source_connected)
    await get_result(replica.engine.update_passwords())
    assert replica.engine.has_pending_passwords()
    await get_result(primary.engine.write_marker())
    await get_result(replica.engine.update_passwords())
    assert not replica.engine.has_pending_passwords()
