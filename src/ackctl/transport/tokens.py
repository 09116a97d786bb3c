"""Bearer tokens in files that only their owner can read."""

import contextlib
import os
import secrets
import stat
from pathlib import Path

from ackctl.transport.files import create_private_file
from ackctl.transport.settings import SettingsError

MIN_TOKEN_LENGTH = 16


def ensure_token(path: Path | str) -> str:
    """Return the token in path, first generating the file if it is missing."""
    try:
        if not os.path.exists(path):
            with contextlib.suppress(FileExistsError):
                create_private_file(Path(path), f"{secrets.token_urlsafe(32)}\n".encode())
    except OSError as error:
        raise SettingsError(f"token_file={path} cannot be created: {error.strerror}") from error
    return read_token(path)


def read_token(path: Path | str) -> str:
    try:
        mode = stat.S_IMODE(os.stat(path).st_mode)
        token = Path(path).read_bytes().strip()
    except OSError as error:
        raise SettingsError(f"token_file={path} cannot be read: {error.strerror}") from error
    if mode & stat.S_IRWXO:
        raise SettingsError(f"token_file={path} has mode {mode:04o}, open to all users; run chmod 600 on it")
    if len(token) < MIN_TOKEN_LENGTH or not all(ord("!") <= byte <= ord("~") for byte in token):
        raise SettingsError(
            f"token_file={path} must hold at least {MIN_TOKEN_LENGTH} printable ASCII characters, no spaces"
        )
    return token.decode()
