"""The proxy's control protocol: one JSON value per line on its stdin, each answered by an empty line."""

from msgspec import Struct

NodePair = tuple[str, str]
"""(sender, receiver)"""


class Route(Struct, frozen=True):
    """Connections that `source` opens to `proxy_host` continue to the same port of `target_host`."""

    source: str
    target: str
    proxy_host: str
    target_host: str
    ports: tuple[int, ...]


class Listen(Struct, frozen=True, tag=True):
    routes: tuple[Route, ...]


class AddRule(Struct, frozen=True, tag=True, kw_only=True):
    """Impair the bytes that flow along `pairs`, whichever node opened the connection."""

    rule_id: int
    pairs: frozenset[NodePair]
    is_blocked: bool = False
    """Bytes and closes are held, and delivered when the rule is removed, as TCP retransmission does."""
    delay: float = 0.0
    bandwidth: int | None = None
    """Bytes per second for each pair, shared by its connections."""


class HoldConnections(Struct, frozen=True, tag=True):
    """Stall the open connections between `pairs` until the rule is removed. New connections work."""

    rule_id: int
    pairs: frozenset[NodePair]
    is_half_open: bool = False
    """Each receiver's end is reset at once, and its sender is not told until the rule is removed."""


class RemoveRule(Struct, frozen=True, tag=True):
    rule_id: int


class ResetConnections(Struct, frozen=True, tag=True):
    """Reset the open connections between `pairs` and drop the bytes that they hold."""

    pairs: frozenset[NodePair]


ProxyCommand = Listen | AddRule | HoldConnections | RemoveRule | ResetConnections
