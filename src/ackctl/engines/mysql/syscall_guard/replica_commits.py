"""Keeps a client from seeing the success of an XA COMMIT on a replica, where it gets no acks.

MySQL has no setting that refuses that statement. Every commit waits for the sync of the binary log, so the
guard suspends that call, and disconnects each client that has just logged a transaction. That needs a query
only while an XA statement runs. A server starts with the check, and the driver exempts it as a primary.
"""

import functools
import os
import threading

from ackctl.engines.mysql.formats.gtid_owners import parse_all_owners
from ackctl.engines.mysql.syscall_guard.calls import FileCreation
from ackctl.engines.mysql.syscall_guard.seccomp import SuspendedCall
from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError
from ackctl.engines.mysql.syscall_guard.settings import EXEMPTION_FILE_NAME

_QUERY_TIMEOUT = 10.0
"""Only the applier waits meanwhile, and a failure kills the server."""
_OWNERS_QUERY = """
    SELECT @@server_uuid, @@global.gtid_owned FROM DUAL WHERE LOCATE(@@server_uuid, @@global.gtid_owned)
        AND @@global.super_read_only AND NOT @@global.rpl_semi_sync_source_enabled
"""
_CLIENTS_QUERY = """
    SELECT processlist_id FROM performance_schema.threads AS thread
    WHERE processlist_id IN %s AND name NOT LIKE 'thread/sql/replica%%' AND NOT EXISTS (
        SELECT 1 FROM performance_schema.events_statements_current AS statement
        WHERE statement.thread_id = thread.thread_id
            AND event_name IN ('statement/sql/flush', 'statement/sql/analyze', 'statement/sql/optimize'))
"""
"""The listed statements get a GTID too, but change no data."""


class ReplicaCommitHook:
    def __init__(self, server: GuardedServer, log_descriptor: int) -> None:
        self._server = server
        self._lock = threading.Lock()
        self._log_descriptor = log_descriptor
        self._exemption_path = os.path.join(server.settings.runtime_directory, EXEMPTION_FILE_NAME)

    def handle_creation(self, call: FileCreation) -> None:
        server = self._server
        if server.may_shut_down or not call.is_new_log_file(server.settings.log_base):
            return
        if os.path.exists(self._exemption_path):
            return
        # The server has closed the previous file, but a repeated call finds this one.
        link = f"/proc/{call.thread_id}/fd/{self._log_descriptor}"
        with call.forward_errors(), call.open_file(self._lock) as descriptor:
            if os.path.lexists(link) and not os.path.samefile(link, call.path):
                self._kill_server(f"the server uses descriptor {self._log_descriptor} for another file")
            else:
                call.return_descriptor(descriptor, self._log_descriptor)

    def needs_query(self, call: SuspendedCall) -> bool:
        """Return whether the sync `call` must wait for `handle_sync`."""
        server = self._server
        is_managed = server.has_started and not server.may_shut_down
        return is_managed and server.xa_counter.may_run_statement(call.thread_id)

    def handle_sync(self, call: SuspendedCall) -> None:
        server = self._server
        try:
            for session_id in self._list_committing_clients():
                server.kill_session(session_id)
                message = f"disconnected session {session_id}, which has ended an XA transaction on a replica"
                server.report_event("commits_disconnected", message)
        except QueryError as error:
            if not server.may_shut_down:
                self._kill_server(f"its query has failed: {error}")

    def _list_committing_clients(self) -> list[int]:
        """A replica's own UUID is in no transaction that it has received."""
        execute = functools.partial(self._server.execute, timeout=_QUERY_TIMEOUT)
        for server_uuid, gtid_owned in execute(_OWNERS_QUERY):
            owners = parse_all_owners(gtid_owned).items()
            if session_ids := tuple(owner for (origin, _), owner in owners if origin.startswith(server_uuid)):
                return [session_id for (session_id,) in execute(_CLIENTS_QUERY, session_ids)]
        return []

    def _kill_server(self, cause: str) -> None:
        self._server.kill(f"an XA COMMIT could succeed without acks on this replica: {cause}")
