"""Remembers how much a replica has written to its relay log, and so how much it can have acked.

The guard opens each new file for the server and keeps a duplicate descriptor. Their shared offset follows
every write without a suspended call, and neither the server's death nor a snapshot's rollback changes it.
"""

import contextlib
import os
import threading

from ackctl.engines.mysql.syscall_guard.calls import FileCreation, open_descriptor
from ackctl.engines.mysql.syscall_guard.server import GuardedServer


def measure_stored_size(path: str) -> int:
    """A server that keeps writing after a rollback leaves a hole, which ends the stored bytes."""
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        return os.fstat(descriptor).st_size and os.lseek(descriptor, 0, os.SEEK_HOLE)


class RelayLogHook:
    def __init__(self, server: GuardedServer) -> None:
        self._server = server
        self._lock = threading.Lock()
        self._current_file: tuple[str, int] | None = None
        """The path and the descriptor."""
        self._damaged_end: tuple[str, int] | None = None

    def handle_creation(self, call: FileCreation) -> None:
        if not call.is_new_log_file(self._server.settings.relay_log_base):
            return
        # RESET REPLICA deletes the previous file, which the agent notices by itself.
        with contextlib.suppress(OSError):
            if (end := self.read_end()) and measure_stored_size(end[0]) < end[1]:
                self._damaged_end = end
        with call.forward_errors(), call.open_file(self._lock) as descriptor:
            previous_file, self._current_file = self._current_file, (call.path, os.dup(descriptor))
            if previous_file:
                os.close(previous_file[1])
            call.return_descriptor(descriptor)

    def read_end(self) -> tuple[str, int] | None:
        """Return the path and the written size of the last file, or of an earlier one that had lost bytes."""
        if self._damaged_end or self._current_file is None:
            return self._damaged_end
        path, descriptor = self._current_file
        return path, os.lseek(descriptor, 0, os.SEEK_CUR)
