"""What relays exchange with each other and with their agents. Offsets count bytes on the link."""

import asyncio
import ssl
from enum import IntEnum
from typing import TypeVar

import msgspec
from msgspec import Struct

from ackctl.backup.access import BackupAccess
from ackctl.backup.repository import Repository
from ackctl.engines.clone_stream import write_bytes
from ackctl.engines.mysql.cloning.clone_stream import MysqlCloneEndpoint
from ackctl.engines.sim.clone_stream import SimCloneEndpoint
from ackctl.protocol.backup import CloneSeed
from ackctl.protocol.grant import Grant, Usage
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.pacing import Limit

SETTINGS_FILE = "relay.json"
CREDENTIALS_FILE = "relay.pem"
RESULT_FILE = "result.json"
"""Holds the last `RelayStatus`, unless the process was killed."""
CONNECTION_ERRORS = (OSError, EOFError, msgspec.DecodeError)
CONNECTION_TIMEOUT = 3.0
"""Seconds without an expected byte after which a connection is replaced. The stream resumes at its offset."""
ANSWER_TIMEOUT = 1.0
CLOSE_TIMEOUT = 2.0
LENGTH_SIZE = 3
OFFSET_SIZE = 8

MessageT = TypeVar("MessageT")


class StreamFormat(IntEnum):
    """Members report their newest, and the source selects one that all of them know."""

    FRAMES = 2
    PAGES = 3
    """A `Delta` can have batches of pages."""


class RelayLimits(Struct, frozen=True, kw_only=True):
    """An agent can change these at any time."""

    version: tuple[int, int]
    max_rate: int
    stall_timeout: float
    members: tuple[str, ...]


class StorageTask(Struct, frozen=True, kw_only=True):
    """A backup or a restore, whose relay belongs to no chain."""

    access: BackupAccess
    url: str
    cluster: str
    cluster_id: str
    backup_id: str
    is_restore: bool = False
    attempt: int = 0
    applied_set: GtidSet = EMPTY_GTID_SET
    started_at: float = 0.0
    """The last three are for the agent that writes the manifest."""

    def open_repository(self) -> Repository:
        return self.access.open_repository(self.url, self.cluster, self.cluster_id)


class SeedTask(Struct, frozen=True, kw_only=True):
    access: BackupAccess
    cluster: str
    cluster_id: str
    seed: CloneSeed

    def open_repository(self) -> Repository:
        return self.access.open_repository(self.seed.url, self.cluster, self.cluster_id)


class StorageStatus(Struct, kw_only=True):
    run_id: str = ""
    chunk_count: int = 0
    is_complete: bool = False
    """Every chunk of the backup is stored."""
    is_unusable: bool = False
    """The restore has failed because of an object."""
    blocker: str | None = None
    """The error of a request that is being repeated."""


class RelaySettings(Struct, frozen=True, kw_only=True):
    format_version: int = 1
    chain_id: str
    member: str | None
    """None for the source."""
    source_address: str
    """Of the source relay for a member, and of the donor for the source."""
    endpoint: MysqlCloneEndpoint | SimCloneEndpoint
    limits: RelayLimits
    data_size: int = 0
    is_paced: bool = True
    peer_host_map: dict[str, str] = {}
    peer_address: str = ""
    """Where other relays reach this one."""
    engine_address: str = ""
    """Where a member's recipient reaches it."""
    basis_directories: tuple[str, ...] = ()
    """Absolute paths of old or partial data directories on a member's host, in order of preference."""
    answer_timeout: float = ANSWER_TIMEOUT
    """Seconds that an offer waits for the other members after its first answer."""
    storage: StorageTask | None = None
    seed: SeedTask | None = None


class RelayUpdate(Struct, frozen=True):
    """From an agent to its relay, which answers with a `RelayStatus`."""

    limits: RelayLimits | None = None
    share: float | None = None
    """The grant's rate as a part of `max_rate`, for a relay that an agent of 0.5.0 has started."""
    grant: Grant | None = None
    disk_socket: str | None = None
    """The path of the limiter that admits the job's disk transfers, or "" for none."""


class RelayStatus(Struct, frozen=True, kw_only=True):
    offset: int = 0
    """The bytes of the donor's data that have passed this relay."""
    link_bytes: int = 0
    """Their size on the link. `max_rate` and `rate_limit` bound these."""
    max_rate: int = 1
    rate_limit: float = 0.0
    error: str | None = None
    key_error: str | None = None
    """Why the source has no keys, and so sends encrypted pages as they are."""
    is_source_silent: bool = False
    """The source has answered no report of this member for `CONNECTION_TIMEOUT`."""
    usage: Usage = Usage()
    limit: Limit | None = None
    """What holds the chain back, on any of its hosts."""
    storage: StorageStatus | None = None
    seed_error: str | None = None
    """Why this member has stopped using its seed."""


class Subscription(Struct, frozen=True, tag=True):
    """Starts a data connection. The stream follows. The source's subscriber always acknowledges offsets."""

    chain_id: str
    member: str
    offset: int
    sends_acknowledgements: bool = False


class MemberReport(Struct, frozen=True, kw_only=True, tag=True):
    """From a member to the source, which answers with a `Route`."""

    chain_id: str = ""
    member: str = ""
    address: str = ""
    received_offset: int = 0
    consumed_offset: int = 0
    share: float = 1.0
    """The part of `max_rate` that the member's grant permits."""
    limit: Limit | None = None
    reads_acknowledgements: bool = False
    """A member of 0.5.0 closes the connection of a subscriber that sends any."""
    requests: tuple[bytes, ...] = ()
    """All that the recipient has sent."""
    is_leaving: bool = False
    max_stream_format: int = StreamFormat.FRAMES
    has_basis: bool = False
    answers: dict[int, frozenset[int]] = {}
    """For the offers since the last report, by block offset: the indexes of the pages that it holds."""


class Route(Struct, frozen=True, kw_only=True):
    upstream_address: str = ""
    upstream_offset: int = 0
    upstream_reads_acknowledgements: bool = False
    limit: Limit | None = None
    retained_offset: int = 0
    """Some member may need the stream from here on."""
    end_offset: int | None = None
    end_cause: str = ""
    rate_limit: float = 0.0
    removal_cause: str | None = None
    stream_format: StreamFormat | None = StreamFormat.FRAMES
    """None until the chain's members are known."""


def send_message(writer: asyncio.StreamWriter, message: Struct) -> None:
    body = msgspec.msgpack.encode(message)
    write_bytes(writer, len(body).to_bytes(LENGTH_SIZE) + body)


async def read_message(reader: asyncio.StreamReader, decoder: msgspec.msgpack.Decoder[MessageT]) -> MessageT:
    return decoder.decode(await reader.readexactly(int.from_bytes(await reader.readexactly(LENGTH_SIZE))))


def create_tls_context(protocol: int) -> ssl.SSLContext:
    """Both sides present and require the one certificate that is derived from the cluster's secret."""
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    context.load_verify_locations(CREDENTIALS_FILE)
    context.load_cert_chain(CREDENTIALS_FILE)
    return context
