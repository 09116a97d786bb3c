"""The threads that serve the suspended calls. A hook that blocks delays only its own call."""

import contextlib
import os
import threading
from collections import deque
from collections.abc import Callable

from ackctl.engines.mysql.syscall_guard.calls import CreationHook, FileCreation
from ackctl.engines.mysql.syscall_guard.foreign_ackers import ForeignAckerHook
from ackctl.engines.mysql.syscall_guard.hooks import create_statement_hooks
from ackctl.engines.mysql.syscall_guard.keyring import KeyringHook
from ackctl.engines.mysql.syscall_guard.relay_log import RelayLogHook
from ackctl.engines.mysql.syscall_guard.replica_commits import ReplicaCommitHook
from ackctl.engines.mysql.syscall_guard.seccomp import (
    CallCancelledError,
    SuspendedCall,
    get_architecture,
    get_log_descriptor,
)
from ackctl.engines.mysql.syscall_guard.server import GuardedServer
from ackctl.engines.mysql.syscall_guard.settings import VERSION_FILE_NAME
from ackctl.engines.mysql.syscall_guard.shutdown import ShutdownHook
from ackctl.engines.mysql.syscall_guard.spills import SpillHook

_MAX_IDLE_THREAD_COUNT = 3


class Dispatcher:
    def __init__(self, server: GuardedServer, listener: int, supervised_descriptors: range) -> None:
        self._server = server
        self._listener = listener
        self.shutdown_hook = ShutdownHook(server)
        spill_hook = SpillHook(server, supervised_descriptors)
        self.relay_log_hook = RelayLogHook(server)
        self._file_hooks: tuple[CreationHook, ...] = (spill_hook, self.relay_log_hook, KeyringHook(server))
        self._statement_hooks = create_statement_hooks(server)
        self._commit_hook = ReplicaCommitHook(server, get_log_descriptor(supervised_descriptors))
        self._acker_hook = ForeignAckerHook(server)
        architecture = get_architecture()
        self._handlers: dict[int, Callable[[SuspendedCall], None]] = {
            architecture.openat: self._handle_creation,
            architecture.write: spill_hook.handle_write,
            architecture.read: spill_hook.handle_read,
            architecture.fdatasync: self._commit_hook.handle_sync,
            architecture.close: spill_hook.handle_close,
        }
        self._sync_number = architecture.fdatasync
        self._receiver_lock = threading.Lock()
        """A call wakes every thread that waits in the kernel, so during syncs the others wait here."""
        self._lock = threading.Lock()
        self._idle_thread_count = 0
        self._calls_by_thread: dict[int, deque[SuspendedCall]] = {}
        """The call that a hook is serving, and then its repetitions."""

    def start_thread(self) -> None:
        threading.Thread(target=self._serve_calls, daemon=True).start()

    def _serve_calls(self) -> None:
        try:
            while self._idle_thread_count < _MAX_IDLE_THREAD_COUNT:
                with contextlib.suppress(CallCancelledError):
                    self._serve_in_order(self._receive_call())
        except BaseException as error:
            self._server.kill(f"a hook has failed with {error!r}")

    def _receive_call(self) -> SuspendedCall:
        with self._lock:
            self._idle_thread_count += 1
        try:
            if self._try_resume_sync(call := SuspendedCall(self._listener)):
                with self._receiver_lock:
                    while self._try_resume_sync(call := SuspendedCall(self._listener)):
                        pass
            return call
        finally:
            with self._lock:
                self._idle_thread_count -= 1

    def _try_resume_sync(self, call: SuspendedCall) -> bool:
        """Each commit group of a replica waits for such a call, so it involves no other thread."""
        if call.number == self._sync_number and not self._commit_hook.needs_query(call):
            call.resume()
        return call.is_answered

    def _serve_in_order(self, call: SuspendedCall) -> None:
        """A signal can repeat `call` faster than a hook ends, so a repetition gets no thread of its own."""
        with self._lock:
            if (calls := self._calls_by_thread.get(call.thread_id)) and not calls[-1].is_answered:
                calls.append(call)
                return
            calls = self._calls_by_thread[call.thread_id] = deque([call])
        while True:
            with contextlib.suppress(CallCancelledError):
                if calls[0] is not call:
                    calls[0].check_pending()
                self._serve_call(calls[0])
            with self._lock:
                calls.popleft()
                if not calls:
                    if self._calls_by_thread.get(call.thread_id) is calls:
                        del self._calls_by_thread[call.thread_id]
                    return

    def _serve_call(self, call: SuspendedCall) -> None:
        if not self._idle_thread_count:
            # At the limit of threads, the next call waits for this one.
            with contextlib.suppress(RuntimeError):
                self.start_thread()
        if handle_call := self._handlers.get(call.number):
            handle_call(call)
            if not call.is_answered:
                call.resume()
        else:
            self.shutdown_hook.handle_signal_wait(call)

    def _handle_creation(self, call: SuspendedCall) -> None:
        server = self._server
        try:
            creation = FileCreation(call)
        except PermissionError:
            # The program is not dumpable, so this run has no hooks.
            with contextlib.suppress(OSError):
                os.unlink(os.path.join(server.settings.runtime_directory, VERSION_FILE_NAME))
            return
        except OSError:
            call.check_pending()
            raise
        is_managed = server.has_started and not server.may_shut_down
        if not creation.flags & os.O_CREAT:
            if is_managed:
                self._acker_hook.handle_read_only_open(creation, name_address=call.arguments[1])
            return
        # The last hook answers the call, so it follows the delay of a rotation.
        for hook in (*self._file_hooks, *(self._statement_hooks if is_managed else ()), self._commit_hook):
            hook.handle_creation(creation)
            if call.is_answered:
                break
