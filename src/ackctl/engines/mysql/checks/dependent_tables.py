"""Finds the existing tables that store or check a value which depends on the session."""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from ackctl.engines.mysql.checks.foreign_keys import MAX_NAMED_TABLE_COUNT
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.formats.session_dependence import find_dependent_parts
from ackctl.engines.mysql.formats.table_definitions import build_definitions, list_definition_queries
from ackctl.engines.suspect_file import SuspectFile
from ackctl.transport.files import write_private_file

FILE_NAME = "dependent-tables.json"

_EXISTING_TABLES_QUERY = """
    SELECT CONCAT(table_schema, '.', table_name) AS name FROM information_schema.tables HAVING name IN %s
"""
_CONVERSION_REASON = "it no longer depends on the session, but each server keeps the values that it computed"


async def list_dependent_tables(session: Session) -> list[str]:
    """Return each as `SCHEMA.TABLE`."""
    results = [await session.execute(query) for query, _ in list_definition_queries()]

    def select_names() -> list[str]:
        tables = build_definitions([[row.values() for row in rows] for rows in results])
        return sorted(".".join(name) for name, table in tables.items() if find_dependent_parts(table))

    return await asyncio.to_thread(select_names)


def describe_dependent_tables(names: Sequence[str]) -> str:
    tables = ", ".join(names[:MAX_NAMED_TABLE_COUNT])
    if len(names) > MAX_NAMED_TABLE_COUNT:
        tables += f" and {len(names) - MAX_NAMED_TABLE_COUNT} more tables"
    return (
        f"generated values or CHECK constraints in {tables} depend on the time zone or on another setting, "
        "so copies can differ or stop applying if a session sets time_zone, div_precision_increment, "
        "lc_time_names or default_week_format; use ordinary columns, and drop those constraints"
    )


class DependentTableScan:
    def __init__(self, runtime_directory: Path, suspect_file: SuspectFile) -> None:
        self._path = runtime_directory / FILE_NAME
        self._suspect_file = suspect_file
        self.requested_number = 0
        self.completed_number = 0
        """`requested_number` at the start of the scan that has found `tables`."""
        self.tables: frozenset[str] = frozenset()
        """As of the last scan in which the server was writable, also one of an earlier agent."""
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self.tables = msgspec.json.decode(self._path.read_bytes(), type=frozenset[str])

    async def list_warnings(self, serial_session: SerialSession) -> list[str]:
        number = self.requested_number
        async with serial_session.acquire() as session:
            if await session.read_value("SELECT @@global.read_only"):
                return []
            names = await list_dependent_tables(session)
            omitted_names = tuple(self.tables.difference(names))
            rows = await session.execute(_EXISTING_TABLES_QUERY, omitted_names) if omitted_names else []
        for row in rows:
            await asyncio.to_thread(
                self._suspect_file.add_suspect, row["name"], _CONVERSION_REASON, blocks_promotion=True
            )
        if self.tables != frozenset(names):
            await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(names))
        self.tables, self.completed_number = frozenset(names), number
        return [describe_dependent_tables(names)] if names else []
