"""Turns a list of pages into queries that read them. No statement takes a page number.

The inner pages of an index, which are read from its file, give each leaf's lowest key. The server writes
those files meanwhile, and a wrong key only makes a read-only query load another page.
"""

import contextlib
import itertools
import os
import string
from collections.abc import AsyncIterator, Container, Iterator
from operator import itemgetter
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ackctl.engines.mysql.batches.keys import PRIMARY_KEY_NAME, Index, create_index, read_index_columns
from ackctl.engines.mysql.batches.rows import Image
from ackctl.engines.mysql.connection.sessions import Row, Session, StatementError
from ackctl.engines.mysql.formats.key_record import KEY_RECORD_PREFIX, decrypt_key_record
from ackctl.engines.mysql.formats.node_pointers import IndexLayout, KeyField, get_level, iterate_node_pointers
from ackctl.engines.mysql.formats.pages import MAX_PAGE_SIZE, Tablespace, decode_pages

MIN_PAGE_COUNT = 64
"""InnoDB loads a tablespace with fewer listed pages in the time that its catalog queries would take."""
QUERY_KEY_COUNT = 128

_INTEGER_SIZES = {"tinyint": 1, "smallint": 2, "mediumint": 3, "int": 4, "bigint": 8, "date": 3, "enum": 1}
_TEMPORAL_SIZES = {"timestamp": 4, "datetime": 5}
_INCREMENTABLE_CHARACTERS = frozenset((string.digits + string.ascii_letters).encode()) - frozenset(b"9Zz")
_INDEX_QUERY = """
    SELECT indexes.space AS space_id, index_id AS index_id, indexes.name AS name, page_no AS root_number,
        tables.name AS table_name
    FROM information_schema.innodb_indexes AS indexes
    JOIN information_schema.innodb_tables AS tables USING (table_id)
    WHERE row_format IN ('Dynamic', 'Compact') ORDER BY space_id DESC, table_name
"""
"""MySQL omits the indexes of partitions."""
_PATH_QUERY = (
    "SELECT CAST(space AS UNSIGNED) AS space_id, path AS path FROM information_schema.innodb_datafiles"
)
_NULLABLE_COUNT_QUERY = """
    SELECT COUNT(*) FROM information_schema.columns
    WHERE table_schema = %s AND table_name = %s AND is_nullable = 'YES' AND extra NOT LIKE '%%VIRTUAL%%'
"""


class TablespaceReader:
    def __init__(self, descriptor: int, keyring_path: Path) -> None:
        self._descriptor = descriptor
        self._tablespace = Tablespace.from_first_page(first_page := os.pread(descriptor, MAX_PAGE_SIZE, 0))
        record = self._tablespace.get_key_record(first_page)
        self._key = decrypt_key_record(record, keyring_path) if record.startswith(KEY_RECORD_PREFIX) else None

    def read_page(self, number: int) -> bytes:
        """Without the key, an encrypted page stays encrypted and so belongs to no index."""
        page = np.zeros((1, size := self._tablespace.page_size), np.uint8)
        os.preadv(self._descriptor, [page.data], number * size)
        decode_pages(self._tablespace, page, self._key)
        return page.tobytes()


def _create_field(column: Row) -> KeyField | None:
    data_type, is_variable = column["data_type"], False
    if data_type in _TEMPORAL_SIZES:
        size = _TEMPORAL_SIZES[data_type] + (column["fraction_digit_count"] + 1) // 2
    elif data_type in ("char", "varchar", "binary", "varbinary"):
        size, is_variable = column["size"], data_type.startswith("var") or column["size"] != column["length"]
    else:
        size = _INTEGER_SIZES.get(data_type)
    return (
        KeyField(size, is_variable, column["is_nullable"]) if size and not column["prefix_length"] else None
    )


def _increment_value(column: Row, value: bytes) -> bytes:
    """A search for a leaf's lowest key also reads the preceding leaf, and one for a higher key does not."""
    data_type = column["data_type"]
    if data_type in ("char", "varchar"):
        value = value.rstrip(b" ")
        can_increment = bool(value) and value[-1] in _INCREMENTABLE_CHARACTERS
    else:
        can_increment = data_type not in ("date", "datetime", "enum") and bool(value.strip(b"\xff"))
    return (int.from_bytes(value) + 1).to_bytes(len(value)) if can_increment else value


def _convert_value(column: Row, value: bytes) -> bytearray:
    """Return the value as a row event has it. InnoDB stores integers big-endian with an inverted sign."""
    data = bytearray(value)
    if column["data_type"] in _INTEGER_SIZES and data:
        data[0] ^= 0 if column["is_unsigned"] or column["data_type"] == "enum" else 0x80
        data.reverse()
    return data


def _iterate_leaf_keys(
    reader: TablespaceReader, layout: IndexLayout, page: bytes, numbers: Container[int]
) -> Iterator[list[bytes | None]]:
    """A cached leaf has cached ancestors, so unlisted inner pages are skipped."""
    level = get_level(page, layout)
    for number, values in reversed(list(iterate_node_pointers(page, layout, numbers))) if level else ():
        if level == 1:
            yield values
        elif get_level(child := reader.read_page(number), layout) == level - 1:
            yield from _iterate_leaf_keys(reader, layout, child, numbers)


def _format_keys(index: Index, columns: list[Row], keys: Iterator[list[bytes | None]]) -> Iterator[str]:
    last_position = list(index.formatters)[-1]
    for values in keys:
        image: Image = {}
        for column, value in zip(columns, values, strict=True):
            if value is not None:
                value = _increment_value(column, value) if column["position"] == last_position else value
                image[column["position"]] = _convert_value(column, value)
        yield from index.iterate_keys([image])


async def _iterate_table_queries(
    session: Session, reader: TablespaceReader, index_rows: list[Row], numbers: Container[int]
) -> AsyncIterator[str]:
    """InnoDB escapes special characters in a name, and the catalog then has no such table."""
    database, _, table = index_rows[0]["table_name"].partition("/")
    columns_by_index = await read_index_columns(session, database, table)
    for row in index_rows if PRIMARY_KEY_NAME in columns_by_index else ():
        if not (
            row["name"] in columns_by_index
            and (index := create_index(database, table, row["name"], columns_by_index))
        ):
            continue
        key_columns = columns_by_index[row["name"]] + columns_by_index[PRIMARY_KEY_NAME]
        columns = list({column["position"]: column for column in key_columns}.values())
        if len(fields := [field for column in columns if (field := _create_field(column))]) < len(columns):
            continue
        nullable_count = sum(field.is_nullable for field in fields)
        if index.is_primary:
            nullable_count = await session.read_value(_NULLABLE_COUNT_QUERY, database, table)
        layout = IndexLayout(row["index_id"], fields, nullable_count)
        keys = _iterate_leaf_keys(reader, layout, reader.read_page(row["root_number"]), numbers)
        literals = _format_keys(index, columns, keys)
        while chunk := list(itertools.islice(literals, QUERY_KEY_COUNT)):
            yield index.format_query(chunk)


async def iterate_queries(
    session: Session, page_list: NDArray[np.uint32], data_directory: Path, keyring_path: Path
) -> AsyncIterator[str]:
    """Each row of `page_list` is a space ID and a page number. InnoDB's load starts at the other end."""
    page_list = page_list[np.argsort(page_list[:, 0], kind="stable")]
    space_ids, starts = np.unique(page_list[:, 0], return_index=True)
    numbers_by_space = dict(zip(space_ids.tolist(), np.split(page_list[:, 1], starts[1:]), strict=False))
    paths = {row["space_id"]: row["path"] for row in await session.execute(_PATH_QUERY)}
    for space_id, space_rows in itertools.groupby(
        await session.execute(_INDEX_QUERY), itemgetter("space_id")
    ):
        if len(numbers_by_space.get(space_id, ())) < MIN_PAGE_COUNT:
            continue
        numbers = set(numbers_by_space[space_id].tolist())
        for _, table_rows in itertools.groupby(space_rows, itemgetter("table_name")):
            index_rows = list(table_rows)
            # The applier can drop or replace a table at any moment.
            with (
                contextlib.suppress(OSError, KeyError, ValueError, StatementError),
                (data_directory / paths[space_id]).open("rb", buffering=0) as file,
            ):
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
                reader = TablespaceReader(file.fileno(), keyring_path)
                async for query in _iterate_table_queries(session, reader, index_rows, numbers):
                    yield query
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
