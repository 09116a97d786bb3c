"""Reads InnoDB's transactions. MySQL 9 fails innodb_trx while a statement in it is not valid utf8mb3."""

from ackctl.engines.mysql.connection.sessions import CANNOT_CONVERT_STRING_ERROR, Row, Session, StatementError

_TABLE_NAME = "information_schema.innodb_trx"
_WAITING_TRANSACTIONS = """(
    SELECT DISTINCT NULL AS trx_id, processlist_id AS trx_mysql_thread_id, 'LOCK WAIT' AS trx_state
    FROM performance_schema.threads STRAIGHT_JOIN (
        SELECT DISTINCT requesting_thread_id AS thread_id FROM performance_schema.data_lock_waits
    ) AS waits USING (thread_id)) AS innodb_trx"""
"""Only data_locks has the threads of the other transactions, and its read scans every locked row."""


async def query_transactions(session: Session, queries: str) -> list[list[Row]]:
    """Run a batch of reads about row waits. It may use trx_id, trx_mysql_thread_id and trx_state.

    The fallback has only the transactions that wait, and no trx_id.
    """
    try:
        return await session.execute_batch(queries)
    except StatementError as error:
        if error.code != CANNOT_CONVERT_STRING_ERROR:
            raise
    return await session.execute_batch(queries.replace(_TABLE_NAME, _WAITING_TRANSACTIONS))
