"""Ends the processes that a test leaves behind. Servers and relays outlive their agents by design."""

import contextlib
import os
import signal
from pathlib import Path


def list_processes_in(directory: Path) -> list[int]:
    """Return the IDs of the processes whose working directory or an argument is within `directory`."""
    prefix = os.fsencode(directory) + b"/"
    pids = []
    for name in filter(str.isdecimal, os.listdir("/proc")):
        # A read of `cmdline` can block on a process with a hung volume, so the working directory comes first.
        with contextlib.suppress(OSError):
            working_directory = os.readlink(os.fsencode(f"/proc/{name}/cwd")) + b"/"
            if working_directory.startswith(prefix) or prefix in Path(f"/proc/{name}/cmdline").read_bytes():
                pids.append(int(name))
    return [pid for pid in pids if pid != os.getpid()]


def kill_processes_in(directory: Path) -> None:
    for pid in list_processes_in(directory):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
