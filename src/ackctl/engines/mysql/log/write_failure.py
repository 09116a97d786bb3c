"""Detects a failed write of the binary log that the server has survived.

binlog_error_action=ABORT_SERVER applies only to the first transaction and the last flush of a commit group.
Any other failed write, such as that of a killed session on a full disk, drops the buffered bytes. The server
then appends to the damaged file, and no replica can read past that position.
"""

import math
import os
import re
import time

from ackctl.engines.mysql.connection.sessions import Session

CHECK_INTERVAL = 1.0
"""Seconds between routine checks. Each one scans up to 5 MB of messages."""
MAX_FAILURE_AGE = 300
"""Seconds. An older failure precedes the supervision of the server, such as its adoption."""
MIN_SPACE_WAIT = 55
"""Seconds. Only a kill of its session ends a write's wait for space before the retry, which is after 60 s."""

_WRITE_ERROR_CODE = "MY-010907"
"""Other files use it too. A failed write of a GTID event is not logged."""
_SPACE_WAIT_CODE = "MY-000035"
_READY_CODE = "MY-010931"
"""The table begins with what earlier runs have written to the same error log."""
_MESSAGES_QUERY = f"""
    SELECT UNIX_TIMESTAMP(NOW(6)) - UNIX_TIMESTAMP(logged) AS age, thread_id AS session_id,
        error_code AS code, data AS message FROM performance_schema.error_log
    WHERE CONCAT(error_code) IN {(_WRITE_ERROR_CODE, _SPACE_WAIT_CODE, _READY_CODE)}
        AND UNIX_TIMESTAMP(logged) > UNIX_TIMESTAMP() - {MAX_FAILURE_AGE}
"""
"""The table is in memory, so it also has the messages that a full disk keeps out of the file.

Without CONCAT, the server would scan it once for each code.
"""


async def _find_failure(session: Session, log_name: str) -> str | None:
    name_pattern = rf"'(.*/)?{re.escape(log_name)}"
    for row in sorted(await session.execute(_MESSAGES_QUERY), key=lambda row: row["age"]):
        message: str = row["message"]
        if row["code"] == _READY_CODE:
            break
        if re.match(rf"Error writing file {name_pattern}' ", message):
            return message
        if (
            (match := re.match(rf"Disk is full writing {name_pattern}\.[0-9]+'", message))
            and row["session_id"]
            and row["age"] < MIN_SPACE_WAIT
            and not await session.list_threads("id = %s AND command != 'Killed'", row["session_id"])
        ):
            return f"{match[0]}, and the waiting session was killed"
    return None


class WriteFailureDetector:
    def __init__(self) -> None:
        self._checked_at = -math.inf

    async def find_failure(self, session: Session, log_basename: str, *, is_urgent: bool) -> str | None:
        """Return a description. Without `is_urgent`, check only once in `CHECK_INTERVAL`."""
        if not is_urgent and time.monotonic() - self._checked_at < CHECK_INTERVAL:
            return None
        failure = await _find_failure(session, os.path.basename(log_basename))
        if failure is None:
            self._checked_at = time.monotonic()
        return failure
