"""Makes each reader of the binary log fail where the log omits batched transactions.

MySQL compares gtid_purged only with a reader's GTID set, and not with a file and position. The file before
the gap therefore loses the last byte of its Rotate event, and a dump thread that reaches it sends error 1236.
"""

import asyncio
import contextlib
import os
from pathlib import Path

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from ackctl.transport.files import sync_directory, write_private_file

_SERVER_QUERY = "SELECT @@global.server_id AS server_id, @@global.gtid_executed AS executed_set"
_IS_LOG_READER = f"{IS_DUMP_THREAD} AND NOT @@global.rpl_semi_sync_source_enabled"


def get_run_marker_path(context: InstanceContext) -> Path:
    """The file has server_id and gtid_executed from before a run of batches, until its gap is marked."""
    return context.data_directory / ".ackctl-batches"


async def try_record_run_start(session: Session, context: InstanceContext) -> bool:
    """MySQL's applier must be stopped. Return False if the file cannot be written."""
    (server,) = await session.execute(_SERVER_QUERY)
    with contextlib.suppress(OSError):
        write_private_file(get_run_marker_path(context), f"{server['server_id']} {server['executed_set']}")
        return True
    return False


async def mark_log_gap(session: Session, context: InstanceContext) -> None:
    """Call after `publish_gtids`, and before logging resumes."""
    # A dump thread compares its reader's set with gtid_purged only when it starts.
    await _disconnect_readers(session)
    if not (marker_path := get_run_marker_path(context)).exists():
        return
    stored_server_id, _, executed_set = marker_path.read_text().partition(" ")
    (server,) = await session.execute(_SERVER_QUERY)
    if server["executed_set"] != executed_set:
        # The server then refuses every new dump, so no reader gets the whole Rotate event.
        await session.execute("SET GLOBAL server_id = 0")
        await _disconnect_readers(session)
        await _truncate_rotate_event(session)
        # An interrupted call has left it at 0.
        await session.execute("SET GLOBAL server_id = %s", server["server_id"] or int(stored_server_id))
    marker_path.unlink()
    await asyncio.to_thread(sync_directory, marker_path.parent)


async def _disconnect_readers(session: Session) -> None:
    await session.kill_threads(await session.list_threads(_IS_LOG_READER))


async def _truncate_rotate_event(session: Session) -> None:
    (log,), _, (server,) = await session.execute_batch(
        "SHOW BINARY LOG STATUS; FLUSH LOCAL BINARY LOGS; SELECT @@global.log_bin_basename AS base_path"
    )
    # A reader gets the same error for a file that was purged meanwhile.
    with contextlib.suppress(FileNotFoundError):
        path = Path(server["base_path"]).with_name(log["File"])
        await asyncio.to_thread(lambda: os.truncate(path, path.stat().st_size - 1))
