"""A replica has found its disk full, and space is free again."""

import asyncio
import contextlib
import functools
import time

import pytest

from tests.conformance.test_mysql_log_write_failure import count_messages, count_rows, fail_thread_write
from tests.support.engine_cluster import get_result, wait_until
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql

MYSQL_RETRY_DELAY = 60


async def test_receiver_acks_before_its_own_retry(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    assert await primary.write_row("earlier")
    thread_id = await replica.execute_as_root(
        "SELECT thread_os_id FROM performance_schema.threads WHERE name = 'thread/sql/replica_io'"
    )
    started_at = time.monotonic()
    with fail_thread_write(thread_id, "ENOSPC"):
        write = primary.start_task(primary.write_row("key"))
        condition = "processlist_state = 'Waiting for disk space'"
        await wait_until(functools.partial(count_rows, replica, "threads", condition))

    await replica.wait_for_status(lambda _: write.done())

    assert time.monotonic() - started_at < MYSQL_RETRY_DELAY - 1
    assert await get_result(write)
    await replica.wait_until_applied(primary)
    assert await replica.read_row("key") == "value"


@mark_known_issue("an applier that has found its disk full sleeps for 60 s")
async def test_applier_continues_before_its_own_retry(mysql_cluster):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    assert await primary.write_row("earlier")
    await replica.wait_until_applied(primary)
    thread_ids = await replica.execute_as_root(
        "SELECT GROUP_CONCAT(thread_os_id) FROM performance_schema.threads "
        "WHERE name = 'thread/sql/replica_worker'"
    )
    with contextlib.ExitStack() as stack:
        for thread_id in thread_ids.split(","):
            stack.enter_context(fail_thread_write(thread_id, "ENOSPC"))
        await primary.write_row("key")
        await wait_until(functools.partial(count_messages, replica, "MY-000035"))

    done, _ = await asyncio.wait([replica.start_task(replica.wait_until_applied(primary))], timeout=3)

    assert done and done.pop().result()
