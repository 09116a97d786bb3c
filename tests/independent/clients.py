"""Database sessions of an unprivileged application. Neither retries a request."""

import configparser
import contextlib
from collections.abc import Iterator
from pathlib import Path

import asyncmy
import redis.asyncio
from redis.exceptions import ReadOnlyError, RedisError, ResponseError

from tests.independent.history import GtidSet, Write, get_amounts, parse_gtid_set

SESSION_ERRORS = (RedisError, asyncmy.errors.MySQLError, OSError, EOFError)
ER_NEW_ABORTING_CONNECTION = 1184  # A drained replica answers the first statement with it, and runs none.
ER_OPTION_PREVENTS_STATEMENT = 1290
BATCH_SIZE = 2000
ACCOUNT_COUNT = 200
FILLER_ROW_SIZE = 1000


class SimSession:
    def __init__(self, address: str) -> None:
        host, port = address.split(":")
        self.connection = redis.asyncio.Connection(
            host=host, port=int(port), decode_responses=True, socket_timeout=None, protocol=2
        )

    async def connect(self) -> None:
        await self.connection.connect()

    async def close(self) -> None:
        await self.connection.disconnect(nowait=True)

    async def call(self, *arguments: str):
        await self.connection.send_command(*arguments)
        return await self.connection.read_response()

    async def create_table(self) -> None:
        """The simulator has one implicit table."""

    async def send_write(self, write: Write) -> None:
        try:
            reply = await self.call("COMMIT", write.key, write.value)
        except ResponseError as error:
            write.error = str(error)
            if isinstance(error, ReadOnlyError) or write.error.startswith(("NOREPLICAS", "IOERR")):
                write.outcome = "refused"
        else:
            write.outcome, write.ack_count = "acknowledged", int(reply.split()[1])

    async def read_rows(self, keys: list[str]) -> dict[str, str]:
        rows = {}
        for offset in range(0, len(keys), BATCH_SIZE):
            batch = keys[offset : offset + BATCH_SIZE]
            rows.update(zip(batch, await self.call("MGET", *batch), strict=True))
        return {key: value for key, value in rows.items() if value is not None}

    async def read_accounts(self) -> dict[int, tuple[int, int]]:
        """The simulator has no transactions of several rows, and so no accounts."""
        return {}

    async def read_checksums(self) -> tuple:
        """The simulator has no checksum command."""
        return ()

    async def read_snapshot(self) -> None:
        return None

    async def sample_primary(self) -> tuple[int, GtidSet] | None:
        info = dict(line.split(":", 1) for line in (await self.call("INFO")).splitlines() if ":" in line)
        if info["role"] != "primary" or info["gate_open"] != "1":
            return None
        return int(info["ack_count"]), parse_gtid_set(info["applied_set"])


def read_login_file(path: Path) -> dict[str, str]:
    option_file = configparser.ConfigParser(interpolation=None)
    option_file.read_string(path.read_text())
    return {key: value.strip("\"'") for key, value in option_file["client"].items()}


@contextlib.contextmanager
def record_outcome(write: Write) -> Iterator[None]:
    """Set `write.outcome` if the block's MySQL statements succeed or are refused. Raise any other error."""
    try:
        yield
    except asyncmy.errors.MySQLError as error:
        if error.args[0] not in (ER_OPTION_PREVENTS_STATEMENT, ER_NEW_ABORTING_CONNECTION):
            raise
        write.outcome, write.error = "refused", str(error)
    else:
        write.outcome = "acknowledged"


class MysqlSession:
    def __init__(self, address: str, account: dict[str, str]) -> None:
        host, port = address.split(":")
        self.connection = asyncmy.Connection(
            host=host, port=int(port), autocommit=True, allow_public_key_retrieval=True, **account
        )

    async def connect(self) -> None:
        await self.connection.connect()

    async def close(self) -> None:
        self.connection.close()

    async def query(self, statement: str, parameters=None):
        cursor = self.connection.cursor()
        await cursor.execute(statement, parameters)
        return await cursor.fetchall()

    async def create_table(self) -> None:
        await self.query("CREATE TABLE IF NOT EXISTS writes (id VARCHAR(32) PRIMARY KEY, value TEXT)")
        await self.query("CREATE TABLE accounts (id INT PRIMARY KEY, version INT, balance BIGINT)")
        # A later update hides a lost one of `accounts`, but nothing hides a lost entry.
        await self.query(
            "CREATE TABLE entries (id VARCHAR(32), account INT, amount INT, PRIMARY KEY (id, account))"
        )
        rows = ", ".join(f"({account}, 0, 0)" for account in range(ACCOUNT_COUNT))
        await self.query(f"INSERT INTO accounts VALUES {rows}")

    async def insert_row(self, write: Write) -> None:
        await self.query("INSERT INTO writes VALUES (%s, %s)", (write.key, write.value))

    async def send_transfer(self, write: Write) -> None:
        write.outcome = "refused"  # Nothing can commit before COMMIT is sent.
        await self.query("BEGIN")
        for account, amount in sorted(get_amounts(write).items()):
            cursor = self.connection.cursor()
            await cursor.execute(
                "UPDATE accounts SET version = LAST_INSERT_ID(version + 1), balance = balance + %s"
                " WHERE id = %s",
                (amount, account),
            )
            write.account_versions[account] = cursor.lastrowid
        entries = [(write.key, *entry) for entry in get_amounts(write).items()]
        await self.connection.cursor().executemany("INSERT INTO entries VALUES (%s, %s, %s)", entries)
        await self.insert_row(write)
        write.outcome = "unknown"
        await self.query("COMMIT")

    async def read_accounts(self) -> dict[int, tuple[int, int]]:
        rows = await self.query("SELECT id, version, balance FROM accounts")
        return {account: (version, balance) for account, version, balance in rows}

    async def read_checksums(self) -> tuple:
        tables = [name for (name,) in await self.query("SHOW TABLES")]
        return await self.query(f"CHECKSUM TABLE {', '.join(tables)}")

    async def insert_filler(self, size: int) -> None:
        """Add about `size` incompressible bytes to a table that the load does not change."""
        await self.query("CREATE TABLE IF NOT EXISTS filler (id SERIAL, content BLOB)")
        for _ in range(size // (ACCOUNT_COUNT * FILLER_ROW_SIZE)):
            await self.query(f"INSERT INTO filler SELECT NULL, RANDOM_BYTES({FILLER_ROW_SIZE}) FROM accounts")

    async def read_snapshot(self) -> tuple[int, bool]:
        ((balance_sum, is_synced),) = await self.query(
            "SELECT SUM(balance), @@sync_binlog = 1 AND @@innodb_flush_log_at_trx_commit = 1 FROM accounts"
        )
        return int(balance_sum or 0), bool(is_synced)

    async def send_write(self, write: Write) -> None:
        with record_outcome(write):
            await (self.send_transfer if write.account_versions else self.insert_row)(write)

    async def read_rows(self, keys: list[str]) -> dict[str, str]:
        if len(keys) > BATCH_SIZE:
            return dict(await self.query("SELECT id, value FROM writes"))
        placeholders = ", ".join(["%s"] * len(keys))
        return dict(await self.query(f"SELECT id, value FROM writes WHERE id IN ({placeholders})", keys))

    async def sample_primary(self) -> tuple[int, GtidSet] | None:
        """K is 0 if semi-sync is off or can time out within a year."""
        ((was_writable, ack_count, committed_set, is_writable),) = await self.query(
            "SELECT NOT (@@read_only OR @@offline_mode),"
            " @@rpl_semi_sync_source_wait_for_replica_count * @@rpl_semi_sync_source_enabled"
            " * (@@rpl_semi_sync_source_timeout > 365 * 86400000) * @@rpl_semi_sync_source_wait_no_replica,"
            " @@global.gtid_executed, NOT (@@read_only OR @@offline_mode)"
        )
        return (int(ack_count), parse_gtid_set(committed_set)) if was_writable and is_writable else None
