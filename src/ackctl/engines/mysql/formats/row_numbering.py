"""Decides whether an ALTER TABLE gives the rows other AUTO_INCREMENT values on each server.

Each server numbers the rows itself. Later row events then overwrite other rows without an error.
"""

from ackctl.engines.mysql.formats.table_definitions import PRIMARY_KEY_NAME, KeyPart, TableDefinition
from ackctl.engines.mysql.formats.table_statements import TableStatement, apply_alteration


def may_number_rows(statement: TableStatement) -> bool:
    """Return whether `explain_row_numbering` can refuse `statement` for any table."""
    additions = apply_alteration(TableDefinition(), statement)
    return additions.find_auto_increment_column() is not None or PRIMARY_KEY_NAME in additions.keys


def _needs_sort(old: TableDefinition, new: TableDefinition, added_name: str) -> bool:
    """A rebuild keeps the order of the rows if their key stays, or becomes the added column alone."""
    new_keys = new.list_clustering_keys()
    kept_keys = [
        tuple(part._replace(column_name=new.columns[part.column_name].previous_name or "") for part in parts)
        for parts in new_keys
    ]
    is_added_key = [[part[:3] for part in parts] for parts in new_keys] == [[KeyPart(added_name)[:3]]]
    return not (is_added_key or all(parts in kept_keys for parts in old.list_clustering_keys()))


def explain_row_numbering(
    old: TableDefinition, new: TableDefinition, statement: TableStatement
) -> str | None:
    """Return the cause and the safe form if `statement` can do that to a table `old` that has rows."""
    if (name := new.find_auto_increment_column()) is None:
        return None
    column, old_name = new.columns[name], old.find_auto_increment_column()
    if old_name is not None and column.previous_name == old_name:
        if column.is_nullable or not old.columns[old_name].is_nullable:
            return None
        return (
            f"each server would replace the NULLs of column {name} from its own AUTO_INCREMENT counter; "
            "give those rows values, and first make it NOT NULL without AUTO_INCREMENT"
        )
    if not old.list_clustering_keys():
        return (
            f"the table has no primary key, so each server would number column {name} in its own order of "
            "insertion; add a primary key in a statement of its own first, or copy the rows into a new table"
        )
    is_counter_kept = old_name and any(kept.previous_name == old_name for kept in new.columns.values())
    if is_counter_kept and not statement.sets_counter:
        return (
            f"each server would number column {name} from its own counter of column {old_name}; "
            "add the clause AUTO_INCREMENT = n"
        )
    if column.previous_name is None and not statement.copies_rows and _needs_sort(old, new, name):
        return (
            f"with the new primary key, several threads would number column {name} in a random order; "
            "add the clause ALGORITHM = COPY"
        )
    return None
