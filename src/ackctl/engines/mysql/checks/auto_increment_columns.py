"""Remembers which columns had AUTO_INCREMENT before an ALTER TABLE, whose text does not show that."""

import math
import time
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from ackctl.engines.mysql.checks.periodic import MAX_SCAN_INTERVAL, MAX_SCAN_SHARE
from ackctl.engines.mysql.connection.sessions import Row, Session

_COLUMNS_QUERY = """
    SELECT table_schema AS table_schema, table_name AS table_name,
        MAX(IF(LEFT(extra, 14) = 'auto_increment', column_name, '')) AS column_name,
        MAX(LEFT(extra, 14) = 'auto_increment' AND is_nullable = 'YES') AS is_nullable
    FROM information_schema.columns {} GROUP BY table_schema, table_name
"""
_COUNTED_TYPES = ("create_table", "drop_db", "drop_table", "rename_table")
_COUNTERS_QUERY = (
    f"SHOW GLOBAL STATUS WHERE variable_name IN {tuple('Com_' + name for name in _COUNTED_TYPES)}"
)
"""These count a statement at its start, also one for a temporary table."""
_IS_COUNTED_THREAD = (
    "id != CONNECTION_ID() AND CONVERT(info USING utf8mb4) "
    "REGEXP '(?i)(CREATE|DROP|RENAME)[[:space:]]*(TABLE|DATABASE|SCHEMA|--|#|/[*]|[*]/)'"
)

TableName = tuple[str, str]


class LogOffset(NamedTuple):
    """Sorts in the order of the log."""

    log_number: int
    offset: int


class Column(NamedTuple):
    name: str
    """In lowercase, or "" if the table has no AUTO_INCREMENT column."""
    is_nullable: bool = False


@dataclass
class ColumnSnapshot:
    start: LogOffset
    """`columns` reflects each DROP and RENAME TABLE that is logged before this."""
    columns: dict[TableName, Column] = field(default_factory=dict)
    counters: list[Row] = field(default_factory=list)
    next_scan_at: float = -math.inf
    is_complete: bool = False
    nullable_tables: set[TableName] = field(default_factory=set)
    """Their AUTO_INCREMENT column may accept NULL. Unlike in `columns`, doubt keeps an entry."""


async def read_columns(session: Session, table_name: TableName | None = None) -> dict[TableName, Column]:
    """None stands for every table."""
    condition = "WHERE table_schema = %s AND table_name = %s" if table_name else ""
    return {
        (row["table_schema"], row["table_name"]): Column(row["column_name"].lower(), bool(row["is_nullable"]))
        for row in await session.execute(_COLUMNS_QUERY.format(condition), *table_name or ())
    }


async def refresh_snapshot(session: Session, snapshot: ColumnSnapshot, log_end: LogOffset) -> ColumnSnapshot:
    if (started_at := time.monotonic()) < snapshot.next_scan_at:
        return snapshot
    counters = await session.execute(_COUNTERS_QUERY)
    if snapshot.is_complete and counters == snapshot.counters:
        return replace(snapshot, start=log_end)
    # A statement is logged before the dictionary shows it.
    is_changing = bool(await session.list_statement_threads(_IS_COUNTED_THREAD, _COUNTED_TYPES))
    columns = await read_columns(session)
    interval = min((time.monotonic() - started_at) / MAX_SCAN_SHARE, MAX_SCAN_INTERVAL)
    start = snapshot.start if is_changing else log_end
    nullable_tables = {name for name, column in columns.items() if column.is_nullable}
    return ColumnSnapshot(
        start, columns, counters, time.monotonic() + interval, not is_changing, nullable_tables
    )
