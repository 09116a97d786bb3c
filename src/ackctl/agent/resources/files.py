"""Blocking operations on directory trees."""

import contextlib
import os
import stat
from collections.abc import Iterator
from pathlib import Path


def are_paths_nested(first: Path, second: Path) -> bool:
    return first.is_relative_to(second) or second.is_relative_to(first)


def iterate_entries(directory: Path | str) -> Iterator[os.DirEntry[str]]:
    """Yield everything below `directory`, each directory after its contents. Follow no link below it."""
    with contextlib.suppress(FileNotFoundError), os.scandir(directory) as entries:
        for entry in entries:
            if entry.is_dir(follow_symlinks=False):
                if entry.name == "lost+found":
                    continue
                yield from iterate_entries(entry.path)
            yield entry


def measure_directory(directory: Path, name_prefix: str = "") -> int:
    size = 0
    for entry in iterate_entries(directory):
        with contextlib.suppress(FileNotFoundError):
            size += entry.stat(follow_symlinks=False).st_size if entry.name.startswith(name_prefix) else 0
    return size


def shrink_entry(path: str, max_size: int) -> tuple[int, bool]:
    """Free at most `max_size` bytes of a file or an empty directory. Return them, and whether it is gone."""
    status = os.lstat(path)
    if stat.S_ISDIR(status.st_mode):
        os.rmdir(path)
    # Truncation would also destroy the content under another hard link, such as that of a backup.
    elif status.st_size > max_size and status.st_nlink == 1 and os.access(path, os.W_OK):
        os.truncate(path, status.st_size - max_size)
        return max_size, False
    else:
        os.unlink(path)
    return min(status.st_size, max_size), True
