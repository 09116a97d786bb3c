"""Each batch commits its GTIDs in the table from which a start reads gtid_executed.

So no crash separates them from its rows. Only the variable is behind, until `publish_gtids`.
"""

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.protocol.gtid import GtidSet

_QUERY = """
    SELECT CONCAT(source_uuid, IF(gtid_tag = '', '', ':'), gtid_tag) AS origin, interval_start, interval_end
        FROM mysql.gtid_executed;
    SELECT @@global.gtid_executed AS gtid_executed
"""


def format_insert(run_set: GtidSet, batch_set: GtidSet) -> str:
    """`run_set` has all batches so far, and includes `batch_set`. A growing interval keeps its row.

    A log can have GTIDs out of order, so a batch can also extend the start of an interval, or fill a gap.
    """
    rows = ", ".join(
        f"('{origin}', {first}, {last}, '')"
        for origin, first, last in run_set.iterate_intervals()
        if batch_set & GtidSet.from_intervals([(origin, first, last)])
    )
    return (
        "INSERT INTO mysql.gtid_executed (source_uuid, interval_start, interval_end, gtid_tag) "
        f"VALUES {rows} AS new "
        "ON DUPLICATE KEY UPDATE interval_end = GREATEST(gtid_executed.interval_end, new.interval_end)"
    )


async def read_unpublished_set(session: Session) -> GtidSet:
    rows, (variables,) = await session.execute_batch(_QUERY)
    stored_set = GtidSet.from_intervals(
        (row["origin"], row["interval_start"], row["interval_end"]) for row in rows
    )
    return stored_set - GtidSet.parse(variables["gtid_executed"])


async def publish_gtids(session: Session) -> None:
    """No applier of either kind may run. The server has no log for these transactions."""
    if unpublished_set := await read_unpublished_set(session):
        await session.execute("SET GLOBAL gtid_purged = %s", f"+{unpublished_set}")
