"""Authenticated aiohttp client sessions."""

import aiohttp

from ackctl.transport.addresses import require_tls_beyond_loopback
from ackctl.transport.headers import create_headers
from ackctl.transport.settings import SecuritySettings, TlsSettings
from ackctl.transport.tls import create_client_context


def create_session(
    security: SecuritySettings, *, connect_timeout_seconds: float = 3.0
) -> aiohttp.ClientSession:
    """Return a session that sends the token. It has no total timeout, because streams are unbounded."""
    return aiohttp.ClientSession(
        connector=create_connector(security.tls),
        headers=create_headers(security),
        timeout=aiohttp.ClientTimeout(total=None, connect=connect_timeout_seconds),
    )


def create_connector(tls: TlsSettings | None) -> aiohttp.TCPConnector:
    """Return a connector without a connection limit: a controller holds one stream per host."""
    return aiohttp.TCPConnector(ssl=create_client_context(tls) if tls else True, limit=0)


def get_base_url(address: str, tls: TlsSettings | None) -> str:
    """Return the URL of host:port, for HTTP and WebSocket. Refuse plaintext beyond loopback."""
    require_tls_beyond_loopback(address, tls)
    return f"{'https' if tls else 'http'}://{address}"
