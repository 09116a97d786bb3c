"""Tells apart the sessions that read a server's log: members, foreign ackers, and readers without acks."""

from collections import Counter
from collections.abc import Collection, Mapping

from msgspec import Struct

from ackctl.engines.mysql.connection.credentials import ADMIN_USER, REPLICA_USER_PREFIX
from ackctl.engines.mysql.connection.sessions import Session

IS_DUMP_THREAD = "command IN ('Binlog Dump', 'Binlog Dump GTID')"
IDLE_DUMP_STATE = "has sent all binlog"

# The plugin reads acks only from a session that had set one of these variables when its dump began.
_DUMP_THREAD_QUERY = f"""
    SELECT id AS id, user AS user, host AS host,
        MAX(IF(variable_name IN ('replica_uuid', 'slave_uuid'), CAST(variable_value AS CHAR), NULL)) AS uuid,
        MAX(thread_id IS NULL OR (variable_name IN ('rpl_semi_sync_replica', 'rpl_semi_sync_slave')
            AND variable_value != '0')) AS is_acking
        FROM information_schema.processlist LEFT JOIN performance_schema.threads ON processlist_id = id
        LEFT JOIN performance_schema.user_variables_by_thread USING (thread_id)
        WHERE {IS_DUMP_THREAD} GROUP BY id, user, host
"""


class DumpThread(Struct, frozen=True):
    user: str
    client_address: str
    replica_uuid: str | None
    is_acking: bool
    """Also true for a thread that performance_schema does not instrument."""


async def read_dump_threads(session: Session) -> dict[int, DumpThread]:
    (rows,) = await session.query_processlist(_DUMP_THREAD_QUERY)
    # A thread that exits during the query looks uninstrumented.
    live_ids = await session.list_threads(IS_DUMP_THREAD) if rows else set()
    return {
        row["id"]: DumpThread(row["user"], row["host"], row["uuid"], bool(row["is_acking"]))
        for row in rows
        if row["id"] in live_ids
    }


class ReplicaThreads(Struct, frozen=True):
    """By thread ID. A reader that has its own account and does not ack is in neither field."""

    members: dict[int, DumpThread] = {}
    foreign_ackers: dict[int, DumpThread] = {}


def classify_threads(threads: Mapping[int, DumpThread], registered_uuids: Collection[str]) -> ReplicaThreads:
    """A replica account has one member: its latest login, which is the one with the current password.

    An earlier session that is no longer registered had the same server_id, so its acks do not count twice.
    """
    latest_threads = {thread.user: thread for _, thread in sorted(threads.items())}
    members, foreign_ackers = {}, {}
    for thread_id, thread in threads.items():
        is_other_server = (
            thread.replica_uuid in registered_uuids
            and thread.replica_uuid != latest_threads[thread.user].replica_uuid
        )
        if thread.user.startswith(REPLICA_USER_PREFIX) and not is_other_server:
            members[thread_id] = thread
        elif thread.is_acking and thread.user != ADMIN_USER:  # That of `PartialAckBreaker` sends no ack.
            foreign_ackers[thread_id] = thread
    return ReplicaThreads(members, foreign_ackers)


async def read_replica_threads(session: Session) -> ReplicaThreads:
    threads = await read_dump_threads(session)
    has_shared_account = any(count > 1 for count in Counter(item.user for item in threads.values()).values())
    replicas = await session.execute("SHOW REPLICAS") if has_shared_account else []
    return classify_threads(threads, {row["Replica_UUID"] for row in replicas})


class ReplicaThreadCache:
    """The classification scans every session, so it runs only when the dump threads change."""

    def __init__(self) -> None:
        self._thread_ids: set[int] = set()
        self._threads = ReplicaThreads()
        self.retained_ackers: dict[int, DumpThread] = {}
        """Foreign ackers that a closure of the gate has disconnected. They count until they are denied."""

    @property
    def has_foreign_ackers(self) -> bool:
        return bool(self.retained_ackers or self._threads.foreign_ackers)

    def retain_foreign_ackers(self) -> set[int]:
        """Return the IDs of those that were connected at the last read."""
        self.retained_ackers |= self._threads.foreign_ackers
        return set(self._threads.foreign_ackers)

    async def read_threads(self, session: Session, thread_ids: set[int]) -> ReplicaThreads:
        if thread_ids != self._thread_ids:
            self._threads = await read_replica_threads(session)
            self._thread_ids = {*thread_ids, *self._threads.members, *self._threads.foreign_ackers}
        return ReplicaThreads(self._threads.members, self.retained_ackers | self._threads.foreign_ackers)
