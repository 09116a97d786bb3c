"""Keeps mysqld from beginning a shutdown, which would report success for the commits that wait for acks.

mysqld blocks SIGTERM in every thread, and its signal thread fetches it with rt_sigtimedwait. The statement
SHUTDOWN sends the same signal. While that call is suspended, the signal stays pending.
"""

import contextlib
import os
import threading

from ackctl.engines.mysql.syscall_guard.seccomp import CallCancelledError, SuspendedCall
from ackctl.engines.mysql.syscall_guard.server import GuardedServer
from ackctl.engines.mysql.syscall_guard.settings import THREAD_FILE_NAME

_SIGNAL_THREAD_NAME = b"sig_handler\n"


def _is_signal_thread(thread_id: int) -> bool:
    with (
        contextlib.suppress(FileNotFoundError, ProcessLookupError),
        open(f"/proc/{thread_id}/comm", "rb") as file,
    ):
        return file.read() == _SIGNAL_THREAD_NAME
    return False


class ShutdownHook:
    def __init__(self, server: GuardedServer) -> None:
        self._server = server
        self._lock = threading.Lock()
        self._suspended_call: SuspendedCall | None = None

    def handle_signal_wait(self, call: SuspendedCall) -> None:
        """The calls of other threads continue at once, because statement timeouts use them too."""
        server = self._server
        if not _is_signal_thread(call.thread_id):
            return call.resume()
        with self._lock:
            if server.may_shut_down:
                return call.resume()
            # A cancelled call must not replace its repetition.
            call.check_pending()
            self._suspended_call = call
            if not server.has_started:
                server.has_started = True
                path = os.path.join(server.settings.runtime_directory, THREAD_FILE_NAME)
                with contextlib.suppress(OSError):
                    os.symlink(f"{server.pid}/task/{call.thread_id}", path)
        return None

    def permit_shutdown(self) -> None:
        with self._lock, contextlib.suppress(CallCancelledError):
            self._server.may_shut_down = True
            if self._suspended_call:
                self._suspended_call.resume()
