"""Cuts a partly received XA transaction from the relay log. It was never acknowledged.

After a reconnection the coordinator ends a partial transaction with ROLLBACK, which fails inside XA at every
retry. Each reconnection begins a new file, so that part is the end of a closed file. The cut needs no source,
and the receiver keeps acking.
"""

import asyncio
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from asyncmy.constants import ER

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.log_files import get_header_size, open_log
from ackctl.engines.mysql.log.log_tail import iterate_events

_XA_PREPARE = 38
"""It also ends a transaction that commits in one phase."""
_GTID_TYPES = events.OTHER_GTID_TYPES | {events.GTID}
_FILE_EVENT_TYPES = (events.FORMAT_DESCRIPTION, events.PREVIOUS_GTIDS, events.ROTATE, events.STOP)


def _starts_xa_transaction(log: BinaryIO, gtid_offset: int) -> bool:
    for offset, event_type, size in iterate_events(log, gtid_offset):
        if event_type == events.QUERY:
            log.seek(offset + events.QUERY_BODY_OFFSET)
            with contextlib.suppress(events.UnbatchableError):
                query = events.parse_query(log.read(size - events.QUERY_BODY_OFFSET))
                return query.statement.startswith(b"XA START ")
        if offset != gtid_offset:
            break
    return False


def _may_continue_transaction(paths: list[Path], keyring_path: Path) -> bool:
    for path in paths:
        with open_log(path, keyring_path) as log:
            for _, event_type, _ in iterate_events(log):
                if event_type not in _FILE_EVENT_TYPES:
                    return event_type not in _GTID_TYPES
    return False


def iterate_partial_transactions(
    paths: list[Path], keyring_path: Path, start_offset: int, max_transaction_count: int
) -> Iterator[tuple[Path, int]]:
    """Yield each file and log position. `paths` runs from the applier's file to the receiver's."""
    transaction_count = 0
    for index, path in enumerate(paths[:-1]):
        with open_log(path, keyring_path) as log:
            gtid_offset = end_offset = 0
            for offset, event_type, size in (
                iterate_events(log) if index else iterate_events(log, start_offset)
            ):
                end_offset = offset + size
                if event_type in _GTID_TYPES:
                    gtid_offset, transaction_count = offset, transaction_count + 1
                    if transaction_count > max_transaction_count:
                        return
                elif event_type == _XA_PREPARE:
                    gtid_offset = 0
            # Whole transactions can follow a damaged event.
            is_at_end = gtid_offset and end_offset == log.seek(0, os.SEEK_END)
            if (
                is_at_end
                and _starts_xa_transaction(log, gtid_offset)
                and not _may_continue_transaction(paths[index + 1 :], keyring_path)
            ):
                yield path, gtid_offset


async def list_remaining_relay_logs(session: Session, channel: Row) -> list[Path]:
    """Return the files from the applier's to the receiver's, or raise OSError or ValueError."""
    (row,) = await session.execute(
        "SELECT @@relay_log_index AS index_path, @@relay_log_basename AS base_path"
    )
    names = [Path(line).name for line in Path(row["index_path"]).read_text().splitlines()]
    return list(map(Path(row["base_path"]).with_name, names[names.index(channel["Relay_Log_File"]) :]))


async def cut_partial_transaction(session: Session, context: InstanceContext, channel: Row | None) -> None:
    """Call before a restart of the applier. This does nothing unless it has failed at such a part."""
    if not channel or channel["Last_SQL_Errno"] != ER.XAER_RMFAIL or channel["Replica_SQL_Running"] != "No":
        return
    queue_size = await session.read_value("SELECT @@replica_checkpoint_group")
    try:
        paths = await list_remaining_relay_logs(session, channel)
        # The applier's position is at most one queue of transactions before the failed one.
        locations = iterate_partial_transactions(
            paths, context.keyring_path, channel["Relay_Log_Pos"], 2 * queue_size
        )
        for path, offset in await asyncio.to_thread(lambda: list(locations)):
            os.truncate(path, get_header_size(path) + offset)
    except (OSError, ValueError) as error:
        raise EngineError(f"cannot cut a partial XA transaction from the relay log: {error}") from error
