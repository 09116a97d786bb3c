"""Seeded transactions on few keys, whose result changes or fails if dependent rows change their order."""

import random

SCHEMA = """
    USE app; CREATE DATABASE other;
    CREATE TABLE balances (id INT PRIMARY KEY, amount BIGINT, note VARCHAR(9), KEY (amount));
    CREATE TABLE seats (id INT PRIMARY KEY, seat INT, UNIQUE KEY (seat) INVISIBLE);
    CREATE TABLE names (name VARCHAR(9) COLLATE utf8mb4_general_ci PRIMARY KEY, value INT) CHARSET utf8mb4;
    CREATE TABLE prefixes (name VARCHAR(9), value INT, PRIMARY KEY (name(2)));
    CREATE TABLE entries (id BIGINT AUTO_INCREMENT PRIMARY KEY, account INT, KEY (account));
    CREATE TABLE tokens (id INT PRIMARY KEY, value INT) PARTITION BY HASH (id) PARTITIONS 2;
    CREATE TABLE owners (id INT PRIMARY KEY);
    CREATE TABLE cards (id INT PRIMARY KEY, owner INT,
        FOREIGN KEY (owner) REFERENCES owners (id) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE other.banks (id INT PRIMARY KEY);
    CREATE TABLE offices (id INT PRIMARY KEY, bank INT,
        FOREIGN KEY (bank) REFERENCES other.banks (id) ON DELETE SET NULL);
    CREATE TABLE nodes (id INT AUTO_INCREMENT PRIMARY KEY, parent INT,
        FOREIGN KEY (parent) REFERENCES nodes (id));
    CREATE TABLE duplicates (value INT);
    CREATE TABLE texts (id INT PRIMARY KEY, body TEXT, FULLTEXT (body))
"""
INDEPENDENT_TABLES = ["app.seats", "app.balances", "app.names", "app.prefixes", "app.entries", "app.tokens"]
DEPENDENT_TABLES = [
    *("app.owners", "app.cards", "other.banks", "app.offices", "app.nodes"),
    *("app.duplicates", "app.texts", "app.missing", "mysql.time_zone"),
]
EQUAL_NAMES = ("a", "A", "á", "a ", "b", "B ")


def create_change(rng):
    key, other_key, value = rng.randrange(6), rng.randrange(6), rng.randrange(1000)
    name, other_name = rng.choices(EQUAL_NAMES, k=2)
    return rng.choice(
        [
            f"INSERT INTO balances VALUES ({key}, 1, ''), ({other_key}, 1, '') "
            f"ON DUPLICATE KEY UPDATE amount = (amount * 3 + {value}) % 1000003",
            f"UPDATE balances SET note = '{value}' WHERE id = 0",
            f"UPDATE IGNORE balances SET id = {other_key + 1} WHERE id = {key}",
            f"REPLACE INTO seats VALUES ({key}, {other_key})",
            f"SET @first = (SELECT seat FROM seats WHERE id = {key}), "
            f"@second = (SELECT seat FROM seats WHERE id = {other_key}); "
            f"UPDATE seats SET seat = NULL WHERE id = {key}; "
            f"UPDATE seats SET seat = @first WHERE id = {other_key}; "
            f"UPDATE seats SET seat = @second WHERE id = {key}",
            f"DELETE FROM names WHERE name = '{name}'; "
            f"INSERT IGNORE INTO names VALUES ('{other_name}', {value})",
            f"UPDATE IGNORE names SET name = '{other_name}', value = {value} WHERE name = '{name}'",
            f"REPLACE INTO prefixes VALUES ('{key}-{value}', {value})",
            f"INSERT INTO entries (account) VALUES ({key}); "
            f"UPDATE entries SET account = {value} ORDER BY id DESC LIMIT 2",
            f"DELETE FROM tokens WHERE id % 6 = {key}",
            f"REPLACE INTO owners VALUES ({key}); REPLACE INTO cards VALUES ({value % 20}, {key})",
            f"UPDATE IGNORE owners SET id = {other_key} WHERE id = {key}",
            f"REPLACE INTO other.banks VALUES ({key}); REPLACE INTO offices VALUES ({value % 20}, {key})",
            f"INSERT INTO duplicates VALUES ({key}), ({key})",
            f"UPDATE duplicates SET value = value + 1 WHERE value = {key} LIMIT 1",
        ]
    )


def create_insert(rng):
    """The keys of `tokens` are those of rows that were just deleted, where an insert locks the old record."""
    return rng.choice(
        [
            f"INSERT INTO entries (account) VALUES ({rng.randrange(3)})",
            f"INSERT IGNORE INTO tokens VALUES ({rng.randrange(200)}, {rng.randrange(1000)})",
            f"INSERT IGNORE INTO seats VALUES ({rng.randrange(99)}, {rng.randrange(99)})",
            "INSERT INTO nodes (parent) SELECT MAX(id) FROM nodes",
        ]
    )


def create_transactions(seed, count, create_statement):
    rng = random.Random(seed)
    return [
        f"SET binlog_row_image = {rng.choice(('FULL', 'MINIMAL'))}; BEGIN; "
        f"{'; '.join(create_statement(rng) for _ in range(rng.randint(1, 3)))}; COMMIT"
        for _ in range(count)
    ]
