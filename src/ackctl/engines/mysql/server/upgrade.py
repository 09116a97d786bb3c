"""Recovers crashed files before a new release upgrades them.

MySQL upgrades before it resolves the transactions of a crash, and after it has made the files unusable for
the old release. Their locks time out the upgrade of the system tables, which --upgrade=MINIMAL omits. Another
series also rewrites the data dictionary, even with that option, so only the crashed series may recover.
"""

import contextlib
import json
import os
import re
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import psutil

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.configuration.imported import load_imported_server, restore_program_link
from ackctl.engines.mysql.configuration.installation import (
    FILE_COMPONENT,
    inspect_installation,
    list_keyrings,
)
from ackctl.engines.mysql.configuration.keyring import LINK_DIRECTORY_NAME, get_linked_program
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.transport.files import sync_directory, write_private_file

PROGRAM_RECORD_NAME = "last-program"
"""The resolved path of the last mysqld that has accepted the agent's session."""
_SCRIPT_NAME = "recovery.sql"
"""It exists until the upgrade is complete, because the first run already records the new release."""
_SCRIPT = "SET GLOBAL innodb_fast_shutdown = 0;\nSHUTDOWN;\n"
"""A fast shutdown interrupts the rollback of the crashed transactions."""
_CLEAN_MARKER_NAME = "clean-upgrade"
"""The upgrade began after a complete shutdown, so only its own transactions can be open."""


@dataclass(frozen=True)
class RecoveryRun:
    """A run that only recovers and exits."""

    program: str
    arguments: tuple[str, ...]


def read_program_version(program: str) -> str:
    output = subprocess.run([program, "--no-defaults", "--version"], capture_output=True, text=True).stdout
    return match[1] if (match := re.search(r" Ver (\d+\.\d+\.\d+)", output)) else ""


def _read_data_version(context: InstanceContext) -> str | None:
    with contextlib.suppress(FileNotFoundError, ValueError, LookupError):
        history = json.loads((context.data_directory / "mysql_upgrade_history").read_bytes())
        version: str = history["upgrade_history"][-1]["version"]
        return version.partition("-")[0]
    return None


def _get_series(version: str) -> str:
    return version.rpartition(".")[0]


def _find_crashed_program(context: InstanceContext, new_program: str, series: str) -> str:
    record_path = context.runtime_directory.absolute() / PROGRAM_RECORD_NAME
    with contextlib.suppress(OSError):
        program = os.fsdecode(record_path.read_bytes().strip())
        # The keyring manifest can be beside a link, which now leads to `new_program`.
        keyrings, new_keyrings = (
            list_keyrings(path, {}, context.data_directory) for path in (program, new_program)
        )
        # The instance's own links get the manifest of its keyring, which has the imported keys.
        if get_linked_program(context):
            keyrings |= {FILE_COMPONENT}
        if _get_series(read_program_version(program)) == series and keyrings >= new_keyrings:
            return program
    raise EngineError(
        f"MySQL {series} did not shut down cleanly, and {new_program} could destroy its files; install MySQL "
        f"{series} in another directory, with the same keyring manifest if any, and write the path of its "
        f"mysqld to {record_path}"
    )


def prepare_recovery_run(
    context: InstanceContext, program: str, *, was_shut_down: bool
) -> RecoveryRun | None:
    """Return the run that must precede a start of `program`. Raise EngineError if none is safe."""
    script_path = context.runtime_directory.absolute() / _SCRIPT_NAME
    marker_path = script_path.with_name(_CLEAN_MARKER_NAME)
    data_version, version = _read_data_version(context), read_program_version(program)
    if data_version in (None, version) and not script_path.exists():
        return None
    write_private_file(script_path, _SCRIPT, is_durable=True)
    if was_shut_down:
        write_private_file(marker_path, "", is_durable=True)
        return None
    arguments: tuple[str, ...] = ("--upgrade=MINIMAL", f"--init-file={script_path}")
    if data_version and not marker_path.exists() and _get_series(data_version) != _get_series(version):
        program = _find_crashed_program(context, program, _get_series(data_version))
        # The basedir of an imported server can be a link to the new release.
        arguments += (f"--basedir={inspect_installation(program, {}).base_directory}",)
    return RecoveryRun(program, arguments)


def find_plugin_directory(program: str, installed_program: str, options: Mapping[str, str]) -> Path | None:
    """Return the directory that replaces a plugin_dir whose plugins can be of another release than `program`.

    A recovery run has another `program` than `installed_program`.
    """
    if "plugin_dir" not in options:
        return None
    directory = Path(options["plugin_dir"])
    if directory.match(f"run/{LINK_DIRECTORY_NAME}/plugin"):
        # These links of a released instance lead to the plugins that it had at its release.
        former_server = load_imported_server(directory.parents[1])
        options = former_server.options if former_server else {}
        replacement = find_plugin_directory(program, installed_program, options)
        return replacement or inspect_installation(program, options).plugin_directory
    if program != installed_program:
        installed_directory = inspect_installation(installed_program, {}).plugin_directory
        if directory.resolve() == installed_directory.resolve():
            return inspect_installation(program, {}).plugin_directory
    return None


def record_program(context: InstanceContext, process: psutil.Process | None) -> None:
    """A full disk must not keep the agent from the server. The next connection tries again."""
    path = context.runtime_directory / PROGRAM_RECORD_NAME
    with contextlib.suppress(OSError, psutil.Error):
        if process and (program := os.fsencode(process.exe())) != (path.exists() and path.read_bytes()):
            write_private_file(path, program, is_durable=True)
        if process:
            restore_program_link(context.runtime_directory, process)


async def finish_upgrade(session: Session, context: InstanceContext) -> None:
    """Only a recovery run can accept `session` before the upgrade is complete."""
    path = context.runtime_directory / _SCRIPT_NAME
    if path.exists() and not await session.read_value("SELECT @@init_file LIKE %s", f"%/{_SCRIPT_NAME}"):
        path.with_name(_CLEAN_MARKER_NAME).unlink(missing_ok=True)
        sync_directory(context.runtime_directory)
        path.unlink()
