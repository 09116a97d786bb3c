"""A clone yields to DDL on the table that its donor is sending."""

import asyncio
import contextlib

import pytest

from tests.mysql.test_page_check import LEAF_PAGE_NUMBER
from tests.support.engine_cluster import QUIET_PERIOD, UNLIMITED_RATE, wait_until
from tests.support.paced_proxy import PacedProxy

pytestmark = pytest.mark.mysql

PAGE_SIZE = 16384
RENAME = "RENAME TABLE app.items TO app.renamed"


def has_received_pages(path):
    """A recipient creates every file, with its first page, before it receives any page."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(LEAF_PAGE_NUMBER * PAGE_SIZE)
        return any(file.read(PAGE_SIZE))


async def start_table_copy(cluster):
    (donor,), recipient = await asyncio.gather(
        cluster.start_members(0, ack_count=None), cluster.start_recipient()
    )
    await donor.execute_as_root(
        "SET sql_log_bin = OFF; INSERT INTO app.items VALUES ('a', REPEAT('x', 50000000))"
    )
    proxy = PacedProxy(donor, 20 * 1024**2)
    await recipient.engine.start_clone(await proxy.start_server(), UNLIMITED_RATE)
    path = recipient.context.data_directory / "app/items.ibd"
    await wait_until(lambda: asyncio.to_thread(has_received_pages, path))
    return donor, recipient, proxy


@pytest.mark.parametrize(
    "statement",
    ["DROP TABLE app.items", RENAME, f"SET GLOBAL performance_schema_show_processlist = ON; {RENAME}"],
    ids=["drop", "rename", "hidden_state"],
)
async def test_ddl_does_not_wait_for_a_stalled_clone(mysql_cluster, statement):
    donor, _, proxy = await start_table_copy(mysql_cluster)
    proxy.rate = 1
    # The donor releases its file between two blocks, until the socket buffers are full.
    await asyncio.sleep(QUIET_PERIOD)
    task = donor.start_task(donor.execute_as_root(statement))
    await asyncio.wait([task], timeout=6 * QUIET_PERIOD)
    assert task.done()
    assert task.exception() is None


async def test_clone_that_releases_the_file_in_time_completes(mysql_cluster):
    donor, recipient, proxy = await start_table_copy(mysql_cluster)
    await donor.execute_as_root(RENAME)
    proxy.rate = UNLIMITED_RATE
    status = await recipient.wait_for_clone(lambda status: status.error or status.is_complete)
    assert status.error is None
