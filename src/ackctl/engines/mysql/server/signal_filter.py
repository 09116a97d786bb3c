"""Runs mysqld so that it takes no shutdown signal: `python -I -S signal_filter.py DIRECTORY COMMAND...`.

mysqld blocks SIGTERM in every thread, and its signal thread fetches it with rt_sigtimedwait. The statement
SHUTDOWN sends the same signal. A seccomp filter suspends that system call until a guard process continues it,
so the signal stays pending. The guard continues the calls of other threads at once, because statement
timeouts use them too. It lives as long as mysqld, and so imports only the standard library.
"""

import contextlib
import ctypes
import fcntl
import os
import select
import signal
import struct
import sys

THREAD_FILE_NAME = "guarded-thread"
"""Holds `PID/task/TID` of the signal thread, from its suspension until a shutdown is permitted."""
FIFO_NAME = "shutdown-permit"
"""The guard is its only reader. Any byte permits a shutdown for the rest of the run."""

_SIGNAL_THREAD_NAME = "sig_handler"
_ARCHITECTURES = {"x86_64": (0xC000003E, 317, 128), "aarch64": (0xC00000B7, 277, 137)}
"""AUDIT_ARCH, and the numbers of seccomp and rt_sigtimedwait."""
_PR_SET_NO_NEW_PRIVS = 38
_SET_MODE_FILTER = 1
_FILTER_FLAGS = 0x4 | 0x8
"""SPEC_ALLOW, without which older kernels slow the process down, and NEW_LISTENER."""
_LOAD_WORD, _JUMP_IF_EQUAL, _RETURN = 0x20, 0x15, 0x06
_RETURN_ALLOW, _RETURN_NOTIFY = 0x7FFF0000, 0x7FC00000
_RECEIVE_REQUEST, _SEND_REQUEST = 0xC0502100, 0xC0182101
_NOTIFICATION_SIZE = 80
_CONTINUE_FLAG = 1
_MIN_KERNEL_VERSION = (5, 5)
"""An older kernel accepts the filter, but cannot continue a call."""


def _install_filter() -> int:
    """Return the descriptor on which the suspended calls arrive."""
    system = os.uname()
    version = tuple(int(part.partition("-")[0]) for part in system.release.split(".")[:2])
    if system.machine not in _ARCHITECTURES or version < _MIN_KERNEL_VERSION:
        raise OSError(f"Linux {system.release} on {system.machine} is not supported")
    architecture, seccomp_number, wait_number = _ARCHITECTURES[system.machine]
    instructions = [
        (_LOAD_WORD, 0, 0, 4),
        (_JUMP_IF_EQUAL, 0, 3, architecture),
        (_LOAD_WORD, 0, 0, 0),
        (_JUMP_IF_EQUAL, 0, 1, wait_number),
        (_RETURN, 0, 0, _RETURN_NOTIFY),
        (_RETURN, 0, 0, _RETURN_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(*map(ctypes.c_ulong, (_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)))
    listener = libc.syscall(*map(ctypes.c_long, (seccomp_number, _SET_MODE_FILTER, _FILTER_FLAGS)), program)
    if listener < 0:
        raise OSError(f"seccomp failed: {os.strerror(ctypes.get_errno())}")
    return int(listener)


def _continue_call(listener: int, call_id: int) -> None:
    # SIGSTOP cancels a suspended call, and the thread then repeats it.
    with contextlib.suppress(FileNotFoundError):
        fcntl.ioctl(listener, _SEND_REQUEST, struct.pack("QqiI", call_id, 0, 0, _CONTINUE_FLAG))


def _is_signal_thread(thread_id: int) -> bool:
    with open(f"/proc/{thread_id}/comm") as file:
        return file.read().strip() == _SIGNAL_THREAD_NAME


def _guard_server(directory: str, listener: int, fifo: int, server_pid: int, server_pidfd: int) -> None:
    """Return when the server has exited."""
    poller = select.poll()
    for descriptor in (listener, fifo, server_pidfd):
        poller.register(descriptor, select.POLLIN)
    suspended_id, is_permitted = None, False
    while server_pidfd not in (readable := dict(poller.poll())):
        if fifo in readable:
            poller.unregister(fifo)
            is_permitted = True
            if suspended_id is not None:
                _continue_call(listener, suspended_id)
            continue
        # A call can be cancelled at any time, and the disk can be full.
        with contextlib.suppress(OSError):
            notification = bytearray(_NOTIFICATION_SIZE)
            fcntl.ioctl(listener, _RECEIVE_REQUEST, notification)
            call_id, thread_id = struct.unpack_from("QI", notification)
            if is_permitted or not _is_signal_thread(thread_id):
                _continue_call(listener, call_id)
            else:
                suspended_id = call_id
                os.symlink(f"{server_pid}/task/{thread_id}", os.path.join(directory, THREAD_FILE_NAME))


def _start_guard(directory: str) -> None:
    fifo_path = os.path.join(directory, FIFO_NAME)
    os.mkfifo(fifo_path, 0o600)
    fifo, server_pid = os.open(fifo_path, os.O_RDWR), os.getpid()
    server_pidfd = os.pidfd_open(server_pid)
    listener = _install_filter()
    # Without an open listener the call would fail, and the timer thread would repeat it in a busy loop.
    os.set_inheritable(listener, True)
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    if os.fork() == 0:
        try:
            _guard_server(directory, listener, fifo, server_pid, server_pidfd)
        finally:
            os._exit(0)
    signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)


def main() -> None:
    _, directory, *command = sys.argv
    try:
        _start_guard(directory)
    except OSError as error:
        print(f"ackctl: mysqld starts without its shutdown guard: {error}", file=sys.stderr, flush=True)
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(command[0], command)


if __name__ == "__main__":
    main()
