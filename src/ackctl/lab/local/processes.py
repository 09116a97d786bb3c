"""Detached processes that PID files identify."""

import contextlib
import os
import signal
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import psutil

from ackctl.engines.process_exit import has_process_exited
from ackctl.lab.waiting import wait_until
from ackctl.transport.files import write_private_file


def get_start_time(process: psutil.Process) -> float:
    """Return the start in seconds after boot, which a change of the wall clock does not affect."""
    return process.create_time() - psutil.boot_time() if sys.platform == "linux" else process.create_time()


def spawn_process(
    arguments: Sequence[str], log_path: Path, pid_path: Path, environment: Mapping[str, str]
) -> psutil.Process:
    pid = os.posix_spawn(
        arguments[0],
        list(arguments),
        {**os.environ, **environment},
        setsid=True,
        file_actions=[
            (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
            (os.POSIX_SPAWN_OPEN, 1, str(log_path), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600),
            (os.POSIX_SPAWN_DUP2, 1, 2),
        ],
    )
    process = psutil.Process(pid)
    write_private_file(pid_path, f"{pid} {get_start_time(process)}\n")
    return process


def find_spawned_process(pid_path: Path) -> psutil.Process | None:
    """Return the live process that `spawn_process` recorded. A reused PID does not match."""
    try:
        pid, start_time = pid_path.read_text().split()
        process = psutil.Process(int(pid))
        is_same_process = abs(get_start_time(process) - float(start_time)) < 1.5
    except (FileNotFoundError, psutil.Error):
        return None
    return process if is_same_process and is_process_alive(process) else None


def is_process_alive(process: psutil.Process) -> bool:
    if not has_process_exited(process):
        return True
    with contextlib.suppress(ChildProcessError):
        if process.is_running():
            os.waitpid(process.pid, os.WNOHANG)
    return False


def is_process_stopped(process: psutil.Process) -> bool:
    """Return whether it is stopped by a signal or has exited."""
    try:
        return process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
    except psutil.NoSuchProcess:
        return True


def is_listening(process: psutil.Process, port: int) -> bool:
    """An answer on `port` is no proof of that, since another program may have taken the port."""
    try:
        connections = process.net_connections("tcp")
    except psutil.Error:
        return False
    return any(
        item.status == psutil.CONN_LISTEN and item.laddr and item.laddr.port == port for item in connections
    )


def send_signal(processes: Iterable[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def kill_processes(processes: Sequence[psutil.Process]) -> None:
    """Send SIGKILL and return when every process has exited."""
    send_signal(processes, signal.SIGKILL)
    wait_until(
        lambda: not any([is_process_alive(process) for process in processes]),  # noqa: C419 (reaps all)
        lambda: f"the exit of PIDs {[process.pid for process in processes if is_process_alive(process)]}",
        interval=0.005,
    )


def list_descendants(process: psutil.Process) -> list[psutil.Process]:
    try:
        return process.children(recursive=True)
    except psutil.NoSuchProcess:
        return []
