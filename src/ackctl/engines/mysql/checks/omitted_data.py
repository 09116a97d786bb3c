"""The data that a clone leaves out, although it copies the GTIDs that wrote it."""

from ackctl.engines.mysql.connection.sessions import SerialSession

_TABLE_QUERY = """
    SELECT CONCAT('a clone omits the rows of the ', engine, ' table ', table_schema, '.', table_name,
        '; convert it to InnoDB') FROM information_schema.tables
    WHERE engine NOT IN ('InnoDB', 'PERFORMANCE_SCHEMA', 'BLACKHOLE', 'FEDERATED', 'MRG_MYISAM')
        AND NOT (table_schema = 'mysql' AND table_name IN ('general_log', 'slow_log'))
    ORDER BY table_schema, table_name LIMIT 1
"""
"""The other engines in this list store no rows."""
_TABLESPACE_QUERY = """
    SELECT CONCAT('a clone omits the tablespace ', name, ', which has the absolute path ', path,
        '; move its tables and drop it') FROM information_schema.innodb_tablespaces_brief
    WHERE path LIKE '/%%.ibd' AND space_type = 'General'
        AND (LEFT(path, CHAR_LENGTH(@@datadir)) = @@datadir) = %s LIMIT 1
"""
"""A recipient writes such a file to the donor's path. On a shared file system it replaces the donor's."""


class OmittedDataScan:
    def __init__(self, session: SerialSession) -> None:
        self.error: str | None = None
        self._session = session

    async def list_warnings(self) -> list[str]:
        """Update `error` with what a clone of this server would omit."""
        self.error = await self._find_error(is_donor=True)
        return [self.error] if self.error else []

    async def find_clone_defect(self) -> str | None:
        """Return what the clone that this server has received lacks."""
        return await self._find_error(is_donor=False)

    async def _find_error(self, *, is_donor: bool) -> str | None:
        async with self._session.acquire() as session:
            error: str | None = await session.read_value(_TABLE_QUERY)
            return error or await session.read_value(_TABLESPACE_QUERY, is_donor)
