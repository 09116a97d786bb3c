"""The applier silently skips the lost end of an older relay log file, and continues with the next file.

After a reset of the channel it would receive that part again, and apply old rows over newer ones.
"""

import contextlib

from ackctl.engines.mysql.connection.sessions import Row, Session, StatementError
from ackctl.engines.mysql.replica.replication import get_unapplied_set
from ackctl.protocol.gtid import GtidSet


def has_applied_later_number(channel: Row) -> bool:
    """Return whether an unapplied transaction precedes an applied one of the same origin."""
    applied_intervals = GtidSet.parse(channel["Executed_Gtid_Set"]).iterate_intervals()
    last_applied_numbers = {origin: last for origin, _, last in applied_intervals}
    return any(
        first < last_applied_numbers.get(origin, 0)
        for origin, first, _ in get_unapplied_set(channel).iterate_intervals()
    )


async def may_have_skipped_transactions(session: Session, channel: Row) -> bool:
    """GTIDs give no order between origins, but the header of the applier's file names all earlier ones."""
    # The position of a failed applier can be older than its last transaction.
    if channel["Last_SQL_Errno"] or has_applied_later_number(channel):
        return True
    with contextlib.suppress(StatementError):
        for event in await session.execute(
            "SHOW RELAYLOG EVENTS IN %s LIMIT 1, 1", channel["Relay_Log_File"]
        ):
            if event["Event_type"] == "Previous_gtids":
                return bool(GtidSet.parse(event["Info"]) & get_unapplied_set(channel))
    return True
