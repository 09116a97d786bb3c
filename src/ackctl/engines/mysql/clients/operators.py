"""Tells the sessions of administrators, backups and monitoring from those of applications."""

import functools
import ipaddress
import re
from collections.abc import Iterable
from typing import NamedTuple

from ackctl.engines.mysql.connection.sessions import Row, Session


def _format_accounts_query(privilege_columns: str) -> str:
    """Select the accounts that have CONNECTION_ADMIN or one of `privilege_columns`, also through a role."""
    return f"""
        WITH RECURSIVE operators (user, host) AS (
            SELECT user, host FROM mysql.user WHERE 'Y' IN ({privilege_columns})
            UNION SELECT user, host FROM mysql.global_grants WHERE priv = 'CONNECTION_ADMIN'
            UNION SELECT to_user, to_host FROM mysql.role_edges
                JOIN operators ON (from_user, from_host) = (operators.user, operators.host))
        SELECT user AS user, host AS host FROM operators
    """


OPERATORS_QUERY = _format_accounts_query("process_priv, reload_priv, super_priv")
_ACCOUNT_QUERIES = f"""
    {OPERATORS_QUERY}; {_format_accounts_query("super_priv")};
    SELECT user AS user, host AS host FROM mysql.user WHERE user IN %s ORDER BY LENGTH(host) DESC
"""
_WILDCARDS = {"%": ".*", "_": "."}


class Privileges(NamedTuple):
    is_operator: bool
    is_administrator: bool


def _matches_host(account_host: str, client_host: str) -> bool:
    """`account_host` is a pattern of LIKE or a network. A network may match any client that has a name."""
    if "/" in account_host:
        try:
            return ipaddress.ip_address(client_host) in ipaddress.ip_network(account_host, strict=False)
        except ValueError:
            return client_host != "localhost"
    return bool(_compile_host(account_host).fullmatch(client_host))


@functools.lru_cache(maxsize=4096)
def _compile_host(account_host: str) -> re.Pattern[str]:
    tokens = re.findall(r"\\?.", account_host)
    return re.compile("".join(_WILDCARDS.get(token) or re.escape(token[-1]) for token in tokens))


async def read_privileges(session: Session, threads: Iterable[Row]) -> dict[tuple[str, str], Privileges]:
    """Return an entry for the `user` and `host` of each thread.

    The server does not show a session's account, so the most specific host that can match decides.
    If none does, the user name alone decides.
    """
    if not (clients := {(row["user"], row["host"]) for row in threads}):
        return {}
    results = await session.execute_batch(_ACCOUNT_QUERIES, tuple({user for user, _ in clients}))
    operators, administrators, accounts = (
        dict.fromkeys((row["user"], row["host"].lower()) for row in rows) for rows in results
    )
    operator_users, administrator_users = ({user for user, _ in keys} for keys in (operators, administrators))
    patterns = [key for key in accounts if key[0] in operator_users and re.search("[%_/]", key[1])]

    def find_privileges(user: str, host: str) -> Privileges:
        matches = (key for key in patterns if key[0] == user and _matches_host(key[1], host))
        if account := (user, host) if (user, host) in accounts else next(matches, None):
            return Privileges(account in operators, account in administrators)
        return Privileges(user in operator_users, user in administrator_users)

    return {(user, host): find_privileges(user, (host or "").lower()) for user, host in clients}
