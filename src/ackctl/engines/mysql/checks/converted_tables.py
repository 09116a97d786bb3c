"""Finds in logged statements the tables that keep values which each server has computed itself.

A periodic scan of the dictionary misses a table that is created or renamed, and then converted.
"""

import re
from collections.abc import Callable, Sequence
from enum import Enum, auto

import msgspec
from msgspec.structs import replace

from ackctl.engines.mysql.checks.dependent_tables import list_expression_words
from ackctl.engines.mysql.checks.logged_statements import LoggedStatement
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.formats.session_dependence import find_dependent_parts
from ackctl.engines.mysql.formats.sql_tokens import split_list, unquote_name
from ackctl.engines.mysql.formats.table_definitions import (
    TableDefinition,
    build_definitions,
    list_definition_queries,
)
from ackctl.engines.mysql.formats.table_statements import (
    TableStatement,
    apply_alteration,
    parse_table_statement,
)


class TrackedTable(msgspec.Struct, frozen=True, omit_defaults=True):
    """A table that may depend on the session, or has a stored column that can come to depend on it."""

    is_changed: bool = False
    """The dictionary has yet to confirm that after the table's last logged statement."""
    may_be_converted: bool = False
    """A statement has redefined a column without an expression while the table may have been dependent."""
    is_independent: bool = False
    """Its stored columns do not depend on the session, but a new type of a base column can change that."""
    expression_words: frozenset[str] | None = None
    """Of all its generated columns, if they are known. They include the name of each base column."""

    def may_be_base_column(self, name: str) -> bool:
        words = self.expression_words
        return words is None or name in words or not re.fullmatch(r"\w+", name, re.ASCII)


class Dependence(Enum):
    MISSING_TABLE = auto()
    NO_STORED_COLUMN = auto()
    INDEPENDENT = auto()
    DEPENDENT = auto()


def _find_operand(tokens: Sequence[str], keyword: str) -> Sequence[str]:
    """Return what follows the first `keyword`."""
    words = [token.lower() for token in tokens]
    return tokens[words.index(keyword) + 1 :] if keyword in words else ()


def _may_be_dependent(build_table: Callable[[], TableDefinition]) -> bool:
    """An exception would end the check of the log, for which a promotion waits."""
    try:
        return bool(find_dependent_parts(build_table()))
    except (LookupError, RecursionError):
        return True


def _classify_creation(statement: TableStatement) -> TrackedTable | None:
    """Return None if `statement` declares no stored column."""
    elements = statement.nodes[0] if statement.nodes else ""
    if not isinstance(elements, list) or not any("stored" in element for element in split_list(elements)):
        return None
    addition = TableStatement(statement.table_name, False, ["add", elements])
    is_dependent = _may_be_dependent(lambda: apply_alteration(TableDefinition(), addition))
    return TrackedTable(is_changed=True, is_independent=not is_dependent)


def _classify_definition(table: TableDefinition | None) -> Dependence:
    if table is None:
        return Dependence.MISSING_TABLE
    if _may_be_dependent(lambda: table):
        return Dependence.DEPENDENT
    has_stored_column = any(column.is_stored for column in table.columns.values())
    return Dependence.INDEPENDENT if has_stored_column else Dependence.NO_STORED_COLUMN


async def _read_definition(session: Session, name: str) -> TableDefinition | None:
    """Each of the two parts of `name` can contain a dot."""
    for index in (index for index, character in enumerate(name) if character == "."):
        queries = list_definition_queries((name[:index], name[index + 1 :]))
        results = [await session.execute(query, *parameters) for query, parameters in queries]
        if tables := build_definitions([[row.values() for row in rows] for rows in results]):
            return next(iter(tables.values()))
    return None


class ConversionTracker:
    """`tables` is by `SCHEMA.TABLE`, as of the last added statement.

    Unless `has_baseline`, it can lack a dependent table, so each redefined column counts as a conversion.
    """

    def __init__(
        self, tables: dict[str, TrackedTable], *, has_lowercase_names: bool, has_baseline: bool = True
    ) -> None:
        self._has_baseline = has_baseline
        self.tables = dict(tables)
        self._definitions: dict[str, TableDefinition | None] = {}
        self._has_lowercase_names = has_lowercase_names

    def _join_name(self, *parts: str) -> str:
        return ".".join(parts).lower() if self._has_lowercase_names else ".".join(parts)

    def _parse_name(self, tokens: Sequence[str], default_schema: str) -> str:
        parts = tokens[:3:2] if list(tokens[1:2]) == ["."] else [f"`{default_schema}`", *tokens[:1]]
        return self._join_name(*map(unquote_name, parts))

    def _mark_changed(self, name: str, *, may_be_converted: bool = False) -> None:
        may_be_converted |= self.tables.get(name, TrackedTable()).may_be_converted
        self.tables[name] = TrackedTable(is_changed=True, may_be_converted=may_be_converted)

    def _rename_table(self, name: str, new_name: str) -> None:
        table = self.tables.pop(name, None)
        self.tables.pop(new_name, None)
        if table is not None:
            self.tables[new_name] = replace(table, is_changed=True)

    def add_statement(self, logged: LoggedStatement) -> None:
        tokens, schema = logged.tokens, logged.default_schema
        if statement := parse_table_statement(tokens, schema):
            name = self._join_name(*statement.table_name)
            (self._add_creation if statement.is_creation else self._add_alteration)(name, statement, logged)
        elif [token.lower() for token in tokens[:2]] in (["rename", "table"], ["rename", "tables"]):
            for item in split_list(tokens[2:]):
                pair = list(map(str, item))
                new_name = self._parse_name(pair[4:] if pair[1] == "." else pair[2:], schema)
                self._rename_table(self._parse_name(pair, schema), new_name)

    def _add_creation(self, name: str, statement: TableStatement, logged: LoggedStatement) -> None:
        # The server logs a CREATE TABLE IF NOT EXISTS for an existing table too.
        if logged.tokens[2].lower() != "if":
            self.tables.pop(name, None)
        model_name = self._parse_name(_find_operand(logged.tokens, "like"), logged.default_schema)
        model = self.tables.get(model_name)
        table = (
            replace(model, is_changed=True, may_be_converted=False)
            if model
            else _classify_creation(statement)
        )
        if name in self.tables:
            self._mark_changed(name)
        elif table:
            self.tables[name] = table

    def _add_alteration(self, name: str, statement: TableStatement, logged: LoggedStatement) -> None:
        clauses = statement.list_clauses()
        redefines_column = any(item[0] in ("modify", "change") and "as" not in item for item in clauses)
        table = self.tables.get(name)
        may_be_dependent = not self._has_baseline or (table is not None and not table.is_independent)
        words = set(map(str.lower, logged.tokens))
        redefines_base_column = table and any(
            map(table.may_be_base_column, statement.list_redefined_columns())
        )
        if "stored" in words or redefines_base_column or (redefines_column and may_be_dependent):
            self._mark_changed(name, may_be_converted=redefines_column and may_be_dependent)
        elif table:
            expression_words = None if words & {"as", "rename"} else table.expression_words
            self.tables[name] = replace(table, is_changed=True, expression_words=expression_words)
        if not statement.moves_rows:
            return
        if operand := _find_operand(_find_operand(logged.tokens[2:], "with"), "table"):
            names = (name, self._parse_name(operand, logged.default_schema))
            if any(self.tables.get(item, TrackedTable()).may_be_converted for item in names):
                self.tables |= dict.fromkeys(names, TrackedTable(is_changed=True, may_be_converted=True))
            return
        operand, new_name = logged.tokens, name
        while operand := _find_operand(operand, "rename"):
            if (word := operand[0].lower()) not in ("column", "index", "key"):
                new_name = self._parse_name(operand[word in ("to", "as", "=") :], logged.default_schema)
        self._rename_table(name, new_name)

    def add_unread_statements(self) -> None:
        """Call if a part of the log with DDL is unreadable. Any dependent table may have been converted."""
        for name, table in self.tables.items():
            if not table.is_independent:
                self._mark_changed(name, may_be_converted=True)

    async def read_changed_tables(self, session: Session) -> dict[str, Dependence]:
        changed_names = [name for name, table in self.tables.items() if table.is_changed]
        self._definitions = {name: await _read_definition(session, name) for name in changed_names}
        return {name: _classify_definition(table) for name, table in self._definitions.items()}

    def pop_converted_tables(self, dependence: dict[str, Dependence], *, is_current: bool) -> list[str]:
        """`dependence` is from `read_changed_tables`. If `is_current`, it is as of the last statement."""
        converted_names = []
        for name, state in sorted(dependence.items()):
            may_be_converted = self.tables[name].may_be_converted
            if may_be_converted and state in (Dependence.INDEPENDENT, Dependence.NO_STORED_COLUMN):
                converted_names.append(name)
                self.tables[name] = TrackedTable(is_changed=True)
            if not is_current:
                continue
            if state is Dependence.DEPENDENT:
                self.tables[name] = TrackedTable(may_be_converted=may_be_converted)
            elif state is Dependence.INDEPENDENT and (definition := self._definitions[name]):
                words = list_expression_words([str(item.expression) for item in definition.columns.values()])
                self.tables[name] = TrackedTable(is_independent=True, expression_words=words)
            else:
                del self.tables[name]
        return converted_names
