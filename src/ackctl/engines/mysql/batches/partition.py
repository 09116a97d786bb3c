"""Divides the changes of a batch among sessions by table. Their order across sessions has no effect.

Row events fire no trigger, so only a foreign key lets a change of one table read, lock or write another. No
key is compared here, so neither unique keys nor collations matter.
"""

from collections import defaultdict
from collections.abc import Mapping

from ackctl.engines.mysql.batches.statements import Change, TableMap, merge_changes
from ackctl.engines.mysql.connection.sessions import Session

BRANCH_COUNT = 3
"""The sessions that apply changes beside the coordinator. The worker's parser cannot supply more."""

_INDEPENDENCE_QUERY = """
    SELECT SUM(index_name = 'PRIMARY') AND NOT SUM(index_type != 'BTREE') AND NOT EXISTS (
        SELECT 1 FROM information_schema.referential_constraints
        WHERE (constraint_schema, table_name) = %s OR (unique_constraint_schema, referenced_table_name) = %s
    ) AND EXISTS (
        SELECT 1 FROM information_schema.tables
        WHERE table_schema = %s AND table_name = %s AND engine = 'InnoDB' AND table_schema != 'mysql'
    ) FROM information_schema.statistics WHERE table_schema = %s AND table_name = %s LIMIT 1
"""


async def is_table_independent(session: Session, table_map: TableMap) -> bool:
    """Such a table has a primary key, only B-tree indexes, and no foreign key in either direction."""
    name = table_map.decode_name()
    return bool(await session.read_value(_INDEPENDENCE_QUERY, name, name, *name, *name))


def _measure_changes(changes: list[Change]) -> int:
    return sum(len(rows) for _, rows in changes)


def partition_changes(changes: list[Change], independence: Mapping[bytes, bool]) -> list[list[Change]]:
    """Return the changes of the coordinator, and then those of each branch. `independence` is by table name.

    The coordinator has all dependent tables, in their common order. A branch's rows are sent twice, so the
    coordinator also has the largest table if there are none.
    """
    groups: dict[bytes, list[Change]] = defaultdict(list)
    for change in changes:
        name = change[0].table_map.name
        groups[name if independence[name] else b""].append(change)
    shares = [groups.pop(b"", []), *([] for _ in range(BRANCH_COUNT))]
    sizes = list(map(_measure_changes, shares))
    for group in sorted(map(merge_changes, groups.values()), key=_measure_changes, reverse=True):
        index = sizes.index(min(sizes))
        shares[index] += group
        sizes[index] += _measure_changes(group)
    return [shares[0], *filter(None, shares[1:])]
