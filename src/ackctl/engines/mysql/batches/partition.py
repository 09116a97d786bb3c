"""Divides the changes of a batch among sessions, such that their order across sessions has no effect.

Row events fire no trigger, so only a foreign key lets a change of one table read or write another. Within a
table, the source has accepted all inserts of a batch together unless the batch also updates or deletes a row.
No key is compared here, so no collation matters.
"""

import enum
from collections import defaultdict
from collections.abc import Mapping

from ackctl.engines.mysql.batches.events import TYPE_OFFSET, WRITE_ROWS
from ackctl.engines.mysql.batches.statements import Change, TableMap, merge_changes
from ackctl.engines.mysql.connection.sessions import Session

BRANCH_COUNT = 4
"""The sessions that apply independent changes."""
MAX_INSERT_PART_COUNT = 2
"""Each further part of a range of ascending keys leaves a page partly empty."""

_TABLE_QUERY = """
    SELECT SUM(index_name = 'PRIMARY') AND NOT SUM(index_type != 'BTREE') AND NOT EXISTS (
            SELECT 1 FROM information_schema.referential_constraints
            WHERE (constraint_schema, table_name) = %s
                OR (unique_constraint_schema, referenced_table_name) = %s
        ) AND EXISTS (
            SELECT 1 FROM information_schema.tables
            WHERE table_schema = %s AND table_name = %s AND engine = 'InnoDB' AND table_schema != 'mysql'
        ) AS is_independent,
        SUM(index_name != 'PRIMARY' AND NOT non_unique) AS has_unique_key
    FROM information_schema.statistics WHERE table_schema = %s AND table_name = %s LIMIT 1
"""


class Ordering(enum.Enum):
    """The other changes with which a change of a table keeps its order."""

    GLOBAL = enum.auto()
    """Those of all such tables: with a foreign key in either direction, a full-text or spatial index, or
    no primary key."""
    TABLE = enum.auto()
    """Those of its table. The check of a secondary unique key locks gaps, which would block other inserts."""
    UNLESS_ALL_INSERTS = enum.auto()
    """Those of its table, unless the batch only inserts into it."""


async def read_ordering(session: Session, table_map: TableMap) -> Ordering:
    name = table_map.decode_name()
    (row,) = await session.execute(_TABLE_QUERY, name, name, *name, *name)
    if not row["is_independent"]:
        return Ordering.GLOBAL
    return Ordering.TABLE if row["has_unique_key"] else Ordering.UNLESS_ALL_INSERTS


def partition_changes(
    changes: list[Change], orderings: Mapping[bytes, Ordering]
) -> tuple[list[Change], list[list[Change]]]:
    """Return the changes in global order, and those of each branch. `orderings` is by table name."""
    names = {name: name if ordering is not Ordering.GLOBAL else b"" for name, ordering in orderings.items()}
    groups: dict[bytes, list[Change]] = defaultdict(list)
    for change in changes:
        groups[names[change[0].table_map.name]].append(change)
    ordered_changes, parts = groups.pop(b"", []), []
    for name, group in groups.items():
        is_divisible = orderings[name] is Ordering.UNLESS_ALL_INSERTS and all(
            row_format.header[TYPE_OFFSET] == WRITE_ROWS for row_format, _ in group
        )
        size = -(-len(group) // MAX_INSERT_PART_COUNT) if is_divisible else len(group)
        parts += [group[start : start + size] for start in range(0, len(group), size)]
    branches: list[list[Change]] = [[] for _ in range(min(BRANCH_COUNT, len(parts)))]
    for part in sorted(parts, key=len, reverse=True):
        min(branches, key=len).extend(part)
    return ordered_changes, [merge_changes(branch) for branch in branches]
