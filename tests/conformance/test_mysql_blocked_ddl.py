"""A clone yields to DDL on the table that its donor is sending."""

import asyncio
import contextlib

import pytest

from ackctl.agent.supervision.unresponsive_timer import UNRESPONSIVE_TIMEOUT
from ackctl.engines.mysql.checks import periodic
from ackctl.engines.mysql.cloning import blocked_ddl
from tests.mysql.test_page_check import LEAF_PAGE_NUMBER
from tests.support.engine_cluster import QUIET_PERIOD, UNLIMITED_RATE, get_result, wait_until
from tests.support.paced_proxy import PacedProxy

pytestmark = pytest.mark.mysql

PAGE_SIZE = 16384
RENAME = "RENAME TABLE app.items TO app.renamed"


def has_received_pages(path):
    """A recipient creates every file, with its first page, before it receives any page."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(LEAF_PAGE_NUMBER * PAGE_SIZE)
        return any(file.read(PAGE_SIZE))


async def start_table_copy(cluster, donor_setup="DO 0"):
    (donor,), recipient = await asyncio.gather(
        cluster.start_members(0, ack_count=None), cluster.start_recipient()
    )
    await donor.execute_as_root(
        f"{donor_setup}; SET sql_log_bin = OFF; INSERT INTO app.items VALUES ('a', REPEAT('x', 50000000))"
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
    """With these timeouts, MySQL itself ends neither the clone nor the statement's wait during the test."""
    assert periodic.INTERVAL + blocked_ddl.WAIT_TIMEOUT < UNRESPONSIVE_TIMEOUT
    donor, _, proxy = await start_table_copy(
        mysql_cluster, "SET GLOBAL net_write_timeout = 3600, GLOBAL clone_ddl_timeout = 3600"
    )
    proxy.rate = 1
    # The donor releases its file between two blocks, until the socket buffers are full.
    await asyncio.sleep(QUIET_PERIOD)
    await get_result(donor.execute_as_root(statement))


async def test_clone_that_releases_the_file_in_time_completes(mysql_cluster):
    donor, recipient, proxy = await start_table_copy(mysql_cluster)
    await donor.execute_as_root(RENAME)
    proxy.rate = UNLIMITED_RATE
    status = await recipient.wait_for_clone(lambda status: status.error or status.is_complete)
    assert status.error is None
