"""The record in which a tablespace stores its own key, encrypted with a master key."""

from pathlib import Path
from typing import NamedTuple

import google_crc32c
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.formats.keyring_file import read_key

KEY_RECORD_PREFIX = b"lCC"


class TablespaceKey(NamedTuple):
    secret: bytes
    vector: bytes


def decrypt_key_record(record: bytes, keyring_path: Path) -> TablespaceKey | None:
    """Return None without the master key. A keyring of another kind has no file."""
    key_id = f"INNODBKey-{record[7:43].decode(errors='replace')}-{int.from_bytes(record[3:7])}"
    try:
        master_key = read_key(keyring_path, key_id)
    except EngineError:
        return None
    content = Cipher(algorithms.AES(master_key), modes.ECB()).decryptor().update(record[43:107])
    is_intact = google_crc32c.value(content) == int.from_bytes(record[107:111])
    return TablespaceKey(content[:32], content[32:48]) if is_intact else None
