"""Remembers which columns had AUTO_INCREMENT before an ALTER TABLE, whose text does not show that."""

import math
import time
from dataclasses import dataclass, field

from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.server.periodic import MAX_SCAN_INTERVAL, MAX_SCAN_SHARE

_COLUMNS_QUERY = """
    SELECT table_schema AS table_schema, table_name AS table_name,
        MAX(IF(LEFT(extra, 14) = 'auto_increment', column_name, '')) AS column_name
    FROM information_schema.columns GROUP BY table_schema, table_name
"""
_COUNTERS_QUERY = "SHOW GLOBAL STATUS WHERE variable_name IN ('Com_create_table', 'Com_rename_table')"
"""After such a statement, a name can belong to another table."""


@dataclass
class ColumnSnapshot:
    columns: dict[tuple[str, str], str] = field(default_factory=dict)
    counters: list[Row] = field(default_factory=list)
    next_scan_at: float = -math.inf
    is_complete: bool = False

    def forget_table(self, table_name: tuple[str, str] | None) -> None:
        """None stands for every table."""
        self.is_complete = False
        if table_name is None:
            self.columns.clear()
        else:
            self.columns.pop(table_name, None)

    async def find_column(self, session: Session, table_name: tuple[str, str]) -> str | None:
        """Return the lowercase name, "" if the table had no such column, or None if that is unknown."""
        is_valid = self.counters == await session.execute(_COUNTERS_QUERY)
        return self.columns.get(table_name) if is_valid else None


async def refresh_snapshot(session: Session, snapshot: ColumnSnapshot) -> ColumnSnapshot:
    if (started_at := time.monotonic()) < snapshot.next_scan_at:
        return snapshot
    counters = await session.execute(_COUNTERS_QUERY)
    if snapshot.is_complete and counters == snapshot.counters:
        return snapshot
    columns = {
        (row["table_schema"], row["table_name"]): row["column_name"].lower()
        for row in await session.execute(_COLUMNS_QUERY)
    }
    interval = min((time.monotonic() - started_at) / MAX_SCAN_SHARE, MAX_SCAN_INTERVAL)
    return ColumnSnapshot(columns, counters, time.monotonic() + interval, is_complete=True)
