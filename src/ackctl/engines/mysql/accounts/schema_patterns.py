"""Grants on patterns that match every schema except the system's, for servers without partial revokes.

A pattern cannot exclude a name, so each is a literal prefix that no system schema has, followed by %.
MySQL lets their holder grant only on narrower patterns, so no such grant matches a system schema either.
"""

import json
import re
import string
from collections.abc import Collection, Iterator

from ackctl.engines.mysql.accounts.privileges import SCHEMA_WRITE_PRIVILEGES, AccountName
from ackctl.engines.mysql.connection.sessions import Session

_CHARACTERS = string.ascii_letters + string.digits + "_-$"
"""A new schema can have any name whose first difference from each system schema is one of these."""
_COLUMNS = [f"{name.lower()}_priv" for name in sorted(SCHEMA_WRITE_PRIVILEGES)]
_QUERIES = f"""
    SELECT @@global.lower_case_table_names AS folds_case, JSON_ARRAYAGG(schema_name) AS names
        FROM information_schema.schemata;
    SELECT JSON_ARRAYAGG(db) AS patterns FROM mysql.db
        WHERE user = %s AND host = %s AND 'N' NOT IN ({", ".join(_COLUMNS)})
"""
_GRANT_STATEMENT = f"""
    INSERT INTO mysql.db (user, host, db, {", ".join(_COLUMNS)})
    SELECT %s, %s, pattern, {", ".join(["'Y'"] * len(_COLUMNS))}
        FROM JSON_TABLE(%s, '$[*]' COLUMNS (pattern VARCHAR(64) CHARACTER SET utf8mb3 PATH '$')) AS patterns
    ON DUPLICATE KEY UPDATE {", ".join(f"{column} = 'Y'" for column in _COLUMNS)}
"""


def _escape_name(name: str) -> str:
    return re.sub(r"[_%\\]", r"\\\g<0>", name)


def list_patterns(
    system_schemas: Collection[str], schemas: Collection[str], *, folds_case: bool
) -> frozenset[str]:
    """Also cover each name in `schemas`, whatever its characters."""
    prefixes = {name[:length] for name in system_schemas for length in range(len(name) + 1)}
    # With `folds_case`, the server would read M% as m%.
    characters = _CHARACTERS.lower() if folds_case else _CHARACTERS
    stems = {prefix + character for prefix in prefixes for character in characters}
    # The server leaves some other letters as they are, which str.lower would change.
    for name in (name.encode().lower().decode() for name in schemas) if folds_case else schemas:
        stems.update(name[: len(prefix) + 1] for prefix in prefixes if name.startswith(prefix))
    return frozenset(
        {f"{_escape_name(stem)}%" for stem in stems - prefixes}
        | {_escape_name(name) for name in prefixes - {"", *system_schemas}}
    )


async def list_missing_patterns(
    session: Session, account: AccountName, system_schemas: Collection[str]
) -> frozenset[str]:
    (server,), (grants,) = await session.execute_batch(_QUERIES, *account)
    patterns = list_patterns(
        system_schemas, json.loads(server["names"]), folds_case=bool(server["folds_case"])
    )
    return patterns.difference(json.loads(grants["patterns"] or "[]"))


def plan_grants(account: AccountName, patterns: Collection[str]) -> Iterator[tuple[str, *tuple[object, ...]]]:
    """A GRANT takes one pattern and one commit, and there are about 2,000."""
    if patterns:
        yield _GRANT_STATEMENT, *account, json.dumps(sorted(patterns))
        yield ("FLUSH PRIVILEGES",)
