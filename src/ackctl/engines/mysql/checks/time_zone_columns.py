"""Finds tables with a stored generated value or a CHECK constraint that depends on the session's time zone.

MySQL's applier evaluates both again, and the log has the time zone only of some transactions.
"""

import re
from collections import defaultdict
from operator import itemgetter

from ackctl.engines.mysql.connection.sessions import Row, SerialSession, Session

MAX_NAMED_TABLE_COUNT = 20

_NAME = "CONCAT(table_schema, '.', table_name) AS name"
_COLUMNS_QUERY = f"""
    SELECT {_NAME}, column_name AS column_name, data_type = 'timestamp' AS is_timestamp,
        generation_expression AS expression, INSTR(extra, 'STORED') AS is_stored
    FROM information_schema.columns WHERE data_type = 'timestamp' OR generation_expression != ''
    ORDER BY ordinal_position
"""
_KEYS_QUERY = f"""
    SELECT {_NAME}, IFNULL(expression, CONCAT('`', REPLACE(column_name, '`', '``'), '`')) AS expression
    FROM information_schema.statistics WHERE column_name IS NULL OR column_name IN %s
"""
_PARTITIONS_QUERY = f"""
    SELECT DISTINCT {_NAME}, CONCAT_WS(',', partition_expression, subpartition_expression) AS expression
    FROM information_schema.partitions WHERE partition_name IS NOT NULL
"""
_CHECKS_QUERY = """
    SELECT constraint_schema AS schema_name, constraint_name AS constraint_name, check_clause AS expression
    FROM information_schema.check_constraints
"""
_ENFORCED_CHECKS_QUERY = f"""
    SELECT {_NAME}, constraint_schema AS schema_name, constraint_name AS constraint_name
    FROM information_schema.table_constraints WHERE constraint_type = 'CHECK' AND enforced = 'YES'
"""
_COMPARISON_PATTERN = re.compile(r"\(`([^`]+)` [<=>]+ `([^`]+)`\)")
_TOKEN_PATTERN = re.compile(
    r"(unix_timestamp\()?`((?:[^`]|``)*+)`( is (?:not )?null| at time zone)?|(from_unixtime)\("
)
"""With the prefix, which only partitioning permits, or with a suffix, a TIMESTAMP needs no time zone."""


def _normalize_name(name: str) -> str:
    """The dictionary encodes the non-ASCII characters of an expression twice."""
    return re.sub(r"[^\0-\x7f]+", "?", name).lower()


def _uses_time_zone(expression: str, timestamp_names: set[str], dependent_names: set[str]) -> bool:
    """`expression` is in the dictionary's form, which has lowercase functions and quoted columns."""
    expression = _COMPARISON_PATTERN.sub(
        lambda match: "" if timestamp_names.issuperset(map(_normalize_name, match.groups())) else match[0],
        expression,
    )
    for prefix, quoted_name, suffix, function in _TOKEN_PATTERN.findall(expression):
        name = _normalize_name(quoted_name.replace("``", "`"))
        if function or name in dependent_names or (name in timestamp_names and not (prefix or suffix)):
            return True
    return False


def _stores_dependent_value(columns: list[Row], key_expressions: list[str]) -> bool:
    timestamp_names = {_normalize_name(column["column_name"]) for column in columns if column["is_timestamp"]}
    dependent_names: set[str] = set()
    for column in columns:
        if column["expression"] and (
            column["is_timestamp"] or _uses_time_zone(column["expression"], timestamp_names, dependent_names)
        ):
            if column["is_stored"]:
                return True
            dependent_names.add(_normalize_name(column["column_name"]))
    return any(_uses_time_zone(text, timestamp_names, dependent_names) for text in key_expressions)


async def _list_enforced_checks(session: Session) -> list[Row]:
    """The server needs quadratic time to join these views."""
    get_key = itemgetter("schema_name", "constraint_name")
    if not (checks := {get_key(row): row for row in await session.execute(_CHECKS_QUERY)}):
        return []
    enforced_rows = await session.execute(_ENFORCED_CHECKS_QUERY)
    return [row | checks[get_key(row)] for row in enforced_rows if get_key(row) in checks]


async def list_time_zone_warnings(serial_session: SerialSession) -> list[str]:
    columns, key_expressions = defaultdict(list), defaultdict(list)
    async with serial_session.acquire() as session:
        if await session.read_value("SELECT @@global.read_only"):
            return []
        column_rows = await session.execute(_COLUMNS_QUERY)
        virtual_names = {
            row["column_name"] for row in column_rows if row["expression"] and not row["is_stored"]
        }
        key_rows = await session.execute(_KEYS_QUERY, ("", *virtual_names))
        key_rows += await session.execute(_PARTITIONS_QUERY) if virtual_names else []
        key_rows += await _list_enforced_checks(session)
    for row in column_rows:
        columns[row["name"]].append(row)
    for row in key_rows:
        key_expressions[row["name"]].append(row["expression"])
    names = [
        name
        for name in sorted({*columns, *key_expressions})
        if _stores_dependent_value(columns[name], key_expressions[name])
    ]
    if not names:
        return []
    tables = ", ".join(names[:MAX_NAMED_TABLE_COUNT])
    if len(names) > MAX_NAMED_TABLE_COUNT:
        tables += f" and {len(names) - MAX_NAMED_TABLE_COUNT} more tables"
    return [
        f"generated values or CHECK constraints in {tables} depend on the time zone, so copies can differ or "
        "stop applying if a session sets time_zone; use ordinary columns, and drop those constraints"
    ]
