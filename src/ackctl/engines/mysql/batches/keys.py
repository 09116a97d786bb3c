"""The index entries that a row change touches, as SQL literals."""

import itertools
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from ackctl.engines.mysql.batches.rows import Image
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.formats.sql_tokens import quote_name

Formatter = Callable[[bytearray], str]

_INDEX_QUERY = """
    SELECT index_name AS index_name, non_unique AS non_unique, column_name AS name,
        ordinal_position - 1 AS position, data_type AS data_type, character_set_name AS character_set,
        INSTR(column_type, 'unsigned') AS is_unsigned, character_octet_length AS size,
        character_maximum_length AS length, datetime_precision AS fraction_digit_count,
        is_nullable = 'YES' AS is_nullable, sub_part AS prefix_length
    FROM information_schema.statistics
    LEFT JOIN information_schema.columns USING (table_schema, table_name, column_name)
    WHERE table_schema = %s AND table_name = %s AND index_type = 'BTREE' AND is_visible = 'YES'
    ORDER BY index_name, seq_in_index LIMIT 10000
"""
PRIMARY_KEY_NAME = "PRIMARY"


def _format_fraction(data: bytearray) -> str:
    return f".{int.from_bytes(data):0{2 * len(data)}}" if data else ""


def _format_date(data: bytearray) -> str:
    value = int.from_bytes(data, "little")
    return f"'{value >> 9:04}-{value >> 5 & 15}-{value & 31}'"


def _format_datetime(data: bytearray) -> str:
    value = int.from_bytes(data[:5]) & 2**39 - 1
    year, month = divmod(value >> 22, 13)
    time_of_day = f"{value >> 12 & 31}:{value >> 6 & 63}:{value & 63}{_format_fraction(data[5:])}"
    return f"'{year:04}-{month}-{value >> 17 & 31} {time_of_day}'"


def _format_timestamp(data: bytearray) -> str:
    """The session's time zone must be UTC."""
    return f"'{time.strftime('%F %T', time.gmtime(int.from_bytes(data[:4])))}{_format_fraction(data[4:])}'"


def _create_formatter(column: Row) -> Formatter | None:
    """Return None for the types that are rare in an index, and for an expression."""
    data_type = column["data_type"] or ""
    if data_type in ("tinyint", "smallint", "mediumint", "int", "bigint", "enum"):
        is_signed = data_type != "enum" and not column["is_unsigned"]
        return lambda data: str(int.from_bytes(data, "little", signed=is_signed))
    if data_type in ("char", "varchar", "binary", "varbinary"):
        prefix = f"_{column['character_set'] or 'binary'} x'"
        padded_size = column["size"] if data_type == "binary" else 0
        return lambda data: prefix + data.ljust(padded_size, b"\0").hex() + "'"
    return {"date": _format_date, "datetime": _format_datetime, "timestamp": _format_timestamp}.get(data_type)


@dataclass(frozen=True, eq=False)
class Index:
    query_prefix: str
    is_primary: bool
    formatters: dict[int, Formatter]
    """By column. A key that is not unique ends with the primary key, which selects one entry."""

    def iterate_keys(self, images: list[Image]) -> Iterator[str]:
        """An update touches a secondary index only if it changes the key."""
        if len(images) == 2:
            before, after = images
            if all(after.get(column, before.get(column)) == before.get(column) for column in self.formatters):
                images = [before] if self.is_primary else []
            else:
                images = [before, before | after]
        for image in images:
            literals = [
                format_value(value)
                for column, format_value in self.formatters.items()
                if (value := image.get(column)) is not None
            ]
            if len(literals) == len(self.formatters):
                yield f"({','.join(literals)})"

    def format_query(self, keys: list[str]) -> str:
        return f"{self.query_prefix} ({','.join(keys)})"


async def read_index_columns(session: Session, database: str, table: str) -> dict[str, list[Row]]:
    """Return the declared columns of each visible B-tree, by its name."""
    rows = await session.execute(_INDEX_QUERY, database, table)
    return {name: list(group) for name, group in itertools.groupby(rows, lambda row: row["index_name"])}


def create_index(
    database: str, table: str, name: str, columns_by_index: dict[str, list[Row]]
) -> Index | None:
    """Return None if no key selects a single entry."""
    own_columns = columns_by_index[name]
    suffix = columns_by_index.get(PRIMARY_KEY_NAME, []) if own_columns[0]["non_unique"] else []
    columns = {column["position"]: column for column in own_columns + suffix}
    formatters = {
        position: formatter
        for position, column in columns.items()
        if (formatter := _create_formatter(column))
    }
    if len(formatters) < len(columns) or (own_columns[0]["non_unique"] and not suffix):
        return None
    names = ", ".join(quote_name(column["name"]) for column in columns.values())
    source = f"{quote_name(database)}.{quote_name(table)} FORCE INDEX ({quote_name(name)})"
    return Index(f"SELECT COUNT(*) FROM {source} WHERE ({names}) IN", name == PRIMARY_KEY_NAME, formatters)


async def read_indexes(session: Session, database: str, table: str) -> list[Index]:
    columns_by_index = await read_index_columns(session, database, table)
    indexes = (create_index(database, table, name, columns_by_index) for name in columns_by_index)
    return [index for index in indexes if index]
