"""The load's connection to a simulated instance."""

import asyncio
from collections.abc import Sequence
from typing import Any, cast

import hiredis

from ackctl.lab.load.history import Outcome, Reply
from ackctl.lab.load.transfers import (
    CORRUPT_WRITE_ID,
    NO_WRITE_ID,
    Row,
    compute_payload,
    compute_updated_keys,
    get_payload_text,
)
from ackctl.lab.load.workload import ClusterLoad
from ackctl.transport.addresses import parse_address

_MGET_KEY_COUNT = 1000
_REFUSALS = ("READONLY", "NOREPLICAS", "IOERR")

Command = tuple[str | int, ...]


def parse_info(reply: bytes) -> dict[str, str]:
    return dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)


class RespConnection(asyncio.Protocol):
    """Runs one pipeline at a time. An error reply is returned as a `hiredis.ReplyError`."""

    _transport: asyncio.Transport

    def __init__(self) -> None:
        self._reader = hiredis.Reader()
        self._loop = asyncio.get_running_loop()
        self._reply: asyncio.Future[Any] | None = None
        self._replies: list[Any] = []
        self._command_count = 0

    @classmethod
    async def open(cls, address: str) -> "RespConnection":
        return (await asyncio.get_running_loop().create_connection(cls, *parse_address(address)))[1]

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._reader.feed(data)
        while (reply := self._reader.gets()) is not False:
            self._replies.append(reply)
        if len(self._replies) >= self._command_count and self._reply and not self._reply.done():
            self._reply.set_result(self._replies)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._reply and not self._reply.done():
            self._reply.set_exception(ConnectionError("connection lost"))

    async def execute(self, *arguments: str | int) -> Any:
        return (await self.execute_pipeline([arguments]))[0]

    def execute_pipeline(self, commands: Sequence[Command]) -> asyncio.Future[Any]:
        if self._transport.is_closing():
            raise ConnectionError("connection lost")
        self._reply = self._loop.create_future()
        self._replies, self._command_count = [], len(commands)
        self._transport.write(b"".join(map(hiredis.pack_command, commands)))  # type: ignore[arg-type]
        return self._reply

    def close(self) -> None:
        self._transport.abort()


class RespSession:
    """A write overwrites its keys. Its rows are pipelined, so they usually share one commit group."""

    def __init__(self, connection: RespConnection, load: ClusterLoad, run_id: int) -> None:
        self._connection = connection
        self._load = load
        self._payload_text = get_payload_text(load)
        self._key_prefix = f"{run_id:x}:"

    async def write(self, key: int, write_id: int) -> Reply:
        is_transfer = self._load.workload == "production"
        keys = compute_updated_keys(self._load, key, write_id) if is_transfer else [key]
        replies = await self._connection.execute_pipeline(
            [("COMMIT", f"{self._key_prefix}{key}", self._format_value(key, write_id)) for key in keys]
        )
        if errors := [str(reply) for reply in replies if isinstance(reply, hiredis.ReplyError)]:
            is_refused = sum(text.startswith(_REFUSALS) for text in errors) == len(replies)
            return Reply(Outcome.REFUSED if is_refused else Outcome.UNKNOWN, errors[0])
        # Logs are in commit order, so a copy that holds the last row's GTID holds those of the others.
        origin, _, remainder = replies[-1].partition(b":")
        number, ack_count = remainder.split()
        return Reply(Outcome.SUCCEEDED, origin.decode(), int(number), int(ack_count))

    async def read_key(self, key: int) -> tuple[int, bool]:
        info, value = await self._connection.execute_pipeline(
            [("INFO",), ("GET", f"{self._key_prefix}{key}")]
        )
        fields = parse_info(info)
        if isinstance(value, hiredis.ReplyError):
            raise ConnectionRefusedError(f"GET failed: {value}")
        return self._parse_value(key, value), fields["role"] == "primary"

    async def read_write_ids(self, keys: Sequence[int]) -> list[int]:
        return [row.write_id for row in await self.read_rows(keys) if row.write_id != NO_WRITE_ID]

    async def read_rows(self, keys: Sequence[int]) -> list[Row]:
        values: list[bytes | None] = []
        for offset in range(0, len(keys), _MGET_KEY_COUNT):
            names = [f"{self._key_prefix}{key}" for key in keys[offset : offset + _MGET_KEY_COUNT]]
            reply = await self._connection.execute("MGET", *names)
            if isinstance(reply, hiredis.ReplyError):
                raise ConnectionRefusedError(f"MGET failed: {reply}")
            values += reply
        return [Row(key, self._parse_value(key, value)) for key, value in zip(keys, values, strict=True)]

    def close(self) -> None:
        self._connection.close()

    def _format_value(self, key: int, write_id: int) -> str:
        if self._load.workload != "production" or key < 2 * self._load.key_count:
            return str(write_id)
        return f"{write_id} {compute_payload(write_id, self._payload_text)}"

    def _parse_value(self, key: int, value: bytes | None) -> int:
        if value is None:
            return NO_WRITE_ID
        digits = value.partition(b" ")[0]
        is_intact = digits.isdigit() and value == self._format_value(key, int(digits)).encode()
        return int(digits) if is_intact else CORRUPT_WRITE_ID
