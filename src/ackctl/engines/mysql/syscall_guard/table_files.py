"""Refuses DDL that would give each server other values, when it creates the table's file.

The statement has changed nothing yet, and has not been logged. The dictionary has the committed definition
from before an ALTER TABLE, and the uncommitted one of a CREATE TABLE.
"""

import contextlib
import errno
import os
import re
import threading
from typing import Any

from ackctl.engines.mysql.formats.row_numbering import explain_row_numbering
from ackctl.engines.mysql.formats.session_dependence import (
    DIVISION_PRECISION,
    SAFE_FORMS,
    find_dependent_parts,
)
from ackctl.engines.mysql.formats.sql_tokens import (
    ANSI_QUOTES,
    NO_BACKSLASH_ESCAPES,
    is_cut_off,
    split_tokens,
)
from ackctl.engines.mysql.formats.table_definitions import (
    TableDefinition,
    TableName,
    build_definitions,
    list_definition_queries,
)
from ackctl.engines.mysql.formats.table_statements import (
    TableStatement,
    apply_alteration,
    parse_table_statement,
)
from ackctl.engines.mysql.syscall_guard.calls import FileCreation, open_descriptor
from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError

EVENT_KIND = "ddl_refused"
QUERY_TIMEOUT = 10.0
MAX_NEW_TABLE_COUNT = 10_000

_CANNOT_CONVERT_STRING_ERROR = 3854
_MAX_COMPLETE_TEXT_SIZE = 65535 // 4
"""information_schema.processlist ends a statement after 65,535 bytes of its own character set."""
_COPY_NAME_PATTERN = re.compile(r"_+(.+)_(?:new|gho)")
"""pt-online-schema-change and gh-ost repeat a table's definition under such a name, and then alter it."""
_THREAD_QUERY = "SELECT processlist_id, thread_id FROM performance_schema.threads WHERE thread_os_id = %s"
_CLIENT_THREAD_NAMES = (b"connection", b"evt_wkr")
"""The names that the server gives the threads of clients and events in the operating system."""
_VARIABLE_QUERY = """
    SELECT variable_value FROM performance_schema.variables_by_thread
    WHERE thread_id = %s AND variable_name = %s
"""
_SQL_MODE_FLAGS = {"ANSI_QUOTES": ANSI_QUOTES, "NO_BACKSLASH_ESCAPES": NO_BACKSLASH_ESCAPES}
_CHANGE_COUNTERS = tuple(
    f"Com_{name}"
    for name in ("alter_table", "create_index", "drop_index", "optimize", "rename_table", "truncate")
)
"""These statements can give a table rows from another file, or reset its count of inserts."""
_CREATION_COUNTER = "Com_create_table"
_COUNTERS_QUERY = "SHOW GLOBAL STATUS WHERE variable_name IN %s"
"""The server counts a statement at its start."""
_ROW_COUNTS_QUERY = """
    SELECT (SELECT count_insert FROM performance_schema.table_io_waits_summary_by_table
            WHERE object_type = 'TABLE' AND object_schema = %s AND object_name = %s),
        (SELECT enabled = 'YES' FROM performance_schema.setup_instruments
            WHERE name = 'wait/io/table/sql/handler')
"""


def _explain_dependence(old_parts: dict[str, str], new_parts: dict[str, str]) -> str | None:
    for part, variable in new_parts.items():
        if part not in old_parts:
            return (
                f"{part} depends on the session's {variable}, without which each replica computes it again; "
                f"{SAFE_FORMS[variable]}"
            )
    return None


def _is_client(call: FileCreation) -> bool:
    """The applier repeats what has been logged, so it passes without a query that could fail."""
    path = f"/proc/{call.thread_id}/comm"
    with (
        contextlib.suppress(FileNotFoundError, ProcessLookupError),
        open_descriptor(path, os.O_RDONLY) as name,
    ):
        return os.read(name, 16).startswith(_CLIENT_THREAD_NAMES)
    return False


class TableFileHook:
    def __init__(self, server: GuardedServer) -> None:
        self._server = server
        self._lock = threading.Lock()
        self._change_counts: dict[TableName, int] = {}
        """The sum of `_CHANGE_COUNTERS` when each new table was last known to be empty."""
        self._passed_statement: tuple[int, int, int] | None = None
        """Its thread and the counters. A statement creates a file for each partition."""

    def handle_creation(self, call: FileCreation) -> None:
        if not (call.path.endswith(".ibd") and self._is_in_schema_directory(call) and _is_client(call)):
            return
        try:
            refusal = self._examine_statement(call.thread_id)
        except Exception as error:
            refusal = f"refused a statement that could not be examined, so run it again: {error!r}"
        if refusal:
            self._server.report_event(EVENT_KIND, refusal)
            call.fail(errno.EACCES)

    def _is_in_schema_directory(self, call: FileCreation) -> bool:
        """CREATE TABLESPACE holds a mutex that blocks the guard's queries, so only its path can exempt it."""
        data_directory = f"/proc/{self._server.pid}/cwd"
        schema_directory = os.path.join(data_directory, os.path.basename(os.path.dirname(call.path)))
        return os.path.isdir(schema_directory) and not call.has_directory_of(f"{data_directory}/mysql.ibd")

    def _query(self, statement: str, *parameters: object, **options: bool) -> list[Any]:
        return self._server.execute(statement, *parameters, timeout=QUERY_TIMEOUT, **options)

    def _read_statement_text(self, session_id: int) -> tuple[str, str]:
        """Return the statement and its default schema."""
        try:
            ((text, schema),) = self._query(
                "SELECT info, db FROM information_schema.processlist WHERE id = %s",
                session_id,
                is_binary=True,
            )
            if len(text or b"") < _MAX_COMPLETE_TEXT_SIZE:
                return (text or b"").decode(errors="replace"), (schema or b"").decode()
        except QueryError as error:
            # MySQL 9 fails that query while any session has a statement that is not valid utf8mb3.
            if error.code != _CANNOT_CONVERT_STRING_ERROR:
                raise
        # The other implementation of this statement ends each text after 1,024 bytes.
        self._query("SET GLOBAL performance_schema_show_processlist = OFF")
        (row,) = (row for row in self._query("SHOW FULL PROCESSLIST", is_binary=True) if row[0] == session_id)
        return (row[7] or b"").decode(errors="replace"), (row[3] or b"").decode()

    def _read_sql_mode(self, thread_id: int) -> int:
        ((names,),) = self._query(_VARIABLE_QUERY, thread_id, "sql_mode")
        return sum(flag for name, flag in _SQL_MODE_FLAGS.items() if name in names)

    def _explain_own_precision(self, thread_id: int) -> str | None:
        """An ALTER TABLE evaluates a DEFAULT or a generated value for every row, on each server."""
        ((session_value,),) = self._query(_VARIABLE_QUERY, thread_id, DIVISION_PRECISION)
        ((global_value,),) = self._query(f"SELECT @@global.{DIVISION_PRECISION}")
        if int(session_value) == global_value:
            return None
        return f"replicas would divide without the session's {DIVISION_PRECISION}; set it to DEFAULT"

    def _read_definition(self, name: TableName, *, reads_uncommitted: bool = False) -> TableDefinition | None:
        results = [
            self._query(query, *parameters, reads_uncommitted=reads_uncommitted)
            for query, parameters in list_definition_queries(name)
        ]
        return next(iter(build_definitions(results).values()), None)

    def _examine_statement(self, os_thread_id: int) -> str | None:
        counters = dict(self._query(_COUNTERS_QUERY, (_CREATION_COUNTER, *_CHANGE_COUNTERS)))
        change_count = sum(int(counters[name]) for name in _CHANGE_COUNTERS)
        identity = (os_thread_id, change_count, int(counters[_CREATION_COUNTER]))
        if identity == self._passed_statement:
            return None
        if (refusal := self._explain_refusal(os_thread_id, change_count)) is None:
            self._passed_statement = identity
        return refusal

    def _explain_refusal(self, os_thread_id: int, change_count: int) -> str | None:
        ((session_id, thread_id),) = self._query(_THREAD_QUERY, os_thread_id)
        text, schema = self._read_statement_text(session_id)
        sql_mode = self._read_sql_mode(thread_id) if '"' in text or "\\" in text else 0
        tokens = split_tokens(text, sql_mode)
        statement = parse_table_statement(tokens, schema)
        if (statement is None or not statement.is_creation) and is_cut_off(text, sql_mode):
            return (
                "refused a statement with a NUL character, which hides its end; write that character as \\0"
            )
        if statement is None:
            return None
        subject = f"{'CREATE' if statement.is_creation else 'ALTER'} TABLE {'.'.join(statement.table_name)}"
        table = self._read_definition(statement.table_name, reads_uncommitted=statement.is_creation)
        if table is None:
            return f"refused {subject}, which is not in the dictionary; send that name in UTF-8"
        if statement.is_creation:
            self._record_empty_table(statement.table_name, change_count)
            cause = self._explain_creation(statement.table_name, table)
        else:
            cause = self._explain_alteration(statement, table, change_count)
            if not cause and "/" in tokens:
                cause = self._explain_own_precision(thread_id)
        return cause and f"refused {subject}: {cause}"

    def _explain_creation(self, name: TableName, table: TableDefinition) -> str | None:
        parts = find_dependent_parts(table)
        if parts and (match := _COPY_NAME_PATTERN.fullmatch(name[1])):
            original = self._read_definition((name[0], match[1]))
            if original and len(find_dependent_parts(original)) >= len(parts):
                return None
        return _explain_dependence({}, parts)

    def _explain_alteration(
        self, statement: TableStatement, old: TableDefinition, change_count: int
    ) -> str | None:
        new = apply_alteration(old, statement)
        is_empty = self._is_known_empty(statement.table_name, change_count)
        cause = _explain_dependence(find_dependent_parts(old), find_dependent_parts(new))
        return cause or (None if is_empty else explain_row_numbering(old, new, statement))

    def _record_empty_table(self, name: TableName, change_count: int) -> None:
        with self._lock:
            if len(self._change_counts) >= MAX_NEW_TABLE_COUNT:
                del self._change_counts[next(iter(self._change_counts))]
            self._change_counts[name] = change_count

    def _is_known_empty(self, name: TableName, change_count: int) -> bool:
        """The statement's lock blocks every read of the table, so only counters can show that.

        `change_count` includes the statement itself. No other one may have run since the last examination.
        """
        with self._lock:
            previous_count = self._change_counts.pop(name, None)
        is_unchanged = previous_count in (change_count - 1, change_count)
        if is_empty := is_unchanged and self._query(_ROW_COUNTS_QUERY, *name) == [(0, 1)]:
            self._record_empty_table(name, change_count)
        return is_empty
