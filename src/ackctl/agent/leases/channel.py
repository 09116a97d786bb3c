"""The WebSocket between two agents, on which each lease request gets one reply.

A host uses one for each peer, four times a second. HTTP requests would cost several times as much.
"""

import asyncio
import contextlib
from collections.abc import Callable

import aiohttp
import msgspec
from aiohttp import WSCloseCode, WSMsgType, web

from ackctl.agent.peers import PeerClient

LEASE_PATH = "/v1/leases"
EXCHANGE_TIMEOUT = 5.0
CLOSE_TIMEOUT = 0.01
PING_INTERVAL = 60.0
"""Frees the socket of a peer whose host disappeared."""


class LeaseChannel:
    """The end of the replicas' agent. It connects on demand, and again after any failure."""

    def __init__(self, peers: PeerClient, address: str) -> None:
        self._peers = peers
        self._address = address
        self._socket: aiohttp.ClientWebSocketResponse | None = None

    async def send_request(self, request: bytes) -> bytes:
        """Return the reply. Raises `aiohttp.WSServerHandshakeError` if the peer runs but refuses."""
        async with asyncio.timeout(EXCHANGE_TIMEOUT):
            if self._socket is not None:
                # A reset of the idle connection must not cost a round.
                with contextlib.suppress(ConnectionError):
                    return await self._exchange_frames(self._socket, request)
            self._socket = await self._peers.open_socket(
                self._address, LEASE_PATH, close_timeout=CLOSE_TIMEOUT
            )
            return await self._exchange_frames(self._socket, request)

    async def _exchange_frames(self, socket: aiohttp.ClientWebSocketResponse, request: bytes) -> bytes:
        try:
            await socket.send_bytes(request)
            frame = await socket.receive()
            if frame.type is not WSMsgType.BINARY:
                raise ConnectionError(f"frame type={frame.type.name}; expected BINARY")
        except BaseException:
            # A late reply must not answer the next request.
            await self.close()
            raise
        reply: bytes = frame.data
        return reply

    async def close(self) -> None:
        socket, self._socket = self._socket, None
        if socket is not None:
            await socket.close()


class LeaseServer:
    """The end of the primaries' agent."""

    def __init__(self, answer_request: Callable[[bytes], bytes]) -> None:
        self._answer_request = answer_request
        self._sockets: set[web.WebSocketResponse] = set()

    def add_routes(self, application: web.Application) -> None:
        application.router.add_get(LEASE_PATH, self._serve_channel)
        application.on_shutdown.append(self._close_sockets)

    async def _close_sockets(self, application: web.Application) -> None:
        await asyncio.gather(*(socket.close(drain=False) for socket in self._sockets))

    async def _serve_channel(self, request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(compress=False, heartbeat=PING_INTERVAL, timeout=CLOSE_TIMEOUT)
        try:
            await socket.prepare(request)
        except ConnectionError:
            # The peer timed out while a partition or a pause delayed its request.
            return web.Response(status=web.HTTPRequestTimeout.status_code)
        self._sockets.add(socket)
        try:
            with contextlib.suppress(ConnectionError):
                while (frame := await socket.receive()).type is WSMsgType.BINARY:
                    await socket.send_bytes(self._answer_request(frame.data))
        except msgspec.DecodeError:
            await socket.close(code=WSCloseCode.UNSUPPORTED_DATA, message=b"invalid lease request")
        finally:
            self._sockets.remove(socket)
        return socket
