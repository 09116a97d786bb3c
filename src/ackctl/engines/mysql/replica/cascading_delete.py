"""Applies a multi-table DELETE whose log has child rows that the applier's own cascade has deleted.

Only that transaction may miss rows. That also hides a row which the copy really lacks, so the copy is
unproved and is not promoted until a comparison
(journal/bugs/replication/multi-table-delete-stops-appliers.md).
"""

import asyncio
import contextlib
import re
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Set
from typing import NamedTuple

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Row, Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.replica.empty_xa import find_next_transaction
from ackctl.engines.mysql.replica.filters import list_filters
from ackctl.engines.mysql.replica.partial_xa import list_remaining_relay_logs
from ackctl.engines.mysql.replica.replication import read_channel
from ackctl.engines.suspect_file import SuspectFile
from ackctl.protocol.gtid import GtidSet

KEY_NOT_FOUND_ERROR = 1032
MAX_EVENT_COUNT = 1000
APPLY_TIMEOUT = 5.0
SUSPECT_REASON = "a multi-table DELETE with ON DELETE CASCADE was applied without checks for missing rows"

_STRICT_MODE_STATEMENT = "SET GLOBAL replica_exec_mode = STRICT"
_TABLE_MAP_PATTERN = re.compile(r"table_id: ([0-9]+) \((.*)\)", re.DOTALL)
_CASCADES_QUERY = """
    SELECT CONCAT(unique_constraint_schema, '.', referenced_table_name) AS parent,
        CONCAT(constraint_schema, '.', table_name) AS child
    FROM information_schema.referential_constraints WHERE delete_rule = 'CASCADE'
"""


class Transaction(NamedTuple):
    tables: frozenset[str]
    deletions: list[set[str]]
    """For each statement, the tables of its delete events."""


def parse_transaction(event_rows: Iterable[Row]) -> Transaction | None:
    """`event_rows` follow a GTID event. Return None unless they reach the end of its transaction."""
    tables_by_id, tables, deletions = dict[str, str](), set[str](), [set[str]()]
    for row in event_rows:
        event_type, info = row["Event_type"], row["Info"]
        if event_type in ("Xid", "XA_prepare"):
            return Transaction(frozenset(tables), deletions)
        if event_type == "Gtid":
            break
        if event_type == "Table_map" and (match := _TABLE_MAP_PATTERN.fullmatch(info)):
            tables_by_id[match[1]] = match[2]
            tables.add(match[2])
        elif event_type == "Delete_rows":
            deletions[-1].add(tables_by_id[info.split()[1]])
        if info.endswith("STMT_END_F"):
            deletions.append(set())
    return None


def find_cascaded_tables(tables: Set[str], children: Mapping[str, Set[str]]) -> set[str]:
    """Return those of `tables` in which a deletion from one of them deletes rows by a cascade."""
    descendants, parents = set[str](), set(tables)
    while parents := {child for parent in parents for child in children.get(parent, ())} - descendants:
        descendants |= parents
    return descendants & tables


async def restore_strict_mode(session: Session) -> None:
    """Call for each new connection too, because a cancellation or a crash can interrupt the repair."""
    if await session.read_value("SELECT @@global.replica_exec_mode") != "STRICT":
        await session.execute(_STRICT_MODE_STATEMENT)
    session.cleanup_statement = None


async def apply_cascading_delete(session: Session, context: InstanceContext, suspects: SuspectFile) -> None:
    """Call before a restart of the applier. This does nothing unless it has failed at such a transaction."""
    channel = await read_channel(session)
    if not channel or not channel["Last_SQL_Errno"] or channel["Replica_SQL_Running"] != "No":
        return
    gtid = None
    # The receiver may be stopped, and must start in any case. The applier then reports its error again.
    with contextlib.suppress(EngineError, OSError, ValueError, KeyError):
        if not list_filters(channel) and (failure := await _find_failure(session, context, channel)):
            for table in sorted(failure[1]):
                await asyncio.to_thread(
                    suspects.add_suspect, table, SUSPECT_REASON, blocks_promotion=True, doubts_reporter=True
                )
            gtid = failure[0]
    if gtid:
        await _apply_idempotently(session, gtid)


async def _find_failure(
    session: Session, context: InstanceContext, channel: Row
) -> tuple[str, frozenset[str]] | None:
    """Return the GTID and the tables of the next transaction, if one of its cascades explains the error."""
    workers = await session.execute(
        f"SELECT applying_transaction AS gtid, last_error_message AS message FROM {WORKER_TABLE} "
        "WHERE last_error_number = %s",
        KEY_NOT_FOUND_ERROR,
    )
    if not workers:
        return None
    location = await asyncio.to_thread(
        find_next_transaction,
        await list_remaining_relay_logs(session, channel),
        context.keyring_path,
        channel["Relay_Log_Pos"],
        GtidSet.parse(channel["Executed_Gtid_Set"]),
    )
    if location is None:
        return None
    gtid, path, position = location
    query = "SHOW RELAYLOG EVENTS IN %s FROM %s LIMIT %s"
    if not (
        transaction := parse_transaction(await session.execute(query, path.name, position, MAX_EVENT_COUNT))
    ):
        return None
    children = defaultdict[str, set[str]](set)
    for row in await session.execute(_CASCADES_QUERY):
        children[row["parent"]].add(row["child"])
    is_explained = any(
        worker["gtid"] == gtid and f"Delete_rows event on table {table};" in worker["message"]
        for tables in transaction.deletions
        for table in find_cascaded_tables(tables, children)
        for worker in workers
    )
    return (gtid, transaction.tables) if is_explained else None


async def _apply_idempotently(session: Session, gtid: str) -> None:
    """After `APPLY_TIMEOUT` the transaction fails again, and the next restart of the applier repeats this."""
    deadline = time.monotonic() + APPLY_TIMEOUT
    session.cleanup_statement = _STRICT_MODE_STATEMENT
    try:
        await session.execute(
            "SET GLOBAL replica_exec_mode = IDEMPOTENT; START REPLICA SQL_THREAD UNTIL SQL_AFTER_GTIDS = %s",
            gtid,
        )
        while time.monotonic() < deadline:
            if not (channel := await read_channel(session)) or channel["Replica_SQL_Running"] == "No":
                break
            await asyncio.sleep(POLL_INTERVAL)
    finally:
        if session.is_open:
            await restore_strict_mode(session)
