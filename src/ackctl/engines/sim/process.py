"""Start, find and wait for simulator processes."""

import asyncio
import atexit
import contextlib
import fcntl
import json
import os
import subprocess
import sys
import threading
from pathlib import Path

from ackctl.engines.interface import EngineError

SIMULATOR_COMMAND = (sys.executable, "-m", "ackctl.sim")
PID_FILE = "sim.pid"
EXIT_POLL_INTERVAL = 0.02


class ForkServer:
    """Forks instances after its imports, so they start in milliseconds and share memory.

    It exits when this process does. The instances continue.
    """

    def __init__(self) -> None:
        self._process: subprocess.Popen[bytes] | None = None
        self._lock = threading.Lock()
        atexit.register(self._stop_server)

    def _stop_server(self) -> None:
        if self._process is not None:
            with contextlib.suppress(OSError), self._process:
                self._process.kill()
            self._process = None

    def fork_process(self, action: str, runtime_directory: Path) -> None:
        """Block until the new process holds the lock on its PID file."""
        with self._lock:
            if self._process is None or self._process.poll() is not None:
                self._stop_server()
                self._process = subprocess.Popen(
                    [*SIMULATOR_COMMAND, "fork-server"],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    start_new_session=True,
                )
            assert self._process.stdin and self._process.stdout
            self._process.stdin.write(
                json.dumps([action, str(runtime_directory.absolute())]).encode() + b"\n"
            )
            self._process.stdin.flush()
            reply = json.loads(self._process.stdout.readline() or '{"error": "the fork server exited"}')
        if "error" in reply:
            raise EngineError(f"cannot start the simulator in {runtime_directory}: {reply['error']}")


_fork_server = ForkServer()


async def fork_process(action: str, runtime_directory: Path) -> None:
    request = asyncio.ensure_future(asyncio.to_thread(_fork_server.fork_process, action, runtime_directory))
    try:
        await asyncio.shield(request)
    except asyncio.CancelledError:
        # The thread continues. A stop that follows the cancellation must find the process.
        with contextlib.suppress(EngineError, OSError):
            await request
        raise
    except OSError as error:
        raise EngineError(f"cannot start the simulator in {runtime_directory}: {error}") from error


def is_process_running(runtime_directory: Path) -> bool:
    """The process locks its PID file for its lifetime, so a reused PID is never mistaken for it."""
    try:
        with (runtime_directory / PID_FILE).open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except FileNotFoundError:
        pass
    return False


def find_pid(runtime_directory: Path) -> int | None:
    """Return None if no process is running or if it has not written its PID yet."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        if is_process_running(runtime_directory):
            return int((runtime_directory / PID_FILE).read_bytes())
    return None


async def wait_for_exit(runtime_directory: Path) -> None:
    while is_process_running(runtime_directory):
        pid = find_pid(runtime_directory)
        if pid is None or not await _wait_for_pid(pid):
            await asyncio.sleep(EXIT_POLL_INTERVAL)


async def _wait_for_pid(pid: int) -> bool:
    """Return False if the platform cannot wait for a process that is not a child, or `pid` is gone."""
    try:
        descriptor = os.pidfd_open(pid)
    except (AttributeError, OSError):
        return False
    loop = asyncio.get_running_loop()
    exited = asyncio.Event()
    loop.add_reader(descriptor, exited.set)
    try:
        await exited.wait()
    finally:
        loop.remove_reader(descriptor)
        os.close(descriptor)
    return True
