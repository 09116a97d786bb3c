"""Bearer tokens in files that only their owner can read."""

import contextlib
import os
import re
import secrets
import stat
from pathlib import Path

from ackctl.transport.files import create_private_file
from ackctl.transport.settings import SettingsError

MIN_TOKEN_LENGTH = 16
_LINE_PATTERN = re.compile(rb"([!-~]{%d,})(?:[ \t]+([!-~]{1,64}))?" % MIN_TOKEN_LENGTH)


def ensure_token(path: Path | str) -> str:
    """Return the first token in path, first generating the file if it is missing."""
    try:
        if not os.path.exists(path):
            with contextlib.suppress(FileExistsError):
                create_private_file(Path(path), f"{secrets.token_urlsafe(32)}\n".encode())
    except OSError as error:
        raise SettingsError(f"token_file={path} cannot be created: {error.strerror}") from error
    return read_token(path)


def read_token(path: Path | str) -> str:
    """Return the token that a client sends, which is the first."""
    return next(iter(read_tokens(path)))


def read_tokens(path: Path | str) -> dict[str, str | None]:
    """Return the holder's name, if any, by token. Each line has a token, and optionally that name."""
    try:
        mode = stat.S_IMODE(os.stat(path).st_mode)
        lines = Path(path).read_bytes().splitlines()
    except OSError as error:
        raise SettingsError(f"token_file={path} cannot be read: {error.strerror}") from error
    if mode & stat.S_IRWXO:
        raise SettingsError(f"token_file={path} has mode {mode:04o}, open to all users; run chmod 600 on it")
    matches = [_LINE_PATTERN.fullmatch(line.strip()) for line in lines if line.strip()]
    if not matches or not all(matches):
        raise SettingsError(
            f"token_file={path} must hold on each line at least {MIN_TOKEN_LENGTH} printable ASCII "
            "characters, no spaces, and optionally a space and a name"
        )
    return {match[1].decode(): match[2].decode() if match[2] else None for match in matches if match}
