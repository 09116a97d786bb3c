"""The applier silently skips the lost end of an older relay log file, and continues with the next file.

After a reset of the channel it would receive that part again, and apply old rows over newer ones.
"""

import contextlib

from ackctl.engines.mysql.connection.sessions import Row, Session, StatementError
from ackctl.engines.mysql.replica.replication import get_unapplied_set
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet


def _has_applied_later_number(channel: Row) -> bool:
    """Return whether an unapplied transaction precedes an applied one of the same origin."""
    applied_intervals = GtidSet.parse(channel["Executed_Gtid_Set"]).iterate_intervals()
    last_applied_numbers = {origin: last for origin, _, last in applied_intervals}
    return any(
        first < last_applied_numbers.get(origin, 0)
        for origin, first, _ in get_unapplied_set(channel).iterate_intervals()
    )


def is_backlog_newest(channel: Row) -> bool:
    """Return whether the GTIDs alone prove that nothing was skipped. They give no order between origins."""
    has_one_origin = all(origin == channel["Source_UUID"] for origin, _ in get_unapplied_set(channel).entries)
    return has_one_origin and not _has_applied_later_number(channel)


async def _read_skipped_set(session: Session, channel: Row) -> GtidSet | None:
    """The header of the applier's file names all earlier transactions. Return None if it is unreadable."""
    with contextlib.suppress(StatementError):
        events, (variables,) = await session.execute_batch(
            "SHOW RELAYLOG EVENTS IN %s LIMIT 1, 1; SELECT @@global.gtid_executed AS gtid_executed",
            channel["Relay_Log_File"],
        )
        if events and events[0]["Event_type"] == "Previous_gtids":
            return GtidSet.parse(events[0]["Info"]) - GtidSet.parse(variables["gtid_executed"])
    return None


async def may_have_skipped_transactions(session: Session, channel: Row) -> bool:
    # The position of a failed applier can be older than its last transaction.
    if channel["Last_SQL_Errno"] or _has_applied_later_number(channel):
        return True
    return await _read_skipped_set(session, channel) != EMPTY_GTID_SET


class SkipDetector:
    """Reads the header of each file at most once. Valid for one run of the server."""

    def __init__(self) -> None:
        self._checked_file_name = ""
        self._skipped_set = EMPTY_GTID_SET

    async def find_skipped_set(self, session: Session, channel: Row) -> GtidSet:
        if channel["Relay_Log_File"] != self._checked_file_name and not is_backlog_newest(channel):
            self._skipped_set |= await _read_skipped_set(session, channel) or EMPTY_GTID_SET
            self._checked_file_name = channel["Relay_Log_File"]
        return self._skipped_set & get_unapplied_set(channel)
