"""Atomic writes of files that only their owner can read."""

import os
import tempfile
from pathlib import Path


def create_private_file(path: Path, content: bytes) -> None:
    """Create path atomically with mode 0600. Raise FileExistsError rather than overwrite it."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
        os.link(file.name, path)


def write_private_file(path: Path, content: str | bytes, *, is_durable: bool = False) -> None:
    """Create or replace `path` atomically, with mode 0600. With `is_durable`, it survives a power loss."""
    temporary_path = path.with_name(f"{path.name}.tmp")
    with open(temporary_path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content.encode() if isinstance(content, str) else content)
        if is_durable:
            file.flush()
            os.fsync(file.fileno())
    temporary_path.replace(path)
    if is_durable:
        sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
