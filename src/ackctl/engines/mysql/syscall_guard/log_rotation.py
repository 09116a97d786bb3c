"""Delays the creation of a binary log file until every commit in the previous one has ended.

MySQL itself waits only for commits with an XID event, which XA COMMIT lacks. Previous_gtids of the new file
would omit that commit, so a receiver would start in the new file, and its first ack would release the commit.
The server holds the log's lock during the delay, and computes Previous_gtids afterward.
"""

import time

from ackctl.engines.mysql.formats.gtid_owners import parse_all_owners
from ackctl.engines.mysql.syscall_guard.calls import FileCreation
from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError

_QUERY_TIMEOUT = 1.0
_MIN_POLL_INTERVAL, _MAX_POLL_INTERVAL = 0.0002, 0.02
_CLIENTS_QUERY = """
    SELECT processlist_id, processlist_state LIKE 'Waiting for semi-sync ACK%%', EXISTS (
        SELECT 1 FROM performance_schema.events_statements_current AS statement
        WHERE statement.thread_id = thread.thread_id AND event_name LIKE 'statement/sql/xa\\_%%')
    FROM performance_schema.threads AS thread
    WHERE processlist_id IN %s AND thread_os_id != %s AND processlist_command != 'Sleep'
        AND name NOT LIKE 'thread/sql/replica%%'
"""


class LogRotationHook:
    def __init__(self, server: GuardedServer) -> None:
        self._server = server

    def handle_creation(self, call: FileCreation) -> None:
        server = self._server
        if not call.is_new_log_file(server.settings.log_base):
            return
        try:
            self._end_sessions(self._wait_for_commits(call))
        except QueryError as error:
            call.check_pending()
            server.kill(f"the log could rotate past an XA COMMIT, and the guard's query has failed: {error}")
        finally:
            server.is_rotation_delayed = False

    def _wait_for_commits(self, call: FileCreation) -> list[int]:
        """Return the sessions whose commits still run after `rotation_timeout`."""
        started_at = time.monotonic()
        while True:
            failure, session_ids = None, []
            try:
                if not (session_ids := self._list_logged_commits(call.thread_id)):
                    return []
            except QueryError as error:
                # The rotating statement can hold a lock that the query needs, as SET binlog_checksum does.
                if self._server.may_shut_down or not self._server.xa_counter.may_run_statement(
                    call.thread_id
                ):
                    return []
                failure = error
            # After the repetition of a cancelled call has continued, these commits are in the new file.
            call.check_pending()
            if (duration := time.monotonic() - started_at) >= self._server.settings.rotation_timeout:
                if failure:
                    raise failure
                return session_ids
            self._server.is_rotation_delayed = True
            time.sleep(min(max(duration / 4, _MIN_POLL_INTERVAL), _MAX_POLL_INTERVAL))

    def _list_logged_commits(self, rotating_thread_id: int) -> list[int]:
        """The server assigns a GTID as it logs the commit. One from gtid_next is owned before that."""
        query = "SELECT @@server_uuid, @@global.gtid_owned"
        ((server_uuid, gtid_owned),) = self._server.execute(query, timeout=_QUERY_TIMEOUT)
        origins = {session_id: origin for (origin, _), session_id in parse_all_owners(gtid_owned).items()}
        if not origins:
            return []
        rows = self._server.execute(
            _CLIENTS_QUERY, tuple(origins), rotating_thread_id, timeout=_QUERY_TIMEOUT
        )
        return [
            session_id
            for session_id, is_waiting, is_xa in rows
            if is_xa or is_waiting or origins[session_id].startswith(server_uuid)
        ]

    def _end_sessions(self, session_ids: list[int]) -> None:
        """A client without a connection cannot see the success of a commit that the replicas skip."""
        for session_id in session_ids:
            self._server.kill_session(session_id)
        if session_ids:
            message = f"disconnected sessions {session_ids}, whose commits waited for acks in a log rotation"
            self._server.report_event("commits_disconnected", message)
