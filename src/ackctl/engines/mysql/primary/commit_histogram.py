"""The latencies of statements that can commit, from the Performance Schema's default histograms.

The global histogram would mix in every read. In autocommit mode the write itself commits.
"""

import time
from collections import Counter

from ackctl.engines.mysql.connection.sessions import SerialSession, Session
from ackctl.protocol.commit_statistics import Histogram, create_histogram

MAX_TIME_SHARE = 0.005
"""Of each query. Their cost grows with the number of digests and of schemas."""
MAX_READ_INTERVAL = 5.0
MAX_DISCOVERY_INTERVAL = 60.0
MAX_DIGEST_COUNT = 64
PICOSECOND = 1e-12

_DIGESTS_QUERY = f"""
    SELECT schema_name AS schema_name, digest AS digest
    FROM performance_schema.events_statements_summary_by_digest
    WHERE digest_text LIKE 'COMMIT%' OR digest_text LIKE 'XA COMMIT%' OR sum_rows_affected > 0
    ORDER BY count_star DESC LIMIT {MAX_DIGEST_COUNT}
"""
_BUCKETS_QUERY = """
    SELECT bucket_timer_high AS bound, count_bucket AS count
    FROM performance_schema.events_statements_histogram_by_digest
    WHERE schema_name <=> %s AND digest = %s AND count_bucket > 0
"""


def _get_next_query_time(started_at: float, max_interval: float) -> float:
    now = time.monotonic()
    return now + min((now - started_at) / MAX_TIME_SHARE, max_interval)


class CommitHistogramReader:
    def __init__(self, session: SerialSession) -> None:
        self.histogram: Histogram = ()
        """The statements since each digest was first read."""
        self.is_primary = False
        self._session = session
        self._counts: Counter[float] = Counter()
        self._digests: list[tuple[str | None, str]] = []
        self._counts_by_digest: dict[tuple[str | None, str], Counter[float]] = {}
        self._read_at = self._discover_at = 0.0

    async def update_histogram(self) -> list[str]:
        if self.is_primary and time.monotonic() >= self._read_at:
            async with self._session.acquire() as session:
                if (started_at := time.monotonic()) >= self._discover_at:
                    rows = await session.execute(_DIGESTS_QUERY)
                    self._digests = [(row["schema_name"], row["digest"]) for row in rows]
                    self._discover_at = _get_next_query_time(started_at, MAX_DISCOVERY_INTERVAL)
                await self._read_buckets(session)
        return []

    async def _read_buckets(self, session: Session) -> None:
        started_at, counts_by_digest = time.monotonic(), {}
        for key in self._digests:
            rows = await session.execute(_BUCKETS_QUERY, *key)
            counts_by_digest[key] = Counter({row["bound"] * PICOSECOND: row["count"] for row in rows})
        for key, counts in counts_by_digest.items():
            self._counts += counts - self._counts_by_digest.get(key, counts)
        self._counts_by_digest = counts_by_digest
        self.histogram = create_histogram(self._counts.items())
        self._read_at = _get_next_query_time(started_at, MAX_READ_INTERVAL)
