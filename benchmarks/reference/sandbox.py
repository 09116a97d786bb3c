"""Runs a command in new PID, mount and network namespaces, and removes what outlives them.

The kernel ends the namespaces' processes, mounts and links with the command, also after a SIGKILL of this
process. Loop devices, cgroups and images remain. The run's directory names them, and is locked while in use.
"""

import contextlib
import errno
import fcntl
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from ackctl.lab.waiting import wait_until

PREFIX = "ackctl-reference-"
CPUSET_DIRECTORY = Path("/sys/fs/cgroup/cpuset")
LOOP_CTL_ADD, LOOP_CTL_REMOVE = 0x4C80, 0x4C81
REMOVAL_TIMEOUT = 60.0
_NAMESPACE_COMMAND = "setpriv --pdeathsig KILL unshare --pid --mount --net --mount-proc --kill-child"
_INIT_COMMAND = ("bash", "-c", '"$@"; exit $?', "init")
"""The shell is PID 1, which reaps the servers that outlive their agents."""


def get_parent_directory() -> Path:
    return Path(os.environ.get("TMPDIR", "/dev/shm"))


def _control_loop_device(request: int, index: int) -> None:
    with Path("/dev/loop-control").open("rb") as control:
        fcntl.ioctl(control, request, index)


def add_loop_device(run_directory: Path) -> str:
    """Return the name of a new device. A reused one could have another run's limits."""
    while True:
        index = random.SystemRandom().randrange(100_000, 1_000_000)
        with contextlib.suppress(FileExistsError):
            _control_loop_device(LOOP_CTL_ADD, index)
            (run_directory / f"{index}.loop").touch()
            return f"loop{index}"


def _remove_when_unused(remove: Callable[[], None], name: object) -> None:
    def attempt_removal() -> bool:
        try:
            remove()
        except OSError as error:
            if error.errno not in (errno.EBUSY, errno.ENODEV, errno.ENOENT):
                raise
            return error.errno != errno.EBUSY
        return True

    wait_until(attempt_removal, f"the removal of {name}", REMOVAL_TIMEOUT)


def _remove_run(run_directory: Path) -> None:
    cpuset = CPUSET_DIRECTORY / run_directory.name
    for directory in (*cpuset.glob("*/"), cpuset):
        _remove_when_unused(directory.rmdir, directory)
    for path in run_directory.glob("*.loop"):
        device = f"/dev/loop{path.stem}"
        subprocess.run(["losetup", "--detach", device], stderr=subprocess.DEVNULL, check=False)
        _remove_when_unused(lambda path=path: _control_loop_device(LOOP_CTL_REMOVE, int(path.stem)), device)
    shutil.rmtree(run_directory)


@contextlib.contextmanager
def lock_directory(directory: Path, flags: int = 0) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | flags)
        yield
    finally:
        os.close(descriptor)


def remove_abandoned_runs() -> None:
    with lock_directory(get_parent_directory()):
        for directory in get_parent_directory().glob(f"{PREFIX}*/"):
            with (
                contextlib.suppress(BlockingIOError, FileNotFoundError),
                lock_directory(directory, fcntl.LOCK_NB),
            ):
                _remove_run(directory)


def run_in_sandbox(command: Sequence[str]) -> int:
    """Append the run's directory to `command`, and return its exit code."""
    signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(128 + number))
    with contextlib.ExitStack() as stack:
        with lock_directory(get_parent_directory()):
            run_directory = Path(tempfile.mkdtemp(prefix=PREFIX, dir=get_parent_directory()))
            stack.enter_context(lock_directory(run_directory))
        stack.callback(_remove_run, run_directory)
        arguments = [*_NAMESPACE_COMMAND.split(), *_INIT_COMMAND, *command, str(run_directory)]
        process = stack.enter_context(subprocess.Popen(arguments, start_new_session=True))
        stack.callback(process.kill)
        return process.wait()
