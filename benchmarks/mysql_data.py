"""Synthetic data for MySQL benchmarks. Each schema has about 640 bytes on disk for each of its units."""

from typing import Any, Literal, NamedTuple

from ackctl.lab.load.mysql_session import execute_statements

SchemaName = Literal["payments", "orders", "random"]

UNIT_SIZE = 640
BATCH_SIZE = 1000
ACCOUNT_COUNT = 100_000

NUMBERS_TABLE = f"""
    CREATE TABLE numbers (n INT PRIMARY KEY);
    INSERT INTO numbers VALUES {",".join(f"({number})" for number in range(BATCH_SIZE))}
"""
_WORD = "SUBSTRING(MD5(FLOOR(POW(RAND(), 4) * 5000)), 1, 3 + RAND() * 5)"
"""One of a vocabulary with uneven frequencies."""


class Schema(NamedTuple):
    tables: str
    batch: str
    """Inserts the units from `@first` on."""
    changes: str = "DO 0"
    """What happens to the old rows while a batch of new ones arrives."""


SCHEMAS: dict[SchemaName, Schema] = {
    # Sequential primary keys, three secondary indexes with random keys, and hot accounts.
    "payments": Schema(
        f"""
        CREATE TABLE accounts (id INT PRIMARY KEY, email VARCHAR(80), balance BIGINT, updated_at DATETIME(6));
        CREATE TABLE payments (id BIGINT PRIMARY KEY, idempotency_key BINARY(16) UNIQUE, account_id INT,
            merchant_id INT, amount BIGINT, currency CHAR(3), status VARCHAR(16), card_token CHAR(24),
            metadata JSON, created_at DATETIME(6),
            KEY (account_id, created_at), KEY (merchant_id, created_at));
        CREATE TABLE ledger (id BIGINT PRIMARY KEY, payment_id BIGINT, account_id INT, amount BIGINT,
            kind VARCHAR(16), created_at DATETIME(6), KEY (payment_id), KEY (account_id));
        INSERT INTO accounts SELECT a.n * {BATCH_SIZE} + b.n,
            CONCAT(HEX(RANDOM_BYTES(6)), '@example.com'), 0, NOW()
            FROM numbers a, numbers b WHERE a.n < {ACCOUNT_COUNT // BATCH_SIZE} ORDER BY 1
        """,
        f"""
        INSERT INTO payments SELECT @first + n, RANDOM_BYTES(16), POW(RAND(), 3) * {ACCOUNT_COUNT},
            POW(RAND(), 6) * 20000, EXP(RAND() * 11), ELT(1 + POW(RAND(), 3) * 3, 'USD', 'EUR', 'GBP', 'JPY'),
            IF(RAND() < 0.95, 'captured', 'declined'), TO_BASE64(RANDOM_BYTES(18)),
            JSON_OBJECT('order_id', FLOOR(RAND() * 1e9), 'ip', INET_NTOA(RAND() * 4e9),
                'channel', IF(RAND() < 0.6, 'web', 'app'), 'risk_score', FLOOR(RAND() * 100)),
            '2026-01-01' + INTERVAL (@first + n + RAND()) * 5000 MICROSECOND FROM numbers;
        INSERT INTO ledger SELECT 2 * id + n, id, IF(n, merchant_id, account_id), IF(n, amount, -amount),
            IF(n, 'credit', 'debit'), created_at
            FROM payments JOIN numbers ON n < 2 WHERE id >= @first ORDER BY 1
        """,
        f"""
        SET @account = @first DIV 2 % {ACCOUNT_COUNT};
        UPDATE accounts SET balance = RAND() * 1e7, updated_at = NOW(6)
            WHERE id >= @account AND id < @account + {BATCH_SIZE // 2};
        UPDATE payments JOIN (SELECT DISTINCT FLOOR(@first * (1 - POW(RAND(), 6))) AS id FROM numbers
            WHERE n < {BATCH_SIZE // 50}) AS refunds USING (id) SET status = 'refunded'
        """,
    ),
    # No part of ackctl was tuned to this one: text, wide rows and textual UUIDs.
    "orders": Schema(
        """
        CREATE TABLE orders (id BIGINT PRIMARY KEY, reference CHAR(32) CHARSET ascii UNIQUE, customer_id INT,
            state VARCHAR(12), address VARCHAR(120), note TEXT, total DECIMAL(12, 2), ordered_at TIMESTAMP,
            KEY (customer_id), KEY (state, ordered_at));
        CREATE TABLE order_lines (order_id BIGINT, position TINYINT, sku VARCHAR(20), title VARCHAR(80),
            quantity SMALLINT, price DECIMAL(10, 2), PRIMARY KEY (order_id, position), KEY (sku))
        """,
        f"""
        INSERT INTO orders SELECT @first + n, HEX(RANDOM_BYTES(16)), POW(RAND(), 2) * 1e6, 'shipped',
            CONCAT_WS(' ', FLOOR(RAND() * 300), {_WORD}, 'Street,', {_WORD}, FLOOR(RAND() * 1e5)),
            IF(RAND() < 0.7, CONCAT_WS(' ', {", ".join([_WORD] * 16)}), NULL), EXP(RAND() * 7),
            FROM_UNIXTIME(1767225600 + (@first + n) DIV 20) FROM numbers;
        INSERT INTO order_lines SELECT id, n, CONCAT('SKU-', FLOOR(POW(RAND(), 3) * 50000)),
            CONCAT_WS(' ', {", ".join([_WORD] * 4)}), 1 + POW(RAND(), 4) * 9, EXP(RAND() * 5)
            FROM orders JOIN numbers ON n < 3 WHERE id >= @first ORDER BY 1, 2
        """,
        f"""
        UPDATE orders JOIN (SELECT DISTINCT FLOOR(@first * (1 - POW(RAND(), 8))) AS id FROM numbers
            WHERE n < {BATCH_SIZE // 20}) AS returned USING (id) SET state = 'returned'
        """,
    ),
    # Its pages still shrink by a fifth, because of their free space.
    "random": Schema(
        "CREATE TABLE blobs (id BIGINT PRIMARY KEY, content BLOB)",
        "INSERT INTO blobs SELECT @first + n, RANDOM_BYTES(570) FROM numbers",
    ),
}


async def insert_data(
    connection: Any, name: SchemaName, size: int, *, changes_old_rows: bool = False
) -> None:
    """Add about `size` bytes. One session fills the pages as an application's sequential keys would."""
    schema = SCHEMAS[name]
    if not (await execute_statements(connection, "SHOW TABLES LIKE 'numbers'")).rows:
        progress = "CREATE TABLE progress (id INT PRIMARY KEY, unit_count BIGINT)"
        await execute_statements(
            connection, f"{NUMBERS_TABLE};{schema.tables};{progress};INSERT INTO progress VALUES (0, 0)"
        )
    for _ in range(size // (UNIT_SIZE * BATCH_SIZE)):
        await execute_statements(
            connection,
            f"SELECT unit_count INTO @first FROM progress; BEGIN; {schema.batch};"
            f"{schema.changes if changes_old_rows else 'DO 0'};"
            f"UPDATE progress SET unit_count = unit_count + {BATCH_SIZE}; COMMIT",
        )
