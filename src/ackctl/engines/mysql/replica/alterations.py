"""Reads from a binary log the statements that alter, rename or drop a table."""

import os
import re
from collections.abc import Iterator
from typing import BinaryIO

import msgspec
from msgspec.structs import replace

from ackctl.engines.mysql.batches import events
from ackctl.engines.mysql.connection.sessions import Row
from ackctl.engines.mysql.log.log_tail import iterate_events
from ackctl.engines.mysql.replica.auto_increment_columns import Column, TableName

_CREATION_SEARCH_SIZE = 16 * 1024**2
"""Bytes before the start of a scan in which a CREATE TABLE can prove that an altered table had no rows."""
_CHUNK_SIZE, _CHUNK_OVERLAP = 1024**2, 64 * 1024
ALTER_BYTES_PATTERN = re.compile(rb"alter\s+(?:/\*|table)")
DDL_BYTES_PATTERN = re.compile(rb"(?:alter|drop|rename)\s*(?:[-#/]|table|database|schema)")
_NAME = r"""(?:`(?:[^`]|``)++`|"[^"]++"|[\w$]++)"""
_IGNORED_TEXT_PATTERN = re.compile(
    rf"({_NAME})|'(?:\\.|[^'])*+'|/\*!\d*|\*/|/\*.*?\*/|(?:#|--\s)[^\n]*", re.DOTALL
)
_TABLE_PATTERN = re.compile(rf"\s*ALTER\s+TABLE\s*(?:({_NAME})\s*\.\s*)?({_NAME})", re.IGNORECASE)
_QUALIFIED_NAME_PATTERN = re.compile(rf"(?:({_NAME})\s*\.\s*)?({_NAME})")
_REMOVAL_PATTERN = re.compile(
    r"\s*(?:(RENAME)\s+TABLES?|DROP\s+(?:TABLES?|(DATABASE|SCHEMA))(?:\s+IF\s+EXISTS)?)\b", re.IGNORECASE
)
_UNIQUE_INDEX_PATTERN = re.compile(
    rf"\s*CREATE\s+UNIQUE\s+INDEX\s*{_NAME}\s*(?:(?:USING|TYPE)\s+\w+\s+)?ON\s*((?:{_NAME}\s*\.\s*)?{_NAME})",
    re.IGNORECASE,
)
_ADDED_COLUMN_PATTERN = re.compile(
    r"\bADD\b\s*+(?!(?:KEY|INDEX|UNIQUE|PRIMARY|FOREIGN|FULLTEXT|SPATIAL|CONSTRAINT|CHECK|PARTITION)\b)"
    rf"(?:COLUMN\b)?+\s*(?:\((?:(?:[^()]|\([^()]*\))*,)?)?\s*{_NAME}\s*"
    r"(?:SERIAL\b|[^,`]*\bAUTO_INCREMENT\b(?!\s*[=\d]))",
    re.IGNORECASE,
)
_MODIFIED_COLUMN_PATTERN = re.compile(
    rf"\b(?:MODIFY|(CHANGE))\b\s*+(?:COLUMN\b)?+\s*({_NAME})\s*(?(1){_NAME}\s*)"
    r"(?:SERIAL\b|[^,`]*\b(?:SERIAL\s+DEFAULT|AUTO_INCREMENT)\b(?!\s*[=\d]))",
    re.IGNORECASE,
)
_NEW_NAME_PATTERN = re.compile(
    r"\bRENAME\b\s*+(?!(?:COLUMN|INDEX|KEY)\b)(?:TO\b|AS\b|=)?+"
    rf"\s*(?:({_NAME})\s*\.\s*)?({_NAME})|{_NAME}",
    re.IGNORECASE,
)
_DROPPED_KEY_PATTERN = re.compile(r"\bDROP\s+PRIMARY\s+KEY\b", re.IGNORECASE)
_CREATION_PATTERN = re.compile(
    rf"\s*CREATE\s+TABLE\b\s*+(?!IF\b)(?:({_NAME})\s*\.\s*)?({_NAME})(?!.*\b(?:SELECT|TABLE|ROW)\b)",
    re.IGNORECASE | re.DOTALL,
)
_ROWLESS_STATEMENT_PATTERN = re.compile(
    r"\s*(?:BEGIN|COMMIT|XA|SAVEPOINT|DROP|ALTER\s+TABLE(?!.*\b(?:EXCHANGE|IMPORT|RENAME)\b))\b",
    re.IGNORECASE | re.DOTALL,
)
"""Any other statement may put rows under any name."""


class Alteration(msgspec.Struct, frozen=True):
    table_name: TableName
    """The second part is empty for all tables of a database."""
    clauses: str
    """Without comments and strings."""
    new_table_name: TableName | None
    """None after DROP."""
    was_empty: bool = False
    """The log has the table's creation, and no row for it since."""

    def may_change_column(self, column: Column) -> bool:
        """No clause changes a column without its name, or adds AUTO_INCREMENT without a keyword."""
        words = (column.name.replace("`", "``"),) if column.name else ("auto_increment", "serial")
        text = self.clauses.lower()
        return any(re.search(rf"(?<![\w$]){re.escape(word)}(?![\w$])", text) for word in words)

    @property
    def has_added_column(self) -> bool:
        """It adds a column with AUTO_INCREMENT."""
        return _ADDED_COLUMN_PATTERN.search(self.clauses) is not None

    @property
    def is_renumbering(self) -> bool:
        """It adds an AUTO_INCREMENT column, and drops no primary key."""
        return self.has_added_column and not _DROPPED_KEY_PATTERN.search(self.clauses)

    @property
    def has_auto_increment_column(self) -> bool:
        return bool(self.modified_column or self.has_added_column)

    @property
    def modified_column(self) -> str | None:
        """The previous name of a column that it declares as AUTO_INCREMENT, which numbers each NULL and 0."""
        match = _MODIFIED_COLUMN_PATTERN.search(self.clauses)
        return _unquote_name(match[2]) if match else None


def _remove_ignored_text(statement: str) -> str:
    return _IGNORED_TEXT_PATTERN.sub(lambda match: match[1] or " ", statement)


def parse_alteration(statement: str, default_database: str) -> Alteration | None:
    text = _remove_ignored_text(statement)
    if match := _UNIQUE_INDEX_PATTERN.match(text):
        text = f"ALTER TABLE {match[1]} ADD UNIQUE"
    if not (match := _TABLE_PATTERN.match(text)):
        return None
    database = _unquote_name(match[1]) if match[1] else default_database
    name = new_name = (database, _unquote_name(match[2]))
    clauses = text[match.end() :]
    for new_database, new_table in _NEW_NAME_PATTERN.findall(clauses):
        if new_table:
            database = _unquote_name(new_database) if new_database else default_database
            new_name = (database, _unquote_name(new_table))
    return Alteration(name, clauses, new_name)


def _parse_removals(text: str, default_database: str) -> list[Alteration]:
    """Return an item for each table of a RENAME TABLE or a DROP, after which its name is free."""
    if not (match := _REMOVAL_PATTERN.match(text)):
        return []
    names = [
        (_unquote_name(database) if database else default_database, _unquote_name(table))
        for database, table in _QUALIFIED_NAME_PATTERN.findall(text, match.end())
    ]
    if match[1]:
        # The second of each three names is the keyword TO.
        return [Alteration(old, "", new) for old, new in zip(names[::3], names[2::3], strict=False)]
    return [Alteration((name[1], "") if match[2] else name, "", None) for name in names]


def _unquote_name(name: str) -> str:
    return name[1:-1].replace("``", "`") if name[0] in '`"' else name


def has_match(log: BinaryIO, start: int, pattern: re.Pattern[bytes]) -> bool:
    """This search spares most polls the much slower iteration over events."""
    for offset in range(max(start - _CHUNK_OVERLAP, 0), log.seek(0, os.SEEK_END), _CHUNK_SIZE):
        log.seek(offset)
        if pattern.search(log.read(_CHUNK_SIZE + _CHUNK_OVERLAP).lower()):
            return True
    return False


def _parse_creation(text: str, default_database: str) -> TableName | None:
    """Return the name of the table if `text` is known to create an empty one."""
    if not (match := _CREATION_PATTERN.match(text)):
        return None
    return _unquote_name(match[1]) if match[1] else default_database, _unquote_name(match[2])


def iterate_alterations(log: BinaryIO, start: int, server: Row) -> Iterator[tuple[str, Alteration]]:
    """Yield those that the server itself has logged, each with an identifier that is unique in `log`."""

    def decode_texts(first: bytes, second: bytes) -> tuple[str, str]:
        texts = first.decode(errors="replace"), second.decode(errors="replace")
        return (texts[0].lower(), texts[1].lower()) if server["has_lowercase_names"] else texts

    empty_names: set[TableName] = set()
    for offset, event_type, size in iterate_events(log):
        if event_type == events.TRANSACTION_PAYLOAD:
            empty_names.clear()
        elif event_type == events.TABLE_MAP and empty_names:
            log.seek(offset + events.TABLE_BODY_OFFSET)
            database_name = log.read(log.read(1)[0] + 1)[:-1]
            empty_names.discard(decode_texts(database_name, log.read(log.read(1)[0])))
        elif event_type == events.QUERY and start - _CREATION_SEARCH_SIZE < offset:
            log.seek(offset)
            event = log.read(size - events.CHECKSUM_SIZE * server["has_checksums"])
            if (texts := events.split_query(event[events.QUERY_BODY_OFFSET :]))[1] == b"BEGIN":
                continue
            database, statement = decode_texts(*texts)
            text = _remove_ignored_text(statement)
            server_id = int.from_bytes(event[events.TYPE_OFFSET + 1 : events.SIZE_OFFSET], "little")
            if server_id == server["server_id"] and start < offset + size:
                if alteration := parse_alteration(statement, database):
                    yield str(offset), replace(alteration, was_empty=alteration.table_name in empty_names)
                for index, removal in enumerate(_parse_removals(text, database)):
                    yield f"{offset}:{index}", removal
            if created_name := _parse_creation(text, database):
                empty_names.add(created_name)
            elif not _ROWLESS_STATEMENT_PATTERN.match(text):
                empty_names.clear()
