"""Formats row changes as BINLOG statements. Nothing here does I/O."""

import base64
from dataclasses import dataclass, field
from typing import NamedTuple

from ackctl.engines.mysql.formats.binlog_events import (
    FLAGS_OFFSET,
    SIZE_FIELD,
    SIZE_OFFSET,
    STATEMENT_END_FLAG,
)


class TableMap(NamedTuple):
    name: bytes
    """The database and the table, each with its length before it and a zero byte after it."""
    event: bytes

    def decode_name(self) -> tuple[str, str]:
        return self.name[1 : self.name[0] + 1].decode(), self.name[self.name[0] + 3 : -1].decode()


class RowFormat(NamedTuple):
    """Everything that determines the effect of a row event, apart from its rows."""

    assignments: str
    """Of session variables."""
    table_map: TableMap
    header: bytes
    """The event up to its first row, with zeros for its size, its position and the end of a statement."""


Change = tuple[RowFormat, bytes]
"""The format and the rows of an event."""


@dataclass(slots=True)
class _Statement:
    """MySQL takes the flags of a statement from its first row event, and opens its tables there."""

    settings: tuple[str, int]
    """The assignments and the row flags."""
    table_maps: dict[bytes, TableMap]
    row_events: list[bytearray] = field(default_factory=list)

    def format_query(self) -> str:
        """BINLOG must end its query: it clears the flag of further results, which would hide their errors."""
        self.row_events[-1][FLAGS_OFFSET] |= STATEMENT_END_FLAG
        data = b"".join((*(table_map.event for table_map in self.table_maps.values()), *self.row_events))
        return f"SET SESSION {self.settings[0]}; {format_binlog_statement(data)}"


def format_binlog_statement(data: bytes) -> str:
    return f"BINLOG '{base64.b64encode(data).decode()}'"


def create_event(*parts: bytes) -> bytearray:
    event = bytearray().join(parts)
    SIZE_FIELD.pack_into(event, SIZE_OFFSET, len(event))
    return event


def merge_changes(changes: list[Change]) -> list[Change]:
    """Join neighbors of one format. Only with a primary key does MySQL apply an event's rows in order."""
    groups: list[tuple[RowFormat, list[bytes]]] = []
    previous_format, parts = None, list[bytes]()
    for row_format, rows in changes:
        if row_format is not previous_format and row_format != previous_format:
            groups.append((row_format, parts := []))
        previous_format = row_format
        parts.append(rows)
    return [(row_format, b"".join(parts)) for row_format, parts in groups]


def format_queries(changes: list[Change]) -> list[str]:
    statements: list[_Statement] = []
    for (assignments, table_map, header), rows in changes:
        settings = (assignments, header[FLAGS_OFFSET])
        if (
            not statements
            or statements[-1].settings != settings
            or statements[-1].table_maps.setdefault(table_map.name, table_map) != table_map
        ):
            statements.append(_Statement(settings, {table_map.name: table_map}))
        statements[-1].row_events.append(create_event(header, rows))
    return [statement.format_query() for statement in statements]
