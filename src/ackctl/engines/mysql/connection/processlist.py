"""Turns the rows of SHOW PROCESSLIST into a table with the column types of information_schema.processlist.

MySQL 9 fails every read of the latter while any thread has a statement or a name that is not valid utf8mb3.
"""

import re
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

TABLE_NAME = "information_schema.processlist"
MAX_INFO_SIZE = 65535
"""In bytes, as in `TABLE_NAME`."""
MAX_DOCUMENT_SIZE = 400_000
"""In hexadecimal a document fits a max_allowed_packet of 1 MiB. No single row is larger."""

_NAME_COLUMNS = ("User", "Host", "Command", "State")
_SUPPLEMENTARY_CHARACTER_PATTERN = re.compile(rb"[\xf0-\xf4][\x80-\xbf]{3}")


def _encode_documents(values: Sequence[list[Any]]) -> list[bytes]:
    document = msgspec.json.encode(values)
    if len(document) <= MAX_DOCUMENT_SIZE or len(values) == 1:
        return [document if document.isascii() else _SUPPLEMENTARY_CHARACTER_PATTERN.sub(b"?", document)]
    middle = len(values) // 2
    return _encode_documents(values[:middle]) + _encode_documents(values[middle:])


def encode_rows(rows: Sequence[Mapping[str, Any]], *, includes_info: bool) -> dict[str, bytes]:
    """Return JSON documents by the name of the user variable that `format_table` reads them from."""
    values = [[row["Id"], *(row[name] for name in _NAME_COLUMNS)] for row in rows]
    if includes_info:
        for row_values, row in zip(values, rows, strict=True):
            info = row["Info"]
            row_values.append(info and info[:MAX_INFO_SIZE].encode()[:MAX_INFO_SIZE].decode(errors="ignore"))
    return {f"@ackctl_threads_{index}": item for index, item in enumerate(_encode_documents(values))}


def format_table(variable_names: Sequence[str], *, includes_info: bool) -> str:
    """A query that names an omitted column fails."""
    columns = ["id BIGINT UNSIGNED"]
    columns += [f"{name.lower()} VARCHAR(500) CHARACTER SET utf8mb3" for name in _NAME_COLUMNS]
    columns += ["info MEDIUMTEXT CHARACTER SET utf8mb3"] * includes_info
    paths = ", ".join(f"{column} PATH '$[{index}]' ERROR ON ERROR" for index, column in enumerate(columns))
    queries = [f"SELECT * FROM JSON_TABLE({name}, '$[*]' COLUMNS ({paths})) AS t" for name in variable_names]
    return f"({' UNION ALL '.join(queries)}) AS processlist"
