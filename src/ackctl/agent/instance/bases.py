"""The old data that a recipient offers to its relay, so that equal pages do not cross the link.

Each entry of the store is a directory of files under the donor's names, or a symbolic link to the data
directory of another instance. That one is only read. The store's own files are hard links, so they outlive
the engine's cleanup of a failed clone and the deletion of their instance.
"""

import asyncio
import contextlib
import ctypes
import os
from collections.abc import Mapping
from pathlib import Path

from ackctl.agent.resources.deletion import DeletionPacer
from ackctl.agent.resources.files import measure_directory
from ackctl.transport.files import sync_directory

ATTEMPT_PREFIX = "attempt-"
COPY_PREFIX = "copy-"
FREED_BLOCK_SIZE = 1024**2
"""Pages are freed in multiples of this size, which exceeds that of a file that MySQL has only created."""
_PUNCH_HOLE_MODE = 0x03
"""FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE"""


class BasisStore:
    def __init__(self, directory: Path, deletion_pacer: DeletionPacer) -> None:
        self._directory = directory
        self._deletion_pacer = deletion_pacer
        self._synced_states: dict[Path, tuple[int, int, int]] = {}
        """The inode, size and modification time of each link at its last fsync."""
        self._lock = asyncio.Lock()

    def list_directories(self, attempt: int) -> list[Path]:
        """Return the bases of `attempt`, newest first. Earlier attempts are newer than any other copy."""
        paths = set(self._directory.glob("*")) - {self._get_attempt_directory(attempt)}
        return sorted(
            filter(Path.exists, paths),
            key=lambda path: (path.name.startswith(ATTEMPT_PREFIX), len(path.name), path.name),
            reverse=True,
        )

    def measure_attempt(self, attempt: int) -> int:
        return measure_directory(self._get_attempt_directory(attempt))

    def refer_to_directory(self, instance: str, data_directory: Path) -> None:
        self._directory.mkdir(exist_ok=True)
        with contextlib.suppress(FileExistsError):
            (self._directory / (COPY_PREFIX + instance)).symlink_to(data_directory.absolute())

    async def take_over_files(self, instance: str, paths: Mapping[str, Path]) -> None:
        """Only for an instance whose deletion is ordered. A running relay finds them under the same path."""
        directory = self._directory / (COPY_PREFIX + instance)
        async with self._lock:
            if directory.is_symlink():
                directory.unlink()
            # The data of an imported server can be on another file system.
            with contextlib.suppress(OSError):
                await asyncio.to_thread(_link_files, paths, directory)

    async def keep_received_pages(self, attempt: int, paths: Mapping[str, Path]) -> None:
        """Make what `attempt` has written durable, and free the older pages that it replaces."""
        async with self._lock:
            await asyncio.to_thread(self._sync_attempt, attempt, paths)

    async def delete_bases(self) -> None:
        async with self._lock:
            self._synced_states.clear()
            if self._directory.exists():
                await asyncio.to_thread(self._remove_shared_links)
                await self._deletion_pacer.delete_directory(self._directory)

    def _get_attempt_directory(self, attempt: int) -> Path:
        return self._directory / f"{ATTEMPT_PREFIX}{attempt}"

    def _sync_attempt(self, attempt: int, paths: Mapping[str, Path]) -> None:
        directory = self._get_attempt_directory(attempt)
        _link_files(paths, directory)
        older_directories = [path for path in self.list_directories(attempt) if not path.is_symlink()]
        for name in paths:
            with contextlib.suppress(FileNotFoundError):
                status = (link := directory / name).stat()
                state = status.st_ino, status.st_size, status.st_mtime_ns
                if self._synced_states.get(link) == state:
                    continue
                with link.open("rb") as file:
                    os.fdatasync(file.fileno())
                self._synced_states[link] = state
                # An engine writes each file from its start to its end.
                for older_directory in older_directories:
                    _free_prefix(older_directory / name, status.st_size - status.st_size % FREED_BLOCK_SIZE)

    def _remove_shared_links(self) -> None:
        """An unlink changes the ctime, so a later one would invalidate the fingerprint of the new copy."""
        for path in self._directory.glob(f"{ATTEMPT_PREFIX}*/**/*"):
            if path.is_file() and path.stat().st_nlink > 1:
                path.unlink()


def _link_files(paths: Mapping[str, Path], directory: Path) -> None:
    changed_directories = set()
    for name, path in paths.items():
        # A clone deletes its files when it fails, and repeats the donor's DROP and RENAME statements.
        with contextlib.suppress(FileNotFoundError):
            if (link := directory / name).exists() and link.samefile(path):
                continue
            link.parent.mkdir(parents=True, exist_ok=True)
            link.unlink(missing_ok=True)
            link.hardlink_to(path)
            changed_directories |= {link.parent, directory, directory.parent, directory.parent.parent}
    for changed_directory in changed_directories:
        sync_directory(changed_directory)


def _free_prefix(path: Path, size: int) -> None:
    """A file with another link belongs to an engine or a backup too. A failure only keeps the space."""
    with contextlib.suppress(OSError), path.open("r+b") as file:
        if size and os.fstat(file.fileno()).st_nlink == 1:
            ctypes.CDLL(None).fallocate(
                file.fileno(), _PUNCH_HOLE_MODE, ctypes.c_int64(0), ctypes.c_int64(size)
            )
