"""MySQL reads the acks of a new connection only after the current poll of its ack receiver."""

import time

import pytest

pytestmark = pytest.mark.mysql

MYSQL_POLL_TIMEOUT = 1.0


async def test_commit_after_a_reconnection_of_the_only_acker_does_not_wait_for_the_poll(mysql_cluster):
    async def measure_reconnection(key):
        """The poll begins when the old connection ends, so without a wake-up no result is below 1 s."""
        await primary.engine.read_status()
        started_at = time.monotonic()
        await replica.engine.set_source(primary.address, acking=True)
        write = primary.start_task(primary.write_row(key))
        await primary.wait_for_status(lambda _: write.done())
        assert write.result()
        return time.monotonic() - started_at

    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    assert await primary.write_row("first")

    durations = [await measure_reconnection(f"key-{index}") for index in range(5)]

    assert min(durations) < MYSQL_POLL_TIMEOUT
