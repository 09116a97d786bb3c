"""Splits a statement of the binary log into tokens by the rules of MySQL's lexer."""

import re
from collections.abc import Sequence

COMMENT = r"/\*.*?(?:\*/|\Z)|(?:\#|--(?![^\x00-\x20\x7f]))[^\n]*+"
"""Needs re.DOTALL. `--` begins a comment before a space or a control character, which can be its newline."""
UNQUOTED_NAME = r"(?:[\w$]|[^\x00-\x7f])++"
QUOTED_NAME = r"`(?:[^`]|``)*+`"

_ANSI_QUOTES, _NO_BACKSLASH_ESCAPES = 1 << 2, 1 << 20
_STRING_TOKEN = "''"


def _compile_token_pattern(sql_mode: int) -> re.Pattern[str]:
    escape = "" if sql_mode & _NO_BACKSLASH_ESCAPES else r"\\.|"
    double_quoted = (
        r'(?P<name>"(?:[^"]|"")*+")' if sql_mode & _ANSI_QUOTES else rf'(?P<text>"(?:{escape}[^"])*+")'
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


def unquote_name(token: str) -> str:
    return token[1:-1].replace("``", "`") if token.startswith("`") else token


def split_list(tokens: Sequence[str]) -> list[list[str]]:
    """Split at each comma outside parentheses. An unmatched closing parenthesis ends the list."""
    items: list[list[str]] = [[]]
    depth = 0
    for token in tokens:
        if (depth := depth + (token == "(") - (token == ")")) < 0:
            break
        if token == "," and depth == 0:
            items.append([])
        else:
            items[-1].append(token)
    return items


def omit_parentheses(tokens: Sequence[str]) -> list[str]:
    """Omit their content too."""
    depth, outer_tokens = 0, []
    for token in tokens:
        depth += token == "("
        outer_tokens += [] if depth else [token]
        depth -= token == ")"
    return outer_tokens


def quote_name(name: str) -> str:
    return "`" + name.replace("`", "``") + "`"
