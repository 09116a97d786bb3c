"""Reads from a binary log the statements that create, alter, rename or drop a table."""

import os
import re
from collections.abc import Iterator
from typing import BinaryIO

import msgspec
from msgspec.structs import replace

from ackctl.engines.mysql.checks.auto_increment_columns import Column, TableName
from ackctl.engines.mysql.connection.sessions import Row
from ackctl.engines.mysql.formats import binlog_events as events
from ackctl.engines.mysql.formats.column_definitions import (
    find_added_column,
    find_modified_column,
    omit_column_references,
)
from ackctl.engines.mysql.formats.sql_tokens import QUOTED_NAME, UNQUOTED_NAME, split_tokens, unquote_name
from ackctl.engines.mysql.log.log_tail import iterate_events

_CREATION_SEARCH_SIZE = 16 * 1024**2
"""Bytes before the start of a scan in which a CREATE TABLE can prove that an altered table had no rows."""
_CHUNK_SIZE, _CHUNK_OVERLAP = 1024**2, 64 * 1024
ALTER_BYTES_PATTERN = re.compile(rb"alter\s*(?:[-#/*]|table)")
DDL_BYTES_PATTERN = re.compile(rb"(?:alter|create|drop|rename)\s*(?:[-#/*]|table|database|schema|index)")
_NAME = rf"(?:{QUOTED_NAME}|{UNQUOTED_NAME})"
"""This and the following patterns read the result of `split_tokens`, joined by spaces."""
_TABLE_PATTERN = re.compile(rf"\s*ALTER\s+TABLE\s*(?:({_NAME})\s*\.\s*)?({_NAME})", re.IGNORECASE)
_QUALIFIED_NAME_PATTERN = re.compile(rf"(?:({_NAME})\s*\.\s*)?({_NAME})")
_REMOVAL_PATTERN = re.compile(
    r"\s*(?:(RENAME)\s+TABLES?|DROP\s+(?:TABLES?|(DATABASE|SCHEMA))(?:\s+IF\s+EXISTS)?)\b", re.IGNORECASE
)
_INDEX_PATTERN = re.compile(
    rf"(?:(CREATE) UNIQUE|DROP) INDEX {_NAME} (?:(?:USING|TYPE) \w+ )?ON ((?:{_NAME} \. )?{_NAME})",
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
_DEFINITION_PATTERN = re.compile(
    rf"CREATE TABLE (?:IF NOT EXISTS )?(?:({_NAME}) \. )?({_NAME})"
    rf"(?: (?:\( )?LIKE (?:({_NAME}) \. )?({_NAME}))?",
    re.IGNORECASE,
)
_EXCHANGE_PATTERN = re.compile(
    rf"\bEXCHANGE PARTITION {_NAME} WITH TABLE (?:({_NAME}) \. )?({_NAME})", re.IGNORECASE
)
_ROWLESS_STATEMENT_PATTERN = re.compile(
    r"\s*(?:BEGIN|COMMIT|XA|SAVEPOINT|DROP|ALTER\s+TABLE(?!.*\b(?:EXCHANGE|IMPORT|RENAME)\b))\b",
    re.IGNORECASE | re.DOTALL,
)
"""Any other statement may put rows under any name."""

_Event = tuple[int, int, int]
"""The offset, the type and the size."""
Checkpoints = dict[int, _Event]
"""The first event of each chunk of one log file."""


class Alteration(msgspec.Struct, frozen=True):
    table_name: TableName
    """The second part is empty for all tables of a database."""
    tokens: list[str]
    """Those after the table's name, in lowercase."""
    new_table_name: TableName | None
    """None after DROP."""
    was_empty: bool = False
    """The log has the table's creation, and no row for it since."""
    exchanged_table_name: TableName | None = None
    """The other table of EXCHANGE PARTITION."""
    is_creation: bool = False
    """It creates `new_table_name`, either LIKE `table_name` or with the columns that `tokens` add."""

    @property
    def clauses(self) -> str:
        """Without comments, strings and quoted names, whose text could pass for keywords."""
        text = " ".join(
            "``" if token.startswith("`") and token != "`primary`" else token for token in self.tokens
        )
        return re.sub(r"\bdrop (?:index|key) `primary`", "drop primary key", text).replace("`primary`", "``")

    @property
    def has_undecodable_name(self) -> bool:
        return "\N{REPLACEMENT CHARACTER}" in "".join(self.table_name + (self.new_table_name or ()))

    def may_change_column(self, column: Column) -> bool:
        """No clause changes a column without its name, or adds AUTO_INCREMENT without a keyword."""
        words = (column.name,) if column.name else ("auto_increment", "serial")
        return any(
            unquote_name(token) in words or "\N{REPLACEMENT CHARACTER}" in token
            for token in omit_column_references(self.tokens)
        )

    @property
    def has_added_column(self) -> bool:
        """It adds a column with AUTO_INCREMENT."""
        return find_added_column(self.tokens) is not None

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
        return find_modified_column(self.tokens)


def _qualify_name(database: str | None, table: str, default_database: str) -> TableName:
    return unquote_name(database) if database else default_database, unquote_name(table)


def parse_alteration(statement: str, default_database: str, sql_mode: int = 0) -> Alteration | None:
    text = " ".join(split_tokens(statement, sql_mode))
    if match := _INDEX_PATTERN.match(text):
        text = f"ALTER TABLE {match[2]} {'ADD UNIQUE' if match[1] else 'DROP INDEX'}"
    if not (match := _TABLE_PATTERN.match(text)):
        return None
    name = new_name = _qualify_name(match[1], match[2], default_database)
    clauses = text[match.end() :]
    for new_database, new_table in _NEW_NAME_PATTERN.findall(clauses):
        if new_table:
            new_name = _qualify_name(new_database, new_table, default_database)
    exchange = _EXCHANGE_PATTERN.search(clauses)
    exchanged_name = _qualify_name(exchange[1], exchange[2], default_database) if exchange else None
    return Alteration(name, split_tokens(clauses.lower()), new_name, exchanged_table_name=exchanged_name)


def _parse_definition(text: str, default_database: str) -> Alteration | None:
    if not (match := _DEFINITION_PATTERN.match(text)):
        return None
    name = _qualify_name(match[1], match[2], default_database)
    if match[4]:
        return Alteration(_qualify_name(match[3], match[4], default_database), [], name, is_creation=True)
    return Alteration(name, ["add", *split_tokens(text[match.end() :].lower())], name, is_creation=True)


def _parse_removals(text: str, default_database: str) -> list[Alteration]:
    """Return an item for each table of a RENAME TABLE or a DROP, after which its name is free."""
    if not (match := _REMOVAL_PATTERN.match(text)):
        return []
    names = [
        _qualify_name(database, table, default_database)
        for database, table in _QUALIFIED_NAME_PATTERN.findall(text, match.end())
    ]
    if match[1]:
        # The second of each three names is the keyword TO.
        return [Alteration(old, [], new) for old, new in zip(names[::3], names[2::3], strict=False)]
    return [Alteration((name[1], "") if match[2] else name, [], None) for name in names]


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
    return _qualify_name(match[1], match[2], default_database)


def _iterate_events_near(log: BinaryIO, start: int, checkpoints: Checkpoints) -> Iterator[_Event]:
    """Yield at least each event after `start`, and record some in `checkpoints` for later calls."""
    first = max((event for event in checkpoints.values() if event[0] <= start), default=None)
    # RESET BINARY LOGS gives the name to another file.
    if first and next(iterate_events(log, first[0]), None) != first:
        checkpoints.clear()
        first = None
    next_offset = 0
    for event in iterate_events(log, first[0]) if first else iterate_events(log):
        if event[0] >= next_offset:
            checkpoints[event[0] // _CHUNK_SIZE] = event
            next_offset = (event[0] // _CHUNK_SIZE + 1) * _CHUNK_SIZE
        yield event


def iterate_alterations(
    log: BinaryIO, start: int, server: Row, checkpoints: Checkpoints
) -> Iterator[tuple[str, Alteration]]:
    """Yield those that the server itself has logged, each with an identifier that is unique in `log`."""

    def decode_texts(database_name: bytes, text: bytes, encoding: str = "utf-8") -> tuple[str, str]:
        texts = database_name.decode(errors="replace"), text.decode(encoding, errors="replace")
        return (texts[0].lower(), texts[1].lower()) if server["has_lowercase_names"] else texts

    empty_names: set[TableName] = set()
    for offset, event_type, size in _iterate_events_near(log, start - _CREATION_SEARCH_SIZE, checkpoints):
        if event_type == events.TRANSACTION_PAYLOAD:
            empty_names.clear()
        elif event_type == events.TABLE_MAP and empty_names:
            log.seek(offset + events.TABLE_BODY_OFFSET)
            database_name = log.read(log.read(1)[0] + 1)[:-1]
            empty_names.discard(decode_texts(database_name, log.read(log.read(1)[0])))
        elif event_type == events.QUERY and start - _CREATION_SEARCH_SIZE < offset:
            log.seek(offset)
            event = log.read(size - events.CHECKSUM_SIZE * server["has_checksums"])
            if (texts := events.split_query(body := event[events.QUERY_BODY_OFFSET :]))[1] == b"BEGIN":
                continue
            sql_mode, encoding = events.read_syntax_settings(body)
            database, statement = decode_texts(*texts, encoding)
            text = " ".join(split_tokens(statement, sql_mode))
            server_id = int.from_bytes(event[events.TYPE_OFFSET + 1 : events.SIZE_OFFSET], "little")
            # A session that logs in during `mark_log_gap` keeps server_id 0.
            if server_id in (0, server["server_id"]) and start < offset + size:
                if alteration := parse_alteration(statement, database, sql_mode):
                    yield str(offset), replace(alteration, was_empty=alteration.table_name in empty_names)
                elif creation := _parse_definition(text, database):
                    yield str(offset), creation
                for index, removal in enumerate(_parse_removals(text, database)):
                    yield f"{offset}:{index}", removal
            if created_name := _parse_creation(text, database):
                empty_names.add(created_name)
            elif not _ROWLESS_STATEMENT_PATTERN.match(text):
                empty_names.clear()
