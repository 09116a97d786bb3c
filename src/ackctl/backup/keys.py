"""The key file: one hexadecimal 256-bit key on each line. The first encrypts, and all decrypt.

The key that awaits its activation has STAGED_PREFIX.
"""

import hashlib
import secrets
from collections.abc import Sequence
from pathlib import Path

from ackctl.backup.errors import KeyFileError
from ackctl.transport.files import create_private_file, write_private_file

KEY_SIZE = 32
KEY_ID_SIZE = 8
STAGED_PREFIX = "staged:"


def compute_key_id(key: bytes) -> bytes:
    return hashlib.sha256(b"ackctl backup key ID" + key).digest()[:KEY_ID_SIZE]


class BackupKeys:
    def __init__(self, keys: Sequence[bytes]) -> None:
        self.keys_by_id = {compute_key_id(key): key for key in keys}
        self.active_id = compute_key_id(keys[0])


def load_key_file(path: Path | str) -> BackupKeys:
    return BackupKeys(_read_keys(Path(path))[0])


def create_key_file(path: Path | str) -> None:
    """Create a file with one new key. Raise FileExistsError instead of replacing one."""
    create_private_file(Path(path), _format_keys([secrets.token_bytes(KEY_SIZE)]))


def add_key(path: Path | str) -> None:
    """Append a new key, which only decrypts until activate_key, so that every reader can get it first."""
    (keys, _), staged_key = _read_keys(Path(path)), secrets.token_bytes(KEY_SIZE)
    content = _format_keys(keys) + STAGED_PREFIX.encode() + _format_keys([staged_key])
    write_private_file(Path(path).resolve(), content, is_durable=True)


def activate_key(path: Path | str) -> None:
    """Move the staged key to the first line, without its prefix. Without one the file stays unchanged."""
    keys, staged_index = _read_keys(Path(path))
    if staged_index is not None:
        keys.insert(0, keys.pop(staged_index))
        write_private_file(Path(path).resolve(), _format_keys(keys), is_durable=True)


def _read_keys(path: Path) -> tuple[list[bytes], int | None]:
    """Return all keys, and the index of the last staged one."""
    try:
        lines = path.read_text("utf-8-sig").split()
        keys = [bytes.fromhex(line.removeprefix(STAGED_PREFIX)) for line in lines]
    except OSError as error:
        raise KeyFileError(f"{path}: cannot read the backup key: {error.strerror}") from error
    except ValueError:
        keys = []
    if not keys or any(len(key) != KEY_SIZE for key in keys):
        raise KeyFileError(
            f"{path}: expected one backup key of {2 * KEY_SIZE} hexadecimal digits on each line"
        )
    return keys, max((i for i, line in enumerate(lines) if line.startswith(STAGED_PREFIX)), default=None)


def _format_keys(keys: Sequence[bytes]) -> bytes:
    return "".join(f"{key.hex()}\n" for key in keys).encode()
