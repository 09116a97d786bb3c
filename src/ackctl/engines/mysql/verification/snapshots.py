"""Opens a read view whose GTID set is known exactly, without a lock that a client could wait for.

journal/decisions/row-verification.md has the argument and the alternatives.
"""

import asyncio
import uuid
from typing import NamedTuple

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.connection.sessions import (
    MISSING_TABLE_ERRORS,
    POLL_INTERVAL,
    Connector,
    Session,
    StatementError,
)
from ackctl.engines.mysql.verification.statements import format_table_name
from ackctl.engines.row_hasher import Table, get_position
from ackctl.protocol.failover_marks import exclude_failover_marks
from ackctl.protocol.gtid import GtidSet

PAUSE_EXPIRY = 2
"""Seconds after which the server ends the pause of an agent that is suspended."""
APPLY_POLL_INTERVAL = 0.5

_PRIMARY_QUERY = """
    SELECT @@global.binlog_order_commits AND (@@global.gtid_owned = '' OR EXISTS (
        SELECT 1 FROM performance_schema.threads
        WHERE type = 'FOREGROUND' AND processlist_state LIKE 'Waiting for semi-sync ACK%'
    )) AS is_exact
"""
"""A group's leader holds the commit lock from its wait for acks, through the commits in InnoDB, until it has
added the group to gtid_executed. A view with a part of a group thus cannot be followed by such a wait, or by
a moment without owned GTIDs, before gtid_executed changes. The background thread that receives acks
shows the same state."""
_RECEIVED_QUERY = (
    "SELECT CONCAT_WS(',', NULLIF(@@global.gtid_executed, ''), NULLIF(MAX(received_transaction_set), '')) "
    "FROM performance_schema.replication_connection_status WHERE channel_name = ''"
)


class View(NamedTuple):
    gtid_set: GtidSet
    lacks_locked_table: bool


async def _try_open_view(session: Session, condition_query: str, locked_table: Table | None) -> View | None:
    """Succeed if `condition_query` returns `is_exact`, and no transaction has ended in the meantime."""
    opening = "SET @first_set = @@global.gtid_executed; START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY"
    if locked_table:
        opening += f"; SELECT 1 FROM {format_table_name(locked_table)} LIMIT 0"
    closing = f"{condition_query}; SELECT @first_set AS first_set, @@global.gtid_executed AS last_set"
    lacks_locked_table = False
    try:
        *_, (condition,), (sets,) = await session.execute_batch(f"{opening}; {closing}")
    except StatementError as error:
        if error.code not in MISSING_TABLE_ERRORS:
            raise
        (condition,), (sets,) = await session.execute_batch(closing)
        lacks_locked_table = True
    if condition["is_exact"] and sets["first_set"] == sets["last_set"]:
        return View(exclude_failover_marks(GtidSet.parse(sets["last_set"])), lacks_locked_table)
    return None


async def open_primary_view(
    session: Session, primary_uuid: str, min_number: int, locked_table: Table | None
) -> View:
    """Try until a view falls between two commit groups."""
    while True:
        view = await _try_open_view(session, _PRIMARY_QUERY, locked_table)
        if view and get_position(view.gtid_set, primary_uuid) >= min_number:
            return view
        if view:
            # A replica applies a transaction while the primary waits for the other acks.
            await asyncio.sleep(POLL_INTERVAL)


class ApplierPause:
    """Makes a replica's applier wait before one transaction, by owning that transaction's GTID.

    The receiver keeps acking. A COMMIT on the owning session would make the applier skip the transaction, so
    that session runs nothing but the statements below, and the pause ends with its connection.
    """

    def __init__(self, connector: Connector, primary_uuid: str) -> None:
        self._connector = connector
        self._primary_uuid = str(uuid.UUID(primary_uuid))
        self._owner: Session | None = None
        self._spare: Session | None = None
        self.last_number = -1
        """The applier commits up to this transaction."""

    async def _prepare_spare(self) -> Session:
        if self._spare is None:
            self._spare = await self._connector.open_session(ADMIN_USER)
            await self._spare.execute(f"SET SESSION wait_timeout = {PAUSE_EXPIRY}")
        return self._spare

    async def try_move(self, number: int) -> bool:
        """Pause after `number` instead, unless a worker or another pause has taken the next transaction.

        Workers begin later transactions during a pause, and then wait for the commit order. SET would wait
        for such an owner.
        """
        if number != self.last_number:
            session, successor = await self._prepare_spare(), f"{number + 1:d}"
            if not await session.read_value(
                f"SET gtid_next = IF(LOCATE(':{successor}#', @@global.gtid_owned), 'AUTOMATIC', "
                f"'{self._primary_uuid}:{successor}'); SELECT @@session.gtid_owned"
            ):
                return False
            if self._owner:
                self._owner.close()
            self._owner, self._spare, self.last_number = session, None, number
        return True

    async def move_past_received(self, view_session: Session, min_number: int) -> None:
        """Pause after all that is received, so that an applier with a backlog keeps working."""
        await self._prepare_spare()
        while True:
            received_set = GtidSet.parse(await view_session.read_value(_RECEIVED_QUERY))
            if await self.try_move(max(min_number, get_position(received_set, self._primary_uuid))):
                break
            await asyncio.sleep(POLL_INTERVAL)
        await self._prepare_spare()

    async def open_view(self, view_session: Session, locked_table: Table | None) -> View:
        """Wait until the applier has reached the pause, open a view there, and end the pause."""
        owner, number = self._owner, self.last_number
        assert owner is not None
        while number and await view_session.read_value(
            "SELECT WAIT_FOR_EXECUTED_GTID_SET(%s, %s)",
            f"{self._primary_uuid}:1-{number}",
            APPLY_POLL_INTERVAL,
        ):
            await owner.execute("SELECT 1")  # This renews wait_timeout.
        condition_query = (
            "SELECT @@global.replica_preserve_commit_order "
            f"AND @@global.gtid_owned REGEXP ':{number + 1:d}#{owner.thread_id:d}([^0-9]|$)' AS is_exact"
        )
        view = await _try_open_view(view_session, condition_query, locked_table)
        self.end()
        if view is None or get_position(view.gtid_set, self._primary_uuid) != number:
            raise EngineError(f"the applier has not paused at {number=}")
        return view

    def end(self) -> None:
        for session in filter(None, (self._owner, self._spare)):
            session.close()
