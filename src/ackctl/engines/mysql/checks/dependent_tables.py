"""Finds the existing tables that store or check a value which depends on the session."""

import asyncio
import contextlib
import re
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.checks.foreign_keys import MAX_NAMED_TABLE_COUNT
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.formats.session_dependence import find_dependent_parts
from ackctl.engines.mysql.formats.table_definitions import (
    USER_SCHEMA_CONDITION,
    build_definitions,
    list_scan_queries,
)
from ackctl.engines.suspect_file import SuspectFile
from ackctl.transport.files import write_private_file

FILE_NAME = "dependent-tables.json"
FAILURE_TIMEOUT = 60.0
"""Seconds for which every scan must fail before the planner stops waiting for one."""
SCAN_TIMEOUT = 300.0

_EXISTING_TABLES_QUERY = """
    SELECT CONCAT(table_schema, '.', table_name) AS name FROM information_schema.tables HAVING name IN %s
"""
_EXPRESSION_CONDITIONS = {
    "columns": "generation_expression != ''",
    "statistics": "expression IS NOT NULL",
    "table_constraints": "constraint_type = 'CHECK'",
}
"""The server omits all other tables. Decoding their columns would occupy the agent's event loop."""
_GENERATED_COLUMNS_QUERY = f"""
    SELECT CONCAT(table_schema, '.', table_name) AS name, generation_expression AS expression,
        INSTR(extra, 'STORED') AS is_stored
    FROM information_schema.columns WHERE generation_expression != '' AND {USER_SCHEMA_CONDITION}
"""
_COUNTERS_QUERY = """
    SHOW GLOBAL STATUS WHERE variable_name IN ('Com_alter_table', 'Com_create_table', 'Com_rename_table')
"""
CONVERSION_REASON = "it no longer depends on the session, but each server keeps the values that it computed"


class StatementCounts(NamedTuple):
    """The server counts a statement at its start."""

    alter_count: int
    create_count: int
    rename_count: int


class Baseline(NamedTuple):
    """The tables whose creation can precede the binary log, as after an adoption or a clone."""

    dependent_tables: frozenset[str]
    tables_with_stored_columns: dict[str, frozenset[str] | None]
    """With the result of `list_expression_words` for each."""
    counts: StatementCounts
    """As of the end of the scan."""


async def read_statement_counts(session: Session) -> StatementCounts:
    counts = {row["Variable_name"]: int(row["Value"]) for row in await session.execute(_COUNTERS_QUERY)}
    return StatementCounts(counts["Com_alter_table"], counts["Com_create_table"], counts["Com_rename_table"])


def list_expression_words(expressions: Sequence[str]) -> frozenset[str] | None:
    """The words include each operand's name. Return None for non-ASCII text, which needs a collation."""
    text = " ".join(expressions).lower()
    return frozenset(re.findall(r"\w+", text)) if text.isascii() else None


async def _read_baseline(session: Session) -> Baseline:
    rows, expressions = await session.execute(_GENERATED_COLUMNS_QUERY), defaultdict[str, list[str]](list)
    for row in rows:
        expressions[row["name"]].append(row["expression"])
    stored_names = frozenset(row["name"] for row in rows if row["is_stored"])
    dependent_names = await list_dependent_tables(session) if stored_names else []
    return Baseline(
        stored_names.intersection(dependent_names),
        {name: list_expression_words(expressions[name]) for name in stored_names},
        await read_statement_counts(session),
    )


async def list_dependent_tables(session: Session) -> list[str]:
    """Return each as `SCHEMA.TABLE`."""
    names: set[str] = set()
    for view, condition in _EXPRESSION_CONDITIONS.items():
        query = f"SELECT DISTINCT table_name AS name FROM information_schema.{view} WHERE {condition}"
        names |= {row["name"] for row in await session.execute(f"{query} AND {USER_SCHEMA_CONDITION}")}
    if not names:
        return []
    results = [await session.execute(query, *values) for query, values in list_scan_queries(tuple(names))]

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
        self.baseline: Baseline | None = None
        """Unlike `tables`, it is read once, and also on a read-only server."""
        self.requested_number = 0
        self.is_deferred = False
        """A requested scan has found the server read-only."""
        self.error: str | None = None
        """Why the scans of the last `FAILURE_TIMEOUT` seconds have failed."""
        self._failed_since: float | None = None
        self.completed_number = 0
        """`requested_number` at the start of the scan that has found `tables`."""
        self.tables: frozenset[str] = frozenset()
        """As of the last scan in which the server was writable, also one of an earlier agent."""
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self.tables = msgspec.json.decode(self._path.read_bytes(), type=frozenset[str])

    async def list_warnings(self, serial_session: SerialSession) -> list[str]:
        started_at = time.monotonic()
        try:
            async with asyncio.timeout(SCAN_TIMEOUT):
                warnings = await self._scan_tables(serial_session)
        except Exception as error:  # An unexpected definition must not end the task that the planner awaits.
            self._failed_since = self._failed_since or started_at
            message = f"the scan for generated values that depend on the session fails: {error!r}"
            if time.monotonic() - self._failed_since >= FAILURE_TIMEOUT:
                self.error = message
            raise EngineError(message) from error
        self.error = self._failed_since = None
        return warnings

    async def _scan_tables(self, serial_session: SerialSession) -> list[str]:
        number = self.requested_number
        async with serial_session.acquire() as session:
            self.baseline = self.baseline or await _read_baseline(session)
            if await session.read_value("SELECT @@global.read_only"):
                self.is_deferred = number != self.completed_number
                return []
            names = await list_dependent_tables(session)
            omitted_names = tuple(self.tables.difference(names))
            rows = await session.execute(_EXISTING_TABLES_QUERY, omitted_names) if omitted_names else []
        for row in rows:
            await asyncio.to_thread(
                self._suspect_file.add_suspect, row["name"], CONVERSION_REASON, blocks_promotion=True
            )
        if self.tables != frozenset(names):
            await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(names))
        self.tables, self.completed_number = frozenset(names), number
        return [describe_dependent_tables(names)] if names else []
