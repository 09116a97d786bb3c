"""Tells a scan that has met a damaged page from one that has ended for another reason."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import Session, StatementError
from ackctl.engines.row_hasher import ScanRefusedError, UnreadableRowsError

MAX_SCAN_DURATION = 1800
"""Only a table without a usable index is read in one statement that can take this long."""

_STORAGE_ERRORS = frozenset({1030, 1034, 1035, 1194, 1296, 1712, 1812, 1877, 3185})
"""An error of the storage engine, a corrupt index or table, a missing file and a missing master key."""
_REFUSALS = {
    1814: "its tablespace is discarded",
    3024: f"it has no index that divides it, and takes over {MAX_SCAN_DURATION}s to read",
}
_CRASH_PATTERN = re.compile(r"mysqld got signal|Assertion failure")
_CRASHED_THREAD_PATTERN = re.compile(r"^Connection ID \(thread ID\): ([1-9][0-9]*)", re.MULTILINE)


@contextlib.contextmanager
def classify_failure(session: Session, error_log_path: Path) -> Iterator[None]:
    """Enclose a statement of `session`. Each start replaces the error log, so it is opened beforehand."""
    with error_log_path.open("rb") as error_log:
        error_log.seek(0, os.SEEK_END)
        try:
            yield
        except StatementError as error:
            session.close()
            if error.code in _REFUSALS:
                raise ScanRefusedError(_REFUSALS[error.code]) from None
            if error.code in _STORAGE_ERRORS:
                raise UnreadableRowsError(f"the scan has failed with error {error.code}") from None
            # A damaged page also crashes the background thread that reads ahead, which has no ID.
            new_text = error_log.read().decode(errors="replace")
            thread_ids = set(map(int, _CRASHED_THREAD_PATTERN.findall(new_text)))
            if _CRASH_PATTERN.search(new_text) and thread_ids <= {session.thread_id}:
                raise UnreadableRowsError("the scan has crashed the server") from None
            # The server's message can quote a value.
            raise EngineError(f"the scan has ended with error {error.code}") from None
