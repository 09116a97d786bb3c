"""Keeps a reader of the binary log from acking commits, unless it has an account of ackctl.

The plugin accepts acks from any session that has set a user variable, and takes the start position of its
dump as the first one. A dump opens its first file before that, so the guard fails the open.
"""

import contextlib
import errno
import functools
import os
import re
import time

from ackctl.engines.mysql.syscall_guard.calls import FileCreation
from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError
from ackctl.engines.mysql.syscall_guard.session_memory import SessionMemory, SessionState

_OWN_USER_PATTERN = re.compile("^ackctl_(admin|replica_[0-9]+)$")
_REPLICA_USER_PREFIX = "ackctl_replica_"
_LISTING_GAP = 0.05
"""Seconds within which the open of the next file, from the same buffer, continues a SHOW BINARY LOGS."""
_MAX_CHECK_ATTEMPT_COUNT = 10
"""Attempts are counted instead of seconds, so a pause of the whole host counts only once."""
_RETRY_DELAY = 0.2

_SESSION_QUERY = """
    SELECT processlist_id, processlist_user, processlist_command = 'Query', EXISTS (
        SELECT 1 FROM performance_schema.user_variables_by_thread AS variable
        WHERE variable.thread_id = thread.thread_id AND variable_value != '0'
            AND CONVERT(variable_name USING utf8mb3) COLLATE utf8mb3_general_ci
                IN ('rpl_semi_sync_replica', 'rpl_semi_sync_slave'))
    FROM performance_schema.threads AS thread WHERE thread_os_id = %s AND processlist_id IS NOT NULL
"""
"""The server compares the names of user variables in that collation."""
_OWN_USER_QUERY = f"""
    SELECT MIN(priv IS NOT NULL) FROM mysql.user AS account LEFT JOIN mysql.global_grants AS privilege
        ON (privilege.user, privilege.host, priv) = (account.user, account.host, 'CONNECTION_ADMIN')
    WHERE account.user = %s AND REGEXP_LIKE(account.user, '{_OWN_USER_PATTERN.pattern}', 'c')
"""
"""The server shows only a session's user name, so every account with that name must have a privilege that
root.cnf cannot grant."""


class ForeignAckerHook:
    def __init__(self, server: GuardedServer) -> None:
        self._server = server
        self._session_memory = SessionMemory()
        self._next_listed_file: tuple[tuple[int, int, int], float] | None = None
        """The thread, the address of the name and the number of the file, with a deadline."""
        # A member keeps its session at a rotation, even if a look-alike account has appeared meanwhile.
        self._is_own_session = functools.lru_cache(maxsize=256)(self._read_is_own_session)

    def handle_read_only_open(self, call: FileCreation, name_address: int) -> None:
        log_base = self._server.settings.log_base
        name, _, number = os.path.basename(call.path).rpartition(".")
        if not (
            name == os.path.basename(log_base) and number.isdecimal() and call.has_directory_of(log_base)
        ):
            return
        state = self._session_memory.read_state(call.thread_id)
        self._server.has_unreadable_sessions = state is None
        if state is None:
            self._check_by_queries(call, name_address, int(number))
        elif state.is_dump and not (state.is_connection_admin and _OWN_USER_PATTERN.match(state.user)):
            self._check_foreign_dump(call, state)

    def _check_foreign_dump(self, call: FileCreation, state: SessionState) -> None:
        """Let the dump continue only if a query shows that it does not ack. No commit waits for it."""
        try:
            ((session_id, _, _, is_acker),) = self._server.execute(_SESSION_QUERY, call.thread_id)
        except (QueryError, ValueError) as error:
            call.fail(errno.EACCES)
            self._server.report_event(
                "reader_unchecked",
                f"refused a reader of the log with user={state.user!r}, which could not be checked: {error}",
            )
            return
        # The agent would take a dump with the user name of a replica for a member's.
        if is_acker or state.user.startswith(_REPLICA_USER_PREFIX):
            self._refuse_acker(call, session_id, state.user)

    def _refuse_acker(self, call: FileCreation, session_id: int, user: str) -> None:
        # A replica reconnects after a lost connection, but not after the error of the open.
        with contextlib.suppress(QueryError):
            self._server.kill_session(session_id)
        call.fail(errno.EACCES)
        self._server.report_event(
            "acker_refused",
            f"disconnected a reader of the log with user={user!r}, because it is no member and announces "
            "semi-sync or has a member's user name; disable semi-sync in that reader",
        )

    def _check_by_queries(self, call: FileCreation, name_address: int, number: int) -> None:
        # A listing opens every file under a lock that a rotation needs, so only its first one is checked.
        listed_file, deadline = self._next_listed_file or (None, 0)
        is_listing = listed_file == (call.thread_id, name_address, number) and time.monotonic() < deadline
        if is_listing or self._wait_for_session_check(call):
            next_file = (call.thread_id, name_address, number + 1)
            self._next_listed_file = next_file, time.monotonic() + _LISTING_GAP

    def _wait_for_session_check(self, call: FileCreation) -> bool:
        """Keep `call` suspended until `_check_session` returns, and kill the server if it never does.

        Without the session's state, a refusal after a failed query could hit a member or a purge.
        """
        for _ in range(_MAX_CHECK_ATTEMPT_COUNT):
            try:
                return self._check_session(call)
            except QueryError as error:
                failure = error
            time.sleep(_RETRY_DELAY)
            call.check_pending()
            if self._server.may_shut_down:
                return False
        self._server.kill(f"no query shows whether a reader of the log would ack commits: {failure}")
        call.fail(errno.EACCES)
        return False

    def _check_session(self, call: FileCreation) -> bool:
        """Refuse a foreign acker. Return whether the file is opened by a statement and not by a dump."""
        for session_id, user, is_query, is_acker in self._server.execute(_SESSION_QUERY, call.thread_id):
            if is_acker and not self._is_own_session(session_id, user):
                self._refuse_acker(call, session_id, user)
            return bool(is_query and not is_acker)
        return False

    def _read_is_own_session(self, session_id: int, user: str) -> bool:
        return user.startswith("ackctl_") and bool(self._server.execute(_OWN_USER_QUERY, user)[0][0])
