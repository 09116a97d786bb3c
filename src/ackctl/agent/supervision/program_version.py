"""The version of the mysqld that the host's new instances get. Placement needs it before any exists."""

import asyncio
import contextlib
import os
import re
import shutil
import subprocess
import time

REFRESH_INTERVAL = 60.0
FILE_CHECK_INTERVAL = 2.0
PROGRAM_TIMEOUT = 30.0


class MysqldVersion:
    def __init__(self, mysqld_path: str) -> None:
        self.value = ""
        """Empty if the host has no working mysqld."""
        self._mysqld_path = mysqld_path
        self._file_identity: tuple[int, int] | None = None

    def _read_file_identity(self) -> tuple[int, int] | None:
        with contextlib.suppress(OSError):
            status = os.stat(shutil.which(self._mysqld_path) or "")
            return status.st_ino, status.st_mtime_ns
        return None

    async def refresh_value(self) -> None:
        self._file_identity = self._read_file_identity()
        if program := shutil.which(self._mysqld_path):
            with contextlib.suppress(OSError, subprocess.SubprocessError):
                output = await asyncio.to_thread(
                    subprocess.check_output, [program, "--version"], timeout=PROGRAM_TIMEOUT
                )
                match = re.search(rb" Ver (\d+\.\d+\.\d+)", output)
                self.value = match[1].decode() if match else ""

    async def poll_forever(self) -> None:
        """A package upgrade can replace the program while the agent runs."""
        while True:
            deadline = time.monotonic() + REFRESH_INTERVAL
            while time.monotonic() < deadline and self._read_file_identity() == self._file_identity:
                await asyncio.sleep(FILE_CHECK_INTERVAL)
            await self.refresh_value()
