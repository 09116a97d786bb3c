"""Parses a statement that creates or alters a table, and derives the definition after an ALTER TABLE."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from ackctl.engines.mysql.formats.sql_tokens import Node, nest_tokens, split_list, unquote_name
from ackctl.engines.mysql.formats.table_definitions import (
    PRIMARY_KEY_NAME,
    Check,
    Column,
    Key,
    KeyPart,
    TableDefinition,
    TableName,
)

_KEY_KEYWORDS = ("key", "index", "unique", "primary", "fulltext", "spatial")
_CONSTRAINT_KEYWORDS = (*_KEY_KEYWORDS, "foreign", "check", "partition")
_COLUMN_CLAUSE_KEYWORDS = ("add", "modify", "change", "alter", "rename", "drop", "order")
_PARTITION_KEYWORDS = ("hash", "key", "range", "list", "columns")


class TableStatement(NamedTuple):
    table_name: TableName
    is_creation: bool
    nodes: list[Node]
    """What follows the table's name, in lowercase."""

    def list_clauses(self) -> list[list[Node]]:
        """Omit the partitioning, which follows the last clause without a comma."""
        return split_list(self.nodes[: _find_words(self.nodes, "partition", "by")])

    def list_redefined_columns(self) -> list[str]:
        """Return the previous name of the column of each MODIFY and CHANGE."""
        clauses = self.list_clauses()
        operands = (*_iterate_operands(clauses, "modify"), *_iterate_operands(clauses, "change"))
        return [_get_name(node) for operand in operands for node in operand[:1]]

    @property
    def sets_counter(self) -> bool:
        return any(
            "auto_increment" in clause and clause[0] not in _COLUMN_CLAUSE_KEYWORDS
            for clause in self.list_clauses()
        )

    @property
    def copies_rows(self) -> bool:
        """The statement cannot run in place. The last ALGORITHM counts."""
        algorithms = [clause[-1] for clause in self.list_clauses() if clause[:1] == ["algorithm"]]
        return algorithms[-1:] == ["copy"] or _find_words(self.nodes, "partition", "by") is not None

    @property
    def moves_rows(self) -> bool:
        """The rows can be under another table's name afterward."""
        return any(
            clause[:1] == ["exchange"]
            or (clause[:1] == ["rename"] and clause[1:2] not in (["column"], ["index"], ["key"]))
            for clause in self.list_clauses()
        )


def _find_words(nodes: Sequence[Node], *words: str) -> int | None:
    indexes = (index for index in range(len(nodes)) if tuple(nodes[index : index + len(words)]) == words)
    return next(indexes, None)


def _get_name(node: Node) -> str:
    return unquote_name(node) if isinstance(node, str) else ""


def _find_group(nodes: Sequence[Node]) -> list[Node]:
    return next((node for node in nodes if isinstance(node, list)), [])


def parse_table_statement(tokens: list[str], default_schema: str) -> TableStatement | None:
    """Return None unless `tokens` are a CREATE TABLE, an ALTER TABLE or a CREATE INDEX."""
    words = [token.lower() for token in tokens]
    prefix: list[str] = []
    if words[:2] in (["create", "table"], ["alter", "table"]):
        start = 5 if words[2:5] == ["if", "not", "exists"] else 2
    elif words[:1] == ["create"] and "index" in words[1:3] and "on" in words:
        start = words.index("on") + 1
        prefix = ["add", *words[1 : start - 1]]
    else:
        return None
    end = start + (3 if words[start + 1 : start + 2] == ["."] else 1)
    if end > len(tokens):
        return None
    schema = unquote_name(tokens[start]) if end > start + 1 else default_schema
    is_creation = words[:2] == ["create", "table"]
    return TableStatement(
        (schema, unquote_name(tokens[end - 1])), is_creation, nest_tokens(prefix + words[end:])
    )


def _add_key(table: TableDefinition, key: Key, *, is_primary: bool) -> None:
    """No clause of the same statement can refer to an added key, so it needs no real name."""
    table.keys[PRIMARY_KEY_NAME if is_primary else f"\0{len(table.keys)}"] = key


def _add_checks(table: TableDefinition, nodes: Sequence[Node]) -> None:
    for index, (keyword, expression) in enumerate(pairwise(nodes)):
        if keyword == "check":
            is_enforced = tuple(nodes[index + 2 : index + 4]) != ("not", "enforced")
            table.checks[f"\0{len(table.checks)}"] = Check(expression, is_enforced)


def _parse_key_part(nodes: list[Node]) -> KeyPart:
    expression = nodes[0] if isinstance(nodes[0], list) else []
    return KeyPart(_get_name(nodes[0]), bool(_find_group(nodes[1:])), nodes[-1] == "desc", expression)


def _add_column(table: TableDefinition, nodes: list[Node], previous_name: str | None) -> None:
    """`nodes` begin with the column's name and type."""
    name, data_type = _get_name(nodes[0]), _get_name(nodes[1])
    attributes = nodes[2:-2] if nodes[-2] == "after" and len(nodes) > 3 else nodes[2:]
    if data_type == "serial":
        attributes = ["serial", "default", "value", *attributes]
    column = Column(data_type, is_stored="stored" in attributes, previous_name=previous_name)
    for previous, word in pairwise(["", *attributes]):
        is_serial = (previous, word) == ("serial", "default")
        if word == "auto_increment" or is_serial:
            # Both imply NOT NULL, which only a later NULL undoes.
            column = column._replace(is_auto_increment=True, is_nullable=False)
        elif word == "null" and previous not in ("default", "set"):
            column = column._replace(is_nullable=previous != "not")
        elif previous == "as":
            column = column._replace(expression=word)
        if is_serial or word == "unique" or (word == "key" and previous != "unique"):
            _add_key(table, Key(True, (KeyPart(name),)), is_primary=word == "key")
    table.columns[name] = column
    _add_checks(table, attributes)


def _add_element(table: TableDefinition, nodes: list[Node]) -> None:
    if nodes[0] == "constraint":
        nodes = nodes[1:] if nodes[1] in _CONSTRAINT_KEYWORDS else nodes[2:]
    if nodes[0] in _KEY_KEYWORDS:
        parts = tuple(map(_parse_key_part, split_list(_find_group(nodes))))
        _add_key(table, Key(nodes[0] in ("unique", "primary"), parts), is_primary=nodes[0] == "primary")
    elif nodes[0] in _CONSTRAINT_KEYWORDS:
        _add_checks(table, nodes)
    else:
        _add_column(table, nodes, None)


def _iterate_operands(clauses: list[list[Node]], keyword: str) -> Iterator[list[Node]]:
    for clause in clauses:
        if clause[:1] == [keyword]:
            yield clause[2:] if clause[1:2] == ["column"] else clause[1:]


def _copy_kept_elements(old: TableDefinition, clauses: list[list[Node]]) -> TableDefinition:
    """Apply each clause that drops or renames a column, key or constraint."""
    names: dict[str, str | None] = {name: name for name in old.columns}
    keys, new = dict(old.keys), TableDefinition()
    new.checks, new.partition_expression = dict(old.checks), old.partition_expression
    for operand in _iterate_operands(clauses, "drop"):
        name = PRIMARY_KEY_NAME if operand[0] == "primary" else _get_name(operand[-1])
        if operand[0] in ("primary", "key", "index", "constraint"):
            keys.pop(name, None)
        if operand[0] in ("check", "constraint"):
            new.checks.pop(name, None)
        if operand[0] not in (*_CONSTRAINT_KEYWORDS, "constraint"):
            names[_get_name(operand[0])] = None
    for operand in _iterate_operands(clauses, "change"):
        names[_get_name(operand[0])] = _get_name(operand[1])
    for clause in clauses:
        if clause[:2] == ["rename", "column"]:
            names[_get_name(clause[2])] = _get_name(clause[4])
    new.columns = {new_name: column for name, column in old.columns.items() if (new_name := names[name])}
    for name, key in keys.items():
        if parts := [
            part._replace(column_name=new_name)
            for part in key.parts
            if (new_name := names.get(part.column_name, "")) is not None
        ]:
            new.keys[name] = key._replace(parts=tuple(parts))
    return new


def apply_alteration(old: TableDefinition, statement: TableStatement) -> TableDefinition:
    """Return the definition after `statement`, which the server has accepted for the table `old`."""
    clauses = statement.list_clauses()
    new = _copy_kept_elements(old, clauses)
    additions = TableDefinition()
    for operand in _iterate_operands(clauses, "modify"):
        _add_column(additions, operand, _get_name(operand[0]))
    for operand in _iterate_operands(clauses, "change"):
        _add_column(additions, operand[1:], _get_name(operand[0]))
    for operand in _iterate_operands(clauses, "add"):
        for element in split_list(operand[0]) if isinstance(operand[0], list) else [operand]:
            _add_element(additions, element)
    for operand in _iterate_operands(clauses, "alter"):
        if operand[0] in ("check", "constraint") and (name := _get_name(operand[1])) in new.checks:
            new.checks[name] = new.checks[name]._replace(is_enforced=operand[2] != "not")
    new.columns |= additions.columns
    new.keys |= additions.keys
    new.checks |= additions.checks
    if (index := _find_words(statement.nodes, "partition", "by")) is not None:
        pairs = pairwise(statement.nodes[index:])
        new.partition_expression = [group for keyword, group in pairs if keyword in _PARTITION_KEYWORDS]
    for part in new.keys.get(PRIMARY_KEY_NAME, Key(True, ())).parts:
        if column := new.columns.get(part.column_name):
            new.columns[part.column_name] = column._replace(is_nullable=False)
    return new
