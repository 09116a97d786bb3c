"""Selection and configuration of the store."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from ackctl.transport.settings import TlsSettings


class StoreSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    kind: Literal["sqlite", "etcd"] = "sqlite"
    path: str | None = None
    """sqlite: the database file, on a local file system."""
    endpoints: tuple[str, ...] = ()
    """etcd: each member's client address as host:port."""
    tls: TlsSettings | None = None
    """etcd: the client certificate. Required unless every endpoint is on loopback."""
    namespace: str = "/ackctl/"
    """etcd: prepended to every key, so that one etcd cluster can hold other data."""
    request_timeout_seconds: Annotated[float, Meta(gt=0)] = 5.0

    def __post_init__(self) -> None:
        if self.kind == "sqlite" and (not self.path or self.endpoints or self.tls):
            raise ValueError('store kind="sqlite" requires path, and takes neither endpoints nor tls')
        if self.kind == "etcd" and (self.path or not self.endpoints):
            raise ValueError('store kind="etcd" requires endpoints, and takes no path')
