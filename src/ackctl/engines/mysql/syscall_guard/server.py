"""What a hook can do with its server."""

import contextlib
import math
import select
import signal
import threading
import time
from collections import deque
from typing import Any

import pymysql
from pymysql.constants import ER

from ackctl.engines.mysql.syscall_guard.settings import GuardSettings
from ackctl.engines.mysql.syscall_guard.xa_counter import XaCounter

QUERY_TIMEOUT = 2.0
MAX_EVENT_COUNT = 32
"""Without an agent, only this many of the newest events are kept."""

_MAX_IDLE_SESSION_COUNT = 2
_SESSION_SETTINGS = (
    f"SET SESSION sql_log_bin = OFF, wait_timeout = {365 * 86400}, sql_mode = '', max_execution_time = 0, "
    f"autocommit = ON, sql_select_limit = {2**64 - 1}, sql_big_selects = ON, sql_buffer_result = OFF, "
    "sql_quote_show_create = ON, transaction_isolation = 'READ-COMMITTED'"
)
"""The server's global defaults, which belong to the user, must not change what a statement does."""


class QueryError(Exception):
    def __init__(self, error: Exception) -> None:
        super().__init__(str(error))
        self.code = error.args[0] if isinstance(error, pymysql.Error) and error.args else None


def _is_connected(session: Any) -> bool:
    """The socket of an idle session is readable only after the server has closed it."""
    poller = select.poll()
    # A hook can take and close the session meanwhile.
    with contextlib.suppress(TypeError, ValueError):
        poller.register(session._sock, select.POLLIN)
        return not poller.poll(0)
    return False


class GuardedServer:
    """A session writes to no table and no log, so no hook delays its own queries."""

    def __init__(self, settings: GuardSettings, pid: int, pidfd: int, runtime_directory: int) -> None:
        self.settings = settings
        self.pid = pid
        self.has_started = False
        """The recovery has ended, and the server is about to accept connections."""
        self.may_shut_down = False
        """The agent has released the server, or is shutting it down."""
        self.is_rotation_delayed = False
        self.has_unreadable_sessions = False
        """The last session that opened the binary log could not be read from the server's memory."""
        self.agent_deadline = math.inf
        """Until this monotonic time, the agent is known to supervise the server. Its first probe sets it."""
        self.xa_counter = XaCounter()
        self._pidfd = pidfd
        # The path through a descriptor fits sun_path, however long the runtime directory's path is.
        self._socket_path = f"/proc/self/fd/{runtime_directory}/{settings.server_socket_name}"
        self._idle_sessions: list[Any] = []
        self._login_thread = threading.Thread()
        self._events: deque[tuple[int, str, str]] = deque(maxlen=MAX_EVENT_COUNT)
        self._event_count = 0
        self._event_lock = threading.Lock()

    def report_event(self, kind: str, message: str) -> None:
        with self._event_lock:
            self._event_count += 1
            self._events.append((self._event_count, kind, message))

    def list_events(self, last_delivered_number: int) -> list[tuple[int, str, str]]:
        """Return the number, kind and message of each later event, and discard the others."""
        with self._event_lock:
            while self._events and self._events[0][0] <= last_delivered_number:
                self._events.popleft()
            return list(self._events)

    def kill(self, cause: str) -> None:
        """SIGKILL reports no success for any commit, and ends every suspended call."""
        self.report_event("server_killed", f"the guard killed the process, because {cause}")
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd, signal.SIGKILL)

    def kill_session(self, session_id: int) -> None:
        """The session's socket is closed when this returns."""
        try:
            self.execute("KILL CONNECTION %s", session_id)
        except QueryError as error:
            if error.code != ER.NO_SUCH_THREAD:
                raise

    def execute(
        self,
        statement: str,
        *parameters: object,
        timeout: float = QUERY_TIMEOUT,
        reads_uncommitted: bool = False,
        is_binary: bool = False,
    ) -> list[Any]:
        """Return the rows as tuples, with text as bytes if `is_binary` is set.

        `statement` runs again if its session has ended, as by a `KILL`.
        """
        deadline, failure = time.monotonic() + timeout, None
        while (remaining_time := deadline - time.monotonic()) > 0 or failure is None:
            session = None
            try:
                session = self._acquire_session(max(remaining_time, 0.001))
                session.use_unicode = not is_binary
                with session.cursor() as cursor:
                    if reads_uncommitted:
                        cursor.execute("SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED")
                    cursor.execute(statement, parameters or None)
                    return list(cursor.fetchall())
            except (pymysql.Error, OSError, ValueError) as error:
                failure = QueryError(error)
                if session and session.open and failure.code != ER.QUERY_INTERRUPTED:
                    break
                time.sleep(0.001 if session else 0.02)
            finally:
                if session and session.open:
                    self._release_session(session)
        raise failure

    def ensure_idle_session(self) -> None:
        """Log in, in the background, before a hook needs to. Each connection of an agent ends these sessions.

        A login needs the ACL lock, and an account statement holds that while a hook suspends its commit.
        """
        if not self.has_started or self.may_shut_down or self._login_thread.is_alive():
            return
        if not any(map(_is_connected, self._idle_sessions.copy())):
            self._login_thread = threading.Thread(target=self._add_idle_session, daemon=True)
            # The host can be out of threads.
            with contextlib.suppress(RuntimeError):
                self._login_thread.start()

    def _add_idle_session(self) -> None:
        with contextlib.suppress(pymysql.Error, OSError, ValueError):
            self._release_session(self._log_in(QUERY_TIMEOUT))

    def _acquire_session(self, timeout: float) -> Any:
        try:
            session = self._idle_sessions.pop()
        except IndexError:
            session = self._log_in(timeout)
        session._read_timeout = session._write_timeout = timeout
        return session

    def _release_session(self, session: Any) -> None:
        self._idle_sessions.append(session)
        self.close_idle_sessions(0 if self.may_shut_down else _MAX_IDLE_SESSION_COUNT)

    def close_idle_sessions(self, retained_count: int = 0) -> None:
        with contextlib.suppress(IndexError):
            while len(self._idle_sessions) > retained_count:
                self._idle_sessions.pop(0).close()

    def _log_in(self, timeout: float) -> Any:
        for password in self.settings.passwords:
            try:
                session = pymysql.connect(
                    unix_socket=self._socket_path,
                    user=self.settings.user,
                    password=password,
                    init_command=_SESSION_SETTINGS,
                    autocommit=None,
                    connect_timeout=timeout,
                    read_timeout=timeout,
                )
                # With a role, each statement after a GRANT needs the ACL lock, which the next GRANT holds
                # while its commit waits for a hook.
                session.query("SET ROLE NONE")
                return session
            except pymysql.OperationalError as error:
                if error.args[0] != ER.ACCESS_DENIED_ERROR:
                    raise
        raise PermissionError(f"the server refuses each password of user={self.settings.user}")
