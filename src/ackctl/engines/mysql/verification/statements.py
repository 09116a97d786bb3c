"""Builds the statements that divide a table into ranges and hash them. This module has no I/O."""

import hashlib
import itertools
import re
from collections.abc import Sequence
from typing import NamedTuple

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.formats.sql_tokens import quote_name
from ackctl.engines.mysql.verification.accounts import ACCOUNT_TABLES
from ackctl.engines.mysql.verification.definitions import Column, KeyPart, TableDefinition
from ackctl.engines.row_hasher import Key, KeyRange, Table

MAX_KEY_TEXT_LENGTH = 64

_INTEGER_TYPES = frozenset({"tinyint", "smallint", "mediumint", "int", "bigint"})
_INTERPOLATED_TYPES = _INTEGER_TYPES | {"binary", "varbinary"}
_FLOAT_TYPES = frozenset({"float", "double"})
_ORDINAL_TYPES = frozenset({"enum", "set", "bit"})
_TIME_TYPES = frozenset({"date", "time", "datetime", "timestamp"})
_NUMBER_TYPES = _INTEGER_TYPES | _FLOAT_TYPES | _ORDINAL_TYPES | {"decimal", "year"}
_NUMBER_PATTERN = re.compile(r"-?[0-9]+(\.[0-9]+)?(e[+-]?[0-9]+)?")


def _format_value(column: Column) -> str:
    """Return the number, time or bytes of `column`."""
    name = quote_name(column.name)
    if column.data_type in _FLOAT_TYPES:
        return f"{name} * 1e0"  # The text of a FLOAT has only six digits.
    if column.data_type in _ORDINAL_TYPES:
        return f"CAST({name} AS UNSIGNED)"
    return f"CAST({name} AS BINARY)" if column.data_type == "vector" else name


def _format_checksum(columns: Sequence[Column]) -> str:
    """A string is hashed by itself, which keeps separators out of the row's text and bounds its length.

    CRC32 is linear, so a plain sum would often miss two rows that have exchanged a value. The outer call
    hashes the inner one's decimal digits, which is not linear.
    """
    terms = []
    for column in columns:
        value = _format_value(column)
        if column.data_type in _FLOAT_TYPES:
            # The text of a DOUBLE can omit its last digits. A point has its bits.
            value = f"CRC32(POINT({value}, 0))"
        term = value if column.data_type in _NUMBER_TYPES | _TIME_TYPES else f"CRC32({value})"
        terms.append(f"IFNULL({term}, '')" if column.is_nullable else term)
    return f"SUM(CRC32(CRC32(CONCAT_WS(',', {', '.join(terms)}))))"


def _format_literal(column: Column, value: str) -> str:
    """`value` is hexadecimal and can come from another agent, so it is never SQL."""
    try:
        data = bytes.fromhex(value)
    except ValueError:
        raise EngineError(f"the bound of column={column.name!r} is not hexadecimal") from None
    if column.data_type in _NUMBER_TYPES:
        if not _NUMBER_PATTERN.fullmatch(text := data.decode(errors="replace")):
            raise EngineError(f"the bound of column={column.name!r} is not a number")
        return f"{text}e0" if column.data_type in _FLOAT_TYPES and "e" not in text else text
    if column.data_type in _TIME_TYPES:
        return f"_utf8mb4 X'{data.hex()}'"
    if column.character_set:
        return f"_{column.character_set} X'{data.hex()}' COLLATE {column.collation}"
    return f"X'{data.hex()}'"


def _format_comparison(column: Column, value: str | None, *, is_greater: bool) -> str:
    """An index sorts NULL before every value."""
    name = quote_name(column.name)
    if value is None:
        return f"{name} IS NOT NULL" if is_greater else "FALSE"
    literal = _format_literal(column, value)
    comparison = f"{name} {'>' if is_greater else '<'} {literal}"
    if column.data_type == "enum":
        # The optimizer uses the index of an ENUM only for equality.
        number = int(float(literal))
        numbers = range(number + 1, column.label_count + 1) if is_greater else range(number)[:65536]
        comparison = f"{name} IN ({', '.join(map(str, numbers))})" if numbers else "FALSE"
    return f"({comparison} OR {name} IS NULL)" if column.is_nullable and not is_greater else comparison


def _format_order(parts: Sequence[KeyPart]) -> str:
    terms = (
        f"source.{quote_name(part.column.name)}{' DESC' if part.is_descending else ''}" for part in parts
    )
    return f"ORDER BY {', '.join(terms)}"


def _list_alternatives(parts: Sequence[KeyPart], key: Key, *, is_lower: bool) -> list[str]:
    """Return the terms of a bound's disjunction. The optimizer builds no range from row constructors."""
    alternatives: list[list[str]] = []
    equalities: list[str] = []
    for (column, is_descending), value in zip(parts, key.values[1:], strict=False):
        comparison = _format_comparison(column, value, is_greater=is_lower != is_descending)
        alternatives.append([*equalities, comparison])
        operation = "IS NULL" if value is None else f"= {_format_literal(column, value)}"
        equalities.append(f"{quote_name(column.name)} {operation}")
    if not is_lower:
        alternatives.append(equalities)
    return [" AND ".join(terms) for terms in alternatives]


def _compute_signature(parts: Sequence[KeyPart]) -> str:
    return hashlib.sha256(repr(tuple(parts)).encode()).hexdigest()[:16]


def _describe_value(column: Column, value: str | None) -> str:
    if value is None:
        return "NULL"
    data = bytes.fromhex(value)
    if column.data_type in _NUMBER_TYPES:
        return data.decode()
    is_text = column.data_type in _TIME_TYPES or column.character_set in ("utf8mb4", "utf8mb3", "ascii")
    text = repr(data.decode(errors="replace")) if is_text else f"0x{value}"
    return text if len(text) <= MAX_KEY_TEXT_LENGTH else f"{text[:MAX_KEY_TEXT_LENGTH]}..."


class Scan(NamedTuple):
    """How the rows of a table, or the entries of one index, are read."""

    source: str
    columns: tuple[Column, ...]
    key_parts: tuple[KeyPart, ...] = ()
    """The values of a `Key` are a signature, followed by those of a prefix of these parts."""
    min_part_count: int = 0
    """The further parts are the primary key at the end of a secondary index, which may need a sort."""
    is_key_public: bool = False
    is_partitioned: bool = False
    condition: str = "TRUE"
    """It selects the rows that are hashed."""

    def accepts_range(self, key_range: KeyRange) -> bool:
        return all(
            len(key.values) > 1 and key.values[0] == _compute_signature(self.key_parts[: len(key.values) - 1])
            for key in (key_range.lower, key_range.upper)
            if key
        )

    def _format_bound(self, key: Key | None, *, is_lower: bool) -> str:
        return (
            f"({' OR '.join(_list_alternatives(self.key_parts, key, is_lower=is_lower))})" if key else "TRUE"
        )

    def format_hash_query(self, key_range: KeyRange) -> str:
        lower = self._format_bound(key_range.lower, is_lower=True)
        upper = self._format_bound(key_range.upper, is_lower=False)
        return (
            f"SELECT COUNT(*) AS row_count, {_format_checksum(self.columns)} AS checksum "
            f"FROM {self.source} WHERE {lower} AND {upper} AND {self.condition}"
        )

    def format_key_queries(self, key_range: KeyRange, row_count: int, part_count: int) -> list[str]:
        """Each query reads one interval of the index, in their order. The first with a row has the key.

        For several open intervals in one query, the optimizer may read the index from its start. With
        ORDER BY it may sort an interval, so only an unbounded read and a merge of partitions have that.
        """
        parts = self.key_parts[:part_count]
        values = ", ".join(
            f"HEX(CAST({_format_value(column)} AS BINARY)) AS part_{index}"
            for index, (column, _) in enumerate(parts)
        )
        lower = key_range.lower
        intervals = _list_alternatives(parts, lower, is_lower=True) if lower else ["TRUE"]
        upper = self._format_bound(key_range.upper, is_lower=False)
        is_ordered = self.is_partitioned or lower is None
        return [
            f"SELECT {values} FROM {self.source} WHERE {interval} AND {upper} "
            f"{_format_order(parts[index:]) if is_ordered else ''} LIMIT 1 OFFSET {row_count - 1:d}"
            for index, interval in reversed(list(enumerate(intervals)))
        ]

    def format_extremes_query(self) -> str | None:
        """Return None unless values can be interpolated in the first key part."""
        if not self.key_parts or (column := self.key_parts[0].column).data_type not in _INTERPOLATED_TYPES:
            return None
        name = quote_name(column.name)
        return f"SELECT MIN({name}) AS lowest, MAX({name}) AS highest FROM {self.source}"

    def interpolate_keys(self, lowest: int | bytes, highest: int | bytes, part_count: int) -> list[Key]:
        first, last = (
            value if isinstance(value, int) else int.from_bytes(value[:8].ljust(8, b"\0"))
            for value in (lowest, highest)
        )
        numbers = {first + (last - first) * index // part_count for index in range(1, part_count)}
        return [
            self.create_key([(str(number).encode() if isinstance(lowest, int) else number.to_bytes(8)).hex()])
            for number in sorted(numbers, reverse=self.key_parts[0].is_descending)
        ]

    def create_key(self, values: Sequence[str | None]) -> Key:
        parts = self.key_parts[: len(values)]
        texts = (
            f"{column.name}={_describe_value(column, value)}"
            for (column, _), value in zip(parts, values, strict=True)
        )
        return Key(
            (_compute_signature(parts), *values), f"({', '.join(texts)})" if self.is_key_public else ""
        )


def format_table_name(table: Table) -> str:
    return f"{quote_name(table.schema)}.{quote_name(table.name)}"


def plan_scan(table: Table, definition: TableDefinition) -> Scan | None:
    """Return None if `definition` has no such index as `table` names."""
    source = f"{format_table_name(table)} AS source"
    if account_table := ACCOUNT_TABLES.get(table):
        columns = (column for column in definition.columns if column.name not in account_table.local_columns)
        return Scan(source, tuple(columns), condition=account_table.condition)
    index = definition.indexes.get(table.index) if table.index else definition.find_row_index()
    if table.index and not (index and index.is_covering):
        return None
    if index is None:
        return Scan(source, definition.stored_columns)
    parts = index.parts
    if index.name != "PRIMARY" and index.is_covering and (primary_key := definition.indexes.get("PRIMARY")):
        own_columns = {part.column for part in parts}
        parts += tuple(part for part in primary_key.parts if part.column not in own_columns)
    # The optimizer builds no range on a SET.
    key_parts = tuple(itertools.takewhile(lambda part: part.column.data_type != "set", parts))
    return Scan(
        f"{source} FORCE INDEX ({quote_name(index.name)})",
        tuple(part.column for part in parts) if table.index else definition.stored_columns,
        key_parts,
        min_part_count=min(len(index.parts), len(key_parts)),
        is_key_public=not table.index and index.is_primary,
        is_partitioned=definition.is_partitioned,
    )
