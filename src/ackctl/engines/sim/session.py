"""The client of the simulator's admin protocol."""

import asyncio
import itertools
from typing import Any, cast

import msgspec

from ackctl.engines.interface import EngineError

_REPLY_DECODER = msgspec.json.Decoder(dict[str, Any])


class AdminSession(asyncio.Protocol):
    """Concurrent calls on one connection, which never reconnects."""

    def __init__(self, instance: str, password: str, login_command: str = "AGENT") -> None:
        """The login AGENT ends the previous session of that kind, and ADMIN ends none."""
        self._instance = instance
        self._login = f"{login_command} {password}\r\n".encode()
        self._buffer = b""
        self._call_ids = itertools.count(1)
        self._replies: dict[int, asyncio.Future[dict[str, Any]]] = {}
        self._transport: asyncio.Transport | None = None
        self._end_reason = "the admin session has ended"

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._login)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close_session()

    def close_session(self) -> None:
        if self._transport is not None:
            self._transport.abort()
            self._transport = None
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result({"error": self._end_reason})

    def data_received(self, data: bytes) -> None:
        *lines, self._buffer = (self._buffer + data).split(b"\n")
        for line in lines:
            if line == b"+OK\r":
                continue
            try:
                message = _REPLY_DECODER.decode(line)
            except msgspec.DecodeError:
                self._end_reason = f"unexpected reply {line[:100]!r}"
                self.close_session()
                return
            reply = self._replies.get(message["id"])
            if reply is not None and not reply.done():
                reply.set_result(message)

    async def call_method(self, method: str, **arguments: object) -> Any:
        if self._transport is None or self._transport.is_closing():
            raise EngineError(f"{self._instance}: {method} failed: {self._end_reason}")
        call_id = next(self._call_ids)
        reply = self._replies[call_id] = asyncio.get_running_loop().create_future()
        try:
            call = {"id": call_id, "method": method, "arguments": arguments}
            self._transport.write(msgspec.json.encode(call) + b"\n")
            message = await reply
        finally:
            del self._replies[call_id]
        if "error" in message:
            raise EngineError(f"{self._instance}: {method} failed: {message['error']}")
        return message["result"]
