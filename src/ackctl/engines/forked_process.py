"""A child that continues with a copy of this process's memory, priority and version of the code."""

import ctypes
import gc
import itertools
import os
import signal
import socket
from collections.abc import Callable, Iterable
from typing import NoReturn

_PR_SET_PDEATHSIG = 1
_LIBC = ctypes.CDLL(None)


def fork_process(
    run_child: Callable[[socket.socket], None], socket_type: int, descriptors: Iterable[int] = ()
) -> tuple[int, socket.socket]:
    """Return the child's PID, and one end of a socket pair whose other end `run_child` gets.

    The child keeps only the standard streams and `descriptors`. It is killed when the calling thread exits.
    """
    parent_pid, (connection, child_connection) = os.getpid(), socket.socketpair(type=socket_type)
    with child_connection:
        if (pid := os.fork()) == 0:
            _run_child(
                lambda: run_child(child_connection), parent_pid, [child_connection.fileno(), *descriptors]
            )
    return pid, connection


def _run_child(function: Callable[[], None], parent_pid: int, descriptors: list[int]) -> NoReturn:
    try:
        # A collection would copy every page of the heap.
        gc.freeze()
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        _LIBC.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        # An inherited descriptor would keep a connection open after the parent has closed it.
        for low, high in itertools.pairwise([2, *sorted(descriptors), os.sysconf("SC_OPEN_MAX")]):
            os.closerange(low + 1, high)
        if os.getppid() == parent_pid:
            function()
    finally:
        os._exit(0)
