"""Server UUIDs that show in every GTID, and so to every replica, that an agent started the server's guard."""

import uuid

_GUARDED_VERSION = "8"
"""The version for custom UUIDs. MySQL generates version 1, and agents before the guard version 4."""
_VERSION_INDEX = 12


def create_guarded_uuid() -> uuid.UUID:
    digits = uuid.uuid4().hex
    return uuid.UUID(digits[:_VERSION_INDEX] + _GUARDED_VERSION + digits[_VERSION_INDEX + 1 :])


def is_guarded_uuid(server_uuid: bytes) -> bool:
    return server_uuid.hex()[_VERSION_INDEX] == _GUARDED_VERSION
