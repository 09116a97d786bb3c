"""The mark of renumbered rows stays in every copy's GTID sets, which readers of the log parse."""

import re

import pytest

from ackctl.engines.mysql.checks.renumbered_rows import FILE_NAME
from tests.conformance.test_mysql_diverging_statements import ADD_KEY, KEYLESS_TABLE, count_marks
from tests.support.known_issues import mark_known_issue

pytestmark = pytest.mark.mysql


async def cause_mark(primary):
    """Every copy has inserted the rows in the same order, so their numbers are equal."""
    await primary.wait_for_status(lambda _: (primary.context.runtime_directory / FILE_NAME).exists())
    await primary.execute_as_root(f"{KEYLESS_TABLE}; {ADD_KEY}".format("app.t"))
    return await primary.wait_for_status(count_marks)


async def test_mark_has_no_tag(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await cause_mark(primary)
    assert re.fullmatch(r"[-0-9a-f:,\n]+", await primary.execute_as_root("SELECT @@global.gtid_executed"))


@mark_known_issue("a source refuses every reader that lacks a GTID of gtid_purged, and no log has the mark")
async def test_reader_with_equal_rows_resumes_after_a_mark(mysql_cluster):
    primary, reader = await mysql_cluster.start_members(1, ack_count=None)
    await primary.engine.set_allowed_replicas(frozenset({reader.name}))
    status = await cause_mark(primary)
    await reader.engine.set_source(primary.address, acking=False)
    logged_set = status.applied_set - status.purged_set
    status = await reader.wait_for_status(lambda seen: seen.replication_error or logged_set <= seen.held_set)
    assert status.replication_error is None
