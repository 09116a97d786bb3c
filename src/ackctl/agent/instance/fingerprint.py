"""Evidence that the files of a stopped copy are those that its last process left.

The kernel sets the change time of an inode at each write, truncation or link, and no call sets it back. A
digest of the inodes therefore reveals any change through the file system, at the same cost for any size. The
engines' checksums reveal damage below the file system, as they do for a running replica.
"""

import hashlib
import os
import stat
from pathlib import Path

from msgspec import Struct

from ackctl.agent.resources.files import iterate_entries
from ackctl.protocol.gtid import GtidSet


class DirectoryFingerprint(Struct, frozen=True):
    digest: str
    applied_set: GtidSet
    """The copy has applied at least these transactions."""


def _list_paths(*directories: Path) -> list[str]:
    return sorted(entry.path for directory in directories for entry in iterate_entries(directory))


def compute_digest(directory: Path, *log_directories: Path) -> str:
    """Device numbers are left out, because a reboot can change them."""
    digest = hashlib.sha256()
    for path in _list_paths(directory, *log_directories):
        status = os.stat(path)
        name = path.removeprefix(str(directory))
        digest.update(ascii((name, status.st_ino, status.st_size, status.st_ctime_ns)).encode())
    return digest.hexdigest()


def create_fingerprint(directory: Path, applied_set: GtidSet, *log_directories: Path) -> DirectoryFingerprint:
    """Sync the files first: a power loss could otherwise change their content but not their inodes."""
    for path in (*_list_paths(directory, *log_directories), *map(str, (directory, *log_directories))):
        if stat.S_IFMT(os.stat(path).st_mode) in (stat.S_IFREG, stat.S_IFDIR):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
    return DirectoryFingerprint(compute_digest(directory, *log_directories), applied_set)


def find_fingerprint_mismatch(
    directory: Path, fingerprint: DirectoryFingerprint, *log_directories: Path
) -> str | None:
    try:
        is_intact = compute_digest(directory, *log_directories) == fingerprint.digest
    except OSError as error:
        return f"cannot read the retained data: {error}"
    names = " or ".join(map(str, (directory, *log_directories)))
    return None if is_intact else f"the files in {names} have changed since the instance was stopped"
