"""A process that renews an instance's stamps while its server runs without an agent, or with a hung one."""

import contextlib
import fcntl
import os
import select
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

from ackctl.agent.instance.state_file import STATE_FILE_NAME, StateFile
from ackctl.engines import log_volumes
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.transport.settings import SettingsError

STAMP_INTERVAL = 1.0
HUNG_AGENT_INTERVAL_COUNT = 2
"""After this many intervals without a renewal by the agent, the writer ignores that agent's lock."""


@contextlib.contextmanager
def _lock_path(path: Path, operation: int = fcntl.LOCK_EX) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


def renew_stamps(context: InstanceContext) -> None:
    """Wait for a renewal that the writer began before this agent started."""
    with _lock_path(context.runtime_directory.parent):
        log_volumes.renew_stamps(context)


def start_writer(instance_directory: Path, server_pid: int) -> None:
    """The writer exits with the server, or at once if that has a writer already."""
    command = [sys.executable, "-P", "-m", __name__, str(instance_directory), str(server_pid)]
    null = subprocess.DEVNULL
    child = subprocess.Popen(command, stdin=null, stdout=null, stderr=null, start_new_session=True)
    threading.Thread(target=child.wait, daemon=True).start()


def _renew_without_agent(directory: Path, *, is_agent_hung: bool) -> None:
    """Raise `OSError` while an agent holds its lock, unless it hangs."""
    with (directory.parent.parent / "agent.lock").open("r+b") as lock_file:
        state = StateFile.load(directory / STATE_FILE_NAME).current
        # An agent that stops an instance renews no stamp, and then takes a fingerprint of the files.
        if not (is_agent_hung and state.configuration.is_supervised):
            os.lockf(lock_file.fileno(), os.F_TEST, 0)
        if not state.is_handed_over:
            context = InstanceContext(
                cluster=state.configuration.cluster,
                instance=state.configuration.instance,
                data_directory=directory / "data",
                runtime_directory=directory / "run",
                bind_host="",
                port=state.port,
                settings=state.configuration.engine_settings,
                cluster_secret="",
            )
            log_volumes.renew_stamps(context)


def _run_writer(directory: Path, server_pid: int) -> None:
    pidfd = os.pidfd_open(server_pid)
    stamp_path = directory / "data" / log_volumes.DATA_STAMP_NAME
    last_stamps: set[str] = set()
    missed_count = 0
    with _lock_path(Path(f"/proc/{server_pid}"), fcntl.LOCK_EX | fcntl.LOCK_NB):
        while not select.select([pidfd], [], [], STAMP_INTERVAL)[0]:
            with contextlib.suppress(OSError, EngineError, SettingsError), _lock_path(directory):
                stamps = log_volumes.read_stamps(stamp_path)
                missed_count = missed_count + 1 if stamps == last_stamps else 0
                last_stamps = stamps
                _renew_without_agent(directory, is_agent_hung=missed_count >= HUNG_AGENT_INTERVAL_COUNT)
                last_stamps = log_volumes.read_stamps(stamp_path)


if __name__ == "__main__":
    _run_writer(Path(sys.argv[1]), int(sys.argv[2]))
