"""Finds a tablespace whose file or master key is missing. The server starts, and serves its other tables."""

import asyncio
import contextlib

import msgspec

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import Connector, Session
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.transport.files import write_private_file

_RESULT_FILE_NAME = "tablespace-check.json"
_TABLESPACE_MISSING_ERROR = 1812
_UNLOADED_QUERY = """
    SELECT tablespace_name AS name, file_name AS path FROM information_schema.files
    WHERE engine = 'InnoDB' AND file_name LIKE '%%.ibd' AND file_id IS NULL
"""
"""It reads each ID from InnoDB under the tablespace's metadata lock, so it sees no DDL in progress."""
_ID_QUERY = "SELECT space FROM information_schema.innodb_tablespaces WHERE name = %s AND state != 'discarded'"


class _Result(msgspec.Struct, frozen=True):
    server_uuid: str
    error: str | None


class TablespaceCheck:
    """Asks the server once in each run, after each suspicious line in its log, and while there is a defect.

    The log alone proves nothing: it can be rotated, and a failed statement can cause such a line.
    """

    def __init__(self, context: InstanceContext, connector: Connector, process: ServerProcess) -> None:
        self._context = context
        self._connector = connector
        self._process = process
        self._path = context.runtime_directory / _RESULT_FILE_NAME
        self._checked_error_count: int | None = None
        self.error = process.read_data_error()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            result = msgspec.json.decode(self._path.read_bytes(), type=_Result)
            if result.server_uuid == connector.server_uuid:
                self.error, self._checked_error_count = result.error, 0

    async def update_error(self) -> list[str]:
        error_count = self._process.count_data_errors()
        if self.error or error_count != self._checked_error_count:
            # The query can wait for DDL, so it shares no session.
            with contextlib.closing(await self._connector.open_session(ADMIN_USER)) as session:
                self.error = await self._find_error(session)
            result = _Result(self._connector.server_uuid, self.error)
            await asyncio.to_thread(write_private_file, self._path, msgspec.json.encode(result))
            self._checked_error_count = error_count
        return []

    async def _find_error(self, session: Session) -> str | None:
        are_all_loaded = await session.read_value("SELECT @@global.innodb_validate_tablespace_paths")
        for row in await session.execute(f"SET SESSION max_error_count = 64; {_UNLOADED_QUERY}"):
            is_suspect = are_all_loaded or not (self._context.data_directory / row["path"]).exists()
            if is_suspect and await _is_missing(session, row["name"]):
                return f"the tablespace {row['name']!r} is unreadable: its file or master key is missing"
        return None


async def _is_missing(session: Session, name: str) -> bool:
    """A tablespace that is dropped, rebuilt or discarded during the query is not loaded either."""
    earlier_ids, _, warnings, ids = await session.execute_batch(
        f"{_ID_QUERY}; {_UNLOADED_QUERY} AND tablespace_name = %s; SHOW WARNINGS; {_ID_QUERY}", *[name] * 3
    )
    return (
        bool(ids) and ids == earlier_ids and any(row["Code"] == _TABLESPACE_MISSING_ERROR for row in warnings)
    )
