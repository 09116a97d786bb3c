"""Client connections to both engines. A success carries the GTID that the server assigned."""

import asyncio
import re
from collections.abc import Sequence
from typing import Any, Protocol, cast

import asyncmy
import hiredis
from asyncmy.constants import CLIENT
from asyncmy.errors import MySQLError

from ackctl.api.mysql_account import MysqlAccount
from ackctl.lab.load.history import Outcome, Reply
from ackctl.lab.load.workload import ClusterLoad
from ackctl.transport.addresses import parse_address

SESSION_ERRORS = (OSError, EOFError, MySQLError)
"""What an unreachable or refusing server raises. `TimeoutError` is an `OSError`."""

_MGET_KEY_COUNT = 1000
_RESP_REFUSALS = ("READONLY", "NOREPLICAS", "IOERR")

_MYSQL_NO_SUCH_TABLE = 1146
_MYSQL_REFUSALS = {1290, 1836, _MYSQL_NO_SUCH_TABLE}
_MYSQL_GTID_PATTERN = re.compile(rb"([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}):([0-9]+)")
_MYSQL_CREATE_TABLE = (
    "CREATE TABLE IF NOT EXISTS ackctl_load "
    "(run_id BIGINT, key_index INT, write_id BIGINT, PRIMARY KEY (run_id, key_index, write_id))"
)


class Session(Protocol):
    async def write(self, key: int, write_id: int) -> Reply: ...

    async def read_write_ids(self, keys: Sequence[int]) -> list[int]:
        """Return the IDs of this run's writes that the server stores under `keys`."""

    def close(self) -> None: ...


class RespConnection(asyncio.Protocol):
    """Runs one command at a time. An error reply is returned as a `hiredis.ReplyError`."""

    _transport: asyncio.Transport

    def __init__(self) -> None:
        self._reader = hiredis.Reader()
        self._loop = asyncio.get_running_loop()
        self._reply: asyncio.Future[Any] | None = None

    @classmethod
    async def open(cls, address: str) -> "RespConnection":
        return (await asyncio.get_running_loop().create_connection(cls, *parse_address(address)))[1]

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._reader.feed(data)
        if (reply := self._reader.gets()) is not False and self._reply and not self._reply.done():
            self._reply.set_result(reply)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._reply and not self._reply.done():
            self._reply.set_exception(ConnectionError("connection lost"))

    def execute(self, *arguments: str | int) -> asyncio.Future[Any]:
        if self._transport.is_closing():
            raise ConnectionError("connection lost")
        self._reply = self._loop.create_future()
        self._transport.write(hiredis.pack_command(arguments))  # type: ignore[arg-type]
        return self._reply

    def close(self) -> None:
        self._transport.abort()


class RespSession:
    """Each write overwrites its key."""

    def __init__(self, connection: RespConnection, run_id: int) -> None:
        self._connection = connection
        self._key_prefix = f"{run_id:x}:"

    async def write(self, key: int, write_id: int) -> Reply:
        reply = await self._connection.execute("COMMIT", f"{self._key_prefix}{key}", write_id)
        if isinstance(reply, hiredis.ReplyError):
            text = str(reply)
            return Reply(Outcome.REFUSED if text.startswith(_RESP_REFUSALS) else Outcome.UNKNOWN, text)
        origin, _, remainder = reply.partition(b":")
        number, ack_count = remainder.split()
        return Reply(Outcome.SUCCEEDED, origin.decode(), int(number), int(ack_count))

    async def read_write_ids(self, keys: Sequence[int]) -> list[int]:
        write_ids: list[int] = []
        for offset in range(0, len(keys), _MGET_KEY_COUNT):
            names = [f"{self._key_prefix}{key}" for key in keys[offset : offset + _MGET_KEY_COUNT]]
            values = await self._connection.execute("MGET", *names)
            if isinstance(values, hiredis.ReplyError):
                raise ConnectionRefusedError(f"MGET failed: {values}")
            write_ids.extend(int(value) for value in values if value is not None)
        return write_ids

    def close(self) -> None:
        self._connection.close()


class MysqlSession:
    """Each write inserts a row: an update of a hot row would hold its lock during the wait for acks."""

    def __init__(self, connection: Any, run_id: int) -> None:
        self._connection = connection
        self._run_id = run_id

    async def write(self, key: int, write_id: int) -> Reply:
        statement = f"INSERT INTO ackctl_load VALUES ({self._run_id}, {key}, {write_id})"
        try:
            try:
                await self._connection.query(statement)
            except MySQLError as error:
                if error.args[0] != _MYSQL_NO_SUCH_TABLE:
                    raise
                await self._connection.query(_MYSQL_CREATE_TABLE)
                await self._connection.query(statement)
        except MySQLError as error:
            outcome = Outcome.REFUSED if error.args[0] in _MYSQL_REFUSALS else Outcome.UNKNOWN
            return Reply(outcome, " ".join(map(str, error.args)))
        # asyncmy leaves the OK packet's session state, which holds the GTID, unparsed.
        if match := _MYSQL_GTID_PATTERN.search(self._connection._result.message):
            return Reply(Outcome.SUCCEEDED, match[1].decode(), int(match[2]))
        return Reply(Outcome.SUCCEEDED, "no GTID")

    async def read_write_ids(self, keys: Sequence[int]) -> list[int]:
        async with self._connection.cursor() as cursor:
            await cursor.execute(f"SELECT write_id FROM ackctl_load WHERE run_id = {self._run_id}")
            return [write_id for (write_id,) in await cursor.fetchall()]

    def close(self) -> None:
        self._connection.close()


async def open_session(load: ClusterLoad, address: str, run_id: int) -> Session:
    async with asyncio.timeout(load.timeout):
        if load.mysql_account is None or load.engine == "sim":
            return RespSession(await RespConnection.open(address), run_id)
        return MysqlSession(await _connect_mysql(address, load.mysql_account), run_id)


async def _connect_mysql(address: str, account: MysqlAccount) -> Any:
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
            client_flag=CLIENT.SESSION_TRACK,
            init_command="SET session_track_gtids = OWN_GTID",
        )
    except RuntimeError as error:
        # asyncmy raises this when the server closes the socket before its options are set.
        raise ConnectionResetError(str(error)) from error
