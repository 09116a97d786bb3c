"""Finds a receiver that keeps reconnecting and gets no further, as on a link that drops large packets."""

import math

from msgspec.structs import replace

from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.instance.activity import Activity, ActivityState
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.timeouts import TIMEOUTS

MAX_INTERRUPTION_COUNT = 2
"""One large event also stalls a receiver, but only once at each position."""
RECOVERY_DURATION = TIMEOUTS.replication
"""A connection that delivers heartbeats for this long has nothing else pending."""
_RECONNECTION_ERROR = "the receiver keeps reconnecting without receiving a transaction"


class _ReceiverFailures:
    """Counts the errors that have stopped the receiver since it last received a transaction.

    Each retry connects until its error arrives, which would restart the timeout for a failover.
    """

    def __init__(self) -> None:
        self._source_address: str | None = None
        self._held_set = EMPTY_GTID_SET
        self._was_running = False
        self._failure_count = 0
        self._error: str | None = None

    def find_repeated_error(self, status: EngineStatus, *, has_recovered: bool) -> str | None:
        is_running = status.source_address is not None
        has_new_source = is_running and status.source_address != self._source_address
        if has_recovered or has_new_source or status.held_set != self._held_set:
            self._failure_count = 0
        # The error of a stopped applier hides that of the receiver.
        if self._was_running and not is_running and status.is_applier_running and status.replication_error:
            self._failure_count += 1
            self._error = status.replication_error
        self._source_address = status.source_address or self._source_address
        self._held_set, self._was_running = status.held_set, is_running
        return self._error if is_running and self._failure_count >= MAX_INTERRUPTION_COUNT else None


class ReceiverProgress:
    """Valid for one incarnation."""

    def __init__(self) -> None:
        self._channel_state: object = None
        self._received_state: object = None
        self._max_position = 0
        self._interruption_count = 0
        self._interrupted_at = -math.inf
        self._was_receiving = False
        self._failures = _ReceiverFailures()

    def amend_status(self, status: EngineStatus, activity: Activity | None, now: float) -> EngineStatus:
        """Return `status`, in which such a receiver is disconnected. `activity` is that of the receiver."""
        is_stalled = activity is not None and activity.state is ActivityState.STALLED
        is_receiving = status.is_source_connected and not is_stalled
        if not is_receiving:
            self._interrupted_at = now
        if (channel_state := (status.source_address, status.is_acking)) != self._channel_state:
            # The agent has restarted the receiver, and one login on a slow link can count as a stall.
            self._channel_state, self._was_receiving = channel_state, False
        if (received_state := (status.source_address, status.held_set)) != self._received_state:
            self._received_state, self._max_position = received_state, -1
        has_recovered = now - self._interrupted_at > RECOVERY_DURATION
        if status.received_position > self._max_position or has_recovered:
            self._interruption_count = 0
        self._max_position = max(self._max_position, status.received_position)
        self._interruption_count += self._was_receiving and not is_receiving
        self._was_receiving = is_receiving
        error = self._failures.find_repeated_error(status, has_recovered=has_recovered)
        if error is None and self._interruption_count < MAX_INTERRUPTION_COUNT:
            return status
        error = status.replication_error or error or _RECONNECTION_ERROR
        return replace(status, is_source_connected=False, lag_seconds=None, replication_error=error)
