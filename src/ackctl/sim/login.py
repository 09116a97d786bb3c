"""Authenticate the requests that turn a client connection into an admin, replication or clone session."""

import asyncio
from hmac import compare_digest

from ackctl.protocol.gtid import GtidSet
from ackctl.sim.admin import Admin, AdminSession
from ackctl.sim.clone import CLONE_ACCOUNT, DonorSession
from ackctl.sim.database import Database
from ackctl.sim.peer import FrameKind, encode_frame
from ackctl.sim.resp import ProtocolError, encode_error
from ackctl.sim.source import open_replica_session

LOGIN_COMMANDS = frozenset({b"ADMIN", b"AGENT", b"REPLICATE", b"CLONE"})

_ACCESS_DENIED_FRAME = encode_frame(FrameKind.REFUSAL, body=b"access denied")


def open_session(
    database: Database, admin: Admin, name: bytes, arguments: list[bytes]
) -> asyncio.Protocol | bytes:
    """Return the session, or the bytes that refuse it. Raise `ValueError` for a malformed request."""
    options = database.options
    match name, arguments:
        case b"ADMIN" | b"AGENT", [password]:
            if not compare_digest(password, options.admin_password.encode()):
                return encode_error("WRONGPASS invalid admin password")
            return AdminSession(admin, is_agent=name == b"AGENT")
        case b"REPLICATE", [instance, password, b"0" | b"1" as acking, held_set]:
            if not compare_digest(password, options.derive_password(f"replica:{instance.decode()}")):
                return _ACCESS_DENIED_FRAME
            replica_set = GtidSet.parse(held_set.decode())
            return open_replica_session(
                database.source, instance.decode(), replica_set, is_acking=acking == b"1"
            )
        case b"CLONE", [password, rate] if 1 <= int(rate) < 2**63:
            if not compare_digest(password, options.derive_password(CLONE_ACCOUNT)):
                return _ACCESS_DENIED_FRAME
            return DonorSession(
                database.storage, database.committer, database.link, database.faults, int(rate)
            )
    raise ProtocolError(f"invalid arguments for {name.decode()}")
