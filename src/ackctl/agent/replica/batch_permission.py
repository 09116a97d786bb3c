"""Decides whether a catch-up may use batches, which can crash an engine and leave a gap in its log."""

import contextlib
import math

from ackctl.agent.instance.instance import Instance
from ackctl.agent.replica.received_log import fetch_observation
from ackctl.protocol.configuration import Peer
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.files import write_private_file

FILE_NAME = "batched-incarnations"
"""The runs of the process that have used batches since the replica last served."""
MAX_EXIT_COUNT = 2
"""One exit can have any cause, and without batches a catch-up under the peak load never ends."""
SOURCE_REQUEST_INTERVAL = 1.0
SOURCE_TIMEOUT = 3.0
LAG_WINDOW = 60.0
"""Seconds in which the engine's applier must reduce the lag, if the cluster needs the replica's acks."""


def fills_log_gap(status: EngineStatus, source_purged_set: GtidSet) -> bool:
    """Return whether this log has transactions that are missing in the middle of the source's log."""
    gap_set = GtidSet.from_intervals(
        (origin, first, last) for origin, first, last in source_purged_set.iterate_intervals() if first > 1
    )
    return bool(gap_set & (status.applied_set - status.purged_set))


class BatchPermission:
    """Valid for one incarnation."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._path = instance.engine.context.runtime_directory / FILE_NAME
        self._may_have_file = True
        self._source_purged_set: GtidSet | None = None
        self._requested_at = -math.inf
        self._window_start: tuple[float, float] | None = None
        """The time and the lag."""
        self._is_wait_reported = False

    def end_catch_up(self) -> None:
        if self._may_have_file:
            self._path.unlink(missing_ok=True)
        self._may_have_file, self._source_purged_set, self._window_start = False, None, None

    async def try_acquire(self, source: Peer | None, status: EngineStatus, lag: float, now: float) -> bool:
        incarnations = set(self._path.read_text().split()) if self._path.exists() else set()
        if status.incarnation in incarnations:
            return True
        if len(incarnations) >= MAX_EXIT_COUNT:
            return False
        if source and await self._should_keep_log(source, status, lag, now):
            return False
        self._may_have_file = True
        with contextlib.suppress(OSError):
            write_private_file(self._path, " ".join(incarnations | {status.incarnation}))
            return True
        return False

    async def _are_acks_needed(self, source: Peer) -> bool:
        summary = self._instance.state_file.current.record_summary
        observation = await fetch_observation(self._instance, source)
        return bool(summary and observation and observation.connected_acker_count < summary.spec.ack_count)

    async def _should_keep_log(self, source: Peer, status: EngineStatus, lag: float, now: float) -> bool:
        """A rolling restart would otherwise leave no member from which a log reader can resume."""
        started_at, start_lag = self._window_start = self._window_start or (now, lag)
        if now - started_at >= LAG_WINDOW:
            if lag >= start_lag and await self._are_acks_needed(source):
                return False
            if lag >= start_lag and not self._is_wait_reported:
                self._is_wait_reported = True
                self._instance.add_notice(
                    "batches_withheld",
                    "its lag does not fall, but batches would leave a gap in a log that readers need; "
                    "the catch-up waits for a lower write rate",
                )
            self._window_start = (now, lag)
        if self._source_purged_set is None and now - self._requested_at >= SOURCE_REQUEST_INTERVAL:
            self._requested_at = now
            if observation := await fetch_observation(self._instance, source):
                self._source_purged_set = observation.purged_set
        if self._source_purged_set is None:
            return now - started_at < SOURCE_TIMEOUT
        return fills_log_gap(status, self._source_purged_set)
