"""The procedures that stand in for statements which MySQL refuses to the account of root.cnf.

KILL needs CONNECTION_ADMIN, which passes the gate. An account with a partial revoke cannot run
REVOKE ALL ON *.*, and in MySQL 8.4 it cannot revoke that privilege globally either.
"""

from ackctl.engines.mysql.connection.credentials import DBA_USER, ROOT_USER, SUPERUSER
from ackctl.engines.mysql.connection.sessions import Session

_PROCEDURE_QUERIES = """
    SELECT 1 FROM information_schema.schemata WHERE schema_name = 'ackctl';
    SELECT routine_name AS name FROM information_schema.routines WHERE routine_schema = 'ackctl'
"""


def _format_procedure(name: str, parameters: str, body: str) -> str:
    """An application can have EXECUTE on every schema, so the procedure checks its caller."""
    return f"""CREATE DEFINER = {SUPERUSER}@localhost PROCEDURE ackctl.{name}({parameters})
    BEGIN
        IF USER() NOT IN {tuple(f"{user}@localhost" for user in (ROOT_USER, DBA_USER, SUPERUSER))} THEN
            SIGNAL SQLSTATE '42000' SET MYSQL_ERRNO = 1227, MESSAGE_TEXT = 'Access denied; use root.cnf';
        END IF;
        {body};
    END"""


_KILL_CHECK = """IF EXISTS (
            SELECT 1 FROM performance_schema.threads WHERE processlist_id = session_id
            AND (name NOT IN ('thread/sql/one_connection', 'thread/sql/event_worker')
                OR processlist_user REGEXP '^ackctl_(admin|clone|fence|marker|replica_[0-9]+)$')
        ) THEN
            SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1095,
                MESSAGE_TEXT = 'session_id belongs to ackctl or to the server';
        END IF"""
# The parser trims names and folds their case, so only the exact text of a stored account is accepted.
_REVOKE_BODY = f"""IF privilege_list IS NULL OR privilege_list REGEXP '[^A-Za-z_, ]' THEN
            SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1210,
                MESSAGE_TEXT = 'privilege_list must be ALL, or privileges that are separated by commas';
        ELSEIF user_name IN {(ROOT_USER, DBA_USER)}
            OR EXISTS (SELECT 1 FROM mysql.global_grants WHERE user = user_name AND priv = 'SYSTEM_USER')
            OR NOT EXISTS (
                SELECT 1 FROM mysql.user
                WHERE HEX(user) = HEX(user_name) AND HEX(host) = HEX(host_name)
            )
        THEN
            SIGNAL SQLSTATE '42000' SET MYSQL_ERRNO = 1227,
                MESSAGE_TEXT = 'user_name@host_name does not exist, or only superuser.cnf can change it';
        END IF;
        SET @ackctl_revoke =
            CONCAT('REVOKE ', privilege_list, ' ON *.* FROM ', QUOTE(user_name), '@', QUOTE(host_name));
        PREPARE ackctl_revoke FROM @ackctl_revoke;
        EXECUTE ackctl_revoke;
        DEALLOCATE PREPARE ackctl_revoke"""
_REVOKE_PARAMETERS = ", ".join(
    f"{name} TEXT CHARACTER SET utf8mb3 COLLATE utf8mb3_bin"
    for name in ("privilege_list", "user_name", "host_name")
)
_DEFINITIONS_BY_NAME = {
    name: _format_procedure(name, parameters, body)
    for name, parameters, body in (
        ("kill_query", "session_id BIGINT UNSIGNED", f"{_KILL_CHECK}; KILL QUERY session_id"),
        ("kill_session", "session_id BIGINT UNSIGNED", f"{_KILL_CHECK}; KILL CONNECTION session_id"),
        ("revoke_global", _REVOKE_PARAMETERS, _REVOKE_BODY),
    )
}


async def list_missing_definitions(session: Session) -> tuple[str, ...]:
    """The empty recipient of a clone lacks the schema, and needs none."""
    schemas, procedures = await session.execute_batch(_PROCEDURE_QUERIES)
    names = {row["name"] for row in procedures}
    return tuple(text for name, text in _DEFINITIONS_BY_NAME.items() if schemas and name not in names)
