"""Rule 20: a former primary is kept until its successor's nondeterministic tables are known to equal its own.

No comparison before a promotion suffices: a failover has none, and writes continue until a switchover's gate.
"""

from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.reasons import Blocked, Wait
from ackctl.protocol.rows import ALL_TABLES, Tables, describe_tables, merge_tables
from ackctl.protocol.steps.recomputed_values import (
    RecordListedTables,
    RecordRecomputedTables,
    ReleaseFormerPrimary,
)
from ackctl.protocol.verification_reasons import AwaitingTableScan, ValuesUnconfirmed
from ackctl.protocol.view import ClusterView


def _merge_lists(names: frozenset[str], tables: Tables | None = None) -> Tables | None:
    """`names` is a primary's report, in which an empty set stands for no table."""
    return merge_tables(names, names if tables is None else tables) if names else tables


def plan_former_primaries(view: ClusterView) -> Decisions:
    observation = None if view.is_table_scan_pending() else view.primary_observation
    has_scan_failed = view.primary_observation and view.primary_observation.table_scan_error
    for name, instance in view.record.instances.items():
        if observation and instance is view.primary:
            if (tables := _merge_lists(observation.nondeterministic_tables)) != instance.rows.listed_tables:
                yield RecordListedTables(name, tables)
        elif observation and instance.rows.awaits_table_scan:
            tables = _merge_lists(observation.nondeterministic_tables, instance.rows.listed_tables)
            yield ReleaseFormerPrimary(name) if tables is None else RecordRecomputedTables(name, tables)
        elif instance.rows.awaits_table_scan and has_scan_failed:
            yield RecordRecomputedTables(name, ALL_TABLES)
        elif instance.rows.recomputed_tables is not None and (
            instance.is_difference_accepted or instance.rows.has_equal_recomputed_tables
        ):
            yield ReleaseFormerPrimary(name)


def explain_former_primaries(view: ClusterView) -> Decisions:
    for name, instance in view.record.instances.items():
        if instance.rows.awaits_table_scan and view.primary:
            yield Wait(AwaitingTableScan(view.primary.name))
        elif (tables := instance.rows.recomputed_tables) is not None and instance.has_unconfirmed_values:
            yield Blocked(ValuesUnconfirmed(view.record.name, name, describe_tables(tables)))
