"""Writes exported transactions in the format of `openssl enc -aes-256-ctr -pbkdf2`, if there is a keyring."""

import contextlib
import hashlib
import os
import secrets
from collections.abc import Callable, Iterator
from pathlib import Path

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from ackctl.transport.files import sync_directory, write_private_file

_MAGIC = b"Salted__"
_SALT_SIZE = 8
_ITERATION_COUNT = 10_000
"""The default of `openssl enc`. The passphrase is random, so it needs no stretching."""


def _get_key_path(keyring_path: Path) -> Path:
    """It lies beside the keyring's directory, because an export outlives the instance."""
    directory = keyring_path.parent.resolve()
    return directory.with_name(f"{directory.name}.export-key")


@contextlib.contextmanager
def create_export(path: Path, keyring_path: Path) -> Iterator[Callable[[bytes], object]]:
    """Yield the function that appends to the file, which is durable when the context exits.

    `path`.key is a link to the passphrase.
    """
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        if keyring_path.parent.exists():
            if not (key_path := _get_key_path(keyring_path)).exists():
                write_private_file(key_path, f"{secrets.token_hex(32)}\n", is_durable=True)
            link_path = path.with_name(f"{path.name}.key")
            link_path.unlink(missing_ok=True)
            link_path.symlink_to(key_path)
            salt = secrets.token_bytes(_SALT_SIZE)
            secret = hashlib.pbkdf2_hmac("sha256", key_path.read_bytes().strip(), salt, _ITERATION_COUNT, 48)
            encryptor = Cipher(algorithms.AES(secret[:32]), modes.CTR(secret[32:])).encryptor()
            file.write(_MAGIC + salt)
            yield lambda data: file.write(encryptor.update(data))
        else:
            yield file.write
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)
