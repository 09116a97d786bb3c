"""The version of the mysqld that the host's new instances get. Placement needs it before any exists."""

import asyncio
import contextlib
import re
import shutil
import subprocess

REFRESH_INTERVAL = 60.0
PROGRAM_TIMEOUT = 30.0


class MysqldVersion:
    def __init__(self, mysqld_path: str) -> None:
        self.value = ""
        """Empty if the host has no working mysqld."""
        self._mysqld_path = mysqld_path

    async def refresh_value(self) -> None:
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
            await asyncio.sleep(REFRESH_INTERVAL)
            await self.refresh_value()
