"""Serve an agent's requests for relays. Each one runs in its own directory."""

import asyncio
import contextlib
import os
import signal
import socket
import traceback
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ackctl.engines.mysql.cloning.tablespace_keys import disable_core_dumps
from ackctl.relay.fork_server import serve_requests
from ackctl.relay.member import MemberRelay
from ackctl.relay.messages import (
    CLOSE_TIMEOUT,
    CONNECTION_ERRORS,
    RESULT_FILE,
    SETTINGS_FILE,
    RelaySettings,
    RelayUpdate,
    read_message,
    send_message,
)
from ackctl.relay.source import SourceRelay
from ackctl.relay.storage.backup import BackupRelay
from ackctl.relay.storage.restore import RestoreRelay
from ackctl.relay.tasks import run_until_first_exit
from ackctl.transport.files import write_private_file

DELETION_POLL_INTERVAL = 1.0

_UPDATE_DECODER = msgspec.msgpack.Decoder(RelayUpdate)


async def _wait_for_deletion() -> None:
    while os.path.exists(SETTINGS_FILE):
        await asyncio.sleep(DELETION_POLL_INTERVAL)


def _create_relay(
    settings: RelaySettings, *listeners: socket.socket
) -> MemberRelay | SourceRelay | RestoreRelay | BackupRelay:
    if settings.storage:
        return RestoreRelay(settings, *listeners) if settings.storage.is_restore else BackupRelay(settings)
    return MemberRelay(settings, *listeners) if settings.member else SourceRelay(settings, *listeners)


async def run_relay(agent_listener: socket.socket, *listeners: socket.socket) -> None:
    disable_core_dumps()
    settings = msgspec.json.decode(Path(SETTINGS_FILE).read_bytes(), type=RelaySettings)
    relay = _create_relay(settings, *listeners)

    async def serve_agent(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(*CONNECTION_ERRORS), contextlib.closing(writer):
            send_message(writer, relay.apply_update(await read_message(reader, _UPDATE_DECODER)))

    is_terminated, error = asyncio.Event(), None
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_terminated.set)
    server = await asyncio.start_unix_server(serve_agent, sock=agent_listener)
    try:
        await run_until_first_exit(relay.run(), is_terminated.wait(), _wait_for_deletion())
    except* Exception as group:
        traceback.print_exception(group)
        error = str(group.exceptions[0]) or type(group.exceptions[0]).__name__
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(relay.close(), CLOSE_TIMEOUT)
    status = relay.apply_update(RelayUpdate())
    status = replace(status, error=status.error or error)
    with contextlib.suppress(OSError):
        write_private_file(Path(RESULT_FILE), msgspec.json.encode(status))
    server.close()
    # A graceful end of each TLS connection would wait for its peer.
    os._exit(1 if status.error else 0)


if __name__ == "__main__":
    serve_requests(run_relay)
