"""Seeded transactions on tables with every column type and every shape that batches accept."""

import json
import random

COLUMNS = {
    "TINYINT": lambda rng: rng.randint(-128, 127),
    "SMALLINT UNSIGNED": lambda rng: rng.randrange(2**16),
    "MEDIUMINT": lambda rng: rng.randint(-(2**23), 2**23 - 1),
    "INT UNSIGNED": lambda rng: rng.randrange(2**32),
    "BIGINT": lambda rng: rng.randint(-(2**63), 2**63 - 1),
    "BIGINT UNSIGNED": lambda rng: rng.randrange(2**64),
    "DECIMAL(30, 10)": lambda rng: f"{rng.randint(-(10**19), 10**19)}.{rng.randrange(10**10)}",
    "FLOAT": lambda rng: rng.uniform(-1e30, 1e30),
    "DOUBLE": lambda rng: rng.uniform(-1e300, 1e300),
    "BIT(13)": lambda rng: rng.randrange(2**13),
    "DATE": lambda rng: f"'{rng.randint(1000, 9999)}-02-28'",
    "TIME(3)": lambda rng: f"'{rng.randint(-837, 837)}:59:01.{rng.randrange(1000)}'",
    "DATETIME(6)": lambda rng: f"'{rng.randint(1000, 9999)}-12-31 23:59:59.{rng.randrange(10**6)}'",
    "TIMESTAMP(2)": lambda rng: f"FROM_UNIXTIME({rng.randint(10**6, 2**31 - 10**6)}.25)",
    "YEAR": lambda rng: rng.randint(1901, 2155),
    "CHAR(100)": lambda rng: create_text(rng, 100),
    "CHAR(8) CHARACTER SET latin1": lambda rng: f"'é{rng.randrange(1000)}'",
    "VARCHAR(20)": lambda rng: create_text(rng, 20),
    "VARCHAR(300)": lambda rng: create_text(rng, 300),
    "BINARY(16)": lambda rng: create_bytes(rng, 16),
    "VARBINARY(300)": lambda rng: create_bytes(rng, 300),
    "TINYBLOB": lambda rng: create_bytes(rng, 255),
    "BLOB": lambda rng: create_bytes(rng, 20_000),
    "MEDIUMTEXT": lambda rng: create_text(rng, 1000),
    "LONGBLOB": lambda rng: create_bytes(rng, 100),
    "MEDIUMBLOB": lambda rng: create_bytes(rng, 100),
    "TINYTEXT": lambda rng: create_text(rng, 60),
    "TEXT": lambda rng: create_text(rng, 100),
    "LONGTEXT": lambda rng: create_text(rng, 100),
    "ENUM('a', 'b', 'c')": lambda rng: rng.randint(1, 3),
    "SET('x', 'y', 'z')": lambda rng: rng.randrange(8),
    "JSON": lambda rng: f"'{json.dumps({'count': rng.randrange(99), 'list': [1, 'a' * 300]})}'",
    "GEOMETRY": lambda rng: f"POINT({rng.random()}, {rng.random()})",
}
JSON_COLUMN = f"c{list(COLUMNS).index('JSON')}"
UNINDEXED_TYPES = ("JSON", "GEOMETRY", "BLOB", "TEXT")

SCHEMA = f"""
    ALTER DATABASE app CHARACTER SET utf8mb4; USE app;
    CREATE TABLE types (id INT PRIMARY KEY, {", ".join(f"c{i} {name}" for i, name in enumerate(COLUMNS))},
        {", ".join(f"KEY (c{i})" for i, name in enumerate(COLUMNS) if not name.endswith(UNINDEXED_TYPES))});
    CREATE TABLE derived (
        id INT PRIMARY KEY, amount INT UNSIGNED, paid_at TIMESTAMP NULL, tags JSON,
        changed_at TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6) ON UPDATE CURRENT_TIMESTAMP(6),
        secret INT INVISIBLE DEFAULT 7, token BINARY(16) DEFAULT (UUID_TO_BIN(UUID())),
        paid_hour INT DEFAULT (HOUR(paid_at)),
        KEY (amount DESC, paid_at), KEY (token(4)) INVISIBLE, CHECK (amount < 1000000));
    CREATE TABLE counters (id BIGINT AUTO_INCREMENT PRIMARY KEY, name INT UNIQUE, value INT);
    CREATE TABLE audit (id BIGINT AUTO_INCREMENT PRIMARY KEY, name INT);
    CREATE TRIGGER audit_insert AFTER INSERT ON counters FOR EACH ROW
        INSERT INTO audit (name) VALUES (NEW.name);
    CREATE TRIGGER change_value BEFORE UPDATE ON counters FOR EACH ROW SET NEW.value = NEW.value + 1;
    CREATE TABLE parents (id INT PRIMARY KEY, value INT);
    CREATE TABLE children (id INT PRIMARY KEY, parent_id INT,
        FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE grandchildren (id INT PRIMARY KEY, parent_id INT,
        FOREIGN KEY (parent_id) REFERENCES children (id) ON DELETE SET NULL);
    CREATE TABLE keyless (name INT, value INT, note TEXT);
    CREATE TABLE partitioned (id INT, value INT, PRIMARY KEY (id, value))
        PARTITION BY HASH (value) PARTITIONS 4;
    CREATE TABLE documents (id INT PRIMARY KEY, body TEXT, KEY prefix (body(5)), FULLTEXT words (body))
        ROW_FORMAT = COMPACT;
    ALTER TABLE documents DROP KEY words;
    CREATE TABLE shapes (id INT PRIMARY KEY, area GEOMETRY NOT NULL SRID 0) ROW_FORMAT = COMPRESSED;
    CREATE TABLE altered (id INT PRIMARY KEY, dropped INT, value INT); INSERT INTO altered VALUES (0, 1, 2);
    ALTER TABLE altered DROP dropped, ADD added INT DEFAULT 5 FIRST, ALGORITHM = INSTANT
"""
SESSION_SETTINGS = {
    "binlog_row_image": ("FULL", "MINIMAL", "NOBLOB"),
    "binlog_row_value_options": ("''", "PARTIAL_JSON"),
    "binlog_transaction_compression": ("OFF", "OFF", "ON"),
    "binlog_rows_query_log_events": ("OFF", "ON"),
    "foreign_key_checks": ("ON", "ON", "ON", "OFF"),
    "unique_checks": ("ON", "ON", "OFF"),
    "time_zone": ("'+00:00'", "'+09:00'"),
    "sql_mode": ("DEFAULT", "'NO_AUTO_VALUE_ON_ZERO,NO_BACKSLASH_ESCAPES,PAD_CHAR_TO_FULL_LENGTH'"),
    "auto_increment_increment": (1, 1, 5),
    "lc_time_names": ("en_US", "de_DE"),
}


def create_bytes(rng, max_size):
    return f"x'{rng.randbytes(rng.randint(0, max_size)).hex()}'"


def create_text(rng, max_length):
    text = "".join(rng.choices("ab'\\\0; é€😀", k=rng.randint(0, max_length)))
    return f"_utf8mb4 x'{text.encode().hex()}'"


def create_statement(rng):
    key, value = rng.randrange(30), rng.randrange(1000)
    values = ["NULL" if rng.random() < 0.1 else str(create(rng)) for create in COLUMNS.values()]
    column = rng.randrange(len(values))
    return rng.choice(
        [
            f"REPLACE INTO types VALUES ({key}, {', '.join(values)})",
            f"UPDATE types SET c{column} = {values[column]} WHERE id BETWEEN {key} AND {key + 3}",
            f"UPDATE types SET {JSON_COLUMN} = JSON_REMOVE(JSON_SET({JSON_COLUMN}, '$.count', {value}), "
            f"'$.list[0]') WHERE id >= {key}",
            f"DELETE FROM types WHERE id = {key}",
            f"REPLACE INTO derived (id, amount, paid_at, tags) VALUES ({key}, {value}, "
            f"FROM_UNIXTIME({10**9 + value * 3600}), '[{value}, {key}]')",
            f"UPDATE derived SET amount = amount + {value}, tags = '[{value}]' WHERE id = {key}",
            f"INSERT INTO counters (name, value) VALUES ({key}, 0), ({value}, 0) "
            "ON DUPLICATE KEY UPDATE value = value + 1",
            f"DELETE FROM counters WHERE name = {key}",
            f"REPLACE INTO parents VALUES ({key % 10}, {value})",
            f"UPDATE IGNORE parents SET id = {value % 10} WHERE id = {key % 10}",
            f"DELETE FROM parents WHERE id = {key}",
            f"INSERT IGNORE INTO children VALUES ({key}, {value % 10}), ({value % 30}, {key % 10})",
            f"INSERT IGNORE INTO grandchildren VALUES ({value}, {key})",
            f"INSERT INTO keyless VALUES ({key % 5}, 0, 'same'), ({key % 5}, 0, 'same')",
            f"UPDATE keyless SET value = value + 1 WHERE name = {key % 5} LIMIT 3",
            f"DELETE FROM keyless WHERE name = {key % 5} LIMIT 1",
            f"REPLACE INTO partitioned VALUES ({key}, {value})",
            f"UPDATE IGNORE partitioned SET value = value + 1 WHERE id = {key}",
            f"REPLACE INTO documents VALUES ({key}, 'word{value % 7} common')",
            f"UPDATE IGNORE documents SET id = id - 30 WHERE id = {key}",
            f"REPLACE INTO shapes VALUES ({key}, ST_BUFFER(POINT({key}, {value}), 1))",
            f"INSERT INTO altered (id) VALUES ({key % 5}) ON DUPLICATE KEY UPDATE value = {value}",
            f"UPDATE parents JOIN counters ON name = parents.id "
            f"SET parents.value = {value}, counters.value = 0",
            f"SAVEPOINT first; INSERT INTO audit (name) VALUES ({key}); SAVEPOINT second; "
            "DELETE FROM audit; ROLLBACK TO second",
        ]
    )


def create_transactions(seed, count):
    """Return scripts for one session. Some end by giving the tables new IDs, or by changing the log file."""
    rng, scripts = random.Random(seed), []
    for _ in range(count):
        name = rng.choice(list(SESSION_SETTINGS))
        statements = [create_statement(rng) for _ in range(rng.randint(1, 4))]
        if rng.random() < 0.1:
            statements.insert(1, f"SET foreign_key_checks = {rng.choice(('ON', 'OFF'))}")
        flush = rng.choices(["DO 0", "FLUSH LOCAL TABLES", "FLUSH LOCAL BINARY LOGS"], [98, 1, 1])[0]
        setting = f"SET {name} = {rng.choice(SESSION_SETTINGS[name])}"
        scripts.append("; ".join([setting, "BEGIN", *statements, "COMMIT", flush]))
    return scripts
