"""Writes a process's buffered files back in small steps. Its next fsync would write them in one burst."""

import contextlib
import ctypes
import os
import stat
import threading
from collections.abc import Callable
from pathlib import Path
from time import monotonic, thread_time

POLL_INTERVAL = 0.003
MIN_SCAN_INTERVAL = 0.02
MAX_SCAN_SHARE = 0.1
"""Of a core. A new file collects dirty pages until the next scan, as a clone's redo does at its full rate."""
MAX_FILE_COUNT = 64
"""A server opens its logs first. Without direct I/O, it can have thousands of other buffered files."""
_SYNC_FILE_RANGE_WRITE = 2
"""A flag that waits would also consume a write error, which a later fsync of the process must report."""

_sync_file_range = ctypes.CDLL(None).sync_file_range
_sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)


def read_written_size(pid: int) -> int:
    """Return `wchar`. It counts buffered writes at once, and omits asynchronous writes, which are direct."""
    with open(f"/proc/{pid}/io", "rb", buffering=0) as counters:
        return int(counters.read(64).split()[3])


class WriteBehind:
    """Runs in its own thread until `stop`, or until the process exits or denies access."""

    def __init__(self, pid: int, device_number: int, get_step_size: Callable[[], int]) -> None:
        self._pid = pid
        self._directory = Path(f"/proc/{pid}")
        self._device_number = device_number
        self._get_step_size = get_step_size
        self._descriptors: dict[tuple[str, int], int | None] = {}
        """By the process's descriptor and its inode. None for a file that has no buffered writes."""
        self._is_stopped = threading.Event()
        threading.Thread(target=self._run, daemon=True).start()

    def stop(self) -> None:
        self._is_stopped.set()

    def _run(self) -> None:
        scan_at, flushed_size, scanned_size = 0.0, 0, 0
        with contextlib.suppress(OSError):
            while not self._is_stopped.wait(POLL_INTERVAL):
                written_size = read_written_size(self._pid)
                if written_size - flushed_size >= self._get_step_size():
                    flushed_size = written_size
                    self._start_writeback()
                # A process that was suspended after a burst to a new file makes no further write.
                if flushed_size > scanned_size and (now := monotonic()) >= scan_at:
                    scanned_size, start_seconds = flushed_size, thread_time()
                    self._replace_descriptors(self._open_files())
                    scan_at = now + max(MIN_SCAN_INTERVAL, (thread_time() - start_seconds) / MAX_SCAN_SHARE)
                    self._start_writeback()
        self._replace_descriptors({})

    def _start_writeback(self) -> None:
        for descriptor in filter(None, self._descriptors.values()):
            _sync_file_range(descriptor, 0, 0, _SYNC_FILE_RANGE_WRITE)

    def _replace_descriptors(self, descriptors: dict[tuple[str, int], int | None]) -> None:
        for key, descriptor in self._descriptors.items():
            if descriptor and key not in descriptors:
                os.close(descriptor)
        self._descriptors = descriptors

    def _open_files(self) -> dict[tuple[str, int], int | None]:
        descriptors, open_count = {}, 0
        for entry in list(os.scandir(self._directory / "fd")):
            with contextlib.suppress(OSError):
                status = entry.stat()
                if stat.S_ISREG(status.st_mode) and status.st_dev == self._device_number:
                    if (key := (entry.name, status.st_ino)) in self._descriptors:
                        descriptors[key] = self._descriptors[key]
                    elif open_count < MAX_FILE_COUNT:
                        descriptors[key] = self._open_if_buffered(entry)
                    open_count += descriptors.get(key) is not None
        return descriptors

    def _open_if_buffered(self, entry: os.DirEntry[str]) -> int | None:
        flags = int((self._directory / "fdinfo" / entry.name).read_bytes().split()[3], 8)
        is_buffered = flags & os.O_ACCMODE != os.O_RDONLY and not flags & os.O_DIRECT
        return os.open(entry.path, os.O_RDONLY | os.O_NONBLOCK) if is_buffered else None
