"""Forks an agent's relays from a process that has done their imports (journal/decisions/cpu-pressure.md).

Each request on standard input, a socket, carries descriptors: the relay's directory, its PID file, its log
and its listeners. The PID file is locked until the relay has written it.
"""

import contextlib
import gc
import os
import signal
import socket
import traceback
from collections.abc import Callable, Coroutine
from typing import NoReturn

import uvloop

STOP_REQUEST_FILE = "relay.stop-requested"
MAX_DESCRIPTOR_COUNT = 6

RunRelay = Callable[..., Coroutine[None, None, None]]


def serve_requests(run_relay: RunRelay) -> None:
    """Return when the agent has exited. The relays continue."""
    signal.signal(signal.SIGCHLD, _reap_children)
    # A collection would write to every imported object, and so copy its page in each child.
    gc.freeze()
    with socket.socket(fileno=os.dup(0)) as requests:
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        while descriptors := socket.recv_fds(requests, 1, MAX_DESCRIPTOR_COUNT)[1]:
            if os.fork() == 0:
                requests.close()
                _run_child(run_relay, *descriptors)
            for descriptor in descriptors:
                os.close(descriptor)


def _reap_children(*_: object) -> None:
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def _run_child(
    run_relay: RunRelay, directory: int, pid_file: int, log_file: int, *listeners: int
) -> NoReturn:
    try:
        # A relay reaps its workers itself, so that it never signals a reused PID.
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for stream in (1, 2):
            os.dup2(log_file, stream)
        os.fchdir(directory)
        os.write(pid_file, b"%d\n" % os.getpid())
        os.close(pid_file)
        # An agent that found no PID could not send its signal.
        if not os.path.exists(STOP_REQUEST_FILE):
            uvloop.run(run_relay(*(socket.socket(fileno=descriptor) for descriptor in listeners)))
    except BaseException:
        traceback.print_exc()
    os._exit(1)
