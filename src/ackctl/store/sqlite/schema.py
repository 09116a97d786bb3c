"""The database file's format."""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ackctl.store.interface import StoreError

FORMAT_VERSION = 1

# A deleted key keeps a row with a NULL value until its revision is compacted. Each revision has a random
# token, by which a watch tells its own history from another one with the same numbers after a restore.
_SCHEMA = (
    "CREATE TABLE entries (key BLOB PRIMARY KEY, revision INTEGER NOT NULL, lease_id INTEGER, value BLOB)",
    "CREATE INDEX entries_by_revision ON entries (revision)",
    "CREATE INDEX entries_by_lease ON entries (lease_id) WHERE lease_id IS NOT NULL",
    "CREATE INDEX tombstones ON entries (revision) WHERE value IS NULL",
    "CREATE TABLE revisions (revision INTEGER PRIMARY KEY, token INTEGER NOT NULL)",
    "CREATE TABLE leases (id INTEGER PRIMARY KEY, ttl_seconds INTEGER NOT NULL, renewed_at REAL NOT NULL)",
    "INSERT INTO revisions VALUES (1, random())",
    f"PRAGMA user_version = {FORMAT_VERSION}",
)


def connect(path: Path, busy_timeout_seconds: float) -> sqlite3.Connection:
    connection = sqlite3.connect(path, timeout=busy_timeout_seconds, isolation_level=None)
    connection.execute("PRAGMA synchronous = FULL")
    connection.execute("PRAGMA fullfsync = ON")
    return connection


def create_database(path: Path, busy_timeout_seconds: float) -> sqlite3.Connection:
    """Connect, creating the schema if the file is new. The caller holds the writer lock."""
    # Records hold cluster secrets. SQLite gives its other files the mode of this one.
    os.close(os.open(path, os.O_CREAT | os.O_RDWR, 0o600))
    connection = connect(path, busy_timeout_seconds)
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    is_empty = connection.execute("SELECT 1 FROM sqlite_master").fetchone() is None
    if version != FORMAT_VERSION and not is_empty:
        raise StoreError(f"format version is {version}; this program reads version {FORMAT_VERSION}")
    connection.execute("PRAGMA journal_mode = WAL")
    if is_empty:
        with run_transaction(connection, "IMMEDIATE"):
            for statement in _SCHEMA:
                connection.execute(statement)
    return connection


@contextmanager
def run_transaction(connection: sqlite3.Connection, mode: str = "DEFERRED") -> Iterator[None]:
    connection.execute(f"BEGIN {mode}")
    with connection:
        yield


def read_position(connection: sqlite3.Connection) -> tuple[int, int]:
    """Return the latest revision and its token."""
    revision, token = connection.execute("SELECT * FROM revisions ORDER BY revision DESC LIMIT 1").fetchone()
    return revision, token
