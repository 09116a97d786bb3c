"""Detects a hung data volume. While the logs have their own, markers commit and clients' writes do not."""

from collections.abc import Mapping

PENDING_COUNTERS = ("Innodb_data_pending_fsyncs", "Innodb_data_pending_writes")
PROGRESS_COUNTER = "Innodb_data_written"
MIN_PROGRESS_SIZE = 16 * 1024**2
"""Bytes within `STALL_TIMEOUT`. The redo log and the page cache still accept the writes of markers."""
STALL_TIMEOUT = 20.0
MAX_MARKER_COUNT = 40
"""More commits within `STALL_TIMEOUT` show that clients still write, so one long fsync fails no primary."""


class DataFileMonitor:
    def __init__(self) -> None:
        self._written_size = self._commit_count = 0
        self._progressed_at: float | None = None
        self._is_stalled = False

    def detect_stall(self, counters: Mapping[str, str], commit_count: int, now: float) -> bool:
        """Call with each status. A stall lasts until data is written or no operation is pending."""
        written_size = int(counters[PROGRESS_COUNTER])
        is_pending = any(int(counters[name]) for name in PENDING_COUNTERS)
        has_client_commits = commit_count - self._commit_count > MAX_MARKER_COUNT and not self._is_stalled
        has_written = written_size - self._written_size >= MIN_PROGRESS_SIZE
        if self._progressed_at is None or not is_pending or has_written or has_client_commits:
            self._written_size, self._commit_count, self._progressed_at = written_size, commit_count, now
        self._is_stalled = now - self._progressed_at >= STALL_TIMEOUT
        return self._is_stalled
