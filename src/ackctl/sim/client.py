"""A client connection. Pipelined writes share a group; any other request waits for the writes before it."""

import asyncio
import os
from typing import cast

from ackctl.sim.admin import Admin
from ackctl.sim.database import Database
from ackctl.sim.login import LOGIN_COMMANDS, open_session
from ackctl.sim.replies import ReplyQueue
from ackctl.sim.resp import OK_REPLY, encode_array, encode_bulk, encode_error, parse_request

MAX_PENDING_WRITES = 4096
MAX_REPLY_SIZE = 64 * 1024**2


class ClientConnection(asyncio.Protocol):
    def __init__(self, database: Database, admin: Admin) -> None:
        self._database = database
        self._admin = admin
        self._buffer = b""
        self._is_socket_full = False
        self._uses_resp3 = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._queue = ReplyQueue(self._transport, self._schedule_retry)

    def connection_lost(self, exc: Exception | None) -> None:
        self._queue.release_descriptor()

    def pause_writing(self) -> None:
        self._is_socket_full = True

    def resume_writing(self) -> None:
        self._is_socket_full = False
        self._schedule_retry()

    def _schedule_retry(self) -> None:
        asyncio.get_running_loop().call_soon(self._retry_requests)

    def _retry_requests(self) -> None:
        if self._queue.is_blocked and not self._transport.is_closing():
            self._queue.is_blocked = False
            self._transport.resume_reading()
            self.data_received(b"")

    def _block_requests(self) -> None:
        self._queue.is_blocked = True
        self._transport.pause_reading()

    def data_received(self, data: bytes) -> None:
        buffer, offset = self._buffer + data, 0
        database = self._database
        refusal = database.get_write_refusal()
        submit_write = database.committer.submit_write
        try:
            while offset < len(buffer) and (request := parse_request(buffer, offset)):
                arguments, end = request
                name = arguments[0].upper() if arguments else b""
                if self._is_socket_full or self._queue.pending_count >= MAX_PENDING_WRITES:
                    self._block_requests()
                    break
                if (name == b"COMMIT" or name == b"SET") and len(arguments) == 3 and refusal is None:
                    self._queue.pending_count += 1
                    submit_write(arguments[1], arguments[2], self._queue, name == b"COMMIT")
                elif self._queue.pending_count:
                    self._block_requests()
                    break
                elif name in LOGIN_COMMANDS:
                    self._switch_protocol(name, arguments[1:], buffer[end:])
                    return
                elif name:
                    self._transport.write(self._run_command(name, arguments[1:], refusal))
                    if name in (b"QUIT", b"MULTI"):
                        self._transport.close()
                    if self._transport.is_closing():
                        return
                offset = end
        except ValueError as error:
            if self._queue.pending_count:
                self._block_requests()
            else:
                self._transport.write(encode_error(f"ERR protocol error: {error}"))
                self._transport.close()
        self._buffer = buffer[offset:]

    def _switch_protocol(self, name: bytes, arguments: list[bytes], remaining_data: bytes) -> None:
        session = open_session(self._database, self._admin, name, arguments)
        if isinstance(session, bytes):
            self._transport.write(session)
            self._transport.close()
            return
        self._queue.release_descriptor()
        self._transport.set_protocol(session)
        session.connection_made(self._transport)
        if remaining_data:
            session.data_received(remaining_data)

    def _run_command(self, name: bytes, arguments: list[bytes], write_refusal: str | None) -> bytes:
        match name, arguments:
            case b"SET" | b"COMMIT", [_, _] if write_refusal is not None:
                self._database.refused_write_count += 1
                return encode_error(write_refusal)
            case (b"GET", [_]) | (b"MGET", [_, *_]):
                return self._read_values(arguments, is_array=name == b"MGET")
            case b"MULTI", _:
                # The connection ends, because the pipelined writes would otherwise commit one by one.
                return encode_error("ERR MULTI is not supported; nothing after it was written")
            case b"PING", []:
                return b"+PONG\r\n"
            case b"PING" | b"ECHO", [message]:
                return encode_bulk(message)
            case b"INFO", _:
                return encode_bulk(self._format_info())
            case b"HELLO", [] | [b"2" | b"3"]:
                return self._select_version(arguments)
            case (b"QUIT", []) | (b"SELECT", [b"0"]) | (b"CLIENT", [b"SETINFO" | b"SETNAME", *_]):
                return OK_REPLY
            case b"CONFIG", [b"GET" | b"get", parameter]:
                return self._encode_map([encode_bulk(parameter), encode_bulk(b"")])
        command = name[:40].decode(errors="replace")
        return encode_error(
            f"ERR unknown command '{command}', or it does not take {len(arguments)} arguments"
        )

    def _read_values(self, keys: list[bytes], *, is_array: bool) -> bytes:
        if refusal := self._database.get_read_refusal():
            return encode_error(refusal)
        values = [self._database.storage.table.get_value(key) for key in keys]
        if sum(len(value) for value in values if value) > MAX_REPLY_SIZE:
            return encode_error(f"ERR the reply exceeds {MAX_REPLY_SIZE} bytes; request fewer keys")
        null_reply = b"_\r\n" if self._uses_resp3 else b"$-1\r\n"
        return encode_array(values, null_reply) if is_array else encode_bulk(values[0], null_reply)

    def _encode_map(self, items: list[bytes]) -> bytes:
        header = b"%%%d\r\n" % (len(items) // 2) if self._uses_resp3 else b"*%d\r\n" % len(items)
        return header + b"".join(items)

    def _select_version(self, arguments: list[bytes]) -> bytes:
        if arguments:
            self._uses_resp3 = arguments == [b"3"]
        version = b":3\r\n" if self._uses_resp3 else b":2\r\n"
        return self._encode_map([*map(encode_bulk, (b"server", b"ackctl-sim", b"proto")), version])

    def _format_info(self) -> bytes:
        database = self._database
        fields = {
            "cluster": database.options.cluster,
            "instance": database.options.instance,
            "run_id": database.incarnation,
            "process_id": os.getpid(),
            "role": "replica" if database.is_read_only or database.keeps_readers else "primary",
            "gate_open": int(database.is_gate_open),
            "ack_count": database.committer.effective_ack_count,
            "connected_replicas": len(database.source.sessions),
            "connected_ackers": database.source.count_ackers(),
            "source_connected": int(database.receiver.is_connected),
            "held_set": database.storage.log.held.get_set(),
            "applied_set": database.storage.table.applied.get_set(),
        }
        return "".join(f"{name}:{value}\r\n" for name, value in fields.items()).encode()
