"""Unlogged statements, such as account changes, on a server whose super_read_only stays ON.

Without super_read_only, root and the procedures of a privileged definer would commit without acks. Only an
applier is exempt from it. The statements therefore run as init_replica, on a channel that has no source.
"""

import asyncio
import contextlib
import re
import secrets
from collections.abc import AsyncIterator
from typing import Protocol

from asyncmy.converters import escape_item
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.padding import PKCS7

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import POLL_INTERVAL, Session

_CHANNEL = "'ackctl_statements'"
_IDLE_APPLIER_STATE = "has read all relay log"
_SAVED_SETTINGS_PATTERN = re.compile(r"/\* ackctl: ([0-9]+) ([0-9]+) ([0-9a-f]*) \*/")
"""Starts the script: the earlier replica_parallel_workers, max_prepared_stmt_count and init_replica (hex)."""
_MAX_PREPARED_STATEMENT_COUNT = 4_194_304
"""The highest limit that MySQL accepts. Clients can exhaust the usual one, which binds an applier too."""
_APPLIER_SETTINGS = (
    "SET gtid_next = AUTOMATIC; SET NAMES utf8mb4, sql_log_bin = OFF, autocommit = ON, "
    "sql_mode = 'STRICT_ALL_TABLES', block_encryption_mode = 'aes-256-cbc'"
)


class StatementWriter(Protocol):
    async def execute(self, statement: str, /, *parameters: object) -> object: ...


class _StatementList:
    def __init__(self) -> None:
        self.statements: list[str] = []

    async def execute(self, statement: str, /, *parameters: object) -> None:
        literals = tuple(escape_item(value, "utf8mb4") for value in parameters)
        self.statements.append(statement % literals if literals else statement)


@contextlib.asynccontextmanager
async def open_local_writer(session: Session) -> AsyncIterator[StatementWriter]:
    """Under super_read_only the statements run when the block ends. `session` must not log its statements."""
    if not await session.read_value("SELECT @@global.super_read_only"):
        yield session
        return
    writer = _StatementList()
    yield writer
    if writer.statements:
        await remove_statement_channel(session)
        try:
            await _run_in_applier(session, writer.statements)
        finally:
            if session.is_open:
                await remove_statement_channel(session)


async def remove_statement_channel(session: Session) -> None:
    """Call for each new connection too, because a cancellation, a crash or a clone can leave the channel."""
    (settings,), channels = await session.execute_batch(
        "SELECT @@global.init_replica AS script; SELECT processlist_id AS id "
        "FROM performance_schema.replication_connection_configuration "
        "LEFT JOIN performance_schema.replication_applier_status_by_coordinator USING (channel_name) "
        f"LEFT JOIN performance_schema.threads USING (thread_id) WHERE channel_name = {_CHANNEL}"
    )
    if channels:
        # The server refuses STOP REPLICA during a backup.
        await session.end_threads([row["id"] for row in channels if row["id"]])
        await session.execute(f"RESET REPLICA ALL FOR CHANNEL {_CHANNEL}")
    if match := _SAVED_SETTINGS_PATTERN.match(settings["script"] or ""):
        await session.execute(
            "SET GLOBAL replica_parallel_workers = %s, GLOBAL max_prepared_stmt_count = %s, "
            "GLOBAL init_replica = %s",
            int(match[1]),
            int(match[2]),
            bytes.fromhex(match[3]).decode(),
        )


def _encrypt_statement(statement: str, key: str) -> str:
    """Every account can read init_replica, and logs quote it. The key is the channel's password."""
    if statement.startswith(("CREATE ROLE", "CREATE DEFINER")):
        return statement  # It cannot be prepared, and has no password.
    vector, padder = secrets.token_bytes(16), PKCS7(128).padder()
    encryptor = Cipher(algorithms.AES(key.encode()), modes.CBC(vector)).encryptor()
    data = encryptor.update(padder.update(statement.encode()) + padder.finalize()) + encryptor.finalize()
    return (
        f"SET @statement = (SELECT CONVERT(AES_DECRYPT(0x{data.hex()}, user_password, 0x{vector.hex()}) "
        f"USING utf8mb4) FROM mysql.slave_master_info WHERE channel_name = {_CHANNEL}); "
        "PREPARE local_statement FROM @statement; SET @statement = NULL; EXECUTE local_statement"
    )


async def _run_in_applier(session: Session, statements: list[str]) -> None:
    (saved,) = await session.execute(
        "SELECT @@global.replica_parallel_workers AS worker_count, @@global.init_replica AS script, "
        "@@global.max_prepared_stmt_count AS statement_limit"
    )
    key = secrets.token_hex(16)
    saved_script = (saved["script"] or "").encode().hex()
    header = f"/* ackctl: {saved['worker_count']} {saved['statement_limit']} {saved_script} */"
    body = "; ".join(_encrypt_statement(statement, key) for statement in statements)
    await session.execute(
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = 'localhost', SOURCE_PASSWORD = %s "
        f"FOR CHANNEL {_CHANNEL}",
        key,
    )
    # Each worker would add about 8 ms to the start.
    await session.execute(
        "SET GLOBAL init_replica = %s, GLOBAL replica_parallel_workers = 1, "
        f"GLOBAL max_prepared_stmt_count = {_MAX_PREPARED_STATEMENT_COUNT}; "
        f"START REPLICA SQL_THREAD FOR CHANNEL {_CHANNEL}",
        f"{header} {_APPLIER_SETTINGS}; {body}; SET sql_log_bin = ON",
    )
    while True:
        (channel,) = await session.execute(f"SHOW REPLICA STATUS FOR CHANNEL {_CHANNEL}")
        if channel["Replica_SQL_Running"] == "No":
            cause = channel["Last_SQL_Error"] or "its applier was stopped"
            raise EngineError(f"a local statement on the read-only server failed: {cause}")
        if _IDLE_APPLIER_STATE in (channel["Replica_SQL_Running_State"] or ""):
            return
        await asyncio.sleep(POLL_INTERVAL)
