"""Changes a row of a MySQL server without a transaction in its log, also on a read-only replica."""

import contextlib
from pathlib import Path

from ackctl.engines.mysql.connection.sessions import Session, connect_as_superuser
from ackctl.engines.mysql.server.read_only import open_local_writer

_COLUMNS_QUERY = """
    SELECT
        CONCAT('`', REPLACE(table_schema, '`', '``'), '`.`', REPLACE(table_name, '`', '``'), '`') AS source,
        CONCAT('`', REPLACE(column_name, '`', '``'), '`') AS name, data_type LIKE '%%int' AS is_integer
    FROM information_schema.columns JOIN information_schema.tables USING (table_schema, table_name)
    WHERE engine = 'InnoDB' AND table_schema NOT IN ('mysql', 'sys', 'ackctl') AND generation_expression = ''
        AND %s IN ('', CONCAT(table_schema, '.', table_name))
        AND data_type REGEXP '^(tiny|small|medium|big|long|var)?(int|char|binary|text|blob)$'
    ORDER BY column_key = 'PRI', table_schema, table_name, ordinal_position DESC
"""
"""A changed key could stop the applier, so it is the last choice."""


async def change_first_row(runtime_directory: Path, table: str) -> bool:
    """Return whether `table`, or any table if it is empty, has a row with an integer or a string."""
    with contextlib.closing(Session(await connect_as_superuser(runtime_directory))) as session:
        await session.execute("SET sql_log_bin = OFF")
        for column in await session.execute(_COLUMNS_QUERY, table):
            source, name = column["source"], column["name"]
            if await session.execute(f"SELECT 1 FROM {source} LIMIT 1"):
                new_value = (
                    f"IF({name} > 0, {name} - 1, IFNULL({name}, 0) + 1)"
                    if column["is_integer"]
                    else f"CONCAT(IF(LEFT({name}, 1) = 'x', 'y', 'x'), IFNULL(SUBSTRING({name}, 2), ''))"
                )
                async with open_local_writer(session) as writer:
                    await writer.execute(f"UPDATE {source} SET {name} = {new_value} LIMIT 1")
                return True
    return False
