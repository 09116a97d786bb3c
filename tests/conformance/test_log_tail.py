"""What a cut of the log undoes, and what it cannot."""

import asyncio
import os

import pytest

from ackctl.agent.storage.log_tail import truncate_log
from ackctl.protocol.log.tail import CutTail
from tests.support.engine_cluster import wait_until
from tests.support.known_issues import mark_known_issue


async def create_order(instance):
    status = await instance.engine.read_status()
    return CutTail.from_checkpoint(status.incarnation, status.held_set)


async def test_recovery_rolls_back_a_waiting_commit_that_was_cut(cluster):
    (primary,) = await cluster.start_members(0, ack_count=None)
    assert await primary.write_row("key", "retained")
    await primary.engine.set_ack_count(1)
    order, before = await create_order(primary), await primary.engine.read_status()
    await primary.start_waiting_write("key", "cut")
    tail_set = (await primary.engine.read_status()).held_set - before.held_set
    await primary.engine.stop()
    tail = await primary.engine.find_log_tail(order)
    assert tail.gtid_set == tail_set and not (tail.committed_set or tail.cut_error)
    truncate_log(tail)
    assert await primary.engine.find_log_tail(order) is None
    await primary.start_process()
    assert (await primary.engine.read_status()).held_set == before.held_set
    await primary.engine.set_gate(is_open=True)
    assert await primary.read_row("key") == "retained"


async def test_only_markers_are_recognized_as_markers(cluster):
    (primary,) = await cluster.start_members(0, ack_count=None)
    first_set, second_set = await primary.engine.write_marker(), await primary.engine.write_marker()
    assert await primary.write_row("key")
    assert await primary.engine.are_markers(second_set - first_set)
    assert not await primary.engine.are_markers(await primary.engine.write_marker() - first_set)
    assert not await primary.engine.are_markers(first_set)


@pytest.mark.mysql
async def test_committed_transaction_keeps_its_gtid_after_a_cut(mysql_cluster):
    """A release of commits that the agent has missed therefore ends in a rebuild, and not in wrong data."""
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    order = await create_order(primary)
    assert await primary.write_row("key")
    await primary.execute_as_root("FLUSH LOCAL ENGINE LOGS")
    await primary.engine.stop()
    truncate_log(tail := await primary.engine.find_log_tail(order))
    await primary.start_process()
    assert await primary.execute_as_root("SELECT COUNT(*) FROM app.items") == 1
    assert tail.gtid_set <= (await primary.engine.read_status()).held_set


@pytest.mark.mysql
async def test_compressed_tail_is_cut_and_the_log_proves_earlier_commits(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root("SET GLOBAL binlog_transaction_compression = ON")
    first_order = await create_order(primary)
    await primary.execute_as_root("INSERT INTO app.items VALUES ('a', 'a'); FLUSH LOCAL BINARY LOGS")
    second_order = await create_order(primary)
    await primary.execute_as_root("; ".join(f"INSERT INTO app.items VALUES ('{key}', '')" for key in "bcd"))
    await primary.engine.set_ack_count(1)
    last_order = await create_order(primary)
    await primary.start_waiting_write("cut", "x" * 300_000)
    await primary.engine.stop()
    first, second, last = [
        await primary.engine.find_log_tail(order) for order in (first_order, second_order, last_order)
    ]
    assert [(len(tail.gtid_set), len(tail.committed_set)) for tail in (first, second, last)] == [
        (5, 3),
        (4, 2),
        (1, 0),
    ]
    assert "earlier file" in first.cut_error and last.cut_error is None
    assert os.path.getsize(last.path) < 100_000
    truncate_log(last)
    await primary.start_process()
    assert await primary.execute_as_root("SELECT GROUP_CONCAT(name) FROM app.items") == "a,b,c,d"
    assert not last_order.select_tail((await primary.engine.read_status()).held_set)


@pytest.mark.mysql
async def test_tail_that_recovery_may_not_roll_back_is_refused(mysql_cluster):
    (primary,) = await mysql_cluster.start_copies(1)
    for statements, reason in {
        "CREATE TABLE app.other (id INT PRIMARY KEY)": "DDL",
        "CREATE TABLE app.copy (id INT PRIMARY KEY) SELECT 1 AS id": "DDL",
        "SET binlog_transaction_compression = ON; XA START 'y'; INSERT INTO app.items VALUES ('a', 'a'); "
        "XA END 'y'; XA COMMIT 'y' ONE PHASE": "XA transaction",
        "XA START 'x'; INSERT INTO app.items VALUES ('b', 'b'); XA END 'x'; XA PREPARE 'x'": "XA transaction",
    }.items():
        await primary.promote(1)
        order = await create_order(primary)
        primary.start_task(primary.execute_as_root(statements))
        await primary.wait_for_status(lambda status: status.has_waiting_commits)
        await primary.engine.stop()
        assert reason in (await primary.engine.find_log_tail(order)).cut_error
        await primary.start_process()


@pytest.mark.mysql
@mark_known_issue("only a tail of the server's own consecutive GTIDs is cut")
async def test_tail_with_a_foreign_gtid_is_cut(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    order = await create_order(primary)
    await primary.start_waiting_write("own")
    gtid = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:1"
    statements = "SET gtid_next = %s; INSERT INTO app.items VALUES ('foreign', '')"
    primary.start_task(primary.execute_as_root(statements, gtid))
    log_path = max(primary.context.data_directory.glob("binlog.[0-9]*"))
    await wait_until(
        lambda: asyncio.to_thread(log_path.read_bytes), lambda content: b"\x07foreign" in content
    )
    await primary.engine.stop()
    assert (await primary.engine.find_log_tail(order)).cut_error is None
