"""Defers a higher ack_count that arrives after the ackers for which it was decided have disconnected.

The configuration stays unconfirmed meanwhile, so to the controller this is only a slow delivery.
"""

from msgspec.structs import replace

from ackctl.protocol.configuration import PrimaryRole, Role, WriteMode
from ackctl.protocol.node.engine_status import EngineStatus

MAX_WAIT_DURATION = 7.0
"""After this the count applies and closes the gate, which the planner needs in order to lower it again."""


class AckCountWait:
    def __init__(self) -> None:
        self._ack_count: int | None = None
        self._deadline = 0.0

    @property
    def is_active(self) -> bool:
        return self._ack_count is not None

    def limit_role(self, applied_role: Role, role: Role, status: EngineStatus, now: float) -> Role:
        """Return `role`, with the ack_count of `applied_role` if its own would stop the writes."""
        if not self.is_active:
            self._deadline = now + MAX_WAIT_DURATION
        self._ack_count = None
        if (
            isinstance(applied_role, PrimaryRole)
            and isinstance(role, PrimaryRole)
            and role.write_mode is WriteMode.WRITABLE
            and role.ack_count > applied_role.ack_count == status.ack_count
            and self._must_wait(role.ack_count, status, now)
        ):
            self._ack_count = role.ack_count
            return replace(role, ack_count=applied_role.ack_count)
        return role

    def has_ended(self, status: EngineStatus, now: float) -> bool:
        """True means that the configuration must be applied again."""
        return self._ack_count is not None and not self._must_wait(self._ack_count, status, now)

    def _must_wait(self, ack_count: int, status: EngineStatus, now: float) -> bool:
        is_writable = status.is_gate_open and not status.is_read_only
        return is_writable and status.connected_acker_count < ack_count and now < self._deadline
