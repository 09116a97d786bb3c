"""Keeps the list of cached pages in the data directory, where a restart and a clone find it, and loads it."""

import time

from ackctl.engines.mysql.connection.credentials import CLONE_USER
from ackctl.engines.mysql.connection.sessions import SerialSession, Session

MIN_DUMP_INTERVAL = 5.0
DUMPED_PAGES_PER_SECOND = 20_000
"""Limits the dumps to about 250 kB/s: a pool of 100 GB is listed every 5 minutes."""
IO_CAPACITY_OFFSET = 1_100_000_000
"""Added to the I/O capacities during a load, so that any later agent can compute the user's values."""
MAX_THROTTLING_CAPACITY = 10_000_000

_IO_CAPACITY_NAMES = ("innodb_io_capacity", "innodb_io_capacity_max")
_STATUS_QUERY = """
    SELECT LOWER(SUBSTRING(variable_name, 20)) AS name, variable_value AS value
    FROM performance_schema.global_status WHERE variable_name LIKE 'Innodb_buffer_pool_%'
"""
# A clone fails if the file shrinks while it is copied.
_MAY_DUMP_QUERY = f"""
    SELECT NOT @@global.offline_mode AND NOT EXISTS (
        SELECT 1 FROM performance_schema.threads WHERE processlist_user = '{CLONE_USER}')
"""


async def _read_status(session: Session) -> dict[str, str]:
    return {row["name"]: row["value"] for row in await session.execute(_STATUS_QUERY)}


def _is_loading(status: dict[str, str]) -> bool:
    return status["load_status"].startswith(("Loading", "Loaded"))


async def set_load_throttle(session: Session, *, is_enabled: bool) -> None:
    """While a server commits, InnoDB loads innodb_io_capacity pages per second, and counts cached ones too.

    Without that limit it still reads one page at a time. A server with clients always keeps the limit.
    """
    columns = ", ".join(f"@@global.{name} AS {name}" for name in _IO_CAPACITY_NAMES)
    (row,) = await session.execute(f"SELECT {columns}, @@global.offline_mode AS is_offline")
    offset = IO_CAPACITY_OFFSET if row["is_offline"] and not is_enabled else 0
    # The server rejects a capacity above the maximum.
    for name in reversed(_IO_CAPACITY_NAMES) if offset else _IO_CAPACITY_NAMES:
        user_value = row[name] - IO_CAPACITY_OFFSET * (row[name] >= IO_CAPACITY_OFFSET)
        if user_value <= MAX_THROTTLING_CAPACITY and row[name] != user_value + offset:
            await session.execute(f"SET GLOBAL {name} = %s", user_value + offset)


class BufferPool:
    """Valid for one run of the server. The agent ends it with SIGKILL, so it writes no list at its exit."""

    def __init__(self, session: SerialSession) -> None:
        self._session = session
        self._dump_at = time.monotonic() + MIN_DUMP_INTERVAL
        self._dumped_position: tuple[str, str] | None = None
        self._has_final_load = False
        self._may_be_unthrottled = True
        """True at first: the server begins a load at its start, and can have an earlier agent's settings."""

    async def reconcile_throttle(self) -> list[str]:
        """There are no warnings to return."""
        if self._may_be_unthrottled:
            async with self._session.acquire() as session:
                await self._update_throttle(session)
        return []

    async def dump_page_list(self) -> list[str]:
        """Only a server that has clients knows which pages they need. There are no warnings to return."""
        if time.monotonic() < self._dump_at:
            return []
        async with self._session.acquire() as session:
            status = await _read_status(session)
        interval = max(MIN_DUMP_INTERVAL, int(status["pages_data"]) / DUMPED_PAGES_PER_SECOND)
        self._dump_at, position = time.monotonic() + interval, (status["reads"], status["pages_data"])
        if position != self._dumped_position and not _is_loading(status):
            async with self._session.acquire() as session:
                if await session.read_value(_MAY_DUMP_QUERY):
                    await session.execute("SET GLOBAL innodb_buffer_pool_dump_now = ON")
                    self._dumped_position = position
        return []

    async def load_pages(self) -> str | None:
        """Load the list once more if the catch-up outlasted the first load, and may have evicted it."""
        async with self._session.acquire() as session:
            status = await self._update_throttle(session)
            if _is_loading(status):
                self._has_final_load = True
                return "the load of its buffer pool"
            if self._has_final_load or "completed" not in status["load_status"]:
                return None
            self._may_be_unthrottled = True
            await set_load_throttle(session, is_enabled=False)
            await session.execute("SET GLOBAL innodb_buffer_pool_load_now = ON")
        self._has_final_load = True
        return "the load of its buffer pool"

    async def _update_throttle(self, session: Session) -> dict[str, str]:
        """Return the status."""
        status = await _read_status(session)
        self._may_be_unthrottled = True
        await set_load_throttle(session, is_enabled=not _is_loading(status))
        self._may_be_unthrottled = _is_loading(status)
        return status
