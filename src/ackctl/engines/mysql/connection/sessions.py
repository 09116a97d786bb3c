"""Connections over the Unix socket, each bound to one run of the server."""

import asyncio
import codecs
import configparser
import contextlib
import math
import os
import re
import time
from collections.abc import AsyncIterator, Collection, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal

import asyncmy
from asyncmy.constants import ER
from asyncmy.cursors import DictCursor, SSDictCursor
from asyncmy.errors import MySQLError

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.connection import processlist
from ackctl.engines.mysql.connection.credentials import (
    ADMIN_USER,
    derive_password,
)
from ackctl.engines.mysql.connection.secret_file import read_secrets

Row = dict[str, Any]

POLL_INTERVAL = 0.002
NO_SUCH_THREAD_ERROR = 1094
CANNOT_CONVERT_STRING_ERROR = 3854
_MAX_WAIT_TIMEOUT = 365 * 86400
_SESSION_SETTINGS = (
    f"SET SESSION wait_timeout = {_MAX_WAIT_TIMEOUT}, sql_mode = 'STRICT_ALL_TABLES', sql_notes = OFF, "
    "max_execution_time = 0, transaction_isolation = 'READ-COMMITTED', transaction_read_only = OFF, "
    f"completion_type = NO_CHAIN, sql_select_limit = {2**64 - 1}, sql_big_selects = ON, "
    "sql_safe_updates = OFF, sql_auto_is_null = OFF, sql_buffer_result = OFF, sql_quote_show_create = ON"
)
"""The server's global defaults, which belong to the user, must not change what a statement does."""
_STATEMENT_THREADS_QUERY = """
    SELECT processlist_id AS id FROM performance_schema.threads STRAIGHT_JOIN (
        SELECT DISTINCT thread_id FROM performance_schema.events_statements_current
        WHERE event_name IN %s AND end_event_id IS NULL
    ) AS statements USING (thread_id) WHERE connection_type IS NOT NULL
"""

_TEXT_CODEC = codecs.CodecInfo(
    codecs.utf_8_encode, lambda data, _="": codecs.utf_8_decode(data, "replace", True), name="ackctl_utf8"
)
"""The server returns clients' statements unconverted, and asyncmy has no option for decoding errors."""
codecs.register({_TEXT_CODEC.name: _TEXT_CODEC}.get)


ROOT_OPTION_FILE_NAME = "root.cnf"
SUPERUSER_OPTION_FILE_NAME = "superuser.cnf"
SOCKET_NAME = "mysqld.sock"

MISSING_TABLE_ERRORS = (1049, 1146)
"""An unknown database, and an unknown table."""


class StatementError(EngineError):
    """The server or the client library reported the MySQL error `code`."""

    def __init__(self, operation: str, error: Exception) -> None:
        self.code = error.args[0] if error.args else None
        super().__init__(f"{operation} failed: {error}")


class _QuietCursor(DictCursor):
    async def _show_warnings(self, conn: asyncmy.Connection) -> None:
        """asyncmy would fetch and log the same deprecation warnings for every status read."""


@contextlib.contextmanager
def _preserve_cancellation() -> Iterator[None]:
    """asyncmy connects under `wait_for`, which in Python 3.11 drops a cancellation as its operation ends."""
    task = asyncio.current_task()
    assert task is not None
    request_count = task.cancelling()
    try:
        yield
    finally:
        if task.cancelling() > request_count:
            raise asyncio.CancelledError


async def log_in(connection: asyncmy.Connection) -> None:
    try:
        with _preserve_cancellation():
            await connection.connect()
            # asyncmy trusts the handshake's flag, which is set even if the server's default is OFF.
            await connection.query("SET autocommit = ON")  # type: ignore[no-untyped-call]
    except RuntimeError as error:
        # asyncmy and uvloop raise this type if the server closes the connection during the handshake.
        raise ConnectionResetError(str(error)) from error


@contextlib.contextmanager
def _open_socket_path(runtime_directory: Path) -> Iterator[str]:
    """The path through a descriptor fits sun_path, however long `runtime_directory` is."""
    descriptor = os.open(runtime_directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{descriptor}/{SOCKET_NAME}"
    finally:
        os.close(descriptor)


async def open_connection(runtime_directory: Path, user: str, password: str) -> asyncmy.Connection:
    with _open_socket_path(runtime_directory) as socket_path:
        connection = asyncmy.Connection(  # type: ignore[no-untyped-call]
            unix_socket=socket_path, user=user, password=password, autocommit=True
        )
        try:
            await log_in(connection)
        except BaseException:
            connection.close()
            raise
    return connection


def read_login(path: Path) -> tuple[str, str]:
    """Return the user and the password in a client option file that the driver has written."""
    options = configparser.ConfigParser(interpolation=None)
    options.read_string(path.read_text())
    if not options.has_option("client", "password"):
        raise OSError(f"{path} has no password")
    return options["client"]["user"].strip('"'), options["client"]["password"].strip('"')


async def connect_as_root(runtime_directory: Path) -> asyncmy.Connection:
    """Open the same session as `mysql --defaults-file=RUNTIME_DIRECTORY/root.cnf`."""
    return await open_connection(runtime_directory, *read_login(runtime_directory / ROOT_OPTION_FILE_NAME))


async def connect_as_superuser(runtime_directory: Path) -> asyncmy.Connection:
    """Open a session with every privilege. Under an agent that writes no superuser.cnf, root has them."""
    if not (path := runtime_directory / SUPERUSER_OPTION_FILE_NAME).exists():
        return await connect_as_root(runtime_directory)
    return await open_connection(runtime_directory, *read_login(path))


class Session:
    """One connection. Cancelling a statement closes it, but the server can still finish that statement."""

    def __init__(self, connection: asyncmy.Connection) -> None:
        self._connection = connection
        connection._encoding = _TEXT_CODEC.name  # type: ignore[attr-defined]
        self.thread_id = 0
        self.cleanup_statement: str | None = None
        """If this session closes, a `SerialSession` runs this statement first on its replacement."""

    @property
    def is_open(self) -> bool:
        return bool(self._connection.connected)

    def close(self) -> None:
        self._connection.close()

    @contextlib.contextmanager
    def _handle_errors(self, statements: str) -> Iterator[None]:
        try:
            yield
        except (MySQLError, OSError) as error:
            # Passwords are always parameters, so the statement text holds none.
            raise StatementError(" ".join(statements.split()[:4]), error) from None
        except BaseException:
            self.close()
            raise

    async def execute_batch(self, statements: str, *parameters: object) -> list[list[Row]]:
        """Run semicolon-separated statements in order, in one round trip, and return the rows of each."""
        cursor = self._connection.cursor(_QuietCursor)
        with self._handle_errors(statements):
            await cursor.execute(statements, parameters or None)
            results = [list(await cursor.fetchall() or ())]
            while await cursor.nextset():
                results.append(list(await cursor.fetchall() or ()))
        return results

    async def execute(self, statements: str, *parameters: object) -> list[Row]:
        """Return the rows of the last statement."""
        return (await self.execute_batch(statements, *parameters))[-1]

    async def send_command(self, command: int, payload: bytes) -> None:
        """Return after the first packet of the answer. The caller must then close the session."""
        try:
            await self._connection._execute_command(command, payload)  # type: ignore[attr-defined]
            await self._connection.read_packet()  # type: ignore[no-untyped-call]
        except (MySQLError, OSError) as error:
            raise StatementError(f"command {command}", error) from None

    async def read_value(self, statements: str, *parameters: object) -> Any:
        """Return the first column of the first row, or None if there is no row."""
        rows = await self.execute(statements, *parameters)
        return next(iter(rows[0].values())) if rows else None

    async def query_processlist(self, queries: str, *parameters: object) -> list[list[Row]]:
        """Run a batch of reads, of which one names information_schema.processlist, whatever clients run.

        It may use the columns id, user, host, command, state and info. No earlier query has `parameters`.
        """
        try:
            return await self.execute_batch(queries, *parameters)
        except StatementError as error:
            if error.code != CANNOT_CONVERT_STRING_ERROR:
                raise
        return await self._query_processlist_copy(queries, *parameters)

    async def _query_processlist_copy(self, queries: str, *parameters: object) -> list[list[Row]]:
        head, tail = queries.split(processlist.TABLE_NAME)
        # Callers rely on the order of their reads, so the threads are listed after the earlier queries.
        earlier_queries, _, head = head.rpartition(";")
        earlier_results = await self.execute_batch(earlier_queries) if earlier_queries else []
        includes_info = bool(re.search(r"(?i)\binfo\b", head + tail))
        rows = await self._show_processlist(is_full=includes_info)
        documents = processlist.encode_rows(rows, includes_info=includes_info)
        for name, document in documents.items():
            # In hexadecimal, a client's text matches no condition that another session applies to this one.
            await self.execute(f"SET {name} = _utf8mb4 0x{document.hex()}")
        table = processlist.format_table(list(documents), includes_info=includes_info)
        resets = ", ".join(f"{name} = NULL" for name in documents)
        *results, _ = await self.execute_batch(f"{head}{table}{tail}; SET {resets}", *parameters)
        return earlier_results + results

    async def _show_processlist(self, *, is_full: bool) -> list[Row]:
        """With performance_schema_show_processlist, the statement can omit threads."""
        check = "SELECT 1 FROM DUAL WHERE @@global.performance_schema_show_processlist"
        while True:
            if is_full:
                was_enabled = await self.execute(check)
                rows = await self._stream_full_processlist()
                is_enabled = await self.execute(check)
            else:
                was_enabled, rows, is_enabled = await self.execute_batch(
                    f"{check}; SHOW PROCESSLIST; {check}"
                )
            if not (was_enabled or is_enabled):
                return rows
            await self.execute("SET GLOBAL performance_schema_show_processlist = OFF")

    async def _stream_full_processlist(self) -> list[Row]:
        """Each statement can be as large as max_allowed_packet, so only its start stays in memory."""
        statement, cursor, rows = "SHOW FULL PROCESSLIST", self._connection.cursor(SSDictCursor), []
        try:
            with self._handle_errors(statement):
                await cursor.execute(statement)
                while row := await cursor.fetchone():
                    rows.append(row | {"Info": row["Info"] and row["Info"][: processlist.MAX_INFO_SIZE]})
        except StatementError:
            self.close()  # The next statement would wait for the rest of this result.
            raise
        return rows

    async def list_threads(self, condition: str, *parameters: object) -> set[int]:
        """Unlike performance_schema.threads, this table omits no thread under any setting."""
        statement = f"SELECT id AS id FROM information_schema.processlist WHERE {condition}"
        (rows,) = await self.query_processlist(statement, *parameters)
        return {row["id"] for row in rows}

    async def list_statement_threads(self, condition: str, statement_types: Collection[str]) -> set[int]:
        """Return the threads that meet `condition`, and the clients that run one of `statement_types`.

        A comment can hide keywords from `info`, which ends after 64 KiB, and in SHOW PROCESSLIST at a NUL.
        """
        event_names = tuple(f"statement/sql/{name}" for name in statement_types)
        rows = await self.execute(_STATEMENT_THREADS_QUERY, event_names)
        return {row["id"] for row in rows} | await self.list_threads(condition)

    async def kill_threads(
        self, thread_ids: Collection[int], *, scope: Literal["CONNECTION", "QUERY"] = "CONNECTION"
    ) -> None:
        """Close the threads' sockets, or end their statements. A thread that waits for acks keeps running.

        The session of an acker needs `ack_receiver.disconnect_sessions` instead.
        """
        for thread_id in thread_ids:
            try:
                await self.execute(f"KILL {scope} %s", thread_id)
            except StatementError as error:
                if error.code != NO_SUCH_THREAD_ERROR:
                    raise

    async def wait_for_exit(self, thread_ids: Collection[int], *, timeout: float = math.inf) -> set[int]:
        """Return the threads that still exist after `timeout` seconds."""
        deadline, live_ids = time.monotonic() + timeout, set(thread_ids)
        while live_ids and (live_ids := await self.list_threads("id IN %s", tuple(live_ids))):
            if time.monotonic() >= deadline:
                break
            await asyncio.sleep(POLL_INTERVAL)
        return live_ids

    async def end_threads(self, thread_ids: Collection[int]) -> None:
        """Kill the threads and wait until they have exited."""
        await self.kill_threads(thread_ids)
        await self.wait_for_exit(thread_ids)


class Connector:
    """Opens sessions, and refuses every run of the server other than the first one that it reached."""

    def __init__(self, context: InstanceContext, secrets: Sequence[str] = ()) -> None:
        """Without `secrets`, each login reads them from their file."""
        self._context = context
        self._secrets = secrets
        self._sessions: list[Session] = []
        self._is_closed = False
        self.server_uuid = ""

    async def _log_in(self, user: str) -> Session:
        """The account has the password of an earlier secret until the agent has updated it."""
        for secret in self._secrets or read_secrets(self._context).list_candidates():
            password = derive_password(self._context, user, secret)
            try:
                return Session(await open_connection(self._context.runtime_directory, user, password))
            except (MySQLError, OSError) as error:
                failure = StatementError(f"login of {user}", error)
            if failure.code != ER.ACCESS_DENIED_ERROR:
                break
        raise failure

    async def open_session(self, user: str) -> Session:
        session = await self._log_in(user)
        self._sessions = [*(other for other in self._sessions if other.is_open), session]
        if user == ADMIN_USER:
            # A logged account statement would wait for acks, and block every login meanwhile.
            await session.execute("SET SESSION sql_log_bin = OFF")
        (row,) = await session.execute(
            f"{_SESSION_SETTINGS}; SELECT @@server_uuid AS server_uuid, CONNECTION_ID() AS thread_id"
        )
        session.thread_id = row["thread_id"]
        self.server_uuid = self.server_uuid or row["server_uuid"]
        if self._is_closed or row["server_uuid"] != self.server_uuid:
            session.close()
            raise EngineError(f"the sessions with incarnation {self.server_uuid} have ended")
        return session

    async def wait_for_greeting(self) -> None:
        """Return once the server accepts connections, whether or not it can complete a login."""
        with contextlib.suppress(OSError), _open_socket_path(self._context.runtime_directory) as socket_path:
            reader, writer = await asyncio.open_unix_connection(socket_path)
            with contextlib.closing(writer):
                await reader.read(1)

    async def cache_password(self, user: str, password: str) -> None:
        """Spare the next login of `user` the 5,000 rounds of its hash. A locked account stays refused."""
        with contextlib.suppress(MySQLError, OSError):
            (await open_connection(self._context.runtime_directory, user, password)).close()

    def close(self) -> None:
        self._is_closed = True
        for session in self._sessions:
            session.close()


class SerialSession:
    """An admin session on which operations take effect in the order of their calls, cancelled ones too."""

    def __init__(self, connector: Connector, session: Session) -> None:
        self._connector = connector
        self._session = session
        self._lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def acquire(self) -> AsyncIterator[Session]:
        async with self._lock:
            if not self._session.is_open:
                replacement = await self._connector.open_session(ADMIN_USER)
                try:
                    await replacement.end_threads([self._session.thread_id])
                    if self._session.cleanup_statement:
                        await replacement.execute(self._session.cleanup_statement)
                except BaseException:
                    replacement.close()
                    raise
                self._session = replacement
            yield self._session
