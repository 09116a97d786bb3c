"""A suspended `openat` that may create a file, as the hooks see it."""

import contextlib
import ctypes
import os
import threading
from collections.abc import Iterator
from typing import Protocol

from ackctl.engines.mysql.syscall_guard.seccomp import SuspendedCall

_AT_FDCWD = -100
_MAX_PATH_SIZE = 4096


@contextlib.contextmanager
def open_descriptor(path: str, flags: int, mode: int = 0) -> Iterator[int]:
    descriptor = os.open(path, flags, mode)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def read_memory(thread_id: int, address: int, size: int) -> bytes:
    """The result ends early at an unmapped page."""
    with open_descriptor(f"/proc/{thread_id}/mem", os.O_RDONLY) as memory:
        return os.pread(memory, size, address)


class FileCreation:
    def __init__(self, call: SuspendedCall) -> None:
        directory_argument, name_address, flags, self.mode = call.arguments[:4]
        self.thread_id, self.flags = call.thread_id, ctypes.c_int(flags).value
        self.resume, self.fail, self.return_descriptor = call.resume, call.fail, call.return_descriptor
        self.check_pending = call.check_pending
        name = os.fsdecode(read_memory(call.thread_id, name_address, _MAX_PATH_SIZE).partition(b"\0")[0])
        if not os.path.isabs(name):
            directory = ctypes.c_int(directory_argument).value
            link = "cwd" if directory == _AT_FDCWD else f"fd/{directory}"
            name = os.path.join(os.readlink(f"/proc/{call.thread_id}/{link}"), name)
        self.path = name.replace("/./", "/")
        # The thread of a cancelled call may have changed that memory.
        call.check_pending()

    def has_directory_of(self, path: str) -> bool:
        """Return whether the file and `path` are in one directory, whichever links lead there."""
        try:
            return os.path.samefile(os.path.dirname(self.path), os.path.dirname(path))
        except OSError:
            return False

    def is_new_log_file(self, base_path: str) -> bool:
        """A rotation of the master key opens every earlier file with O_CREAT too."""
        name, _, number = os.path.basename(self.path).rpartition(".")
        if name != os.path.basename(base_path) or not number.isdecimal():
            return False
        with contextlib.suppress(OSError):
            if os.path.getsize(self.path):
                return False
        return self.has_directory_of(base_path)

    @contextlib.contextmanager
    def open_file(self, lock: threading.Lock, added_flags: int = 0) -> Iterator[int]:
        """`lock` keeps a cancelled call from truncating the file after the server has repeated that call."""
        with lock:
            self.check_pending()
            with open_descriptor(self.path, self.flags | added_flags, self.mode) as descriptor:
                yield descriptor

    @contextlib.contextmanager
    def forward_errors(self) -> Iterator[None]:
        """Give the server the error of an operation that the guard runs in its stead."""
        try:
            yield
        except OSError as error:
            assert error.errno
            self.fail(error.errno)


class CreationHook(Protocol):
    def handle_creation(self, call: FileCreation) -> None:
        """Several threads run this at once. An unanswered call continues, and an error kills the server."""
