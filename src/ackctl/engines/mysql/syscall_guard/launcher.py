"""Forks the guard, installs the filter and becomes the server. The arguments are the server's command."""

import contextlib
import fcntl
import json
import os
import resource
import signal
import socket
import sys
from typing import NoReturn

from ackctl.engines.mysql.syscall_guard import seccomp
from ackctl.engines.mysql.syscall_guard.calls import open_descriptor
from ackctl.engines.mysql.syscall_guard.commit_delay import start_expiry_thread
from ackctl.engines.mysql.syscall_guard.control import ControlFiles, create_control_files, serve_agent
from ackctl.engines.mysql.syscall_guard.dispatcher import Dispatcher
from ackctl.engines.mysql.syscall_guard.log_writer_threads import start_redo_monitor
from ackctl.engines.mysql.syscall_guard.server import GuardedServer
from ackctl.engines.mysql.syscall_guard.settings import (
    CHECKED_LOG_NAME,
    GUARD_VERSION,
    SETTINGS_VARIABLE,
    VERSION_FILE_NAME,
    GuardSettings,
)
from ackctl.engines.mysql.syscall_guard.watchdog import VolumeWatchdog

_PR_SET_PDEATHSIG, _PR_SET_PTRACER = 1, 0x59616D61
_MAX_SUPERVISED_COUNT = 16384
_SERVER_UMASK = 0o026
"""mysqld sets this by itself, and the guard creates files in its stead."""


def _print_warning(message: str) -> None:
    print(f"ackctl: mysqld starts {message}", file=sys.stderr, flush=True)


def _select_supervised_descriptors(settings: GuardSettings) -> range:
    """Raise the limit of open files, and return the numbers below it that the server reaches last."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    # The server's tables of descriptors grow to the highest number in use.
    limit = max(2 * settings.open_files_limit, 8 * _MAX_SUPERVISED_COUNT)
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(limit, soft_limit), max(limit, hard_limit)))
    except (OSError, ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit := hard_limit, hard_limit))
    return range(limit - min(limit // 4, _MAX_SUPERVISED_COUNT), limit)


def _find_missing_support(server_pid: int) -> str:
    if seccomp.get_kernel_version() < seccomp.MIN_HOOK_KERNEL_VERSION:
        return "they need Linux {}.{}".format(*seccomp.MIN_HOOK_KERNEL_VERSION)
    try:
        with open_descriptor(f"/proc/{server_pid}/mem", os.O_RDONLY):
            return ""
    except OSError as error:
        return f"they must read its memory, which needs kernel.yama.ptrace_scope below 2: {error}"


def _run_guard(
    server: GuardedServer, server_pidfd: int, files: ControlFiles, channel: socket.socket, descriptors: range
) -> NoReturn:
    try:
        # A stopped guard resumes when the server exits, and so does not remain.
        seccomp.set_process_option(_PR_SET_PDEATHSIG, signal.SIGCONT)
        # An upgrade can replace the package, so an import must fail in every test too.
        sys.meta_path.clear()
        os.umask(_SERVER_UMASK)
        channel.recv(1)
        channel.send(json.dumps(_find_missing_support(server.pid)).encode())
        (listener,) = socket.recv_fds(channel, 1, 1)[1]
        seccomp.enable_synchronous_wakeups(listener)
        dispatcher = Dispatcher(server, listener, descriptors)
        dispatcher.start_thread()
        VolumeWatchdog(server).start_thread()
        start_expiry_thread(server)
        start_redo_monitor(server)
        serve_agent(server, server_pidfd, files, dispatcher)
    finally:
        os._exit(0)


def _die_with_guard(lifeline: int) -> None:
    """Make the kernel send SIGKILL when the guard's end of the pipe closes, which needs no agent."""
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)
    os.set_inheritable(lifeline, True)


def _start_guard(settings: GuardSettings) -> None:
    architecture, descriptors = seccomp.get_architecture(), _select_supervised_descriptors(settings)
    files, server_pidfd = create_control_files(settings.runtime_directory), os.pidfd_open(os.getpid())
    server = GuardedServer(settings, os.getpid(), server_pidfd, files.runtime_directory)
    channel, guard_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
    lifeline, guard_lifeline = os.pipe()
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        if (guard_pid := os.fork()) == 0:
            channel.close()
            _run_guard(server, server_pidfd, files, guard_channel, descriptors)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
    guard_channel.close()
    os.close(guard_lifeline)
    with channel:
        seccomp.set_process_option(_PR_SET_PTRACER, guard_pid)
        channel.send(b"\0")
        if missing_support := json.loads(channel.recv(4096)):
            _print_warning(f"without the hooks of its guard: {missing_support}")
        program = seccomp.build_filter(architecture, None if missing_support else descriptors)
        listener = seccomp.install_filter(architecture, program)
        # Without an open listener, a call would fail between the guard's death and the server's.
        os.set_inheritable(listener, True)
        _die_with_guard(lifeline)
        try:
            socket.send_fds(channel, [b"\0"], [listener])
        except OSError:
            sys.exit("ackctl: the guard has exited before the start of mysqld")
    if not missing_support:
        log_link = f"/proc/{os.getpid()}/fd/{seccomp.get_log_descriptor(descriptors)}"
        with contextlib.suppress(OSError):
            os.symlink(log_link, CHECKED_LOG_NAME, dir_fd=files.runtime_directory)
            os.symlink(f"{os.getpid()}/{GUARD_VERSION}", VERSION_FILE_NAME, dir_fd=files.runtime_directory)


def run_server(command: list[str]) -> None:
    settings = GuardSettings(*json.loads(os.environ.pop(SETTINGS_VARIABLE)))
    try:
        _start_guard(settings)
    except OSError as error:
        _print_warning(f"without its guard: {error}")
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(command[0], command)
