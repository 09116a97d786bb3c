"""The agent's settings file. Relative paths in it are relative to the file."""

import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

Port = Annotated[int, Meta(ge=1, le=65535)]
Seconds = Annotated[float, Meta(gt=0)]


class SettingsError(ValueError):
    """The settings file is missing or invalid."""


class AgentSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    state_directory: str
    """Holds `instances/<name>/data`, `instances/<name>/run` and the agent's own state."""
    token_file: str
    listen_address: str = "127.0.0.1:7400"
    bind_host: str = "127.0.0.1"
    """The address on which instances listen."""
    advertised_host: str | None = None
    """The host in the instance addresses that the agent reports. The default is `bind_host`."""
    port_range: tuple[Port, Port] = (20000, 20999)
    """The first and the last port that instances may use."""
    mysqld_path: str = "mysqld"
    peer_host_map: dict[str, str] = {}
    """Rewrites the host of outbound replication, clone and agent connections, for networks with NAT."""
    heartbeat_interval: Seconds = 1.0

    def __post_init__(self) -> None:
        if self.port_range[0] > self.port_range[1]:
            raise ValueError(f"port_range={list(self.port_range)} is empty; expected [first, last]")

    def translate_address(self, address: str) -> str:
        """Return the host:port at which this host reaches `address`."""
        host, _, port = address.rpartition(":")
        return f"{self.peer_host_map.get(host, host)}:{port}"


def load_settings(config_path: Path) -> AgentSettings:
    try:
        settings = msgspec.convert(tomllib.loads(config_path.read_text("utf-8-sig")), AgentSettings)
    except (OSError, ValueError) as error:
        raise SettingsError(f"{config_path}: {error}") from error
    base_directory = config_path.absolute().parent
    return msgspec.structs.replace(
        settings,
        state_directory=str(base_directory / settings.state_directory),
        token_file=str(base_directory / settings.token_file),
    )
