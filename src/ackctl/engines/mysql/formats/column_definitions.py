"""Finds the column that the clauses of an ALTER TABLE declare as AUTO_INCREMENT. Tokens are in lowercase."""

from collections.abc import Iterator
from itertools import pairwise

from ackctl.engines.mysql.formats.sql_tokens import omit_parentheses, split_list, unquote_name

_NON_COLUMN_KEYWORDS = frozenset(
    (
        "key",
        "index",
        "unique",
        "primary",
        "foreign",
        "fulltext",
        "spatial",
        "constraint",
        "check",
        "partition",
    )
)
_MODIFICATION_KEYWORDS = (("modify", 1), ("change", 2))
"""Each with the number of names before the column's type."""


def _has_auto_increment(definition: list[str]) -> bool:
    """`definition` starts at the column's type."""
    return definition[:1] == ["serial"] or any(
        (previous, word) == ("serial", "default") or (word == "auto_increment" and previous != "after")
        for previous, word in pairwise(omit_parentheses(definition))
    )


def _iterate_operands(tokens: list[str], keyword: str) -> Iterator[list[str]]:
    for clause in split_list(tokens):
        if clause[:1] == [keyword]:
            yield clause[2:] if clause[1:2] == ["column"] else clause[1:]


def _iterate_added_elements(tokens: list[str]) -> Iterator[list[str]]:
    for operand in _iterate_operands(tokens, "add"):
        yield from split_list(operand[1:]) if operand[:1] == ["("] else [operand]


def find_added_column(tokens: list[str]) -> list[str] | None:
    """Return its name and its definition."""
    for element in _iterate_added_elements(tokens):
        if _has_auto_increment(element[1:]) and element[0] not in _NON_COLUMN_KEYWORDS:
            return element
    return None


def find_modified_column(tokens: list[str]) -> str | None:
    """Return its previous name."""
    for keyword, name_count in _MODIFICATION_KEYWORDS:
        for operand in _iterate_operands(tokens, keyword):
            if _has_auto_increment(operand[name_count:]):
                return unquote_name(operand[0])
    return None


def _is_nullable(definition: list[str]) -> bool:
    """AUTO_INCREMENT and SERIAL imply NOT NULL, which only a later NULL undoes."""
    is_nullable = False
    for previous, word in pairwise(["", *omit_parentheses(definition)]):
        if word in ("auto_increment", "serial") and previous != "after":
            is_nullable = False
        elif word == "null" and previous not in ("default", "set"):
            is_nullable = previous != "not"
    return is_nullable


def has_nullable_column(tokens: list[str]) -> bool:
    """Return whether the clauses declare an AUTO_INCREMENT column that accepts NULL."""
    definitions = [element[1:] for element in _iterate_added_elements(tokens)]
    for keyword, name_count in _MODIFICATION_KEYWORDS:
        definitions += [operand[name_count:] for operand in _iterate_operands(tokens, keyword)]
    return any(_has_auto_increment(definition) and _is_nullable(definition) for definition in definitions)


def omit_column_references(tokens: list[str]) -> Iterator[str]:
    """Omit the position of an added column, and each added index or constraint except a primary key."""
    for clause in split_list(tokens):
        if (
            clause[:1] == ["add"]
            and _NON_COLUMN_KEYWORDS.intersection(clause[1:2])
            and "primary" not in clause
        ):
            continue
        # A shorter clause adds a column named `after`.
        has_position = len(clause) > 4 and (clause[0], clause[-2]) == ("add", "after")
        yield from clause[:-1] if has_position else clause


def is_added_column_primary_key(tokens: list[str]) -> bool:
    """Return whether the clauses declare that column alone, in ascending order, as the primary key."""
    if (column := find_added_column(tokens)) is None:
        return False
    key = ["primary", "key", "(", unquote_name(column[0]), ")"]
    return any(word == "key" and previous != "unique" for previous, word in pairwise(column[1:])) or any(
        list(map(unquote_name, element[-len(key) :])) == key for element in _iterate_added_elements(tokens)
    )
