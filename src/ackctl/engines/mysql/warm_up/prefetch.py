"""Runs the process that reads a load's pages on several sessions. InnoDB's load reads one page at a time."""

import asyncio
import contextlib
import subprocess
import sys

import msgspec
import structlog
from msgspec import Struct

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.credentials import ADMIN_USER, derive_password

WORKER_COMMAND = (sys.executable, "-P", "-m", "ackctl.engines.mysql.warm_up")


class Order(Struct, frozen=True, kw_only=True):
    """The only line of the process's input. The input's end stops it."""

    data_directory: str
    runtime_directory: str
    keyring_path: str
    admin_password: str


class PrefetchProcess:
    """Runs at most once for each load. A failure only leaves more pages to InnoDB."""

    def __init__(self, context: InstanceContext) -> None:
        self._context = context
        self._task: asyncio.Task[None] | None = None

    def start(self) -> None:
        self._task = self._task or asyncio.create_task(self._run_process())

    def stop(self) -> None:
        if self._task:
            self._task.cancel()
        self._task = None

    async def _run_process(self) -> None:
        context = self._context
        order = Order(
            data_directory=str(context.data_directory.absolute()),
            runtime_directory=str(context.runtime_directory.absolute()),
            keyring_path=str(context.keyring_path.absolute()),
            admin_password=derive_password(context, ADMIN_USER),
        )
        with contextlib.suppress(OSError):
            # An error message can quote a key.
            child = await asyncio.create_subprocess_exec(
                *WORKER_COMMAND, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
            )
            try:
                assert child.stdin is not None
                child.stdin.write(msgspec.json.encode(order) + b"\n")
                if exit_code := await child.wait():
                    structlog.get_logger().info(
                        "prefetch_failed", instance=context.instance, exit_code=exit_code
                    )
            finally:
                if child.returncode is None:
                    child.kill()
