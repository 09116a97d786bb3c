"""The client for every call from one agent to another."""

import asyncio
from typing import TypeVar

import aiohttp
import msgspec

from ackctl.agent.settings import AgentSettings
from ackctl.transport.client import get_base_url
from ackctl.transport.settings import SettingsError

Result = TypeVar("Result")


class PeerError(Exception):
    """The call has no usable answer. It may have had its effect."""


class PeerRefusalError(PeerError):
    """The other agent has answered with an error, or this agent's settings forbid the call."""


class _ErrorReply(msgspec.Struct):
    error: str


class PeerClient:
    def __init__(self, settings: AgentSettings, http_session: aiohttp.ClientSession) -> None:
        self._settings = settings
        self._http_session = http_session

    def _get_url(self, agent_address: str, path: str) -> str:
        address = self._settings.translate_address(agent_address)
        return get_base_url(address, self._settings.security.tls) + path

    async def call_route(
        self,
        agent_address: str,
        path: str,
        result_type: type[Result],
        *,
        timeout: float,
        body: bytes | None = None,
    ) -> Result:
        """Send a POST request if `body` is given, and otherwise a GET request. Raises `PeerError`."""
        try:
            method, url = "GET" if body is None else "POST", self._get_url(agent_address, path)
            async with asyncio.timeout(timeout), self._http_session.request(method, url, data=body) as reply:
                content = await reply.read()
        except SettingsError as error:
            raise PeerRefusalError(str(error)) from error
        except TimeoutError as error:
            raise PeerError(f"the agent at {agent_address} did not answer within {timeout:g}s") from error
        except (aiohttp.ClientError, OSError) as error:
            # The text of an aiohttp error omits the request's headers; its repr does not.
            cause = str(error) or type(error).__name__
            raise PeerError(f"the agent at {agent_address} did not answer: {cause}") from error
        try:
            if reply.ok:
                return msgspec.json.decode(content, type=result_type)
            raise PeerRefusalError(msgspec.json.decode(content, type=_ErrorReply).error)
        except msgspec.DecodeError as error:
            message = f"the agent at {agent_address} gave no valid answer to {path} (status={reply.status})"
            raise PeerError(message) from error

    async def open_socket(
        self, agent_address: str, path: str, *, close_timeout: float
    ) -> aiohttp.ClientWebSocketResponse:
        """Open a WebSocket. Raises the errors of aiohttp, or `SettingsError`."""
        timeout = aiohttp.ClientWSTimeout(ws_close=close_timeout)
        return await self._http_session.ws_connect(self._get_url(agent_address, path), timeout=timeout)
