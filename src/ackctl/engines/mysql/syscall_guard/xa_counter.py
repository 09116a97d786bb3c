"""Tells without a query whether the server runs an XA PREPARE, XA COMMIT or XA ROLLBACK.

MySQL counts those statements for its clone plugin, from before they are logged until they have committed.
The program exports that variable, and the guard only reads it.
"""

import contextlib
import os
import threading

from ackctl.engines.mysql.syscall_guard.symbols import find_symbols

_SYMBOL_NAME = b"_ZN13Clone_handler12s_xa_counterE"
_ZERO_COUNT = bytes(4)


class XaCounter:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._is_resolved = False
        self._memory = self._address = -1

    def may_run_statement(self, thread_id: int) -> bool:
        """Return True also if the counter is unreadable. `thread_id` is any thread of the server."""
        if not self._is_resolved:
            self._resolve_address(thread_id)
        try:
            return os.pread(self._memory, len(_ZERO_COUNT), self._address) != _ZERO_COUNT
        except OSError:
            return True

    def _resolve_address(self, thread_id: int) -> None:
        with self._lock, contextlib.suppress(OSError):
            if self._is_resolved:
                return
            with contextlib.suppress(LookupError):
                (counter,) = find_symbols(thread_id, _SYMBOL_NAME)
                if counter.size == len(_ZERO_COUNT):
                    self._address = counter.address
                    self._memory = os.open(f"/proc/{thread_id}/mem", os.O_RDONLY)
            self._is_resolved = True
