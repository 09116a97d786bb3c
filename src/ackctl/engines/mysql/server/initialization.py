"""Creates a data directory. An interrupted initialization starts over."""

import asyncio
import shutil
from pathlib import Path

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.server.process import ServerProcess

INCOMPLETE_MARKER_NAME = ".initializing"
"""`mysqld --initialize` accepts a data directory that contains only dot files."""


def has_data_files(directory: Path) -> bool:
    # While a clone replaces the files, mysql.ibd can exist only under a name with a suffix.
    return any(directory.glob("mysql.ibd*")) and not (directory / INCOMPLETE_MARKER_NAME).exists()


async def initialize_directory(
    context: InstanceContext, process: ServerProcess, *, is_first_copy: bool
) -> None:
    directory = context.data_directory
    marker_path = directory / INCOMPLETE_MARKER_NAME
    await process.kill()
    try:
        if marker_path.exists():
            await asyncio.to_thread(_remove_entries, directory, marker_path)
        elif entry := next((path for path in directory.iterdir() if path.name != "lost+found"), None):
            raise EngineError(f"cannot initialize data_directory={directory}: it contains {entry.name}")
        marker_path.touch()
        files.write_initialization_files(context, is_first_copy=is_first_copy)
        child = process.spawn("--initialize-insecure")
        try:
            await process.wait_for_exit()
        finally:
            await process.kill()
        if child.wait() != 0:
            raise EngineError(f"mysqld --initialize-insecure failed: {process.read_errors()}")
        marker_path.unlink()
    except OSError as error:
        raise EngineError(f"cannot initialize data_directory={directory}: {error}") from error


def _remove_entries(directory: Path, retained_path: Path) -> None:
    for path in set(directory.iterdir()) - {retained_path}:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
