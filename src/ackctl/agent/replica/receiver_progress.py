"""Finds a receiver that keeps reconnecting and gets no further, as on a link that drops large packets."""

import math

from msgspec.structs import replace

from ackctl.protocol.instance.activity import Activity, ActivityState
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.timeouts import TIMEOUTS

MAX_INTERRUPTION_COUNT = 2
"""One large event also stalls a receiver, but only once at each position."""
RECOVERY_DURATION = TIMEOUTS.replication
"""A connection that delivers heartbeats for this long has nothing else pending."""


class ReceiverProgress:
    """Valid for one incarnation."""

    def __init__(self) -> None:
        self._channel_state: object = None
        self._received_state: object = None
        self._max_position = 0
        self._interruption_count = 0
        self._interrupted_at = -math.inf
        self._was_receiving = False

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
        if status.received_position > self._max_position or now - self._interrupted_at > RECOVERY_DURATION:
            self._interruption_count = 0
        self._max_position = max(self._max_position, status.received_position)
        self._interruption_count += self._was_receiving and not is_receiving
        self._was_receiving = is_receiving
        if self._interruption_count < MAX_INTERRUPTION_COUNT:
            return status
        error = status.replication_error or "the receiver keeps reconnecting without receiving a transaction"
        return replace(status, is_source_connected=False, lag_seconds=None, replication_error=error)
