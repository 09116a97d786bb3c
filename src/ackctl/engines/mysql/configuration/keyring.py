"""Gives an instance a keyring of its own, without a change to the MySQL installation.

component_keyring_file rewrites its whole file from memory, so two servers that share one erase each other's
keys. mysqld looks for its manifest beside argv[0], and the component for its settings in plugin_dir. The
instance therefore starts through a directory of links to the installation, which has both files.
"""

import contextlib
import fcntl
import json
import os
import shutil
import struct
import tempfile
from collections.abc import Mapping
from pathlib import Path

from ackctl.config.mysql_options import is_option_enabled, needs_keyring
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.mysql.configuration import installation
from ackctl.engines.mysql.configuration.installation import FILE_COMPONENT
from ackctl.engines.mysql.formats import keyring_file
from ackctl.transport.files import sync_directory, write_private_file

LINK_DIRECTORY_NAME = "installation"
_REQUEST_MARKER_NAME = "needs-keyring"

_FLAGS = struct.Struct("l")
_GET_FLAGS_REQUEST, _SET_FLAGS_REQUEST = 0x80086601, 0x40086602
_SYNCHRONOUS_FLAGS = 0x8 | 0x10000
"""FS_SYNC_FL and FS_DIRSYNC_FL, which `chattr +SD` sets. New files inherit the first."""


def find_keyring_conflict(
    program: str, options: Mapping[str, str], data_directory: Path | None = None
) -> str | None:
    other_names = installation.list_keyrings(program, options, data_directory) - {FILE_COMPONENT}
    if other_names and is_option_enabled(options, "binlog_encryption"):
        return (
            f"ackctl cannot read logs whose keys are in {', '.join(sorted(other_names))}; "
            f"use {FILE_COMPONENT}, or leave mysql.encryption and binlog_encryption off"
        )
    return None


def has_keyring_for_new_instance(program: str, options: Mapping[str, str]) -> bool:
    return needs_keyring(options) or bool(installation.list_keyrings(program, options, None))


def ensure_keyring_directory(context: InstanceContext, installed_path: Path | None) -> None:
    """Keys that the installation keeps apart from the data stay in that directory."""
    directory = context.keyring_path.parent
    if directory.is_symlink() and not directory.exists():
        raise EngineError(f"the keyring directory {directory.readlink()} is missing; mount or restore it")
    if directory.exists():
        return
    root = context.keyring_root
    if root is None and installed_path and installed_path.is_absolute():
        is_apart = not installed_path.resolve().is_relative_to(context.data_directory.resolve())
        root = installed_path.parent if is_apart else None
    if root is None:
        directory.mkdir(mode=0o700)
    else:
        # Agents may share the root, and a deleted cluster's name may be used again.
        directory.symlink_to(tempfile.mkdtemp(prefix=f"{context.instance}.", dir=root.absolute()))
        sync_directory(root)
    _make_writes_synchronous(directory)
    sync_directory(directory.parent)


def _make_writes_synchronous(directory: Path) -> None:
    """The component never syncs its file. Without these flags, `KeyringMonitor` does that after a delay."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        descriptor = os.open(directory, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        (flags,) = _FLAGS.unpack(fcntl.ioctl(descriptor, _GET_FLAGS_REQUEST, bytes(_FLAGS.size)))
        fcntl.ioctl(descriptor, _SET_FLAGS_REQUEST, _FLAGS.pack(flags | _SYNCHRONOUS_FLAGS))


def request_keyring(context: InstanceContext) -> None:
    """Make the initialization create a keyring, whatever the options."""
    (context.runtime_directory / _REQUEST_MARKER_NAME).touch()


def prepare_keyring(
    context: InstanceContext, program: str, options: Mapping[str, str], plugin_directory: Path | None = None
) -> None:
    """Call before each start. A keyring of another kind, such as a key server's, stays in use.

    The plugins in `plugin_directory` replace those of the same name in plugin_dir, which still locates the
    installed keyring and the user's own libraries.
    """
    data_directory = context.data_directory
    if conflict := find_keyring_conflict(program, options, data_directory):
        raise EngineError(conflict)
    installed_names = installation.list_keyrings(program, options, data_directory)
    has_own_keyring = os.path.lexists(context.keyring_path.parent)
    is_needed = needs_keyring(options) or (context.runtime_directory / _REQUEST_MARKER_NAME).exists()
    if not has_own_keyring and (installed_names - {FILE_COMPONENT} or not (installed_names or is_needed)):
        return
    paths = installation.inspect_installation(program, options)
    installed_path = installation.find_keyring_path(paths, data_directory) if installed_names else None
    ensure_keyring_directory(context, installed_path)
    keyring_file.repair_keyring(context.keyring_path)
    link_directory = context.runtime_directory / LINK_DIRECTORY_NAME
    if installed_path and not link_directory.exists() and any(data_directory.glob("mysql.ibd*")):
        installed_entries = keyring_file.read_entries(data_directory / installed_path)
        keyring_file.add_entries(context.keyring_path, installed_entries)
    components = {*installation.list_components(program, data_directory), f"file://{FILE_COMPONENT}"}
    plugins = {path.name: path for path in (plugin_directory or paths.plugin_directory).iterdir()}
    plugins = {path.name: path for path in paths.plugin_directory.glob("*")} | plugins
    _link_installation(
        link_directory,
        program,
        paths.base_directory,
        plugins,
        sorted(components),
        context.keyring_path.absolute(),
    )


def _link_installation(
    directory: Path,
    program: str,
    base_directory: Path,
    plugins: Mapping[str, Path],
    components: list[str],
    keyring_path: Path,
) -> None:
    """An upgrade can move the program or add plugins. A released server starts from here without an agent."""
    for name in ("bin", "plugin"):
        shutil.rmtree(directory / name, ignore_errors=True)
        (directory / name).mkdir(parents=True)
    (directory / "base").unlink(missing_ok=True)
    (directory / "base").symlink_to(base_directory)
    (directory / "bin" / "mysqld").symlink_to(program)
    for name, path in plugins.items():
        if name != installation.COMPONENT_SETTINGS_NAME:
            (directory / "plugin" / name).symlink_to(path)
    for path, settings in (
        (directory / "bin" / installation.MANIFEST_NAME, {"components": ",".join(components)}),
        (
            directory / "plugin" / installation.COMPONENT_SETTINGS_NAME,
            {"path": str(keyring_path), "read_only": False},
        ),
    ):
        write_private_file(path, json.dumps(settings), is_durable=True)
        path.chmod(0o400)


def get_linked_program(context: InstanceContext) -> str | None:
    path = context.runtime_directory.absolute() / LINK_DIRECTORY_NAME / "bin" / "mysqld"
    return str(path) if path.is_symlink() else None


def get_linked_options(context: InstanceContext) -> dict[str, object]:
    directory = context.runtime_directory.absolute() / LINK_DIRECTORY_NAME
    if get_linked_program(context) is None:
        return {}
    return {"basedir": (directory / "base").readlink(), "plugin_dir": directory / "plugin"}
