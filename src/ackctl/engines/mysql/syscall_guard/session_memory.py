"""Reads the session of a suspended thread from the server's memory, which needs no query.

The server keeps a pointer to the session in the thread-local `current_thd`. The offsets of its fields differ
between builds, so they are taken from the machine code of the exported functions that access them.
"""

import contextlib
import ctypes
import os
import re
import struct
import threading
from typing import NamedTuple

from ackctl.engines.mysql.syscall_guard.calls import read_memory
from ackctl.engines.mysql.syscall_guard.seccomp import LIBC
from ackctl.engines.mysql.syscall_guard.symbols import find_symbols

_DUMP_COMMANDS = (18, 30)
"""COM_BINLOG_DUMP and COM_BINLOG_DUMP_GTID."""
_GET_ROBUST_LIST = 274
_MAX_ROBUST_LIST_OFFSET = 1024
_MAX_USER_SIZE = 97
_VTABLE_HEADER_SIZE = 16
_DISPLACEMENT = rb"(..\0\0)"
_FIELD_ACCESSES = (
    # mov %esi, command(%reg)
    (b"_ZN3THD11set_commandE19enum_server_command", rb"\x89[\xb0-\xb7]"),
    # mov security_context(%rdi), %reg
    (b"_Z25set_connection_admin_flagP3THDb", rb"[\x48\x4c]\x8b[\x87\x8f\x97\x9f\xa7\xaf\xb7\xbf]"),
    # xchg %reg8, is_connection_admin(%reg)
    (b"_Z25set_connection_admin_flagP3THDb", rb"\x86[\x80-\xbf]"),
    # lea user(%rdi), %rax
    (b"_ZNK16Security_context9priv_userEv", rb"\x48\x8d\x87"),
)


class SessionState(NamedTuple):
    is_dump: bool
    user: str
    is_connection_admin: bool
    """The server sets this at the login, so it outlasts a DROP USER."""


class _Layout(NamedTuple):
    pointer_offset: int
    vtable_address: int
    command_offset: int
    context_offset: int
    admin_flag_offset: int
    user_offset: int


def _find_layout(thread_id: int) -> _Layout:
    """Raise LookupError unless each function has exactly one offset of the expected form."""
    if (machine := os.uname().machine) != "x86_64":
        raise LookupError(f"the code of machine={machine} cannot be decoded")
    pointer, vtable, *functions = find_symbols(
        thread_id, b"current_thd", b"_ZTV3THD", *(name for name, _ in _FIELD_ACCESSES)
    )
    offsets = []
    for function, (name, opcode) in zip(functions, _FIELD_ACCESSES, strict=True):
        matches = set(re.findall(opcode + _DISPLACEMENT, read_memory(thread_id, *function), re.DOTALL))
        if len(matches) != 1:
            raise LookupError(f"{name.decode()} has {len(matches)} accesses of the expected form")
        offsets.append(int.from_bytes(matches.pop(), "little"))
    return _Layout(pointer.address, vtable.address + _VTABLE_HEADER_SIZE, *offsets)


def _find_thread_pointer(thread_id: int) -> int:
    """The robust futex list of glibc is in the thread's descriptor, whose words 0 and 2 point to itself."""
    head, size = ctypes.c_size_t(), ctypes.c_size_t()
    LIBC.syscall(*map(ctypes.c_long, (_GET_ROBUST_LIST, thread_id)), ctypes.byref(head), ctypes.byref(size))
    if (start := head.value - _MAX_ROBUST_LIST_OFFSET) > 0:
        words = memoryview(read_memory(thread_id, start, _MAX_ROBUST_LIST_OFFSET)).cast("Q")
        for index in range(len(words) - 2):
            if words[index] == words[index + 2] == start + 8 * index:
                return start + 8 * index
    raise LookupError(f"thread_id={thread_id} has no descriptor of glibc")


def _read_state(thread_id: int, layout: _Layout) -> SessionState:
    def read_integer(address: int, code: str = "q") -> int:
        return int(struct.unpack(code, read_memory(thread_id, address, struct.calcsize(code)))[0])

    session = read_integer(_find_thread_pointer(thread_id) + layout.pointer_offset)
    if not session:
        return SessionState(is_dump=False, user="", is_connection_admin=False)
    if read_integer(session) != layout.vtable_address:
        raise LookupError(f"the session of thread_id={thread_id} has an unknown type")
    user_address = read_integer(session + layout.context_offset) + layout.user_offset
    return SessionState(
        read_integer(session + layout.command_offset, "i") in _DUMP_COMMANDS,
        read_memory(thread_id, user_address, _MAX_USER_SIZE).partition(b"\0")[0].decode(errors="replace"),
        bool(read_integer(session + layout.admin_flag_offset, "B")),
    )


class SessionMemory:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._is_resolved = False
        self._layout: _Layout | None = None

    def read_state(self, thread_id: int) -> SessionState | None:
        """Return None if the session cannot be read, as in a build whose code is not recognized."""
        with contextlib.suppress(OSError, LookupError, struct.error):
            with self._lock:
                if not self._is_resolved:
                    with contextlib.suppress(LookupError):
                        self._layout = _find_layout(thread_id)
                    self._is_resolved = True
            if self._layout:
                return _read_state(thread_id, self._layout)
        return None
