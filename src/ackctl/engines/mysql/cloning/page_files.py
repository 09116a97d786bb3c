"""Reads the files of a data directory into a `TablespaceCheck`."""

import asyncio
import os
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from msgspec import Struct

from ackctl.config.mysql_log_paths import REDO_OPTION
from ackctl.engines.clone_stream import CloneStreamError
from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.cloning.clone_stream import MysqlCloneEndpoint
from ackctl.engines.mysql.cloning.tablespace_check import TablespaceCheck
from ackctl.engines.mysql.cloning.tablespace_keys import disable_core_dumps, fetch_tablespace_keys
from ackctl.engines.mysql.configuration.files import get_log_paths, get_user_options
from ackctl.engines.mysql.formats.clone_files import list_page_files, list_system_files
from ackctl.engines.mysql.formats.key_record import KEY_RECORD_PREFIX, TablespaceKey, decrypt_key_record
from ackctl.engines.mysql.formats.pages import MAX_PAGE_SIZE, Pages, Tablespace, decode_pages

_READ_SIZE = 16 * 1024**2
_DEFAULT_DATA_FILE_PATH = "ibdata1"


class KeyServer(Struct, frozen=True):
    """A MySQL server that has the keys. The password is a secret, so a process gets this on its stdin."""

    endpoint: MysqlCloneEndpoint
    address: str


class KeySource:
    """Asks `server` once, and only for a tablespace whose master key is not in `keyring_path`."""

    def __init__(self, keyring_path: Path, server: KeyServer | None) -> None:
        self.error: Exception | None = None
        """Why `server` has given no keys."""
        self._keyring_path = keyring_path
        self._server = server
        self._fetched_keys: dict[int, TablespaceKey] = {}

    def find_key(self, tablespace: Tablespace, first_page: bytes) -> TablespaceKey | None:
        if not (record := tablespace.get_key_record(first_page)).startswith(KEY_RECORD_PREFIX):
            return None
        if key := decrypt_key_record(record, self._keyring_path):
            return key
        if server := self._server:
            self._server = None
            try:
                self._fetched_keys = asyncio.run(fetch_tablespace_keys(server.endpoint, server.address))
            except (CloneStreamError, OSError) as error:
                self.error = error
        key = self._fetched_keys.get(tablespace.space_id)
        return key if key and key.matches_record(record) else None


@dataclass(frozen=True)
class TablespaceFiles:
    name: str
    paths: list[Path]
    """Only the system tablespace has several."""

    def read_into(self, buffer: Pages, offset: int) -> int:
        """Return the count of bytes read, which is less than the size of `buffer` only at the end."""
        view, count = buffer.data.cast("B"), 0
        for path in self.paths:
            with path.open("rb", buffering=0) as file:
                size = os.fstat(file.fileno()).st_size
                if offset < size and count < len(view):
                    count += os.preadv(file.fileno(), [view[count:]], offset)
                    os.posix_fadvise(file.fileno(), offset, count, os.POSIX_FADV_DONTNEED)
            offset = max(0, offset - size)
        return count

    def read_bytes(self, offset: int, size: int) -> bytes:
        """Bytes beyond the end are zero."""
        self.read_into(buffer := np.zeros(size, np.uint8), offset)
        return buffer.tobytes()

    def check_pages(self, keys: KeySource, numbers: Iterable[int] | None = None) -> TablespaceCheck:
        """Read the pages `numbers`, or all pages."""
        tablespace = Tablespace.from_first_page(first_page := self.read_bytes(0, MAX_PAGE_SIZE))
        check, page_size = TablespaceCheck(tablespace), tablespace.page_size
        key, size = keys.find_key(tablespace, first_page), sum(path.stat().st_size for path in self.paths)
        if numbers is None:
            offsets, page_count = iter(range(0, size, _READ_SIZE)), -(-min(size, _READ_SIZE) // page_size)
        else:
            offsets, page_count = (number * page_size for number in numbers), 1
        buffer = np.empty((page_count, page_size), np.uint8)
        for offset in offsets:
            if len(pages := buffer[: self.read_into(buffer, offset) // page_size]):
                decode_pages(tablespace, pages, key)
                check.add_pages(offset, pages)
        return check


class CloneLayout(Struct, frozen=True):
    """Where a check finds its files."""

    data_directory: str
    redo_directory: str
    runtime_directory: str
    keyring_path: str
    data_file_path: str = _DEFAULT_DATA_FILE_PATH

    @classmethod
    def from_context(cls, context: InstanceContext) -> Self:
        redo_directory = context.data_directory / get_log_paths(context)[REDO_OPTION]
        paths = (context.data_directory, redo_directory, context.runtime_directory, context.keyring_path)
        options = {name.removeprefix("loose_"): value for name, value in get_user_options(context).items()}
        data_file_path = options.get("innodb_data_file_path", _DEFAULT_DATA_FILE_PATH)
        return cls(*(str(value) for value in (*paths, data_file_path)))

    def create_command(self, module_name: str) -> list[str]:
        return [sys.executable, "-P", "-m", module_name, msgspec.json.encode(self).decode()]

    def list_tablespaces(self, *, is_receiving: bool) -> list[TablespaceFiles]:
        directory = Path(self.data_directory)
        system_paths = list_system_files(directory, self.data_file_path, is_receiving=is_receiving)
        others = list_page_files(directory, is_receiving=is_receiving).items()
        return [
            TablespaceFiles(self.data_file_path.partition(":")[0], system_paths),
            *(TablespaceFiles(name, [path]) for name, path in others if path not in system_paths),
        ]


def read_check_input() -> tuple[CloneLayout, KeyServer | None]:
    """Call first in a process of `CloneLayout.create_command`. Its stdin is empty or a `KeyServer`."""
    disable_core_dumps()
    server = msgspec.json.decode(sys.stdin.buffer.read().strip() or b"null", type=KeyServer | None)
    return msgspec.json.decode(sys.argv[1], type=CloneLayout), server
