"""Removes replication filters, under which an applier records a GTID without the transaction's rows."""

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.server.manual_changes import ChangeTracker

FILTER_SETTING = "replication_filter"
"""The name of the unsafe setting, and the tag of the GTID that marks a copy with missing rows."""

_RULES = (
    "Replicate_Do_DB",
    "Replicate_Ignore_DB",
    "Replicate_Do_Table",
    "Replicate_Ignore_Table",
    "Replicate_Wild_Do_Table",
    "Replicate_Wild_Ignore_Table",
    "Replicate_Rewrite_DB",
)
_HAS_FILTERED_QUERY = f"""
    SELECT MAX(counter > 0 OR (INSTR(filter_name, '_DO_') AND active_since <= (
        SELECT MAX(last_applied_transaction_end_apply_timestamp)
        FROM {WORKER_TABLE})))
    FROM performance_schema.replication_applier_filters WHERE filter_rule != ''
"""
"""The counter is that of a rule's matches, and a DO rule skips what it does not match."""
_REMOVAL_QUERY = """
    SELECT UNIX_TIMESTAMP(MAX(active_since)) FROM performance_schema.replication_applier_filters
    WHERE filter_rule = ''
"""
"""A removed rule keeps its row but not its counter, so it may have skipped rows."""
_GUARD_STATEMENT = (
    "SET @ackctl_refuses_filters = (SELECT 1 UNION ALL "
    "SELECT 1 FROM performance_schema.replication_applier_filters WHERE filter_rule != '')"
)
"""It fails if a filter exists. Only a stopped applier can get one, and each start runs init_replica."""


async def set_guard(session: Session, *, is_enabled: bool) -> None:
    """Keep the applier from starting with a filter, also while no agent runs."""
    await session.execute("SET GLOBAL init_replica = %s", _GUARD_STATEMENT if is_enabled else "")


def create_removal_tracker(context: InstanceContext) -> ChangeTracker:
    return ChangeTracker(context.runtime_directory / "filter-removals", _REMOVAL_QUERY)


def list_filters(channel: Row | None) -> list[str]:
    return [rule for rule in _RULES if channel and channel.get(rule)]


async def remove_filters(session: Session, context: InstanceContext) -> None:
    """Leave the applier stopped. If it may have skipped rows, first give the copy an errant transaction.

    That mark survives restarts, and keeps the copy from acking, donating and being promoted.
    """
    await session.execute("STOP REPLICA SQL_THREAD")
    tracker = create_removal_tracker(context)
    if await session.read_value(_HAS_FILTERED_QUERY) or await tracker.has_change(session):
        await session.execute(
            f"SET gtid_next = CONCAT(UUID(), ':{FILTER_SETTING}:1'); BEGIN; COMMIT; SET gtid_next = AUTOMATIC"
        )
    await session.execute(f"CHANGE REPLICATION FILTER {', '.join(f'{rule} = ()' for rule in _RULES)}")
    await tracker.accept_changes(session)
