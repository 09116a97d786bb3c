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
from ackctl.engines.mysql.primary.dump_threads import IS_DUMP_THREAD
from ackctl.transport.files import sync_directory, write_private_file

MAX_ROTATION_COUNT = 5
"""A reader that reconnects within each rotation must not delay a promotion without limit."""

_EXECUTED_QUERY = "SELECT @@global.gtid_executed"
_IS_LOG_READER = f"{IS_DUMP_THREAD} AND NOT @@global.rpl_semi_sync_source_enabled"


def get_run_marker_path(context: InstanceContext) -> Path:
    """The file has gtid_executed from before a run of batches, until the log's gap is marked."""
    return context.data_directory / ".ackctl-batches"


async def try_record_run_start(session: Session, context: InstanceContext) -> bool:
    """MySQL's applier must be stopped. Return False if the file cannot be written."""
    executed_set = await session.read_value(_EXECUTED_QUERY)
    with contextlib.suppress(OSError):
        write_private_file(get_run_marker_path(context), executed_set)
        return True
    return False


async def mark_log_gap(session: Session, context: InstanceContext) -> None:
    """Call after `publish_gtids`, and before logging resumes."""
    # A dump thread compares its reader's set with gtid_purged only when it starts.
    reader_ids = await session.list_threads(_IS_LOG_READER)
    await session.kill_threads(reader_ids)
    if not (marker_path := get_run_marker_path(context)).exists():
        return
    if await session.read_value(_EXECUTED_QUERY) != marker_path.read_text():
        for _ in range(MAX_ROTATION_COUNT):
            await _truncate_rotate_event(session)
            # A reader that has connected since the kill can have read the whole event.
            if not (new_ids := await session.list_threads(_IS_LOG_READER) - reader_ids):
                break
            await session.kill_threads(new_ids)
            reader_ids |= new_ids
    marker_path.unlink()
    await asyncio.to_thread(sync_directory, marker_path.parent)


async def _truncate_rotate_event(session: Session) -> None:
    (log,), _, (server,) = await session.execute_batch(
        "SHOW BINARY LOG STATUS; FLUSH LOCAL BINARY LOGS; SELECT @@global.log_bin_basename AS base_path"
    )
    # A reader gets the same error for a file that was purged meanwhile.
    with contextlib.suppress(FileNotFoundError):
        path = Path(server["base_path"]).with_name(log["File"])
        await asyncio.to_thread(lambda: os.truncate(path, path.stat().st_size - 1))
