"""Puts the temporary tablespaces of an encrypted server on a tmpfs, because InnoDB cannot encrypt them."""

import hashlib
import os
import posixpath
import shutil
from collections.abc import Mapping
from pathlib import Path

import psutil

from ackctl.config.mysql_options import needs_keyring, remove_loose_prefixes
from ackctl.engines.interface import EngineError, InstanceContext

SHIPPED_MOUNT_POINT = Path("/run/ackctl_tmp")
"""That of deploy/systemd/run-ackctl_tmp.mount."""
DIRECTORY_OPTION, FILE_OPTION = "innodb_temp_tablespaces_dir", "innodb_temp_data_file_path"
MAX_UNDO_SHARE = 0.05
"""The part of the volume for an instance's ibtmp1, which only a restart shrinks."""
DIRECTORY_PREFIX = "ackctl-temporary-"


def list_own_options(options: Mapping[str, str]) -> set[str]:
    """Return the names in a server's `options` whose values `prepare_directory` has chosen."""
    return {
        name for name in (DIRECTORY_OPTION, FILE_OPTION) if f"/{DIRECTORY_PREFIX}" in options.get(name, "")
    }


def _is_on_tmpfs(directory: Path) -> bool:
    path = directory.resolve()
    mounts = [mount for mount in psutil.disk_partitions(all=True) if path.is_relative_to(mount.mountpoint)]
    # Of the mounts on one mount point, the last is visible.
    mounts.sort(key=lambda mount: len(mount.mountpoint))
    return path.is_dir() and bool(mounts) and mounts[-1].fstype == "tmpfs"


def find_directory(context: InstanceContext) -> Path | None:
    """Agents may share the volume, and a deleted cluster's name may be used again."""
    root = context.temporary_root or (SHIPPED_MOUNT_POINT if SHIPPED_MOUNT_POINT.is_mount() else None)
    digest = hashlib.sha256(bytes(context.runtime_directory.absolute())).hexdigest()[:12]
    return root and root.resolve() / f"{DIRECTORY_PREFIX}{context.instance}-{digest}"


def remove_directory(context: InstanceContext) -> None:
    """Free the memory. Call only while no server runs."""
    if directory := find_directory(context):
        shutil.rmtree(directory, ignore_errors=True)


def prepare_directory(context: InstanceContext, server_options: Mapping[str, str]) -> dict[str, str]:
    """Call before a start, and return the options that it needs. A host without a volume uses the disk."""
    remove_directory(context)
    if not needs_keyring(server_options) or (directory := find_directory(context)) is None:
        return {}
    if not _is_on_tmpfs(directory.parent):
        raise EngineError(
            f"temporary_directory={directory.parent} is not a directory on a tmpfs, so an encrypted server "
            "would write rows to it in clear text; mount one there"
        )
    directory.mkdir(mode=0o700)
    options = remove_loose_prefixes(server_options)
    data_directory = context.data_directory.resolve()
    home_directory = (data_directory / options.get("innodb_data_home_dir", "")).resolve()
    max_mebibytes = max(12, int(MAX_UNDO_SHARE * shutil.disk_usage(directory).total) >> 20)
    default_path = f"ibtmp1:12M:autoextend:max:{max_mebibytes}M"
    files = [text.partition(":") for text in options.get(FILE_OPTION, default_path).split(";")]
    # A server that was killed has left its files on the disk.
    earlier_paths = [home_directory / path for path, _, _ in files if path.startswith("ibtmp")]
    earlier_paths += (data_directory / options.get(DIRECTORY_OPTION, "#innodb_temp")).glob("temp_*.ibt")
    for earlier_path in earlier_paths:
        earlier_path.unlink(missing_ok=True)
    return {
        DIRECTORY_OPTION: str(directory),
        # mysqld appends each path to innodb_data_home_dir.
        FILE_OPTION: ";".join(
            f"{os.path.relpath(directory / posixpath.basename(path), home_directory)}:{size}"
            for path, _, size in files
        ),
    }


def list_warnings(
    context: InstanceContext, options: Mapping[str, str], started: Mapping[str, str]
) -> list[str]:
    """`options` are the declared ones, and `started` those of the running server."""
    if not needs_keyring(options) or list_own_options(started):
        return []
    remedy = "" if find_directory(context) else "start run-ackctl_tmp.mount or set temporary_directory, and "
    return [f"its temporary tablespaces have rows in clear text on the disk; {remedy}run `ackctl restart`"]
