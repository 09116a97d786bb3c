"""The record in which a tablespace stores its own key, encrypted with a master key."""

from dataclasses import dataclass
from pathlib import Path

import google_crc32c
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.formats.keyring_file import read_key

KEY_RECORD_PREFIX = b"lCC"
_CONTENT, _CHECKSUM = slice(43, 107), slice(107, 111)


@dataclass(frozen=True, repr=False)
class TablespaceKey:
    secret: bytes
    vector: bytes
    checksum: bytes

    def matches_record(self, record: bytes) -> bool:
        """The checksum covers the clear key, so it is the same under every master key."""
        return record[_CHECKSUM] == self.checksum


def _create_key(content: bytes, checksum: bytes) -> TablespaceKey | None:
    is_intact = google_crc32c.value(content).to_bytes(4) == checksum
    return TablespaceKey(content[:32], content[32:48], checksum) if is_intact else None


def parse_clear_key_record(record: bytes) -> TablespaceKey | None:
    """Return None unless `record` holds an unencrypted key, as in the page stage of a clone."""
    return _create_key(record[_CONTENT], record[_CHECKSUM]) if record.startswith(KEY_RECORD_PREFIX) else None


def decrypt_key_record(record: bytes, keyring_path: Path) -> TablespaceKey | None:
    """Return None without the master key. A keyring of another kind has no file."""
    key_id = f"INNODBKey-{record[7:43].decode(errors='replace')}-{int.from_bytes(record[3:7])}"
    try:
        master_key = read_key(keyring_path, key_id)
    except EngineError:
        return None
    content = Cipher(algorithms.AES(master_key), modes.ECB()).decryptor().update(record[_CONTENT])
    return _create_key(content, record[_CHECKSUM])
