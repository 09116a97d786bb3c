"""Where the load generator and the checker find database instances, without a controller."""

import resource
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec import Struct

from ackctl.core.spec import EngineName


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


class MysqlAccount(NamedTuple):
    user: str
    password: str
    database: str


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


def raise_open_file_limit() -> None:
    """A process that connects to a whole fleet exceeds the usual soft limit of 1,024 descriptors."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
