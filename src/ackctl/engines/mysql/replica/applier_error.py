"""Names the statement at which a replica's applier has stopped. The coordinator's error only refers to it."""

import re

from ackctl.engines.mysql.connection.redaction import format_statement, redact_applier_error
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE

_QUERY = f"""
    SELECT applying_transaction AS gtid, last_error_number AS code, last_error_message AS message
    FROM {WORKER_TABLE}
    WHERE last_error_number = %s AND applying_transaction != '' ORDER BY last_error_timestamp LIMIT 1
"""
_WORKER_PREFIX_PATTERN = re.compile(r"\AWorker \d+ failed executing transaction [^;]*; ")
"""An applier without workers reports the cause alone."""


async def add_worker_error(session: Session, channel: Row) -> Row:
    """Return `channel` with the first failed worker's error, without values, in Last_SQL_Error."""
    if not channel.get("Last_SQL_Errno") or not (
        rows := await session.execute(_QUERY, channel["Last_SQL_Errno"])
    ):
        return channel
    (worker,) = rows
    cause = _WORKER_PREFIX_PATTERN.sub("", worker["message"])
    # The server escapes no value, so a second separator would make the start of the statement uncertain.
    parts = cause.split(" Query: '")
    has_statement = len(parts) == 2 and "' on query. Default database: '" in parts[0]
    subject = format_statement(parts[1].removesuffix("'")) if has_statement else redact_applier_error(cause)
    return channel | {"Last_SQL_Error": f"error {worker['code']} in transaction {worker['gtid']}: {subject}"}
