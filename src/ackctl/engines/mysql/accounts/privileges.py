"""Reads the grant tables, and decides which accounts can bypass the binary log, the acks or the gate."""

import json
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from ackctl.engines.mysql.connection.sessions import Session

BYPASS_PRIVILEGES = frozenset(
    {
        "BINLOG_ADMIN",  # BINLOG writes any table, and PURGE BINARY LOGS deletes what a replica needs.
        "CLONE_ADMIN",
        "CONNECTION_ADMIN",
        "FILE",
        "INNODB_REDO_LOG_ENABLE",
        "RELOAD",  # RESET REPLICA, and RESET BINARY LOGS AND GTIDS.
        "REPLICATION_APPLIER",
        "REPLICATION_SLAVE_ADMIN",
        "SESSION_VARIABLES_ADMIN",
        "SET_ANY_DEFINER",  # MySQL runs an object of user@'' with the privileges of user@'%'.
        "SHUTDOWN",
        "SUPER",
        "SYSTEM_VARIABLES_ADMIN",
    }
)
GRANT_TABLE_ACCESS = "write access to mysql.*"
"""Stands for each of `TABLE_WRITE_PRIVILEGES` on that schema, with which an account can get any other."""
TABLE_WRITE_PRIVILEGES = frozenset({"ALTER", "CREATE", "DELETE", "DROP", "INSERT", "TRIGGER", "UPDATE"})
SCHEMA_WRITE_PRIVILEGES = TABLE_WRITE_PRIVILEGES | {"INDEX", "REFERENCES"}

_PRIVILEGES_BY_COLUMN = {
    f"{name.lower()}_priv": name
    for name in ("FILE", "RELOAD", "SHUTDOWN", "SUPER", *sorted(SCHEMA_WRITE_PRIVILEGES))
}
_WRITE_COLUMNS = ", ".join(f"{name}_priv" for name in sorted(TABLE_WRITE_PRIVILEGES))
# Unlike information_schema, the tables need no ACL lock, which an account statement holds until its acks.
_GRANT_QUERIES = f"""
    SELECT user AS user, host AS host, user_attributes ->> '$.Restrictions' AS restrictions,
        {", ".join(f"{column} AS {column}" for column in _PRIVILEGES_BY_COLUMN)}
        FROM mysql.user WHERE 'Y' IN ({", ".join(_PRIVILEGES_BY_COLUMN)});
    SELECT user AS user, host AS host, priv AS privilege FROM mysql.global_grants;
    SELECT user AS user, host AS host FROM mysql.db
        WHERE IF(@@global.partial_revokes, db = 'mysql', 'mysql' LIKE db) AND 'Y' IN ({_WRITE_COLUMNS})
        UNION SELECT user, host FROM mysql.tables_priv WHERE db = 'mysql'
        AND CONCAT(table_priv, ',', column_priv) REGEXP '(?i){"|".join(sorted(TABLE_WRITE_PRIVILEGES))}';
    SELECT from_user AS from_user, from_host AS from_host, to_user AS to_user, to_host AS to_host
        FROM mysql.role_edges
"""


class AccountName(NamedTuple):
    user: str
    host: str


@dataclass(frozen=True)
class Grants:
    """Each mapping has an empty default."""

    bypass_privileges: dict[AccountName, set[str]]
    """Also those that an account has through its roles."""
    static_privileges: dict[AccountName, set[str]]
    """The direct global grants among `BYPASS_PRIVILEGES` and `SCHEMA_WRITE_PRIVILEGES`."""
    dynamic_privileges: dict[AccountName, set[str]]
    """The direct grants."""
    revoked_privileges: dict[AccountName, dict[str, set[str]]]
    """The partial revokes, by schema."""


async def read_grants(session: Session) -> Grants:
    users, dynamic_grants, schema_writers, edges = await session.execute_batch(_GRANT_QUERIES)
    grants = Grants(defaultdict(set), defaultdict(set), defaultdict(set), defaultdict(dict))
    for row in users:
        account = AccountName(row["user"], row["host"])
        privileges = {name for column, name in _PRIVILEGES_BY_COLUMN.items() if row[column] == "Y"}
        grants.static_privileges[account] = privileges
        for restriction in json.loads(row["restrictions"] or "[]"):
            grants.revoked_privileges[account][restriction["Database"]] = set(restriction["Privileges"])
        if privileges & TABLE_WRITE_PRIVILEGES - grants.revoked_privileges[account].get("mysql", set()):
            grants.bypass_privileges[account].add(GRANT_TABLE_ACCESS)
        grants.bypass_privileges[account] |= privileges & BYPASS_PRIVILEGES
    for row in dynamic_grants:
        account = AccountName(row["user"], row["host"])
        grants.dynamic_privileges[account].add(row["privilege"])
        if row["privilege"] in BYPASS_PRIVILEGES:
            grants.bypass_privileges[account].add(row["privilege"])
    for row in schema_writers:
        grants.bypass_privileges[AccountName(row["user"], row["host"])].add(GRANT_TABLE_ACCESS)
    grantees = defaultdict(list)
    for row in edges:
        grantees[row["from_user"], row["from_host"]].append(AccountName(row["to_user"], row["to_host"]))
    pending_roles = list(grants.bypass_privileges)
    while pending_roles:
        role = pending_roles.pop()
        for grantee in grantees[role]:
            if not grants.bypass_privileges[role] <= grants.bypass_privileges[grantee]:
                grants.bypass_privileges[grantee] |= grants.bypass_privileges[role]
                pending_roles.append(grantee)
    return grants
