"""Prepares an XA transaction without changes, which an applier refuses and a client's session accepts.

MySQL logs one that has only savepoints after a failed write. The applier then finds the branch when its
XA COMMIT or XA ROLLBACK arrives.
"""

import asyncio
import contextlib
import re
import uuid
from pathlib import Path

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Row, Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.log_files import open_log
from ackctl.engines.mysql.formats.sql_tokens import QUOTED_NAME
from ackctl.engines.mysql.log.log_tail import iterate_events
from ackctl.engines.mysql.replica.partial_xa import list_remaining_relay_logs
from ackctl.protocol.gtid import GtidSet

EMPTY_TRANSACTION_ERROR = 3898
_MAX_EVENT_COUNT = 1000
_STATEMENT_PATTERN = re.compile(rf"(?:use {QUOTED_NAME}; )?(?:XA START|XA END|SAVEPOINT|ROLLBACK TO) ")
_PREPARE_PATTERN = re.compile(r"XA PREPARE (X'[0-9a-f]*',X'[0-9a-f]*',[0-9]+)")


def find_next_transaction(
    paths: list[Path], keyring_path: Path, start_offset: int, applied_set: GtidSet
) -> tuple[str, Path, int] | None:
    """Return the first unapplied GTID, and the file and position after its event. A tag ends the search."""
    for index, path in enumerate(paths):
        with open_log(path, keyring_path) as log:
            for offset, event_type, size in (
                iterate_events(log) if index else iterate_events(log, start_offset)
            ):
                if event_type in events.OTHER_GTID_TYPES:
                    return None
                if event_type == events.GTID:
                    log.seek(offset)
                    origin_bytes, number, _ = events.GTID_BODY.unpack(log.read(events.GTID_BODY.size))
                    if ((origin := str(uuid.UUID(bytes=origin_bytes))), number) not in applied_set:
                        return f"{origin}:{number}", path, offset + size
    return None


def _parse_empty_branch(event_rows: list[Row]) -> str | None:
    """Return the XID if `event_rows`, which follow a GTID event, prepare a branch without changes."""
    for row in event_rows:
        if row["Event_type"] == "XA_prepare" and (match := _PREPARE_PATTERN.fullmatch(row["Info"])):
            return match[1]
        is_empty_statement = row["Event_type"] == "Query" and _STATEMENT_PATTERN.match(row["Info"])
        if not (is_empty_statement or row["Event_type"] == "Transaction_payload"):
            break
    return None


async def prepare_empty_branch(session: Session, context: InstanceContext, channel: Row | None) -> None:
    """Call before a restart of the applier. This does nothing unless it has failed at such a transaction."""
    if not channel or not channel["Last_SQL_Errno"] or channel["Replica_SQL_Running"] != "No":
        return
    # The channel can have the error of a worker that waited for the failed one.
    query = f"SELECT COUNT(*) FROM {WORKER_TABLE} WHERE last_error_number = %s"
    if not await session.read_value(query, EMPTY_TRANSACTION_ERROR):
        return
    # The receiver may be stopped, and must start in any case. The applier then reports its error again.
    with contextlib.suppress(EngineError, OSError, ValueError):
        if transaction := await asyncio.to_thread(
            find_next_transaction,
            await list_remaining_relay_logs(session, channel),
            context.keyring_path,
            channel["Relay_Log_Pos"],
            GtidSet.parse(channel["Executed_Gtid_Set"]),
        ):
            await _prepare_if_empty(session, context, *transaction)


async def _prepare_if_empty(
    session: Session, context: InstanceContext, gtid: str, path: Path, position: int
) -> None:
    event_rows = await session.execute(
        "SHOW RELAYLOG EVENTS IN %s FROM %s LIMIT %s", path.name, position, _MAX_EVENT_COUNT
    )
    if xid := _parse_empty_branch(event_rows):
        with contextlib.closing(Connector(context)) as connector:
            await (await connector.open_session(ADMIN_USER)).execute(
                "SET sql_log_bin = ON, xa_detach_on_prepare = ON, lock_wait_timeout = 1; SET gtid_next = %s; "
                f"XA START {xid}; XA END {xid}; XA PREPARE {xid}",
                gtid,
            )
