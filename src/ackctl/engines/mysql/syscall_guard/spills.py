"""Keeps a failed write of a binary log cache file in `tmpdir` from reaching the log.

MySQL drops the buffer of such a write and fails only the statement, so a later COMMIT would log a hole. In a
commit, it ignores the failure for all but the first transaction of the group, which the log then lacks.

The guard opens each cache file, and gives it a descriptor whose reads and writes the filter suspends. It
reserves space for the commit, and makes each write first, so it meets every error before the server does.
A session keeps its file, and each of its later commits calls lseek on it, so that call is never suspended.
"""

import contextlib
import ctypes
import errno
import os
import re
import threading
from collections.abc import Iterator
from itertools import islice

from ackctl.engines.mysql.syscall_guard.calls import FileCreation
from ackctl.engines.mysql.syscall_guard.seccomp import LIBC, SuspendedCall
from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError

_CACHE_PATH_PATTERN = re.compile(r"/ML[0-9A-Za-z]{6}\Z")
_CHUNK_SIZE = 1024**2
_KEEP_SIZE = _WAIT_BEFORE = 1
_DESCRIPTOR_MARGIN = 16
_THREAD_QUERY = """
    SELECT processlist_id, name LIKE 'thread/sql/replica%%',
        processlist_state <=> 'waiting for handler commit' OR EXISTS (
            SELECT 1 FROM performance_schema.events_statements_current AS statement
            WHERE statement.thread_id = thread.thread_id AND event_name = 'statement/sql/xa_prepare')
    FROM performance_schema.threads AS thread WHERE thread_os_id = %s
"""


def _check_result(result: int) -> None:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class _CacheFile:
    def __init__(self, descriptor: int, owner_thread_id: int) -> None:
        self.descriptor = descriptor
        self.owner_thread_id = owner_thread_id
        self.lock = threading.Lock()
        self._valid_size = self._reserved_size = 0

    def get_offset(self) -> int:
        return os.lseek(self.descriptor, 0, os.SEEK_CUR)

    def reserve_space(self, size: int, headroom_size: int) -> None:
        """Reserve `headroom_size` bytes after a write of `size` bytes."""
        # The end of a transaction truncates the file, which frees its reservation.
        if (offset := self.get_offset()) == 0:
            self._reserved_size = 0
        if (end := offset + size + headroom_size) <= self._reserved_size:
            return
        length = end + -end % _CHUNK_SIZE - self._reserved_size
        try:
            arguments = map(ctypes.c_long, (self._reserved_size, length))
            _check_result(LIBC.fallocate(self.descriptor, _KEEP_SIZE, *arguments))
        except OSError as error:
            if error.errno != errno.EOPNOTSUPP:
                raise
            volume = os.fstatvfs(self.descriptor)
            if volume.f_bavail * volume.f_frsize < end - offset:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)) from None
        self._reserved_size += length

    def write_in_advance(self, memory: int, address: int, size: int) -> None:
        """Make the server's write without moving the offset. A reservation cannot exclude every error."""
        if (offset := self.get_offset()) > self._valid_size:
            raise OSError(errno.EIO, f"offset={offset} follows a lost write at {self._valid_size}")
        self._valid_size = offset
        while remaining_size := offset + size - self._valid_size:
            data = os.pread(memory, min(remaining_size, _CHUNK_SIZE), address + size - remaining_size)
            self._valid_size += os.pwrite(self.descriptor, data, self._valid_size)

    def read_in_advance(self, size: int) -> None:
        """Raise unless the server's read will return what it has written."""
        if (offset := self.get_offset()) + size > self._valid_size:
            raise OSError(errno.EIO, f"the read of offset={offset} covers a lost write at {self._valid_size}")
        for start in range(offset, offset + size, _CHUNK_SIZE):
            os.pread(self.descriptor, min(offset + size - start, _CHUNK_SIZE), start)
        # This starts no I/O, and reports a failed writeback of any page, which may be read as zeros.
        _check_result(
            LIBC.sync_file_range(self.descriptor, ctypes.c_long(offset), ctypes.c_long(1), _WAIT_BEFORE)
        )


class SpillHook:
    def __init__(self, server: GuardedServer, supervised_descriptors: range) -> None:
        self._server = server
        self._supervised_descriptors = supervised_descriptors
        self._headroom_size = 2 * server.settings.log_cache_size
        """A commit writes at most one buffer."""
        self._files: dict[int, _CacheFile] = {}
        self._allocation_lock = threading.Lock()
        self._memory = -1

    def handle_creation(self, call: FileCreation) -> None:
        """If the creation fails, MySQL keeps its buffer and fails only the statement."""
        if not (call.flags & os.O_EXCL and _CACHE_PATH_PATTERN.search(call.path)):
            return
        with call.forward_errors(), contextlib.ExitStack() as cleanup:
            descriptor = os.open(call.path, call.flags, call.mode)
            cleanup.callback(os.close, descriptor)
            cleanup.callback(os.unlink, call.path)
            with self._allocation_lock:
                if self._memory < 0:
                    self._memory = os.open(f"/proc/{call.thread_id}/mem", os.O_RDONLY)
                number = self._find_free_descriptor(call.thread_id)
                self._files[number] = _CacheFile(descriptor, call.thread_id)
            cleanup.callback(self._files.pop, number)
            call.return_descriptor(descriptor, number)
            cleanup.pop_all()

    def _find_free_descriptor(self, thread_id: int) -> int:
        """The server's own next descriptors get the lowest free numbers, and the guard must replace none."""
        free_numbers = (
            number
            for number in reversed(self._supervised_descriptors)
            if number not in self._files and not os.path.lexists(f"/proc/{thread_id}/fd/{number}")
        )
        if len(numbers := list(islice(free_numbers, _DESCRIPTOR_MARGIN))) < _DESCRIPTOR_MARGIN:
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        return numbers[0]

    @contextlib.contextmanager
    def _lock_file(self, call: SuspendedCall, file: _CacheFile) -> Iterator[None]:
        """A cancelled call must have no effect after its repetition has continued."""
        with file.lock:
            call.check_pending()
            yield

    def handle_write(self, call: SuspendedCall) -> None:
        number, address, size = call.arguments[:3]
        if (file := self._files.get(number)) is None:
            return
        with self._lock_file(call, file):
            try:
                file.reserve_space(size, self._headroom_size)
            except OSError as error:
                if self._try_abort_transaction(call, file, error, is_first_write=file.get_offset() == 0):
                    return
            try:
                file.write_in_advance(self._memory, address, size)
            except OSError as error:
                self._prevent_commit(call, file, error)

    def handle_read(self, call: SuspendedCall) -> None:
        if file := self._files.get(call.arguments[0]):
            with self._lock_file(call, file):
                try:
                    file.read_in_advance(call.arguments[2])
                except OSError as error:
                    self._prevent_commit(call, file, error)

    def handle_close(self, call: SuspendedCall) -> None:
        if file := self._files.get(call.arguments[0]):
            with self._lock_file(call, file):
                if self._files.pop(call.arguments[0], None):
                    with contextlib.suppress(OSError):
                        os.close(file.descriptor)

    def _prevent_commit(self, call: SuspendedCall, file: _CacheFile, error: OSError) -> None:
        if not self._try_abort_transaction(call, file, error):
            self._server.kill(f"a transaction that may be committing has lost its file in tmpdir: {error}")
            call.fail(errno.EIO)

    def _try_abort_transaction(
        self, call: SuspendedCall, file: _CacheFile, error: OSError, *, is_first_write: bool = False
    ) -> bool:
        """Return False, and leave `call` unanswered, if the transaction may be in a commit group.

        A group logs a cache without a file from memory, so a write with `is_first_write` precedes the group.
        """
        # The leader of a commit group flushes the files of the other members.
        if call.thread_id != file.owner_thread_id:
            return False
        try:
            ((session_id, is_applier, is_committing),) = self._server.execute(_THREAD_QUERY, call.thread_id)
            if is_committing and not is_first_write:
                return False
            # An applier rolls the whole transaction back after an error.
            if not is_applier:
                self._server.kill_session(session_id)
        except (QueryError, ValueError):
            return False
        message = f"the transaction of session {session_id} was rolled back, because tmpdir failed: {error}"
        self._server.report_event("spill_failed", message)
        call.fail(error.errno or errno.EIO)
        return True
