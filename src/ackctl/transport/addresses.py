"""Parsing and classification of host:port addresses."""

import ipaddress

from ackctl.transport.settings import SettingsError, TlsSettings

MAX_PORT = 65535


def parse_address(address: str) -> tuple[str, int]:
    """Split host:port or [IPv6]:port."""
    host, _, port = address.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or len(port) > 5 or int(port) > MAX_PORT:
        raise SettingsError(f"address={address!r} is not host:port with a port up to {MAX_PORT}")
    return host.removeprefix("[").removesuffix("]"), int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def get_local_host(bind_host: str) -> str:
    """Return the address at which this host reaches its own listener."""
    return {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(bind_host, bind_host)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def require_tls_beyond_loopback(address: str, tls: TlsSettings | None) -> None:
    host, _ = parse_address(address)
    if tls is None and not is_loopback(host):
        raise SettingsError(
            f"address={address} is not loopback and tls is not set; "
            "set tls.ca_file, tls.certificate_file and tls.key_file, or use 127.0.0.1"
        )
