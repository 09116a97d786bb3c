"""The seccomp filter of mysqld, and the kernel's interface for the calls that it suspends."""

import ctypes
import errno
import fcntl
import os
import struct
from typing import NamedTuple

LIBC = ctypes.CDLL(None, use_errno=True)

MIN_KERNEL_VERSION = (5, 5)
"""An older kernel accepts the filter, but cannot continue a call."""
MIN_HOOK_KERNEL_VERSION = (5, 9)
"""An older kernel cannot add a descriptor to the server."""


class Architecture(NamedTuple):
    """AUDIT_ARCH, and the numbers of system calls."""

    audit_number: int
    seccomp: int
    rt_sigtimedwait: int
    openat: int
    read: int
    write: int
    close: int
    fdatasync: int


ARCHITECTURES = {
    "x86_64": Architecture(0xC000003E, 317, 128, 257, 0, 1, 3, 75),
    "aarch64": Architecture(0xC00000B7, 277, 137, 56, 63, 64, 57, 83),
}

_PR_SET_NO_NEW_PRIVS = 38
_SET_MODE_FILTER = 1
_FILTER_FLAGS = 0x4 | 0x8
"""SPEC_ALLOW, without which older kernels slow the process down, and NEW_LISTENER."""
_LOAD_WORD, _JUMP_IF_EQUAL, _JUMP_IF_AT_LEAST, _JUMP_IF_SET, _RETURN = 0x20, 0x15, 0x35, 0x45, 0x06
_RETURN_ALLOW, _RETURN_NOTIFY, _RETURN_ERROR = 0x7FFF0000, 0x7FC00000, 0x00050000
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _DESCRIPTOR_OFFSET, _OPEN_FLAGS_OFFSET = 0, 4, 16, 32
_TMPFILE_FLAG = os.O_TMPFILE & ~os.O_DIRECTORY
_INSTRUCTION = struct.Struct("HBBI")

_RECEIVE_REQUEST, _SEND_REQUEST = 0xC0502100, 0xC0182101
_VALIDATE_REQUEST, _ADD_DESCRIPTOR_REQUEST, _SET_FLAGS_REQUEST = 0x40082102, 0x40182103, 0x40082104
_NOTIFICATION = struct.Struct("QI4xi12x6Q")
_RESPONSE = struct.Struct("QqiI")
_CONTINUE_FLAG = _SET_NUMBER_FLAG = _SYNCHRONOUS_WAKEUP_FLAG = 1


def get_kernel_version() -> tuple[int, ...]:
    return tuple(int(part.partition("-")[0]) for part in os.uname().release.split(".")[:2])


def get_architecture() -> Architecture:
    system = os.uname()
    if system.machine not in ARCHITECTURES or get_kernel_version() < MIN_KERNEL_VERSION:
        raise OSError(f"Linux {system.release} on {system.machine} is not supported")
    return ARCHITECTURES[system.machine]


def set_process_option(option: int, value: int) -> None:
    LIBC.prctl(*map(ctypes.c_ulong, (option, value, 0, 0, 0)))


def get_log_descriptor(supervised_descriptors: range) -> int:
    """Return the one descriptor whose syncs are suspended. Its writes are not."""
    return supervised_descriptors.start - 1


def build_filter(architecture: Architecture, supervised_descriptors: range | None) -> bytes:
    """Return the BPF program. Without `supervised_descriptors`, it suspends only rt_sigtimedwait."""
    # A jump names the labels of its two targets, and "" is the next instruction.
    file_rules: list[tuple[str, int, int, str, str]] = []
    if supervised_descriptors:
        file_rules = [
            ("", _JUMP_IF_EQUAL, architecture.openat, "open", ""),
            ("", _JUMP_IF_EQUAL, architecture.fdatasync, "sync", ""),
            ("", _JUMP_IF_EQUAL, architecture.read, "descriptor", ""),
            ("", _JUMP_IF_EQUAL, architecture.write, "descriptor", ""),
            ("", _JUMP_IF_EQUAL, architecture.close, "descriptor", "allow"),
            ("descriptor", _LOAD_WORD, _DESCRIPTOR_OFFSET, "", ""),
            ("", _JUMP_IF_AT_LEAST, supervised_descriptors.stop, "allow", ""),
            ("", _JUMP_IF_AT_LEAST, supervised_descriptors.start, "notify", "allow"),
            ("sync", _LOAD_WORD, _DESCRIPTOR_OFFSET, "", ""),
            ("", _JUMP_IF_EQUAL, get_log_descriptor(supervised_descriptors), "notify", "allow"),
            ("open", _LOAD_WORD, _OPEN_FLAGS_OFFSET, "", ""),
            ("", _JUMP_IF_SET, os.O_CREAT, "notify", ""),
            # The server reads a log with no other flag.
            ("", _JUMP_IF_EQUAL, os.O_RDONLY, "notify", ""),
            ("", _JUMP_IF_SET, _TMPFILE_FLAG, "", "allow"),
            # mysqld then uses mkstemp, and the prefix of that name tells the purpose of the file.
            ("", _RETURN, _RETURN_ERROR | errno.EOPNOTSUPP, "", ""),
        ]
    rules = [
        ("", _LOAD_WORD, _ARCHITECTURE_OFFSET, "", ""),
        ("", _JUMP_IF_EQUAL, architecture.audit_number, "", "allow"),
        ("", _LOAD_WORD, _NUMBER_OFFSET, "", ""),
        ("", _JUMP_IF_EQUAL, architecture.rt_sigtimedwait, "notify", ""),
        *file_rules,
        ("allow", _RETURN, _RETURN_ALLOW, "", ""),
        ("notify", _RETURN, _RETURN_NOTIFY, "", ""),
    ]
    indexes = {rule[0]: index for index, rule in enumerate(rules)}
    return b"".join(
        _INSTRUCTION.pack(code, *(indexes[label] - index - 1 if label else 0 for label in targets), operand)
        for index, (_, code, operand, *targets) in enumerate(rules)
    )


def install_filter(architecture: Architecture, program: bytes) -> int:
    """Return the descriptor on which the suspended calls arrive."""
    code = ctypes.create_string_buffer(program)
    header = struct.pack("HP", len(program) // _INSTRUCTION.size, ctypes.addressof(code))
    set_process_option(_PR_SET_NO_NEW_PRIVS, 1)
    arguments = map(ctypes.c_long, (architecture.seccomp, _SET_MODE_FILTER, _FILTER_FLAGS))
    if (listener := LIBC.syscall(*arguments, header)) < 0:
        raise OSError(f"seccomp failed: {os.strerror(ctypes.get_errno())}")
    return int(listener)


def enable_synchronous_wakeups(listener: int) -> None:
    """From Linux 6.6 on, the guard then runs on the CPU that the suspended thread has just left."""
    LIBC.ioctl(listener, ctypes.c_ulong(_SET_FLAGS_REQUEST), ctypes.c_ulong(_SYNCHRONOUS_WAKEUP_FLAG))


class CallCancelledError(Exception):
    """A signal has interrupted the call, which its thread then repeats, or the server has exited."""


class SuspendedCall:
    """The kernel can drop even an answer that it has accepted, so a hook must tolerate a repeated call."""

    def __init__(self, listener: int) -> None:
        """Wait for the next call on `listener`."""
        self._listener, self.is_answered = listener, False
        notification = bytearray(_NOTIFICATION.size)
        self._send_request(_RECEIVE_REQUEST, notification)
        self._id, thread_id, number, *arguments = _NOTIFICATION.unpack(notification)
        self.thread_id: int = thread_id
        self.number: int = number
        self.arguments: list[int] = arguments

    def _send_request(self, request: int, data: bytearray) -> int:
        try:
            return int(fcntl.ioctl(self._listener, request, data))
        except (FileNotFoundError, ProcessLookupError, InterruptedError):
            raise CallCancelledError from None

    def _send_response(self, result: int, error_number: int, flags: int) -> None:
        self.is_answered = True
        self._send_request(_SEND_REQUEST, bytearray(_RESPONSE.pack(self._id, result, -error_number, flags)))

    def check_pending(self) -> None:
        self._send_request(_VALIDATE_REQUEST, bytearray(struct.pack("Q", self._id)))

    def resume(self) -> None:
        self._send_response(0, 0, _CONTINUE_FLAG)

    def fail(self, error_number: int) -> None:
        self._send_response(0, error_number, 0)

    def return_descriptor(self, descriptor: int, number: int | None = None) -> None:
        """Complete the call with a duplicate of `descriptor`, which shares its file offset."""
        flags = 0 if number is None else _SET_NUMBER_FLAG
        request = struct.pack("QIIII", self._id, flags, descriptor, number or 0, os.O_CLOEXEC)
        self._send_response(self._send_request(_ADD_DESCRIPTOR_REQUEST, bytearray(request)), 0, 0)
