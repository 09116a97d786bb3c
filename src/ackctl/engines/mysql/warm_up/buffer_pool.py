"""Keeps the list of cached pages in the data directory, where a restart and a clone find it, and loads it."""

import re
import time

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.credentials import CLONE_USER
from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.engines.mysql.warm_up.load_throttle import set_load_throttle
from ackctl.engines.mysql.warm_up.prefetch import PrefetchProcess

MIN_DUMP_INTERVAL = 5.0
DUMPED_PAGES_PER_SECOND = 20_000
"""Limits the dumps to about 250 kB/s: a pool of 100 GB is listed every 5 minutes."""
MIN_PREFETCHED_PAGE_COUNT = 8192
"""InnoDB loads fewer pages in about the time that the prefetch needs to start."""
MAX_EVICTED_SHARE = 1 / 20
"""Of the cached pages. If the list fills the pool, a further load itself evicts about as many."""

_STATUS_QUERY = """
    SELECT LOWER(REGEXP_REPLACE(variable_name, '^Innodb_(buffer_pool_)?', '')) AS name,
        variable_value AS value FROM performance_schema.global_status
    WHERE variable_name LIKE 'Innodb_buffer_pool_%' OR variable_name LIKE 'Innodb_pages_%'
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


def _get_listed_count(status: dict[str, str]) -> int:
    """Return 0 until the load has read its list."""
    match = re.match(r"Loaded \d+/(\d+) pages", status["load_status"])
    return int(match[1]) if match else 0


def _count_added_pages(status: dict[str, str]) -> int:
    return int(status["pages_read"]) + int(status["pages_created"])


class BufferPool:
    """Valid for one run of the server. The agent ends it with SIGKILL, so it writes no list at its exit."""

    def __init__(self, context: InstanceContext, session: SerialSession) -> None:
        self._context = context
        self._session = session
        self.prefetch = PrefetchProcess(context)
        self._added_count_at_load = 0
        """The pages that had been read or created when a load was last seen to run."""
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
        """Load the list once more if the catch-up may have evicted much of it since the first load."""
        async with self._session.acquire() as session:
            status = await self._update_throttle(session)
            if _is_loading(status):
                self._has_final_load = True
                return "the load of its buffer pool"
            if self._has_final_load or "completed" not in status["load_status"]:
                return None
            added_count = _count_added_pages(status) - self._added_count_at_load
            if added_count <= MAX_EVICTED_SHARE * int(status["pages_data"]):
                return None
            self._may_be_unthrottled = True
            await set_load_throttle(session, self._context, is_enabled=False)
            await session.execute("SET GLOBAL innodb_buffer_pool_load_now = ON")
        self._has_final_load = True
        return "the load of its buffer pool"

    async def _update_throttle(self, session: Session) -> dict[str, str]:
        """Return the status."""
        status = await _read_status(session)
        self._may_be_unthrottled = True
        if is_loading := _is_loading(status):
            self._added_count_at_load = _count_added_pages(status)
        if not await set_load_throttle(session, self._context, is_enabled=not is_loading):
            self.prefetch.stop()
        elif _get_listed_count(status) >= MIN_PREFETCHED_PAGE_COUNT:
            self.prefetch.start()
        self._may_be_unthrottled = is_loading
        return status
