"""The allow list of tables on which a batch has the same effect as MySQL's applier.

A batch joins transactions, and has no GTID event with the source's version. That changes the result for a
full-text index, which InnoDB updates at commit, and for hidden columns, which MySQL maps by that version.
Add a shape here only together with a case in the differential test.
"""

import re

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.formats.binlog_events import UnbatchableError

_PATTERNS_BY_PROPERTY = {
    "table_schema": "(?!mysql$).*",
    "engine": "InnoDB",
    "row_format": "Dynamic|Compact|Compressed",
    "data_type": "(tiny|small|medium|big)?int|decimal|float|double|bit|date|time|datetime|timestamp|year"
    "|(var)?(char|binary)|(tiny|medium|long)?(blob|text)|enum|set|json|geometry",
    "extra": r"auto_increment|(DEFAULT_GENERATED)? ?(on update CURRENT_TIMESTAMP(\(\d\))?)? ?(INVISIBLE)?",
    "index_type": "BTREE",
    "is_functional_index": "0",
}
"""`extra` excludes generated columns, and a generated primary key, which has `auto_increment INVISIBLE`."""

_IS_TABLE = "table_schema = %s AND table_name = %s"
_SHAPE_QUERIES = f"""
    SET SESSION show_gipk_in_create_table_and_information_schema = ON, sql_select_limit = {2**64 - 1};
    SELECT table_schema AS table_schema, engine AS engine, row_format AS row_format
        FROM information_schema.tables WHERE {_IS_TABLE};
    SELECT CAST(data_type AS CHAR) AS data_type, extra AS extra
        FROM information_schema.columns WHERE {_IS_TABLE};
    SELECT index_type AS index_type, column_name IS NULL AS is_functional_index
        FROM information_schema.statistics WHERE {_IS_TABLE};
    SELECT constraint_schema AS table_schema, table_name AS table_name
        FROM information_schema.referential_constraints
        WHERE unique_constraint_schema = %s AND referenced_table_name = %s
"""


async def check_table_shape(session: Session, table_name: tuple[str, str]) -> None:
    """Raise `UnbatchableError` unless the list has the table, and each table that a cascade could reach."""
    pending_names, checked_names = {table_name}, set[tuple[str, str]]()
    while pending_names:
        checked_names.add(name := pending_names.pop())
        _, tables, columns, indexes, children = await session.execute_batch(_SHAPE_QUERIES, *4 * name)
        if not (tables and columns):
            raise UnbatchableError(f"the table {'.'.join(name)}, which the catalog lacks")
        for row in (*tables, *columns, *indexes):
            for property_name, value in row.items():
                if not re.fullmatch(_PATTERNS_BY_PROPERTY[property_name], str(value)):
                    raise UnbatchableError(f"the table {'.'.join(name)} with {property_name}={value}")
        pending_names |= {(row["table_schema"], row["table_name"]) for row in children} - checked_names
