"""Starts and commands the proxy process."""

import subprocess
import sys
import threading
from pathlib import Path

import msgspec

from ackctl.lab.errors import LabError
from ackctl.lab.network.messages import Listen, ProxyCommand, Route


class ProxyClient:
    def __init__(self, routes: tuple[Route, ...], log_path: Path) -> None:
        self._log_path = log_path
        self._lock = threading.Lock()
        with log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "ackctl.lab.network.proxy"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                start_new_session=True,
            )
        self.send_command(Listen(routes))

    def send_command(self, command: ProxyCommand) -> None:
        """Return when `command` is in effect."""
        assert self._process.stdin and self._process.stdout
        with self._lock:
            try:
                self._process.stdin.write(msgspec.json.encode(command) + b"\n")
                self._process.stdin.flush()
                reply = self._process.stdout.readline()
            except BrokenPipeError:
                reply = b""
        if not reply:
            raise LabError(f"the network proxy has exited; see {self._log_path}")

    def stop(self) -> None:
        if self._process.returncode is None:
            self._process.kill()
            self._process.communicate()
