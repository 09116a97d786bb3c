"""The child process that makes one open store's writes, with group commit.

SQLite has one write lock per file. A controller that held it while stopped or starved would block every
other controller, so only this process takes it. It reads JSON lines on stdin, answers each in order on
stdout, and exits at end of file.
"""

import fcntl
import os
import secrets
import select
import sqlite3
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from ackctl.store.interface import ABSENT, Put, StoreError
from ackctl.store.sqlite.notifications import create_notification_directory, notify_subscribers
from ackctl.store.sqlite.schema import create_database, read_position, run_transaction

LEASE_CHECK_INTERVAL_SECONDS = 0.25
RETAINED_REVISION_COUNT = 10_000
MAX_BATCH_BYTES = 1024 * 1024


class Transact(Struct, tag=True):
    expected_revisions: dict[str, int]
    puts: list[Put]
    deleted_keys: list[str]


class GrantLease(Struct, tag=True):
    ttl_seconds: int


class RenewLease(Struct, tag=True):
    lease_id: int


class RevokeLease(Struct, tag=True):
    lease_id: int


Request = Transact | GrantLease | RenewLease | RevokeLease


class Response(Struct, omit_defaults=True):
    value: int | None = None
    expired_lease_id: int | None = None
    error: str | None = None
    is_full: bool = False


class Writer:
    def __init__(self, path: Path, busy_timeout_seconds: float) -> None:
        self._directory = create_notification_directory(path)
        self._lock_descriptor = os.open(self._directory, os.O_RDONLY)
        with self._hold_lock():
            self._connection = create_database(path, busy_timeout_seconds)
        self._revision = 0

    def commit_batch(self, requests: Sequence[Request]) -> list[Response]:
        """Expire leases, then apply the requests in order, with one fsync."""
        try:
            if not requests and not self._find_expired_leases():
                return []
            with self._hold_lock(), run_transaction(self._connection, "IMMEDIATE"):
                self._revision = previous_revision = read_position(self._connection)[0]
                for lease_id in self._find_expired_leases():
                    self._revoke_lease(lease_id)
                responses = [self._apply_request(request) for request in requests]
                self._compact_history()
        except sqlite3.Error as error:
            return [Response(error=str(error), is_full=error.sqlite_errorcode == sqlite3.SQLITE_FULL)] * len(
                requests
            )
        if self._revision != previous_revision:
            notify_subscribers(self._directory)
        return responses

    @contextmanager
    def _hold_lock(self) -> Iterator[None]:
        # SQLite waits for its own lock by sleeping up to 100 ms at a time; flock wakes a waiter at once.
        fcntl.flock(self._lock_descriptor, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(self._lock_descriptor, fcntl.LOCK_UN)

    def _apply_request(self, request: Request) -> Response:
        match request:
            case Transact():
                return self._apply_transaction(request)
            case GrantLease(ttl_seconds):
                lease_id = secrets.randbits(62) + 1
                self._connection.execute(
                    "INSERT INTO leases VALUES (?, ?, ?)", (lease_id, ttl_seconds, time.time())
                )
                return Response(lease_id)
            case RenewLease(lease_id):
                cursor = self._connection.execute(
                    "UPDATE leases SET renewed_at = ? WHERE id = ?", (time.time(), lease_id)
                )
                return Response() if cursor.rowcount else Response(expired_lease_id=lease_id)
            case RevokeLease(lease_id):
                self._revoke_lease(lease_id)
                return Response()

    def _apply_transaction(self, transaction: Transact) -> Response:
        execute = self._connection.execute
        for key, expected_revision in transaction.expected_revisions.items():
            row = execute(
                "SELECT revision FROM entries WHERE key = ? AND value IS NOT NULL", (key.encode(),)
            ).fetchone()
            if (row[0] if row else ABSENT) != expected_revision:
                return Response(None)
        for lease_id in {put.lease_id for put in transaction.puts} - {None}:
            if execute("SELECT 1 FROM leases WHERE id = ?", (lease_id,)).fetchone() is None:
                return Response(expired_lease_id=lease_id)
        for put in transaction.puts:
            execute(
                "INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)",
                (put.key.encode(), self._revision + 1, put.lease_id, put.value),
            )
        deleted_count = sum(self._delete_entries("key", key.encode()) for key in transaction.deleted_keys)
        if transaction.puts or deleted_count:
            self._advance_revision()
        return Response(self._revision)

    def _find_expired_leases(self) -> list[int]:
        # abs() also ends a lease after the wall clock steps backward, instead of extending it.
        rows = self._connection.execute(
            "SELECT id FROM leases WHERE abs(? - renewed_at) > ttl_seconds", (time.time(),)
        )
        return [lease_id for (lease_id,) in rows]

    def _revoke_lease(self, lease_id: int) -> None:
        self._connection.execute("DELETE FROM leases WHERE id = ?", (lease_id,))
        if self._delete_entries("lease_id", lease_id):
            self._advance_revision()

    def _delete_entries(self, column: str, value: bytes | int) -> int:
        return self._connection.execute(
            "UPDATE entries SET value = NULL, lease_id = NULL, revision = ? "
            f"WHERE {column} = ? AND value IS NOT NULL",
            (self._revision + 1, value),
        ).rowcount

    def _advance_revision(self) -> None:
        self._revision += 1
        self._connection.execute("INSERT INTO revisions VALUES (?, random())", (self._revision,))

    def _compact_history(self) -> None:
        oldest_revision = (self._revision - RETAINED_REVISION_COUNT,)
        self._connection.execute("DELETE FROM revisions WHERE revision < ?", oldest_revision)
        self._connection.execute(
            "DELETE FROM entries INDEXED BY tombstones WHERE value IS NULL AND revision < ?", oldest_revision
        )


def read_batches(descriptor: int) -> Iterator[list[Request]]:
    """Yield the requests that have arrived, or none at each lease check, until end of file."""
    decoder = msgspec.json.Decoder(Request)
    buffer = b""
    while True:
        timeout_seconds = LEASE_CHECK_INTERVAL_SECONDS
        size_limit = len(buffer) + MAX_BATCH_BYTES
        while len(buffer) < size_limit and select.select([descriptor], [], [], timeout_seconds)[0]:
            chunk = os.read(descriptor, MAX_BATCH_BYTES)
            if not chunk:
                return
            buffer += chunk
            timeout_seconds = 0
        lines, _, buffer = buffer.rpartition(b"\n")
        yield decoder.decode_lines(lines)


def send_responses(responses: Sequence[Response]) -> None:
    data = msgspec.json.Encoder().encode_lines(responses)
    while data:
        data = data[os.write(sys.stdout.fileno(), data) :]


def run_writer(path: Path, busy_timeout_seconds: float) -> None:
    """The first response reports whether the database is usable."""
    try:
        writer = Writer(path, busy_timeout_seconds)
    except (OSError, sqlite3.Error, StoreError) as error:
        send_responses([Response(error=str(error))])
        return
    send_responses([Response()])
    for requests in read_batches(sys.stdin.fileno()):
        send_responses(writer.commit_batch(requests))


if __name__ == "__main__":
    with suppress(BrokenPipeError):
        run_writer(Path(sys.argv[1]), float(sys.argv[2]))
