"""Limits the events of a warning that comes and goes."""

from collections.abc import Collection

from ackctl.protocol.node.engine_status import EngineWarning

MIN_ABSENCE = 600.0
"""Seconds for which a warning must have been absent to count as new."""


class WarningFilter:
    def __init__(self) -> None:
        self._last_seen_at: dict[EngineWarning, float] = {}

    def select_new_warnings(self, warnings: Collection[EngineWarning], now: float) -> list[EngineWarning]:
        recent = {warning: time for warning, time in self._last_seen_at.items() if now - time < MIN_ABSENCE}
        self._last_seen_at = recent | dict.fromkeys(warnings, now)
        return [warning for warning in warnings if warning not in recent]
