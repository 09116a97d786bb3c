"""Frees disk space at a limited rate, because freeing a large file at once delays every fsync on the disk."""

import asyncio
import errno
import shutil
import time
import uuid
from collections.abc import Collection
from pathlib import Path
from typing import BinaryIO

import structlog

from ackctl.agent.resources.files import are_paths_nested, iterate_entries, measure_directory, shrink_entry
from ackctl.transport.files import sync_directory

DELETION_RATE = 512 * 1024**2
DELETION_STEP_SIZE = 32 * 1024**2
RETRY_DELAY = 5.0


class DeletionPacer:
    """One for each host. Log purges and deletions alternate, so neither waits for the other to finish."""

    def __init__(self, trash_directory: Path) -> None:
        self.pending_size = 0
        """What the trash directory has yet to free."""
        self._trash_directory = trash_directory
        self._has_trash = asyncio.Event()
        self._lock = asyncio.Lock()

    async def delete_directory(self, directory: Path, protected_paths: Collection[Path] = ()) -> None:
        """Return when the path is free. The files may remain in the trash directory, also over a restart."""
        if directory.is_symlink():
            # The data directory of an imported server can be a mount point that its owner uses again.
            await self.delete_contents(directory, protected_paths)
            await asyncio.to_thread(sync_directory, directory)
            directory.unlink()
        else:
            try:
                self._trash_directory.mkdir(exist_ok=True)
                directory.rename(self._trash_directory / uuid.uuid4().hex)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                await self.delete_contents(directory)
                directory.rmdir()
            self._has_trash.set()
        await asyncio.to_thread(sync_directory, directory.parent)

    async def close_purged_file(self, file: BinaryIO, size: int) -> None:
        """Free a file that its engine has unlinked. A backup may still read it, so it is not truncated."""
        async with self._lock:
            started_at = time.monotonic()
            await asyncio.to_thread(file.close)
            await _pause_after_step(size, started_at)

    async def empty_trash_forever(self) -> None:
        while True:
            self._has_trash.clear()
            try:
                self.pending_size = await asyncio.to_thread(measure_directory, self._trash_directory)
                if directory := next(self._trash_directory.glob("*"), None):
                    await self._delete_trash(directory)
                else:
                    await self._has_trash.wait()
            except OSError as error:
                structlog.get_logger().warning("deletion_failed", error=str(error))
                await asyncio.sleep(RETRY_DELAY)

    async def _delete_trash(self, directory: Path) -> None:
        """Return early when more trash arrives, so that `pending_size` is measured again."""
        for entry in await asyncio.to_thread(list, iterate_entries(directory)):
            is_deleted = False
            while not is_deleted:
                if self._has_trash.is_set():
                    return
                size, is_deleted = await self._shrink_entry(entry.path)
                self.pending_size -= size
        await asyncio.to_thread(shutil.rmtree, directory)

    async def delete_contents(self, directory: Path, protected_paths: Collection[Path] = ()) -> None:
        """Keep those of the resolved `protected_paths` that are in `directory`, and their parents."""
        directory = directory.resolve()
        kept_paths = [path for path in protected_paths if path.is_relative_to(directory)]
        for entry in await asyncio.to_thread(list, iterate_entries(directory)):
            if any(are_paths_nested(Path(entry.path), path) for path in kept_paths):
                continue
            is_deleted = False
            while not is_deleted:
                _, is_deleted = await self._shrink_entry(entry.path)

    async def _shrink_entry(self, path: str) -> tuple[int, bool]:
        async with self._lock:
            started_at = time.monotonic()
            size, is_deleted = await asyncio.to_thread(shrink_entry, path, DELETION_STEP_SIZE)
            await _pause_after_step(size, started_at)
        return size, is_deleted


async def _pause_after_step(size: int, started_at: float) -> None:
    """A disk that is too slow for DELETION_RATE still stays idle for half of the time."""
    await asyncio.sleep(max(size / DELETION_RATE, time.monotonic() - started_at))
