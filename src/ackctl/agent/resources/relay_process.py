"""Starts, queries and stops a relay process. It outlives the agent that started it, and never restarts."""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from ackctl.agent.resources.cpu_priority import lower_cpu_priority
from ackctl.agent.settings import AgentSettings
from ackctl.relay.fork_server import STOP_REQUEST_FILE
from ackctl.relay.messages import (
    CLOSE_TIMEOUT,
    CONNECTION_ERRORS,
    CREDENTIALS_FILE,
    RESULT_FILE,
    SETTINGS_FILE,
    RelaySettings,
    RelayStatus,
    RelayUpdate,
    read_message,
    send_message,
)
from ackctl.transport.addresses import format_address
from ackctl.transport.certificates import derive_pinned_certificates
from ackctl.transport.files import write_private_file

RELAY_COMMAND = (sys.executable, "-m", "ackctl.relay")
ALLOCATOR_TUNABLES = (
    f"glibc.malloc.arena_max=1:glibc.malloc.mmap_threshold={2**23}:glibc.malloc.trim_threshold={2**25}"
)
"""Reuse freed blocks. By default each one returns to the kernel, and costs a page fault for each 4 KiB."""
RELAYS_DIRECTORY_NAME = "relays"
MEMBER_DIRECTORY_NAME = "member"
BACKUP_DIRECTORY_NAME = "backup"
SOURCE_DIRECTORY_PREFIX = "source-"
PID_FILE = "relay.pid"
SOCKET_FILE = "relay.sock"
LOG_FILE = "relay.log"
UPDATE_TIMEOUT = 1.0
STOP_TIMEOUT = CLOSE_TIMEOUT + 1.0
EXIT_POLL_INTERVAL = 0.005

_STATUS_DECODER = msgspec.msgpack.Decoder(RelayStatus)


def derive_credentials(secrets: tuple[str, ...], cluster_secret: str) -> str:
    """Return the PEM certificates that relays accept, and the key of the first."""
    return "".join(derive_pinned_certificates(secrets, cluster_secret, "relay:certificate"))


class ForkServer:
    """Starts at the first request, and exits after this process. Its relays inherit its low priority."""

    def __init__(self) -> None:
        self._requests: socket.socket | None = None
        self._child: subprocess.Popen[bytes] | None = None

    def request_relay(self, descriptors: list[int]) -> None:
        """This does not wait for the fork."""
        self._resume_process()
        if self._requests is not None:
            with contextlib.suppress(ConnectionError):
                socket.send_fds(self._requests, [b"\n"], descriptors)
                return
            self._requests.close()
            self._requests = None
        self._requests = self._start_process()
        socket.send_fds(self._requests, [b"\n"], descriptors)

    def _resume_process(self) -> None:
        """A suspended process would accept every request, and fail every later clone of this host."""
        if self._child:
            self._child.send_signal(signal.SIGCONT)

    def _start_process(self) -> socket.socket:
        requests, server_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        requests.setblocking(False)
        with server_end:
            self._child = child = subprocess.Popen(
                RELAY_COMMAND,
                cwd="/",
                env=os.environ | {"GLIBC_TUNABLES": ALLOCATOR_TUNABLES},
                stdin=server_end.fileno(),
                stdout=subprocess.DEVNULL,
                start_new_session=True,
            )

        def supervise_child() -> None:
            lower_cpu_priority(child.pid)
            child.wait()

        threading.Thread(target=supervise_child, name=f"wait-{child.pid}", daemon=True).start()
        return requests


_fork_server = ForkServer()


class RelayProcess:
    def __init__(self, runtime_directory: Path, name: str) -> None:
        self.directory = runtime_directory / RELAYS_DIRECTORY_NAME / name

    def is_started(self) -> bool:
        return (self.directory / PID_FILE).exists()

    def read_settings(self) -> RelaySettings:
        return msgspec.json.decode((self.directory / SETTINGS_FILE).read_bytes(), type=RelaySettings)

    def start(
        self, settings: RelaySettings, agent: AgentSettings, port: int = 0, credentials: str = ""
    ) -> None:
        """The process inherits listening sockets, so its addresses accept connections at once.

        Only the relays of a chain need `port` and `credentials`.
        """
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(self.directory / CREDENTIALS_FILE, credentials)
        for name in (SOCKET_FILE, STOP_REQUEST_FILE, RESULT_FILE):
            (self.directory / name).unlink(missing_ok=True)
        with contextlib.ExitStack() as stack:
            listeners = [stack.enter_context(socket.socket(socket.AF_UNIX))]
            listeners[0].bind(stack.enter_context(self._open_socket_path()))
            listeners[0].listen()
            if not settings.storage:
                family = socket.AF_INET6 if ":" in agent.bind_host else socket.AF_INET
                listeners.append(
                    stack.enter_context(socket.create_server((agent.bind_host, port), family=family))
                )
            settings = replace(
                settings,
                is_paced=agent.paces_clones,
                peer_host_map=agent.peer_host_map,
                peer_address=format_address(agent.advertised_host or agent.bind_host, port),
            )
            if settings.member:
                listeners.append(stack.enter_context(socket.create_server(("127.0.0.1", 0))))
                settings = replace(settings, engine_address=format_address(*listeners[-1].getsockname()))
            write_private_file(self.directory / SETTINGS_FILE, msgspec.json.encode(settings))
            directory = os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY)
            stack.callback(os.close, directory)
            log_file = stack.enter_context((self.directory / LOG_FILE).open("ab"))
            pid_file = stack.enter_context((self.directory / PID_FILE).open("wb"))
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            descriptors = [listener.fileno() for listener in listeners]
            _fork_server.request_relay([directory, pid_file.fileno(), log_file.fileno(), *descriptors])

    def is_running(self) -> bool:
        """The PID file is locked while the fork server has the request, so the order of the tests matters."""
        try:
            with (self.directory / PID_FILE).open("rb") as pid_file:
                fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            return False
        return self.find_process() is not None

    def find_process(self) -> psutil.Process | None:
        """The working directory tells the relay from a process that has reused its PID."""
        with contextlib.suppress(psutil.Error, OSError, ValueError):
            process = psutil.Process(int((self.directory / PID_FILE).read_text()))
            if self.directory.samefile(process.cwd()):
                return process
        return None

    async def exchange_update(self, update: RelayUpdate) -> RelayStatus | None:
        """Return the current or the final status, or None if the process runs but does not answer."""
        with contextlib.suppress(*CONNECTION_ERRORS), self._open_socket_path() as path:
            async with asyncio.timeout(UPDATE_TIMEOUT):
                reader, writer = await asyncio.open_unix_connection(path)
                with contextlib.closing(writer):
                    send_message(writer, update)
                    return await read_message(reader, _STATUS_DECODER)
        # A relay writes its result, closes its socket, and exits, in that order.
        is_running = self.is_running()
        try:
            return msgspec.json.decode((self.directory / RESULT_FILE).read_bytes(), type=RelayStatus)
        except (OSError, msgspec.DecodeError):
            return None if is_running else RelayStatus(error="the relay's process was killed")

    def request_stop(self) -> None:
        """SIGTERM lets a member leave its chain, and a source release its donor."""
        with contextlib.suppress(OSError):
            (self.directory / STOP_REQUEST_FILE).touch()
        with contextlib.suppress(psutil.NoSuchProcess):
            if process := self.find_process():
                process.terminate()
                process.resume()  # A suspended process handles no signal.

    async def stop(self) -> None:
        deadline = time.monotonic() + STOP_TIMEOUT
        self.request_stop()
        with contextlib.suppress(psutil.NoSuchProcess):
            while self.is_running():
                if time.monotonic() > deadline:
                    if (process := self.find_process()) is None:
                        return  # The fork server is late, and its child will find the stop request.
                    process.kill()
                await asyncio.sleep(EXIT_POLL_INTERVAL)

    @contextlib.contextmanager
    def _open_socket_path(self) -> Iterator[str]:
        """The path through a descriptor fits sun_path, however long the directory's own is."""
        descriptor = os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            yield f"/proc/self/fd/{descriptor}/{SOCKET_FILE}"
        finally:
            os.close(descriptor)


def list_relays(runtime_directory: Path, prefix: str = "") -> list[RelayProcess]:
    paths = (runtime_directory / RELAYS_DIRECTORY_NAME).glob(f"{prefix}*")
    return [RelayProcess(runtime_directory, path.name) for path in paths]


async def stop_relays(runtime_directory: Path) -> None:
    await asyncio.gather(*(relay.stop() for relay in list_relays(runtime_directory)))
