"""Reads for the event loop's polls. A read from a hung volume would block every instance of the agent."""

import contextlib
import fcntl
import functools
import os
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

LOADER_THREAD_NAME = "page-loader"


@dataclass
class _PollState:
    loader: threading.Thread | None = None
    """A hung volume blocks at most one thread for each kind of read of a file."""
    last_read: tuple[tuple[int, ...], bytes] = ((), b"")
    """The file's metadata and its content."""


@functools.lru_cache(maxsize=4096)
def _get_poll_state(*key: object) -> _PollState:
    return _PollState()


def read_polled_file(path: Path, *, tail_size: int | None = None) -> bytes:
    """While a thread reloads the evicted pages of an unchanged file, return the content that they had."""
    with _open_file(path) as (descriptor, status):
        size = status.st_size if tail_size is None else min(status.st_size, tail_size)
        identity = (status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)
        state = _get_poll_state(path, "tail", tail_size)
        return _read_range(state, descriptor, status.st_size - size, size, identity)


def read_polled_header(path: Path, max_size: int) -> bytes:
    """Like `read_polled_file`, for first bytes that stay the same while the file grows."""
    with _open_file(path) as (descriptor, status):
        size, state = min(status.st_size, max_size), _get_poll_state(path, "header", max_size)
        return _read_range(state, descriptor, 0, size, (status.st_dev, status.st_ino, size))


def is_range_readable(path: Path, offset: int, max_size: int) -> bool:
    """Return False while a thread loads the range into the page cache."""
    with _open_file(path) as (descriptor, status):
        size = min(max_size, status.st_size - offset)
        return size <= 0 or _read_cached_range(_get_poll_state(path), descriptor, offset, size) is not None


@contextlib.contextmanager
def _open_file(path: Path) -> Iterator[tuple[int, os.stat_result]]:
    with open(path, "rb", buffering=0) as file:
        # An update of the access time would wait for the journal. Only the file's owner may omit it.
        with contextlib.suppress(PermissionError):
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_NOATIME)
        yield file.fileno(), os.fstat(file.fileno())


def _read_range(
    state: _PollState, descriptor: int, offset: int, size: int, identity: tuple[int, ...]
) -> bytes:
    if (content := _read_cached_range(state, descriptor, offset, size)) is None:
        last_identity, content = state.last_read
        if last_identity != identity:
            content = os.pread(descriptor, size, offset)
    state.last_read = identity, content
    return content


def _read_cached_range(state: _PollState, descriptor: int, offset: int, size: int) -> bytes | None:
    """Return None while a thread loads the range. Once that has ended, a read shows its result or error."""
    loader, buffer = state.loader, bytearray(size)
    if loader and not loader.is_alive():
        state.loader = None
        return os.pread(descriptor, size, offset)
    try:
        if os.preadv(descriptor, [buffer], offset, os.RWF_NOWAIT) == size:
            return bytes(buffer)
    except BlockingIOError:
        pass
    except OSError:  # Some file systems, such as tmpfs, lack RWF_NOWAIT.
        return os.pread(descriptor, size, offset)
    if loader is None:
        arguments = os.dup(descriptor), offset, size
        loader = threading.Thread(target=_load_range, args=arguments, name=LOADER_THREAD_NAME, daemon=True)
        loader.start()
        state.loader = loader
    return None


def _load_range(descriptor: int, offset: int, size: int) -> None:
    with contextlib.suppress(OSError):
        os.pread(descriptor, size, offset)
    os.close(descriptor)
