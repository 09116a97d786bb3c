"""Renews the stamps of an instance's log directories, and deletes those that the agent created."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

from structlog.typing import FilteringBoundLogger

from ackctl.agent.instance import stamp_writer
from ackctl.agent.instance.log_continuity import TOKEN_FILE_NAME
from ackctl.agent.shielding import shield_operation
from ackctl.agent.timing import align_poll_interval
from ackctl.engines import log_volumes
from ackctl.engines.interface import Engine


class LogDirectories:
    def __init__(
        self,
        get_engine: Callable[[], Engine],
        instance_directory: Path,
        log: FilteringBoundLogger,
        on_write_error: Callable[[], None],
    ) -> None:
        self._get_engine = get_engine
        self._instance_directory = instance_directory
        self._log = log
        self._on_write_error = on_write_error
        self._lock = asyncio.Lock()
        self._has_failed = False

    async def renew_stamps_forever(self) -> None:
        engine = self._get_engine()
        has_layout = log_volumes.get_layout_path(engine.context.runtime_directory).exists()
        if has_layout and (process := engine.find_process()):
            stamp_writer.start_writer(self._instance_directory, process.pid)
        while True:
            await self.renew_stamps()
            await asyncio.sleep(align_poll_interval(stamp_writer.STAMP_INTERVAL))

    async def renew_stamps(self) -> None:
        """Also call after the process has ended, so that no snapshot from its last second matches."""
        if log_volumes.get_layout_path(self._get_engine().context.runtime_directory).exists():
            # Cancellation does not stop the thread, so it must not release the lock either.
            await shield_operation(self._write_stamps())

    async def _write_stamps(self) -> None:
        async with self._lock:
            try:
                await asyncio.to_thread(stamp_writer.renew_stamps, self._get_engine().context)
            except OSError as error:
                if not self._has_failed:
                    self._log.warning("stamp_not_renewed", error=str(error))
                self._has_failed = True
                self._on_write_error()
            else:
                self._has_failed = False

    async def delete_directories(self, delete_contents: Callable[[Path], Awaitable[None]]) -> None:
        """The layout goes last, so that an interrupted deletion resumes."""
        context = self._get_engine().context
        async with self._lock:
            layout = log_volumes.load_layout(context.runtime_directory)
            for directory in layout.owned_directories:
                if directory.is_dir() and not directory.is_symlink():
                    await delete_contents(directory)
                    await asyncio.to_thread(directory.rmdir)
                else:
                    self._log.warning("log_directory_not_deleted", path=str(directory))
            for name in () if layout.is_owned else (log_volumes.DATA_STAMP_NAME, TOKEN_FILE_NAME):
                for path in log_volumes.list_instance_files(context, layout, name):
                    path.unlink(missing_ok=True)
            log_volumes.get_layout_path(context.runtime_directory).unlink(missing_ok=True)
