"""A payments schema with random keys. zstd shrinks its pages about three times."""

from ackctl.engines.mysql.connection.sessions import Session

BATCH_SIZE = 10_000
PAYMENTS_PER_ACCOUNT = 20
PAYMENTS_PER_REFUND = 50
_SCHEMA = f"""
CREATE TABLE accounts (id INT PRIMARY KEY, email VARCHAR(80), balance BIGINT, updated_at DATETIME(6));
CREATE TABLE payments (
    id BIGINT PRIMARY KEY, idempotency_key BINARY(16) UNIQUE, account_id INT, merchant_id INT, amount BIGINT,
    currency CHAR(3), status VARCHAR(16), card_token CHAR(24), metadata JSON, created_at DATETIME(6),
    KEY (account_id, created_at), KEY (merchant_id, created_at));
CREATE TABLE ledger (
    id BIGINT PRIMARY KEY, payment_id BIGINT, account_id INT, amount BIGINT, kind VARCHAR(16),
    created_at DATETIME(6), KEY (payment_id), KEY (account_id));
CREATE TABLE numbers (n INT PRIMARY KEY);
INSERT INTO numbers VALUES {",".join(f"({number})" for number in range(BATCH_SIZE))}
"""
_INSERT_ACCOUNTS = """
INSERT INTO accounts SELECT @first + n, CONCAT(HEX(RANDOM_BYTES(6)), '@example.com'), 0, NOW(6) FROM numbers
"""
_INSERT_PAYMENTS = """
INSERT INTO payments SELECT @first + n, RANDOM_BYTES(16), POW(RAND(), 3) * @accounts, POW(RAND(), 6) * 20000,
    EXP(RAND() * 11), ELT(1 + POW(RAND(), 3) * 3, 'USD', 'EUR', 'GBP', 'JPY'),
    IF(RAND() < 0.95, 'captured', 'declined'), TO_BASE64(RANDOM_BYTES(18)),
    JSON_OBJECT('order_id', FLOOR(RAND() * 1e9), 'ip', INET_NTOA(RAND() * 4e9),
        'channel', IF(RAND() < 0.6, 'web', 'app'), 'risk_score', FLOOR(RAND() * 100)),
    '2026-01-01' + INTERVAL (@first + n + RAND()) * 5000 MICROSECOND FROM numbers;
INSERT INTO ledger SELECT 2 * id + n, id, IF(n, merchant_id, account_id), IF(n, amount, -amount),
    IF(n, 'credit', 'debit'), created_at FROM payments JOIN numbers ON n < 2 WHERE id >= @first ORDER BY 1
"""
_UPDATE_OLD_ROWS = """
UPDATE accounts SET balance = RAND() * 1e7, updated_at = NOW(6);
CREATE TEMPORARY TABLE refunds SELECT FLOOR(%s * (1 - POW(RAND(), 6))) AS id FROM numbers LIMIT %s;
UPDATE refunds STRAIGHT_JOIN payments USING (id) SET status = 'refunded'
"""
CHECKSUM_QUERY = "CHECKSUM TABLE accounts, payments, ledger"


async def _insert_batches(session: Session, statements: str, start: int, end: int) -> None:
    for first in range(start, end, BATCH_SIZE):
        await session.execute_batch(f"SET @first = {first}; {statements}")


async def create_payments(session: Session, payment_count: int) -> None:
    """Fill the session's current database."""
    account_count = payment_count // PAYMENTS_PER_ACCOUNT
    await session.execute_batch(f"SET @accounts = {account_count}; {_SCHEMA}")
    await _insert_batches(session, _INSERT_ACCOUNTS, 0, account_count)
    await _insert_batches(session, _INSERT_PAYMENTS, 0, payment_count)


async def add_payments(session: Session, payment_count: int, new_count: int) -> None:
    """Also change every balance, and refund some payments, most of them recent."""
    await session.execute(f"SET @accounts = {payment_count // PAYMENTS_PER_ACCOUNT}")
    await _insert_batches(session, _INSERT_PAYMENTS, payment_count, payment_count + new_count)
    await session.execute_batch(_UPDATE_OLD_ROWS % (payment_count, new_count // PAYMENTS_PER_REFUND))
