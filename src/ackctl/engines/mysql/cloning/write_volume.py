"""How much InnoDB writes and caches, which determines a clone's page copy, recovery and warm-up."""

import time
from collections import deque

from ackctl.engines.mysql.connection.sessions import Session

WINDOW_SAMPLE_COUNT = 7


class WriteVolume:
    """Sizes are bytes, and rates are bytes per second over the last `WINDOW_SAMPLE_COUNT` readings."""

    def __init__(self) -> None:
        self.recovery_size = self.redo_rate = self.page_write_rate = self.cached_size = self.dirty_size = 0
        self._samples: deque[tuple[float, int, int]] = deque(maxlen=WINDOW_SAMPLE_COUNT)

    async def read_counters(self, session: Session) -> None:
        names = (
            "Innodb_redo_log_logical_size",
            "Innodb_buffer_pool_bytes_data",
            "Innodb_buffer_pool_bytes_dirty",
            "Innodb_redo_log_current_lsn",
            "Innodb_pages_written",
            "Innodb_page_size",
        )
        rows = await session.execute("SHOW GLOBAL STATUS WHERE variable_name IN %s", names)
        values = {row["Variable_name"]: int(row["Value"]) for row in rows}
        self.recovery_size, self.cached_size, self.dirty_size, redo_bytes, page_count, page_size = (
            values[name] for name in names
        )
        now, page_bytes = time.monotonic(), page_count * page_size
        self._samples.append((now, redo_bytes, page_bytes))
        started_at, start_redo_bytes, start_page_bytes = self._samples[0]
        if duration := now - started_at:
            self.redo_rate = int((redo_bytes - start_redo_bytes) / duration)
            self.page_write_rate = int((page_bytes - start_page_bytes) / duration)
