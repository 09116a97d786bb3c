"""Follows tables, their rows and their AUTO_INCREMENT columns through the statements of a log."""

from itertools import permutations

from ackctl.engines.mysql.checks.alterations import Alteration
from ackctl.engines.mysql.checks.auto_increment_columns import Column, ColumnSnapshot, TableName
from ackctl.engines.mysql.formats.column_definitions import has_nullable_column


def _may_number_nulls(
    alteration: Alteration, previous_column: Column | None, nullable_tables: set[TableName]
) -> bool:
    """An AUTO_INCREMENT column that becomes NOT NULL numbers its NULLs from the server's own counter."""
    if previous_column:
        return previous_column.is_nullable and alteration.may_change_column(previous_column)
    return alteration.table_name in nullable_tables and may_change_nullability(alteration)


def may_change_nullability(alteration: Alteration) -> bool:
    return not {"modify", "change", "primary"}.isdisjoint(alteration.tokens)


def add_nullable_table(nullable_tables: set[TableName], alteration: Alteration) -> None:
    """No name is removed, because `nullable_tables` may reflect `alteration` and later ones already."""
    if alteration.new_table_name and (
        alteration.table_name in nullable_tables or has_nullable_column(alteration.tokens)
    ):
        nullable_tables.add(alteration.new_table_name)


def list_null_numberings(alterations: dict[str, Alteration], snapshot: ColumnSnapshot) -> set[str]:
    """Return the GTIDs of those that may number NULLs. `alterations` must begin at `snapshot.start`."""
    columns, nullable_tables, gtids = snapshot.columns.copy(), snapshot.nullable_tables.copy(), set()
    for gtid, alteration in alterations.items():
        if _may_number_nulls(alteration, columns.get(alteration.table_name), nullable_tables):
            gtids.add(gtid)
        forget_columns(columns, alteration)
        add_nullable_table(nullable_tables, alteration)
    return gtids


def forget_columns(columns: dict[TableName, Column], alteration: Alteration) -> None:
    """Remove each entry that `alteration` may have outdated. `columns` may reflect it already."""
    if alteration.is_creation:
        return
    name, new_name = alteration.table_name, alteration.new_table_name
    if not name[1]:
        for table_name in [table_name for table_name in columns if table_name[0] == name[0]]:
            del columns[table_name]
    elif name in columns and (name != new_name or alteration.may_change_column(columns[name])):
        del columns[name]
    if new_name and new_name != name:
        columns.pop(new_name, None)


def merge_scans(earlier: dict[str, Alteration], later: dict[str, Alteration]) -> dict[str, Alteration]:
    """The result is in the order of the log."""
    return {gtid: item for gtid, item in earlier.items() if gtid not in later} | later


def trace_rows(alterations: dict[str, Alteration], gtid: str) -> list[list[Alteration]]:
    """Return a history for each table that can have the rows that the statement `gtid` has altered.

    It has that statement and the later ones on those rows. EXCHANGE PARTITION moves some to another table.
    """
    histories = [[alterations[gtid]]]
    for alteration in list(alterations.values())[list(alterations).index(gtid) + 1 :]:
        for history in histories:
            if alteration.table_name == history[-1].new_table_name and not alteration.is_creation:
                history.append(alteration)
        if other_name := alteration.exchanged_table_name:
            by_name = {history[-1].new_table_name: history for history in histories}
            for source, target in permutations((alteration.table_name, other_name), 2):
                if source in by_name and target not in by_name:
                    histories.append([*by_name[source], Alteration(source, [], target)])
    return histories


def list_renames(histories: list[list[Alteration]]) -> list[Alteration]:
    return [item for history in histories for item in history if item.table_name != item.new_table_name]
