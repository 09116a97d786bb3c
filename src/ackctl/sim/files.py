"""The layout of a data directory, and durable file operations."""

import errno
import logging
import os
import shutil
import struct
import uuid
from pathlib import Path
from typing import NoReturn

from ackctl.sim.pages import create_pages
from ackctl.sim.records import encode_file_header

SNAPSHOT_FILE = "snapshot"
"""The rows as of a GTID set. A directory is initialized once this file exists."""
BULK_FILE = "bulk"
"""The preloaded data: pages that every clone copies."""
LOG_DIRECTORY = "log"
SYNC_POSITION_FILE = "sync-position"
"""The end of the fsynced part of the log. Only the simulated power loss reads it."""
SYNC_POSITION = struct.Struct("<Q")
LAST_COMMIT_FILE = "last-commit"
"""The last GTID that was committed before the last log write. MySQL's log proves commits in the same way."""
LAST_COMMIT = struct.Struct("<36sQ")
CLONE_STATUS_FILE = "clone.json"
PARTIAL_CLONE_DIRECTORY = "clone.partial"
COMPLETE_CLONE_DIRECTORY = "clone.complete"

BULK_SYNC_INTERVAL = 1024**2
"""Bytes between fsyncs of a large file. One large fsync delays every other fsync on the disk."""


def abort_process(reason: str) -> NoReturn:
    """Exit when the contents of a file are unknown and only recovery can continue (MySQL's ABORT_SERVER)."""
    logging.getLogger(__name__).critical("aborting: %s", reason)
    os._exit(1)


def create_full_disk_error() -> OSError:
    return OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def rename_durably(source: Path, target: Path) -> None:
    source.replace(target)
    sync_directory(target.parent)


def write_atomically(path: Path, content: bytes) -> None:
    temporary_path = path.with_suffix(".tmp")
    with temporary_path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    rename_durably(temporary_path, path)


def write_fully(descriptor: int, content: bytes, offset: int) -> None:
    while (written := os.pwrite(descriptor, content, offset)) < len(content):
        content, offset = content[written:], offset + written


def initialize_data_directory(
    directory: Path, *, data_size: int, compression_ratio: float, is_first_copy: bool
) -> None:
    """Create the first copy, whose preloaded data counts as one purged transaction, or an empty one."""
    if (directory / SNAPSHOT_FILE).exists():
        raise FileExistsError(f"data directory {directory} is already initialized")
    directory.mkdir(parents=True, exist_ok=True)
    shutil.rmtree(directory / LOG_DIRECTORY, ignore_errors=True)
    with (directory / BULK_FILE).open("wb") as file:
        for offset in range(0, data_size if is_first_copy else 0, BULK_SYNC_INTERVAL):
            file.write(create_pages(min(BULK_SYNC_INTERVAL, data_size - offset), compression_ratio))
            file.flush()
            os.fdatasync(file.fileno())
    initial_set = f"{uuid.uuid4()}:1" if is_first_copy else ""
    write_atomically(directory / SNAPSHOT_FILE, encode_file_header(initial_set))
    sync_directory(directory.parent)


def install_complete_clone(directory: Path) -> None:
    """Replace the data with a complete clone and discard a partial one. A crash at any point is safe."""
    shutil.rmtree(directory / PARTIAL_CLONE_DIRECTORY, ignore_errors=True)
    clone_directory = directory / COMPLETE_CLONE_DIRECTORY
    if not clone_directory.exists():
        return
    shutil.rmtree(directory / LOG_DIRECTORY, ignore_errors=True)
    for path in clone_directory.iterdir():
        path.replace(directory / path.name)
    clone_directory.rmdir()
    sync_directory(directory)
