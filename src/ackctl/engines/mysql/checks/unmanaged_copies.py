"""Finds servers that run on a copy of a replica's data directory, by their refused logins."""

import contextlib
import os
import re
from collections.abc import Set
from pathlib import Path

from ackctl.engines.mysql.connection.credentials import REPLICA_USER_PREFIX

REPORT_DURATION = 70.0
"""Seconds after a refused login. A receiver with MySQL's default settings retries every 60 s."""
MIN_REFUSAL_COUNT = 3
"""A member whose receiver a DBA has restarted is refused too, until its agent restores the password."""

_REFUSAL_PATTERN = re.compile(
    rf"\[MY-010926\] \[Server\] Access denied for user '({REPLICA_USER_PREFIX}[0-9]+)'@'([\w.:-]+)'"
)


class CopyDetector:
    def __init__(self, error_log_path: Path) -> None:
        self._error_log_path = error_log_path
        self._offset: int | None = None
        self._previous_users: Set[str] = frozenset()
        self._refusal_times: dict[tuple[str, str], list[float]] = {}

    def find_copies(self, allowed_users: Set[str], now: float) -> list[tuple[str, str]]:
        """Return pairs of user and client host. A member is refused only while it is not allowed."""
        for user, host in _REFUSAL_PATTERN.findall(self._read_new_lines()):
            if user in allowed_users and user in self._previous_users:
                self._refusal_times.setdefault((user, host), []).append(now)
        self._previous_users = allowed_users
        self._refusal_times = {
            login: times[-MIN_REFUSAL_COUNT:]
            for login, times in self._refusal_times.items()
            if now - times[-1] < REPORT_DURATION
        }
        return sorted(
            login for login, times in self._refusal_times.items() if len(times) == MIN_REFUSAL_COUNT
        )

    def ignore_recent_refusals(self) -> None:
        """Call when the accounts change."""
        self._previous_users = frozenset()

    def _read_new_lines(self) -> str:
        with contextlib.suppress(FileNotFoundError), self._error_log_path.open("rb") as error_log:
            size = os.fstat(error_log.fileno()).st_size
            self._offset = error_log.seek(size if self._offset is None else min(self._offset, size))
            text = error_log.read()
            self._offset += text.rfind(b"\n") + 1
            return text.decode(errors="replace")
        return ""
