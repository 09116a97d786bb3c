"""Process management: the PID file, and the fork server that lets instances share imported modules."""

import fcntl
import gc
import json
import logging
import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import msgspec
import uvloop

from ackctl.sim.files import initialize_data_directory
from ackctl.sim.options import (
    ERROR_LOG_FILE,
    PID_FILE,
    SHUTDOWN_FILE,
    STARTING_FILE,
    STOP_REQUEST_FILE,
    read_options,
)
from ackctl.sim.server import serve_instance

LOCK_ATTEMPT_COUNT = 20
LOCK_RETRY_DELAY = 0.005

logger = logging.getLogger(__name__)


def lock_pid_file(runtime_directory: Path) -> int:
    """Return a descriptor that holds the lock. A process runs for as long as its PID file is locked."""
    descriptor = os.open(runtime_directory / PID_FILE, os.O_WRONLY | os.O_CREAT, 0o644)
    for _ in range(LOCK_ATTEMPT_COUNT):
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            # A liveness probe holds a shared lock for a moment.
            time.sleep(LOCK_RETRY_DELAY)
        else:
            os.ftruncate(descriptor, 0)
            for name in (SHUTDOWN_FILE, STOP_REQUEST_FILE):
                (runtime_directory / name).unlink(missing_ok=True)
            (runtime_directory / STARTING_FILE).touch()
            return descriptor
    os.close(descriptor)
    raise BlockingIOError(f"another process is running in {runtime_directory}")


def write_pid(descriptor: int, pid: int) -> None:
    os.pwrite(descriptor, b"%d\n" % pid, 0)


def _initialize_instance(runtime_directory: Path, *, is_first_copy: bool) -> None:
    options = read_options(runtime_directory)
    initialize_data_directory(
        Path(options.data_directory),
        data_size=options.data_size,
        compression_ratio=options.compression_ratio,
        is_first_copy=is_first_copy,
    )


ACTIONS: dict[str, Callable[[Path], None]] = {
    "initialize": lambda directory: _initialize_instance(directory, is_first_copy=True),
    "initialize-empty": lambda directory: _initialize_instance(directory, is_first_copy=False),
    "serve": lambda directory: uvloop.run(serve_instance(directory)),
}


def run_action(action: str, runtime_directory: Path) -> int:
    """Return the exit code."""
    try:
        ACTIONS[action](runtime_directory)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        logger.error("%s failed: %s", action, error)
        return 1
    return 0


def run_fork_server() -> None:
    """Fork a process for each line `[action, runtime_directory]` on standard input, until that ends."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    # A collection would write to every imported object, and so copy its page in each child.
    gc.collect()
    gc.freeze()
    for line in sys.stdin:
        action, runtime_directory = json.loads(line)
        try:
            reply: dict[str, object] = {"pid": _fork_instance(action, Path(runtime_directory))}
        except OSError as error:
            reply = {"error": str(error)}
        print(json.dumps(reply), flush=True)


def _fork_instance(action: str, runtime_directory: Path) -> int:
    descriptor = lock_pid_file(runtime_directory)
    try:
        if (pid := os.fork()) == 0:
            _run_child(action, runtime_directory, descriptor)
        write_pid(descriptor, pid)
        return pid
    finally:
        os.close(descriptor)


def _run_child(action: str, runtime_directory: Path, pid_descriptor: int) -> NoReturn:
    exit_code = 1
    try:
        os.setsid()
        # The parent writes the same PID before it replies, but it can be killed first.
        write_pid(pid_descriptor, os.getpid())
        with open(os.devnull, "rb") as null_file, (runtime_directory / ERROR_LOG_FILE).open("ab") as log_file:
            for target, file in enumerate((null_file, log_file, log_file)):
                os.dup2(file.fileno(), target)
        exit_code = run_action(action, runtime_directory)
    except BaseException:
        logger.exception("%s failed", action)
    finally:
        os._exit(exit_code)
