"""The gateway's responses. It omits zero values, and sends 64-bit integers as strings."""

from msgspec import Struct


class Header(Struct):
    revision: int = 0
    raft_term: int = 0


class Response(Struct):
    header: Header


class KeyValue(Struct):
    key: bytes
    mod_revision: int
    value: bytes = b""


class RangeResponse(Response):
    kvs: list[KeyValue] = []
    more: bool = False


class TransactionResponse(Response):
    succeeded: bool = False


class LeaseResponse(Struct, rename={"lease_id": "ID", "ttl_seconds": "TTL"}):
    lease_id: int = 0
    ttl_seconds: int = 0


class KeepAliveResponse(Struct):
    result: LeaseResponse


class Event(Struct):
    kv: KeyValue
    type: str = "PUT"


class WatchResult(Struct):
    canceled: bool = False
    fragment: bool = False
    """The next response continues this one."""
    events: list[Event] = []


class WatchResponse(Struct):
    result: WatchResult


class ErrorResponse(Struct):
    code: int = 0
    """A gRPC status code."""
    message: str = ""
