"""Removes the values of rows from the server's texts, which reach statuses, events and the daemons' logs."""

import re

from ackctl.engines.mysql.connection.sessions import Row
from ackctl.engines.mysql.formats.sql_tokens import COMMENT

MAX_STATEMENT_LENGTH = 160
HELD_APPLIER_VARIABLE = "ackctl_applier_is_held"
"""The driver stops a held applier with an assignment to this unknown variable, which is no failure."""

_TOKEN_PATTERN = re.compile(
    rf"""
    (?P<identifier>`[^`]*+`)
    | (?P<comment>/\*!(?:(?!\*/)[^'"])*+['"].* | {COMMENT})
    | (?P<quote>['"])(?:\\(?P=quote).*|\\.|(?!(?P=quote)).)*+(?P=quote)?
    | (?<![\w$])\d[\w$]*+(?:\.\d\w*+)?
    """,
    re.DOTALL | re.VERBOSE,
)
"""Identifiers and comments are tokens, because a quote in them begins no string.

Whether a quote after a backslash ends its string depends on `sql_mode`, so that string takes the rest.
So does a versioned comment with a string, which can contain the comment's delimiter."""

_APPLIER_ERROR_PATTERN = re.compile(
    r"(Could not execute \w+ event on table [^;]*+; ?|row application failed\. "
    r"|(?:\bError | near |Query caused different errors[^']*+)(?=')).*",
    re.DOTALL,
)
"""These embed any other error. The server neither escapes its values nor quotes all of them."""
_ERROR_CODE_PATTERN = re.compile(r"Error_code: (?:MY-)?\d{4,6}\b")


def format_statement(statement: str) -> str:
    """Omit comments, and replace each string and number with `?`."""
    text = _TOKEN_PATTERN.sub(
        lambda match: match["identifier"] or (" " if match["comment"] else "?"), statement
    )
    return " ".join(text.split())[:MAX_STATEMENT_LENGTH]


def redact_applier_error(message: str) -> str:
    """Omit the part of `message` that can quote a row or a statement. Other errors are unchanged."""
    if (match := _APPLIER_ERROR_PATTERN.search(message)) is None:
        return message
    return ", ".join([f"{message[: match.end(1)]}?", *_ERROR_CODE_PATTERN.findall(match[0])[-1:]])


def redact_channel(channel: Row) -> Row:
    """`channel` is a row of SHOW REPLICA STATUS, which quotes rows if the applier has no workers."""
    if channel["Last_SQL_Error"].endswith(f"'Unknown system variable '{HELD_APPLIER_VARIABLE}''"):
        return channel | {"Last_SQL_Errno": 0, "Last_SQL_Error": ""}
    return channel | {"Last_SQL_Error": redact_applier_error(channel["Last_SQL_Error"])}
