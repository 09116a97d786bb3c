"""An imported server's data directory is the operator's, who can reuse it at any time."""

import contextlib
import errno
import os
import secrets
from pathlib import Path

import msgspec
import structlog

from ackctl.agent.resources.files import iterate_entries
from ackctl.engines.interface import Engine
from ackctl.transport.files import sync_directory, write_private_file

LISTING_NAME = "retained-files.json"
MARKER_RECORD_NAME = "directory-marker"
_UNVERIFIED_FLAG_NAME = "directory-unverified"
_AGENT_FILE_PREFIX = ".ackctl-"

_Listing = dict[bytes, tuple[int, int, int]]
"""By path, a file's inode, size and modification time."""


class RetainedDirectory:
    """Marks the directory as the instance's, and lists the files that its stop has left. Methods block."""

    def __init__(self, engine: Engine) -> None:
        self._engine, self._link = engine, engine.context.data_directory
        self._listing_path = self._link.with_name(LISTING_NAME)
        self.is_recorded = self._listing_path.exists()
        """The instance's last process has ended, so one that uses the directory is not the agent's."""
        self._marker_record_path = self._link.with_name(MARKER_RECORD_NAME)
        self.marker_path: Path | None = None
        """Not hidden, so that `mysqld --initialize` and the restore of a backup require its removal."""
        with contextlib.suppress(FileNotFoundError):
            self.marker_path = self._link / self._marker_record_path.read_text()

    def lacks_marker(self) -> bool:
        return self.marker_path is not None and not os.path.exists(self.marker_path)

    def _may_be_foreign(self) -> bool:
        if self.marker_path:
            return self.lacks_marker()
        return self._link.with_name(_UNVERIFIED_FLAG_NAME).exists()

    def needs_marker(self) -> bool:
        return self.lacks_marker() if self.marker_path else self._link.is_symlink()

    def write_marker(self) -> None:
        """Call after the server has accepted the agent's password, which shows whose data it has."""
        path = (
            self.marker_path or self._link / f"{self._engine.context.instance}-{secrets.token_hex(4)}.ackctl"
        )
        write_private_file(path, "", is_durable=True)
        write_private_file(self._marker_record_path, path.name, is_durable=True)
        self.marker_path = path

    def _list_files(self) -> _Listing:
        return {
            os.fsencode(entry.path): (status.st_ino, status.st_size, status.st_mtime_ns)
            for entry in iterate_entries(self._link.resolve())
            if entry.is_file(follow_symlinks=False) and not entry.name.startswith(_AGENT_FILE_PREFIX)
            for status in [entry.stat(follow_symlinks=False)]
        }

    def record_files(self) -> None:
        if self.is_recorded or not self._link.is_symlink():
            return
        try:
            listing = self._list_files()
            # The marker is checked last, in case the directory is replaced meanwhile.
            content = msgspec.json.encode({} if self._may_be_foreign() else listing)
            write_private_file(self._listing_path, content, is_durable=True)
            self.is_recorded = True
        except OSError as error:
            # The stop must be confirmed before a deletion can free any space.
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            structlog.get_logger().warning("retained_files_not_recorded", error=str(error))

    def _read_listing(self) -> _Listing:
        return msgspec.json.decode(self._listing_path.read_bytes(), type=_Listing) if self.is_recorded else {}

    def delete_listing(self) -> None:
        if self.is_recorded:
            self._listing_path.unlink(missing_ok=True)
            sync_directory(self._listing_path.parent)

    def reclaim_directory(self) -> None:
        """After an empty listing, only a marker shows that the files are the instance's."""
        if self.is_recorded and self.marker_path is None and not self._read_listing():
            write_private_file(self._link.with_name(_UNVERIFIED_FLAG_NAME), "", is_durable=True)
        self.delete_listing()
        self.is_recorded = False

    def list_foreign_files(self) -> set[Path]:
        """Return the resolved paths that are not listed. An interrupted deletion only shrinks a file."""
        if not ((self.is_recorded or self._may_be_foreign()) and self._link.is_symlink()):
            return set()
        listing = self._read_listing()

        def is_retained(path: bytes, identity: tuple[int, int, int]) -> bool:
            inode, size, _ = recorded = listing.get(path, (0, 0, 0))
            return identity == recorded or (identity[0] == inode and identity[1] < size)

        files = self._list_files().items()
        return {Path(os.fsdecode(path)) for path, identity in files if not is_retained(path, identity)}

    def has_foreign_database(self) -> bool:
        if not (foreign_paths := self.list_foreign_files()):
            return False
        page_paths = self._engine.list_page_files(is_receiving=False).values()
        return any(path.resolve() in foreign_paths for path in page_paths)

    def has_changed_database(self) -> bool:
        """An empty listing, as of an absent volume, prevents a deletion but is no evidence of a change."""
        return self.has_foreign_database() and bool(self._read_listing())
