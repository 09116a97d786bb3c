"""Reads the tables, their columns and their keys from the data dictionary."""

import hashlib
import re
from collections import Counter
from typing import NamedTuple

from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.row_hasher import Table, TableEntry

_IS_USER_TABLE = "table_schema NOT IN ('mysql', 'sys', 'ackctl', 'performance_schema', 'information_schema')"
"""The members' accounts and markers differ by design."""
_IS_COVERING_PART = "index_type = 'BTREE' AND sub_part IS NULL AND column_name IS NOT NULL"
_LABEL_PATTERN = re.compile(rb"'(?:[^']|'')*'")
_INTRODUCER_PATTERN = re.compile(rb"(?<=[ ,(])_[a-z0-9]+(?=\\')")
"""A replica parses the literals of CREATE TABLE ... SELECT in its own character set."""
_LIST_QUERIES = f"""
    SET SESSION information_schema_stats_expiry = 0;
    SELECT table_schema AS schema_name, table_name AS name, IFNULL(data_length, 0) AS data_size,
        IFNULL(index_length, 0) AS index_size, IFNULL(table_rows, 0) AS row_count,
        CAST(create_time AS CHAR) AS created_at
    FROM information_schema.tables WHERE table_type = 'BASE TABLE' AND engine = 'InnoDB' AND {_IS_USER_TABLE};
    SELECT table_schema AS schema_name, table_name AS name, index_name AS index_name
    FROM information_schema.statistics WHERE index_name != 'PRIMARY' AND {_IS_USER_TABLE}
    GROUP BY 1, 2, 3 HAVING MIN({_IS_COVERING_PART})
"""
_DEFINITION_QUERIES = f"""
    SELECT column_name AS name, CAST(data_type AS CHAR) AS data_type, HEX(column_type) AS column_type,
        is_nullable = 'YES' AS is_nullable, character_set_name AS character_set, collation_name AS collation,
        HEX(column_default) AS default_value, HEX(generation_expression) AS expression, extra AS extra
    FROM information_schema.columns WHERE table_schema = %s AND table_name = %s ORDER BY ordinal_position;
    SELECT index_name AS index_name, NOT non_unique AS is_unique, column_name AS name,
        sub_part AS prefix_size, collation = 'D' AS is_descending, {_IS_COVERING_PART} AS is_covering
    FROM information_schema.statistics WHERE table_schema = %s AND table_name = %s
    ORDER BY index_name, seq_in_index;
    SELECT 1 FROM information_schema.tables
    WHERE table_schema = %s AND table_name = %s AND create_options LIKE '%%partitioned%%'
"""


class Column(NamedTuple):
    name: str
    data_type: str
    is_nullable: bool
    character_set: str | None
    collation: str | None
    label_count: int
    """For an ENUM, the number of its labels."""
    is_virtual: bool


class KeyPart(NamedTuple):
    column: Column
    is_descending: bool


class Index(NamedTuple):
    name: str
    parts: tuple[KeyPart, ...]
    """Those before the first part that is an expression or the prefix of a column."""
    is_unique: bool
    is_covering: bool
    """`parts` are all of its parts."""
    has_expression: bool
    """It may be multi-valued, and then has any number of entries for a row."""

    @property
    def is_primary(self) -> bool:
        """It can serve as the primary key."""
        return self.is_unique and not any(part.column.is_nullable for part in self.parts)


class TableDefinition(NamedTuple):
    digest: str
    columns: tuple[Column, ...]
    indexes: dict[str, Index]
    is_partitioned: bool

    @property
    def stored_columns(self) -> tuple[Column, ...]:
        """A virtual column follows from these, and computing it can fail."""
        return tuple(column for column in self.columns if not column.is_virtual)

    def find_row_index(self) -> Index | None:
        """Return the index that divides the rows into ranges: the primary key, or the best substitute."""
        if (primary_key := self.indexes.get("PRIMARY")) and not primary_key.parts:
            return None  # The values of another key must not appear in a report.
        return min(
            (index for index in self.indexes.values() if index.parts and not index.has_expression),
            key=lambda index: (index.name != "PRIMARY", not index.is_primary, index.name),
            default=None,
        )


async def list_tables(session: Session) -> list[TableEntry]:
    _, table_rows, index_rows = await session.execute_batch(_LIST_QUERIES)
    rows_by_table = {Table(row["schema_name"], row["name"]): row for row in table_rows}
    entries = [
        TableEntry(table, int(row["data_size"]), int(row["row_count"]), row["created_at"])
        for table, row in rows_by_table.items()
    ]
    index_counts = Counter(Table(row["schema_name"], row["name"]) for row in index_rows)
    for index_row in index_rows:
        table = Table(index_row["schema_name"], index_row["name"])
        if row := rows_by_table.get(table):
            index = Table(table.schema, table.name, index_row["index_name"])
            size = int(row["index_size"]) // index_counts[table]
            entries.append(TableEntry(index, size, int(row["row_count"]), row["created_at"]))
    return entries


async def read_definition(session: Session, table: Table) -> TableDefinition | None:
    column_rows, index_rows, partition_rows = await session.execute_batch(
        _DEFINITION_QUERIES, *(table.schema, table.name) * 3
    )
    if not column_rows:
        return None
    columns = {
        row["name"]: Column(
            row["name"],
            row["data_type"],
            bool(row["is_nullable"]),
            row["character_set"],
            row["collation"],
            label_count=len(_LABEL_PATTERN.findall(bytes.fromhex(row["column_type"]))),
            is_virtual="VIRTUAL GENERATED" in row["extra"],
        )
        for row in column_rows
    }
    rows_by_index: dict[str, list[Row]] = {}
    for row in index_rows:
        rows_by_index.setdefault(row["index_name"], []).append(row)
    indexes = {name: _create_index(name, rows, columns) for name, rows in rows_by_index.items()}
    for row in column_rows:
        row["expression"] = _INTRODUCER_PATTERN.sub(b"", b" " + bytes.fromhex(row["expression"]))
    digest = hashlib.sha256(repr((column_rows, index_rows)).encode()).hexdigest()
    return TableDefinition(digest, tuple(columns.values()), indexes, bool(partition_rows))


def _create_index(name: str, rows: list[Row], columns: dict[str, Column]) -> Index:
    parts = []
    for row in rows:
        if not (row["is_covering"] and row["name"] in columns):
            break
        parts.append(KeyPart(columns[row["name"]], bool(row["is_descending"])))
    return Index(
        name,
        tuple(parts),
        bool(rows[0]["is_unique"]),
        is_covering=len(parts) == len(rows),
        has_expression=any(row["name"] is None for row in rows),
    )
