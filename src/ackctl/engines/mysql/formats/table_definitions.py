"""The parts of a table's definition on which the equality of its copies depends. Names are in lowercase."""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from ackctl.engines.mysql.formats.sql_tokens import Node, nest_tokens, split_tokens

TableName = tuple[str, str]
PRIMARY_KEY_NAME = "primary"
USER_SCHEMA_CONDITION = "table_schema NOT IN ('mysql', 'sys', 'information_schema', 'performance_schema')"

_QUERIES = (
    """SELECT table_schema, table_name, column_name, data_type, is_nullable = 'YES',
        INSTR(extra, 'auto_increment') > 0, generation_expression, INSTR(extra, 'STORED') > 0
    FROM information_schema.columns WHERE {table} ORDER BY ordinal_position""",
    """SELECT table_schema, table_name, index_name, NOT non_unique, column_name, sub_part IS NOT NULL,
        collation <=> 'D', expression
    FROM information_schema.statistics WHERE {table} ORDER BY seq_in_index""",
    """SELECT DISTINCT table_schema, table_name, CONCAT_WS(',', partition_expression, subpartition_expression)
    FROM information_schema.partitions WHERE partition_name IS NOT NULL AND {table}""",
    """SELECT table_schema, table_name, constraint_name, enforced = 'YES'
    FROM information_schema.table_constraints WHERE constraint_type = 'CHECK' AND {table}""",
    """SELECT constraint_schema, constraint_name, check_clause FROM information_schema.check_constraints
    WHERE {schema}""",
)
"""None takes a metadata lock. The server would need quadratic time to join the last two views."""


class Column(NamedTuple):
    data_type: str
    is_nullable: bool = True
    is_auto_increment: bool = False
    expression: Sequence[Node] = ()
    is_stored: bool = False
    previous_name: str | None = None
    """The name before an ALTER TABLE, or None if that statement adds the column."""


class KeyPart(NamedTuple):
    column_name: str
    """Empty for an expression."""
    is_prefix: bool = False
    is_descending: bool = False
    expression: Sequence[Node] = ()


class Key(NamedTuple):
    is_unique: bool
    parts: tuple[KeyPart, ...]


class Check(NamedTuple):
    expression: Sequence[Node]
    is_enforced: bool = True


class TableDefinition:
    def __init__(self) -> None:
        self.columns: dict[str, Column] = {}
        self.keys: dict[str, Key] = {}
        self.checks: dict[str, Check] = {}
        self.partition_expression: Sequence[Node] = ()

    def find_auto_increment_column(self) -> str | None:
        return next((name for name, column in self.columns.items() if column.is_auto_increment), None)

    def list_clustering_keys(self) -> list[tuple[KeyPart, ...]]:
        """InnoDB orders the rows by one of these keys. Without any, it uses the order of insertion."""
        if primary_key := self.keys.get(PRIMARY_KEY_NAME):
            return [primary_key.parts]
        return [
            key.parts
            for key in self.keys.values()
            if key.is_unique and all(map(self._can_cluster, key.parts))
        ]

    def _can_cluster(self, part: KeyPart) -> bool:
        if part.is_prefix or (column := self.columns.get(part.column_name)) is None:
            return False
        return not column.is_nullable and (column.is_stored or not column.expression)


def list_scan_queries(names: tuple[str, ...]) -> list[tuple[str, tuple[tuple[str, ...], ...]]]:
    """Return each query with its parameters, for the tables of every user schema that have one of `names`."""
    conditions = {"table": f"{USER_SCHEMA_CONDITION} AND table_name IN %s", "schema": "TRUE"}
    return [(text := query.format(**conditions), (names,) * text.count("%s")) for query in _QUERIES]


def list_definition_queries(table_name: TableName) -> list[tuple[str, tuple[str, ...]]]:
    """Return each query with its parameters."""
    conditions = {"table": "table_schema = %s AND table_name = %s", "schema": "constraint_schema = %s"}
    return [(text := query.format(**conditions), table_name[: text.count("%s")]) for query in _QUERIES]


def _parse_expression(text: str | None) -> list[Node]:
    """The dictionary escapes each quote and backslash of an expression once more."""
    return nest_tokens(split_tokens(re.sub(r"\\(.)", r"\1", text).lower())) if text else []


def build_definitions(results: Sequence[Iterable[Iterable[Any]]]) -> dict[TableName, TableDefinition]:
    """`results` has the rows of each query of `list_definition_queries`."""
    column_rows, key_rows, partition_rows, constraint_rows, check_rows = results
    tables: dict[TableName, TableDefinition] = defaultdict(TableDefinition)
    for schema, table, name, data_type, is_nullable, is_auto_increment, text, is_stored in column_rows:
        tables[schema, table].columns[name.lower()] = Column(
            data_type, is_nullable, is_auto_increment, _parse_expression(text), is_stored, name.lower()
        )
    for schema, table, name, is_unique, column_name, is_prefix, is_descending, text in key_rows:
        keys = tables[schema, table].keys
        part = KeyPart((column_name or "").lower(), is_prefix, is_descending, _parse_expression(text))
        keys[name.lower()] = Key(is_unique, (*keys.get(name.lower(), Key(is_unique, ())).parts, part))
    for schema, table, text in partition_rows:
        tables[schema, table].partition_expression = _parse_expression(text)
    clauses = {(schema, name): text for schema, name, text in check_rows}
    for schema, table, name, is_enforced in constraint_rows:
        expression = _parse_expression(clauses.get((schema, name)))
        tables[schema, table].checks[name.lower()] = Check(expression, is_enforced)
    return dict(tables)
