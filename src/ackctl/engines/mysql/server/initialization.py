"""Creates a data directory. An interrupted initialization starts over."""

import asyncio
import re
import shutil
from dataclasses import replace
from pathlib import Path

import msgspec

from ackctl.config.mysql_options import normalize_option_name
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.configuration import files
from ackctl.engines.mysql.formats.clone_files import RECIPIENT_MARKER_NAME, has_complete_clone
from ackctl.engines.mysql.server.log_directories import create_log_directories
from ackctl.engines.mysql.server.process import ServerProcess
from ackctl.transport.files import sync_directory

INCOMPLETE_MARKER_NAME = ".initializing"
"""`mysqld --initialize` accepts a data directory that contains only dot files."""

_RECIPIENT_OPTION_PATTERN = re.compile(
    "(loose_)?((skip|disable|enable)_)?("
    # The file format and the plugins must match those of the donor.
    "innodb_(?!ft_).*|lower_case_table_names|character_set.*|collation_server|(early_)?plugin_(load|dir).*"
    # The clone needs the keys, the certificates and the user's limits.
    "|keyring.*|.*encrypt.*|ssl.*|tls_.*|clone_.*|performance_schema_.*|open_files_limit"
    # The built-in paths may not exist on the host.
    "|.*dir|secure_file_priv|log_bin.*|relay_log.*)"
)
"""Any other option may name what only the data defines: a time zone, a role, or an installed component."""


def _create_recipient_context(context: InstanceContext) -> InstanceContext:
    assert isinstance(context.settings, MysqlSettings)
    options = {
        name: value
        for name, value in context.settings.options.items()
        if _RECIPIENT_OPTION_PATTERN.fullmatch(normalize_option_name(name))
    }
    return replace(context, settings=msgspec.structs.replace(context.settings, options=options))


def write_start_options(context: InstanceContext) -> bool:
    """Return whether the server still awaits its clone. It then has only the options that a clone needs."""
    marker_path = context.data_directory / RECIPIENT_MARKER_NAME
    if marker_path.exists() and has_complete_clone(context.data_directory):
        marker_path.unlink()
        sync_directory(context.data_directory)
    is_empty = marker_path.exists()
    context = _create_recipient_context(context) if is_empty else context
    files.prepare_start(context, is_empty_recipient=is_empty)
    return is_empty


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
        await asyncio.to_thread(create_log_directories, context)
        await process.prepare_keyring()
        if not is_first_copy:
            (directory / RECIPIENT_MARKER_NAME).touch()
            context = _create_recipient_context(context)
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
