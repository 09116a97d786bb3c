"""Reads InnoDB's transactions. MySQL 9 fails innodb_trx while a statement in it is not valid utf8mb3."""

from ackctl.engines.mysql.connection.sessions import CANNOT_CONVERT_STRING_ERROR, Row, Session, StatementError

_TABLE_NAME = "information_schema.innodb_trx"
_LOCKING_TRANSACTIONS = """(
    SELECT DISTINCT trx_id, processlist_id AS trx_mysql_thread_id,
        IF(is_waiting, 'LOCK WAIT', 'RUNNING') AS trx_state
    FROM performance_schema.threads STRAIGHT_JOIN (
        SELECT engine_transaction_id AS trx_id, MAX(lock_status = 'WAITING') AS is_waiting,
            MAX(IF(lock_type = 'TABLE', thread_id, NULL)) AS thread_id
        FROM performance_schema.data_locks WHERE lock_type = 'TABLE' OR lock_status = 'WAITING'
        GROUP BY engine_transaction_id
    ) AS transactions USING (thread_id)) AS innodb_trx"""
"""A table lock precedes every row lock, and names the right thread. The read scans every locked row."""
_NO_TRANSACTIONS = (
    "(SELECT 0 AS trx_id, 0 AS trx_mysql_thread_id, '' AS trx_state FROM DUAL WHERE FALSE) AS innodb_trx"
)
_HAS_ROW_WAIT_QUERY = "SELECT 1 FROM performance_schema.data_lock_waits LIMIT 1"


async def query_transactions(session: Session, queries: str) -> list[list[Row]]:
    """Run a batch of reads about row waits. It may use trx_id, trx_mysql_thread_id and trx_state."""
    try:
        return await session.execute_batch(queries)
    except StatementError as error:
        if error.code != CANNOT_CONVERT_STRING_ERROR:
            raise
    table = _LOCKING_TRANSACTIONS if await session.read_value(_HAS_ROW_WAIT_QUERY) else _NO_TRANSACTIONS
    return await session.execute_batch(queries.replace(_TABLE_NAME, table))
