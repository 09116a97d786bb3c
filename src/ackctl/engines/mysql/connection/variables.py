"""Reads global variables without truncation."""

from collections.abc import Iterable

from ackctl.engines.mysql.connection.sessions import Row, Session

_MIN_TRUNCATED_SIZE = 1024 - 3
"""SHOW VARIABLES and performance_schema truncate a value to the whole characters within 1,024 bytes."""


async def read_whole_values(session: Session, rows: Iterable[Row]) -> dict[str, str]:
    """Each of `rows` has two columns: a global variable's name, and its possibly truncated value."""
    variables = {name: value or "" for name, value in (row.values() for row in rows)}
    for name, value in variables.items():
        if len(value.encode()) >= _MIN_TRUNCATED_SIZE:
            variables[name] = await session.read_value(f"SELECT @@global.{name}") or ""
    return variables
