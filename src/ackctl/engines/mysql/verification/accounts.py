"""The tables of the accounts, and the part of each that is equal on all members."""

from typing import NamedTuple

from ackctl.engines.mysql.connection.credentials import DBA_USER, IS_OWN_USER, ROOT_USER, SUPERUSER
from ackctl.engines.row_hasher import Table

_IS_REPLICATED = (
    f"NOT ({IS_OWN_USER} OR (host = 'localhost' AND "
    f"(user IN {(ROOT_USER, DBA_USER, SUPERUSER)} OR LEFT(user, 6) = 'mysql.')))"
)
"""Each agent manages these accounts without the log, and each release has its own system accounts."""


class AccountTable(NamedTuple):
    condition: str = _IS_REPLICATED
    local_columns: frozenset[str] = frozenset()
    """Each server derives these from its own clock or session."""


_GRANT_TABLE = AccountTable(local_columns=frozenset({"Grantor", "Timestamp"}))
ACCOUNT_TABLES = {
    Table("mysql", name): table
    for name, table in {
        "user": AccountTable(local_columns=frozenset({"password_last_changed"})),
        "password_history": AccountTable(local_columns=frozenset({"Password_timestamp"})),
        # Each agent grants SYSTEM_USER to the accounts that can bypass the log.
        "global_grants": AccountTable(f"{_IS_REPLICATED} AND priv != 'SYSTEM_USER'"),
        "db": AccountTable(),
        "tables_priv": _GRANT_TABLE,
        "columns_priv": _GRANT_TABLE,
        "procs_priv": _GRANT_TABLE,
        "proxies_priv": _GRANT_TABLE,
        "default_roles": AccountTable(),
        "role_edges": AccountTable(
            f"(to_user, to_host) IN (SELECT user, host FROM mysql.user WHERE {_IS_REPLICATED})"
        ),
    }.items()
}
