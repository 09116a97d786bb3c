"""The key file: one hexadecimal 256-bit key on each line. The first encrypts, and all decrypt."""

import hashlib
import secrets
from collections.abc import Sequence
from pathlib import Path

from ackctl.backup.errors import KeyFileError
from ackctl.transport.files import create_private_file, write_private_file

KEY_SIZE = 32
KEY_ID_SIZE = 8


def compute_key_id(key: bytes) -> bytes:
    return hashlib.sha256(b"ackctl backup key ID" + key).digest()[:KEY_ID_SIZE]


class BackupKeys:
    def __init__(self, keys: Sequence[bytes]) -> None:
        self.keys_by_id = {compute_key_id(key): key for key in keys}
        self.active_id = compute_key_id(keys[0])


def load_key_file(path: Path | str) -> BackupKeys:
    return BackupKeys(_read_keys(Path(path)))


def create_key_file(path: Path | str) -> None:
    """Create a file with one new key. Raise FileExistsError instead of replacing one."""
    create_private_file(Path(path), _format_keys([secrets.token_bytes(KEY_SIZE)]))


def add_key(path: Path | str) -> None:
    """Append a new key, which only decrypts until activate_key, so that every reader can get it first."""
    keys = [*_read_keys(Path(path)), secrets.token_bytes(KEY_SIZE)]
    write_private_file(Path(path).resolve(), _format_keys(keys), is_durable=True)


def activate_key(path: Path | str) -> None:
    """Move the last key to the first line."""
    *other_keys, last_key = _read_keys(Path(path))
    write_private_file(Path(path).resolve(), _format_keys([last_key, *other_keys]), is_durable=True)


def _read_keys(path: Path) -> list[bytes]:
    try:
        keys = [bytes.fromhex(line) for line in path.read_text("utf-8-sig").split()]
    except OSError as error:
        raise KeyFileError(f"{path}: cannot read the backup key: {error.strerror}") from error
    except ValueError:
        keys = []
    if not keys or any(len(key) != KEY_SIZE for key in keys):
        raise KeyFileError(
            f"{path}: expected one backup key of {2 * KEY_SIZE} hexadecimal digits on each line"
        )
    return keys


def _format_keys(keys: Sequence[bytes]) -> bytes:
    return "".join(f"{key.hex()}\n" for key in keys).encode()
