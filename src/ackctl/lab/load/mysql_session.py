"""The load's connection to a MySQL server."""

import re
from collections.abc import Sequence
from typing import Any
from zlib import crc32

import asyncmy
from asyncmy.constants import CLIENT
from asyncmy.errors import MySQLError

from ackctl.api.mysql_account import MysqlAccount
from ackctl.lab.load.history import Outcome, Reply
from ackctl.lab.load.transfers import (
    CORRUPT_WRITE_ID,
    NO_WRITE_ID,
    Row,
    compute_amount,
    compute_payload,
    compute_updated_keys,
    get_payload_text,
)
from ackctl.lab.load.workload import ClusterLoad
from ackctl.transport.addresses import parse_address

_NO_SUCH_TABLE = 1146
_REFUSALS = {1290, 1836, _NO_SUCH_TABLE}
_GTID_PATTERN = re.compile(rb"([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}):([0-9]+)")
_CREATE_TABLES = {
    "single_row": (
        "CREATE TABLE IF NOT EXISTS ackctl_load "
        "(run_id BIGINT, key_index INT, write_id BIGINT, PRIMARY KEY (run_id, key_index, write_id))"
    ),
    "production": (
        "CREATE TABLE IF NOT EXISTS ackctl_account (run_id BIGINT, key_index INT, write_id BIGINT, "
        "balance BIGINT, update_count BIGINT, PRIMARY KEY (run_id, key_index));"
        "CREATE TABLE IF NOT EXISTS ackctl_entry (run_id BIGINT, write_id BIGINT, key_index INT, "
        "payload VARBINARY(4000), PRIMARY KEY (run_id, write_id), KEY (key_index))"
    ),
}


class MysqlSession:
    """A write is one transaction, sent in one round trip. It inserts a row that proves its commit."""

    def __init__(self, connection: Any, load: ClusterLoad, run_id: int) -> None:
        self._connection = connection
        self._load = load
        self._payload_text = get_payload_text(load)
        self._run_id = run_id

    async def write(self, key: int, write_id: int) -> Reply:
        statements = self._format_write(key, write_id)
        try:
            try:
                result = await execute_statements(self._connection, statements)
            except MySQLError as error:
                if error.args[0] != _NO_SUCH_TABLE:
                    raise
                statements = f"ROLLBACK;{_CREATE_TABLES[self._load.workload]};{statements}"
                result = await execute_statements(self._connection, statements)
        except MySQLError as error:
            text = " ".join(map(str, error.args))
            if error.args[0] not in _REFUSALS:
                return Reply(Outcome.UNKNOWN, text)
            # The connection is used again, and its next BEGIN would commit the partial transaction.
            await self._connection.query("ROLLBACK")
            return Reply(Outcome.REFUSED, text)
        # asyncmy leaves the OK packet's session state, which holds the GTID, unparsed.
        if match := _GTID_PATTERN.search(result.message):
            return Reply(Outcome.SUCCEEDED, match[1].decode(), int(match[2]))
        return Reply(Outcome.SUCCEEDED, "no GTID")

    async def read_key(self, key: int) -> tuple[int, bool]:
        ((write_id, is_read_only),) = await self._fetch_rows(
            "SET @is_read_only = @@read_only; SELECT (SELECT write_id FROM ackctl_account "
            f"WHERE run_id = {self._run_id} AND key_index = {key}), @is_read_only"
        )
        return NO_WRITE_ID if write_id is None else write_id, not is_read_only

    async def read_write_ids(self, keys: Sequence[int]) -> list[int]:
        if self._load.workload == "single_row":
            rows = await self._fetch_rows(f"SELECT write_id FROM ackctl_load WHERE run_id = {self._run_id}")
            return [write_id for (write_id,) in rows]
        rows = await self._fetch_rows(
            "COMMIT; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; START TRANSACTION READ ONLY;"
            f"SELECT write_id, CRC32(payload) FROM ackctl_entry WHERE run_id = {self._run_id}"
        )
        return [
            write_id
            if checksum == crc32(compute_payload(write_id, self._payload_text).encode())
            else CORRUPT_WRITE_ID
            for write_id, checksum in rows
        ]

    async def read_rows(self, keys: Sequence[int]) -> list[Row]:
        """After `read_write_ids`, this reads the same snapshot."""
        rows = await self._fetch_rows(
            "SELECT key_index, write_id, balance, update_count FROM ackctl_account "
            f"WHERE run_id = {self._run_id}"
        )
        absent_rows = {key: Row(key, NO_WRITE_ID) for key in keys}
        return list((absent_rows | {row[0]: Row(*row) for row in rows}).values())

    def close(self) -> None:
        self._connection.close()

    async def _fetch_rows(self, statements: str) -> Any:
        return (await execute_statements(self._connection, statements)).rows

    def _format_write(self, key: int, write_id: int) -> str:
        run_id = self._run_id
        if self._load.workload == "single_row":
            return f"INSERT INTO ackctl_load VALUES ({run_id}, {key}, {write_id})"
        amount = compute_amount(write_id)
        # Every transaction locks its accounts in key order, which prevents deadlocks.
        updates = sorted(zip(compute_updated_keys(self._load, key, write_id), (-amount, amount), strict=True))
        accounts = ",".join(f"({run_id},{account},{write_id},{change},1)" for account, change in updates)
        extra_statements = ""
        if templates := self._load.extra_statements:
            template = templates[write_id % len(templates)]
            extra_statements = template.format(write_id=write_id, key=key, amount=amount) + ";"
        return (
            "BEGIN;INSERT INTO ackctl_entry (run_id,write_id,key_index,payload) "
            f"VALUES ({run_id},{write_id},{key},'{compute_payload(write_id, self._payload_text)}');"
            f"INSERT INTO ackctl_account (run_id,key_index,write_id,balance,update_count) VALUES {accounts} "
            "AS new ON DUPLICATE KEY UPDATE write_id=new.write_id,"
            "balance=ackctl_account.balance+new.balance,update_count=ackctl_account.update_count+1;"
            f"{extra_statements}COMMIT"
        )


async def execute_statements(connection: Any, statements: str) -> Any:
    """Return the result of the last statement. The server skips those that follow an error."""
    await connection.query(statements)
    while connection._result.has_next:
        await connection.next_result()
    return connection._result


async def connect_mysql(address: str, account: MysqlAccount) -> Any:
    host, port = parse_address(address)
    try:
        return await asyncmy.connect(
            host=host,
            port=port,
            user=account.user,
            password=account.password,
            database=account.database,
            autocommit=True,
            allow_public_key_retrieval=True,
            client_flag=CLIENT.SESSION_TRACK | CLIENT.MULTI_STATEMENTS,
            init_command="SET session_track_gtids = OWN_GTID",
        )
    except RuntimeError as error:
        # asyncmy raises this when the server closes the socket before its options are set.
        raise ConnectionResetError(str(error)) from error
