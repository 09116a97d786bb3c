"""Authenticated aiohttp client sessions."""

import ssl

import aiohttp

from ackctl.transport.addresses import require_tls_beyond_loopback
from ackctl.transport.headers import create_headers
from ackctl.transport.reloading import FileBackedValue
from ackctl.transport.reloading_tls import ReloadingContext
from ackctl.transport.settings import SecuritySettings, TlsSettings


def create_session(
    security: SecuritySettings, *, connect_timeout_seconds: float = 3.0
) -> aiohttp.ClientSession:
    """Return a session that sends the token. It has no total timeout, because streams are unbounded."""
    headers = FileBackedValue([security.token_file], lambda: create_headers(security))

    async def add_headers(
        request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        request.headers.update(headers.get_value())
        return await send_request(request)

    return aiohttp.ClientSession(
        connector=create_connector(security.tls),
        middlewares=[add_headers],
        timeout=aiohttp.ClientTimeout(total=None, connect=connect_timeout_seconds),
    )


def create_connector(tls: TlsSettings | None) -> aiohttp.TCPConnector:
    """Return a connector without a connection limit: a controller holds one stream per host."""
    return aiohttp.TCPConnector(ssl=ReloadingContext(ssl.PROTOCOL_TLS_CLIENT, tls) if tls else True, limit=0)


def get_base_url(address: str, tls: TlsSettings | None) -> str:
    """Return the URL of host:port, for HTTP and WebSocket. Refuse plaintext beyond loopback."""
    require_tls_beyond_loopback(address, tls)
    return f"{'https' if tls else 'http'}://{address}"
