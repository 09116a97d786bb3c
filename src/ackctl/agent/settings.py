"""The agent's settings file."""

from typing import Annotated

from msgspec import Meta, Struct

from ackctl.backup.access import BackupAccess
from ackctl.transport.addresses import format_address, parse_address
from ackctl.transport.logs import LogLevel
from ackctl.transport.settings import SecuritySettings

Port = Annotated[int, Meta(ge=1, le=65535)]


class AgentSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    state_directory: str
    """Holds `instances/<name>/` with `state.json`, `data/` and `run/`."""
    security: SecuritySettings
    listen_address: str = "127.0.0.1:7400"
    bind_host: str = "127.0.0.1"
    """The address on which instances listen."""
    advertised_host: str | None = None
    """The host in the instance addresses that the agent reports. The default is `bind_host`."""
    port_range: tuple[Port, Port] = (20000, 20999)
    """The first and the last port that instances may use."""
    mysqld_path: str = "mysqld"
    mysql_bootstrap_file: str | None = None
    """SQL that runs once on the first copy of each new MySQL cluster, one statement per line."""
    keyring_directory: str | None = None
    """Holds the keys of each new encrypted instance. The default is that instance's own directory."""
    temporary_directory: str | None = None
    """A directory on a tmpfs, for the temporary tablespaces of encrypted instances, which then need it.

    The default is /run/ackctl_tmp if that is mounted, and otherwise each instance's data directory.
    """
    peer_host_map: dict[str, str] = {}
    """Rewrites the host of outbound replication, clone and agent connections, for networks with NAT."""
    heartbeat_interval: Annotated[float, Meta(gt=0)] = 5.0
    """Seconds without a commit after which a writable primary gets a heartbeat transaction."""
    paces_clones: bool = True
    """False runs every clone at its cap and catch-up unpaced, whatever that does to commit latency."""
    detects_slow_disk: bool = True
    """False probes no volume, so a slow disk on this host causes no switchover, and none moves here."""
    cpu_shortage_percent: Annotated[float, Meta(ge=0, le=100)] = 70.0
    """Above this CPU utilization, the host takes only as many planned clones as its idle cores can serve."""
    backup: BackupAccess = BackupAccess()
    log_level: LogLevel = "info"

    def __post_init__(self) -> None:
        if self.port_range[0] > self.port_range[1]:
            raise ValueError(f"port_range={list(self.port_range)} is empty; expected [first, last]")
        if (self.advertised_host or self.bind_host) in ("0.0.0.0", "::"):
            raise ValueError(
                f"bind_host={self.bind_host} is a wildcard; set advertised_host to an address of this host"
            )

    def translate_address(self, address: str) -> str:
        """Return the host:port at which this host reaches `address`."""
        host, port = parse_address(address)
        return format_address(self.peer_host_map.get(host, host), port)
