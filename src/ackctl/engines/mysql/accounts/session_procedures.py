"""The procedures that stand in for KILL, which needs CONNECTION_ADMIN. That privilege passes the gate."""

from ackctl.engines.mysql.connection.credentials import DBA_USER, ROOT_USER, SUPERUSER
from ackctl.engines.mysql.connection.sessions import Session

_SCOPES_BY_NAME = {"kill_query": "QUERY", "kill_session": "CONNECTION"}
_PROCEDURE_QUERIES = """
    SELECT 1 FROM information_schema.schemata WHERE schema_name = 'ackctl';
    SELECT routine_name AS name FROM information_schema.routines WHERE routine_schema = 'ackctl'
"""


async def list_missing_procedures(session: Session) -> tuple[str, ...]:
    """The empty recipient of a clone lacks the schema, and needs none."""
    schemas, procedures = await session.execute_batch(_PROCEDURE_QUERIES)
    return tuple(sorted(_SCOPES_BY_NAME.keys() - {row["name"] for row in procedures})) if schemas else ()


def format_definition(name: str) -> str:
    """An application can have EXECUTE on every schema, so the procedure checks its caller."""
    return f"""CREATE DEFINER = {SUPERUSER}@localhost PROCEDURE ackctl.{name}(session_id BIGINT UNSIGNED)
    BEGIN
        IF USER() NOT IN {tuple(f"{user}@localhost" for user in (ROOT_USER, DBA_USER, SUPERUSER))} THEN
            SIGNAL SQLSTATE '42000' SET MYSQL_ERRNO = 1227, MESSAGE_TEXT = 'Access denied; use root.cnf';
        ELSEIF EXISTS (
            SELECT 1 FROM performance_schema.threads WHERE processlist_id = session_id
            AND (name NOT IN ('thread/sql/one_connection', 'thread/sql/event_worker')
                OR processlist_user REGEXP '^ackctl_(admin|clone|fence|marker|replica_[0-9]+)$')
        ) THEN
            SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1095,
                MESSAGE_TEXT = 'session_id belongs to ackctl or to the server';
        END IF;
        KILL {_SCOPES_BY_NAME[name]} session_id;
    END"""
