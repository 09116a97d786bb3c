"""A reader of a replica's log gets every transaction or an error, also if it resumes by file and position."""

import asyncio
import contextlib
import os
from pathlib import Path
from unittest import mock

import pytest

from ackctl.engines.interface import ApplierMode
from ackctl.engines.mysql.batches import log_gap
from ackctl.transport.addresses import parse_address
from tests.support.batches import (
    advance_batches,
    commit_in_batches,
    commit_scripts,
    finish_catch_up,
    start_backlog,
)

pytestmark = pytest.mark.mysql

WRITE = "REPLACE INTO items VALUES ('key', UUID())"
GAP_ERROR = "truncated in the middle of event"


async def attach_replica(cluster):
    primary, replica = await cluster.start_members(1, ack_count=None)
    await primary.execute_as_root(
        "CREATE USER reader IDENTIFIED BY 'password'; "
        "GRANT REPLICATION SLAVE, CONNECTION_ADMIN ON *.* TO reader"
    )
    await replica.attach_to(primary, acking=False)
    await replica.wait_until_applied(primary)
    return primary, replica


async def get_resume_arguments(replica):
    async with replica.open_root_session() as session:
        (row,) = await session.execute("SHOW BINARY LOG STATUS")
    return ["--read-from-remote-server", f"--start-position={row['Position']}", row["File"]]


async def read_log(replica, arguments):
    """Return the output and the errors of mysqlbinlog."""
    host, port = parse_address(replica.address)
    program = Path(await replica.execute_as_root("SELECT @@basedir")) / "bin" / "mysqlbinlog"
    process = await asyncio.create_subprocess_exec(
        *(program, "--no-defaults", "--to-last-log"),
        *(f"--host={host}", f"--port={port}", "--user=reader", "--password=password", *arguments),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    output, errors = await process.communicate()
    return output.decode("latin1"), errors.decode() if process.returncode else ""


@pytest.mark.parametrize("interrupted_process", [None, "agent", "server", "host"])
async def test_reader_that_resumes_before_batches_gets_an_error(series_cluster, interrupted_process):
    primary, replica = await attach_replica(series_cluster)
    earlier_arguments = await get_resume_arguments(replica)
    logged_set = await commit_scripts(primary, [WRITE])
    await replica.wait_until_applied(primary)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, [WRITE])
    if interrupted_process == "server":
        await replica.restart_process()
    elif interrupted_process == "host":
        with (
            mock.patch.object(log_gap, "mark_log_gap", side_effect=InterruptedError),
            pytest.raises(InterruptedError),
        ):
            await replica.engine.set_applier_mode(ApplierMode.ORDERED)
        await replica.engine.stop()
        replica.context.unsynced_marker_path.unlink()
        await replica.start_process()
        assert not log_gap.get_run_marker_path(replica.context).exists()
    elif interrupted_process == "agent":
        await replica.engine.connect()
    await replica.attach_to(primary, acking=False)
    status = await finish_catch_up(primary, replica)
    later_arguments = await get_resume_arguments(replica)
    later_set = await commit_scripts(primary, [WRITE])
    await replica.wait_until_applied(primary)

    output, errors = await read_log(replica, earlier_arguments)
    assert f"'{later_set}'" not in output
    assert f"'{logged_set}'" in output and GAP_ERROR in errors
    gtid_arguments = ["--read-from-remote-source=BINLOG-DUMP-GTIDS", f"--exclude-gtids={status.applied_set}"]
    for arguments in (later_arguments, [*gtid_arguments, ""]):
        output, errors = await read_log(replica, arguments)
        assert not errors and f"'{later_set}'" in output


@pytest.mark.parametrize("is_agent_killed", [False, True])
async def test_reader_that_connects_before_the_truncation_gets_an_error(series_cluster, is_agent_killed):
    primary, replica = await attach_replica(series_cluster)
    server_id = await replica.execute_as_root("SELECT @@server_id")
    arguments = await get_resume_arguments(replica)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, [WRITE])
    loop, truncate, reader_errors = asyncio.get_running_loop(), os.truncate, []

    def read_and_truncate(path, size):
        _, errors = asyncio.run_coroutine_threadsafe(read_log(replica, arguments), loop).result()
        reader_errors.append(errors)
        if is_agent_killed:
            raise InterruptedError
        truncate(path, size)

    with mock.patch.object(os, "truncate", read_and_truncate), contextlib.suppress(InterruptedError):
        await replica.engine.set_applier_mode(ApplierMode.ORDERED)
    assert reader_errors and all("server_id is 0" in errors for errors in reader_errors)

    if is_agent_killed:
        await replica.engine.connect()
    assert await replica.execute_as_root("SELECT @@server_id") == server_id
    assert GAP_ERROR in (await read_log(replica, arguments))[1]


async def test_run_that_commits_no_batch_leaves_the_log_readable(mysql_cluster):
    primary, replica = await attach_replica(mysql_cluster)
    arguments = await get_resume_arguments(replica)
    await start_backlog(primary, replica)
    expected_set = await commit_scripts(primary, ["CREATE TABLE unbatched (id INT PRIMARY KEY)"])
    # Only a run ends the delay of MySQL's applier.
    await advance_batches(replica, lambda status: expected_set <= status.applied_set)
    await finish_catch_up(primary, replica)
    output, errors = await read_log(replica, arguments)
    assert f"'{expected_set}'" in output and not errors


async def test_log_with_gaps_permits_replication_a_purge_and_a_restart(series_cluster):
    primary, replica, follower = await series_cluster.start_members(2, ack_count=None)
    await follower.attach_to(primary, acking=False)
    for _ in range(2):
        await start_backlog(primary, replica)
        await replica.execute_as_root("FLUSH LOCAL BINARY LOGS")
        await commit_in_batches(primary, replica, [WRITE])
        await replica.engine.set_applier_mode(ApplierMode.ORDERED)
    await finish_catch_up(primary, replica)
    await follower.wait_until_applied(primary)
    await replica.detach()
    await replica.promote(None)
    assert await replica.write_row("later")
    await follower.attach_to(replica, acking=False)
    status = await follower.wait_until_applied(replica)
    assert not status.replication_error
    for file in (await replica.engine.read_log_inventory()).files[:-1]:
        assert await replica.engine.read_previous_set(file) <= status.applied_set
        await replica.engine.purge_log(file)
    await replica.restart_process()
    assert (await replica.engine.read_status()).applied_set == status.applied_set


async def test_export_passes_a_gap_and_names_the_batched_transactions(mysql_cluster, tmp_path):
    primary, replica = await attach_replica(mysql_cluster)
    logged_set = await commit_scripts(primary, [WRITE])
    await replica.wait_until_applied(primary)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, [WRITE])
    batched_set = (await finish_catch_up(primary, replica)).purged_set - (
        await primary.engine.read_status()
    ).purged_set
    await replica.engine.stop()

    missing_set = await replica.engine.export_transactions(logged_set | batched_set, tmp_path / "export.sql")

    assert batched_set and missing_set == batched_set
    assert f"'{logged_set}'" in (tmp_path / "export.sql").read_text()
