"""Splits a statement into tokens by the rules of MySQL's lexer."""

import re
from collections.abc import Sequence
from itertools import groupby
from typing import TypeAlias

Node: TypeAlias = "str | list[Node]"
"""A token, or the content of a pair of parentheses."""
COMMENT = r"/\*.*?(?:\*/|\Z)|(?:\#|--(?![^\x00-\x20\x7f]))[^\n]*+"
"""Needs re.DOTALL. `--` begins a comment before a space or a control character, which can be its newline."""
UNQUOTED_NAME = r"(?:[\w$]|[^\x00-\x7f])++"
QUOTED_NAME = r"`(?:[^`]|``)*+`"

ANSI_QUOTES, NO_BACKSLASH_ESCAPES = 1 << 2, 1 << 20
_STRING_TOKEN = "''"
_OPEN_COMMENT = r"(?s)/\*.*(?<!\*/)"


def _compile_token_pattern(sql_mode: int) -> re.Pattern[str]:
    escape = "" if sql_mode & NO_BACKSLASH_ESCAPES else r"\\.|"
    double_quoted = (
        r'(?P<name>"(?:[^"]|"")*+")' if sql_mode & ANSI_QUOTES else rf'(?P<text>"(?:{escape}[^"])*+")'
    )
    return re.compile(
        rf"(?P<version>/\*!(?:[0-9]{{5,6}})?)|(?P<comment>{COMMENT})|(?P<string>'(?:{escape}[^'])*+')"
        rf"|{double_quoted}|{QUOTED_NAME}|{UNQUOTED_NAME}|\S",
        re.DOTALL,
    )


def split_tokens(statement: str, sql_mode: int = 0) -> list[str]:
    """Omit comments, empty each string, and give each quoted name backticks.

    The text of a versioned comment stays: the server logs one that it has skipped as an ordinary comment.
    """
    pattern, tokens = _compile_token_pattern(sql_mode), []
    offset, is_in_versioned_comment = 0, False
    while match := pattern.search(statement, offset):
        offset = match.end()
        if match.lastgroup == "version":
            is_in_versioned_comment = True
        elif is_in_versioned_comment and statement.startswith("*/", match.start()):
            offset, is_in_versioned_comment = offset + 1, False
        elif match.lastgroup == "name":
            tokens.append("`" + match[0][1:-1].replace('""', '"').replace("`", "``") + "`")
        elif match.lastgroup != "comment":
            tokens.append(_STRING_TOKEN if match.lastgroup else match[0])
    return tokens


def is_cut_off(statement: str, sql_mode: int = 0) -> bool:
    """Return whether `statement` ends within a comment, a string or a quoted name."""
    return any(
        match[0] in ("'", '"', "`")
        or (match.lastgroup == "comment" and re.fullmatch(_OPEN_COMMENT, match[0]))
        for match in _compile_token_pattern(sql_mode).finditer(statement)
    )


def unquote_name(token: str) -> str:
    return token[1:-1].replace("``", "`") if token.startswith("`") else token


def nest_tokens(tokens: Sequence[str]) -> list[Node]:
    """Replace each pair of parentheses with a list of its content."""
    groups: list[list[Node]] = [[]]
    for token in tokens:
        if token == "(":
            group: list[Node] = []
            groups[-1].append(group)
            groups.append(group)
        elif token != ")":
            groups[-1].append(token)
        elif len(groups) > 1:
            groups.pop()
    return groups[0]


def split_list(nodes: Sequence[Node], delimiters: Sequence[str] = (",",)) -> list[list[Node]]:
    return [list(item) for is_delimiter, item in groupby(nodes, delimiters.__contains__) if not is_delimiter]


def quote_name(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"
