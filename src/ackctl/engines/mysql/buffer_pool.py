"""Keeps the list of cached pages in the data directory, where a restart and a clone find it, and loads it."""

import time

from ackctl.engines.mysql.credentials import CLONE_USER
from ackctl.engines.mysql.sessions import SerialSession

MIN_DUMP_INTERVAL = 5.0
DUMPED_PAGES_PER_SECOND = 20_000
"""Limits the dumps to about 250 kB/s: a pool of 100 GB is listed every 5 minutes."""

_STATUS_QUERY = """
    SELECT LOWER(SUBSTRING(variable_name, 20)) AS name, variable_value AS value
    FROM performance_schema.global_status WHERE variable_name LIKE 'Innodb_buffer_pool_%'
"""
# A clone fails if the file shrinks while it is copied.
_MAY_DUMP_QUERY = f"""
    SELECT NOT @@global.offline_mode AND NOT EXISTS (
        SELECT 1 FROM performance_schema.threads WHERE processlist_user = '{CLONE_USER}')
"""


def _is_loading(status: dict[str, str]) -> bool:
    return status["load_status"].startswith(("Loading", "Loaded"))


class BufferPool:
    """Valid for one run of the server. The agent ends it with SIGKILL, so it writes no list at its exit."""

    def __init__(self, session: SerialSession) -> None:
        self._session = session
        self._dump_at = time.monotonic() + MIN_DUMP_INTERVAL
        self._dumped_position: tuple[str, str] | None = None
        self._is_load_requested = False

    async def dump_page_list(self) -> list[str]:
        """Only a server that has clients knows which pages they need. There are no warnings to return."""
        if time.monotonic() < self._dump_at:
            return []
        status = await self._read_status()
        interval = max(MIN_DUMP_INTERVAL, int(status["pages_data"]) / DUMPED_PAGES_PER_SECOND)
        self._dump_at, position = time.monotonic() + interval, (status["reads"], status["pages_data"])
        if position != self._dumped_position and not _is_loading(status):
            async with self._session.acquire() as session:
                if await session.read_value(_MAY_DUMP_QUERY):
                    await session.execute("SET GLOBAL innodb_buffer_pool_dump_now = ON")
                    self._dumped_position = position
        return []

    async def load_pages(self) -> str | None:
        """Load the list once more after the load at the start, whose pages the catch-up can have evicted."""
        status = await self._read_status()
        if _is_loading(status):
            return "the load of its buffer pool"
        if self._is_load_requested or "completed" not in status["load_status"]:
            return None
        async with self._session.acquire() as session:
            await session.execute("SET GLOBAL innodb_buffer_pool_load_now = ON")
        self._is_load_requested = True
        return "the load of its buffer pool"

    async def _read_status(self) -> dict[str, str]:
        async with self._session.acquire() as session:
            return {row["name"]: row["value"] for row in await session.execute(_STATUS_QUERY)}
