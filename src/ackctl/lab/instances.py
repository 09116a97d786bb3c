"""Where the load generator and the checker find database instances, without a controller."""

from collections.abc import Callable, Sequence

from msgspec import Struct

from ackctl.config.spec import EngineName


class InstanceLocation(Struct, frozen=True, kw_only=True):
    cluster: str
    name: str
    engine: EngineName
    address: str
    """The host:port that serves clients."""
    data_directory: str
    runtime_directory: str


ListInstances = Callable[[], Sequence[InstanceLocation]]
"""Returns every instance that has a directory on a host. It is polled from a background thread."""
