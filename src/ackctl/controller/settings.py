"""The controller's settings file."""

from typing import Annotated

from msgspec import Meta, Struct

from ackctl.backup.access import BackupAccess
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.store import StoreSettings
from ackctl.transport.addresses import format_address, parse_address
from ackctl.transport.logs import LogLevel
from ackctl.transport.settings import SecuritySettings


class ControllerSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    store: StoreSettings
    security: SecuritySettings
    """The credentials of the API. Controllers also present them to each other."""
    agent_security: SecuritySettings | None = None
    """The credentials presented to agents. The default is `security`."""
    name: str = "controller"
    listen_address: str = "127.0.0.1:7300"
    advertised_address: str | None = None
    """The host:port at which other controllers reach this one. The default is the bound address."""
    peer_host_map: dict[str, str] = {}
    """Rewrites the host of connections to agents, for networks with NAT."""
    host_timeout: Annotated[float, Meta(ge=1)] = TIMEOUTS.host_loss
    """A host that sends nothing for this many seconds is unreachable."""
    lease_ttl: Annotated[int, Meta(ge=2)] = TIMEOUTS.controller_lease
    """The seconds after which the clusters of a dead controller move."""
    max_event_batches: Annotated[int, Meta(ge=1)] = 50_000
    """The size of the event log. A batch holds the events of one commit for one cluster or host."""
    max_event_bytes: Annotated[int, Meta(ge=1)] = 32 * 1024**2
    """Limits the event log too. Every controller keeps a copy of it in memory."""
    backup: BackupAccess = BackupAccess()
    log_level: LogLevel = "info"

    def __post_init__(self) -> None:
        if self.advertised_address is None and self.listen_address.startswith(("0.0.0.0:", "[::]:")):
            raise ValueError(f"listen_address={self.listen_address} requires advertised_address")

    def translate_address(self, address: str) -> str:
        """Return the host:port at which this controller reaches the agent at `address`."""
        host, port = parse_address(address)
        return format_address(self.peer_host_map.get(host, host), port)
