"""The tables that a clone copies without their rows, but with the GTIDs that wrote them."""

from ackctl.engines.mysql.connection.sessions import SerialSession

_QUERY = """
    SELECT table_schema AS schema_name, table_name AS name, engine AS engine FROM information_schema.tables
    WHERE engine NOT IN ('InnoDB', 'PERFORMANCE_SCHEMA', 'BLACKHOLE', 'FEDERATED', 'MRG_MYISAM')
        AND NOT (table_schema = 'mysql' AND table_name IN ('general_log', 'slow_log'))
    ORDER BY 1, 2 LIMIT 1
"""
"""The other engines in this list store no rows."""


class OmittedTableScan:
    def __init__(self, session: SerialSession) -> None:
        self.error: str | None = None
        self._session = session

    async def find_error(self) -> str | None:
        async with self._session.acquire() as session:
            rows = await session.execute(_QUERY)
        template = "a clone omits the rows of the {engine} table {schema_name}.{name}; convert it to InnoDB"
        self.error = template.format(**rows[0]) if rows else None
        return self.error

    async def list_warnings(self) -> list[str]:
        return [error] if (error := await self.find_error()) else []
