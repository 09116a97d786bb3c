"""Gives a new server its log directories, and records those of an imported one."""

import os
import re
import secrets
import shutil
from pathlib import Path

import psutil
from msgspec.structs import replace

from ackctl.config.mysql_log_paths import DEFAULT_LOG_PATHS, REDO_OPTION, split_log_path
from ackctl.engines import log_volumes
from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.log_volumes import LogLayout
from ackctl.engines.mysql.configuration.files import get_declared_log_paths
from ackctl.engines.mysql.configuration.imported import ImportedServer, load_imported_server
from ackctl.transport.files import sync_directory

FSTAB_PATH = Path("/etc/fstab")
PAGE_DIRECTORY_OPTIONS = ("innodb_data_home_dir", "innodb_doublewrite_dir", "innodb_undo_directory")
"""Only an imported server can have these."""


def _find_missing_mount(directory: Path) -> str | None:
    """Return a mount point of `FSTAB_PATH` whose later mount would hide the resolved `directory`."""
    lines = FSTAB_PATH.read_text(errors="replace").splitlines() if os.access(FSTAB_PATH, os.R_OK) else []
    declared_points = {match[1] for line in lines if (match := re.match(r"\s*[^#\s]\S*\s+(/\S+)", line))}
    mounted_points = {mount.mountpoint for mount in psutil.disk_partitions(all=True)}
    # Resolving a mounted point could wait for an unrelated file server.
    missing_points = {os.path.realpath(path) for path in declared_points - mounted_points} - mounted_points
    return min(filter(directory.is_relative_to, missing_points), default=None)


def _resolve_directory(context: InstanceContext, name: str, directory: str, suffix: str) -> Path:
    instance_directory = context.runtime_directory.absolute().parent
    if directory.startswith("../"):
        return instance_directory / directory.removeprefix("../")
    # Creating it would put the logs on another file system if their volume is not mounted.
    if not Path(directory).is_dir():
        raise EngineError(f"mysql.options.{name} needs the directory {directory}; create or mount it")
    resolved = Path(directory).resolve()
    if mount_point := _find_missing_mount(resolved):
        raise EngineError(
            f"mysql.options.{name} names {directory}, but {mount_point} is not mounted; "
            f"mount it or remove it from {FSTAB_PATH}"
        )
    if resolved.is_relative_to(instance_directory.parent.resolve()) or any(
        (parent / f"{log_volumes.DATA_STAMP_NAME}-{parent.name.rpartition('-')[0]}").exists()
        for parent in (resolved, *resolved.parents)
    ):
        raise EngineError(f"mysql.options.{name} names {directory}, which is among the files of an instance")
    return Path(directory, f"{context.instance}-{suffix}")


def create_log_directories(context: InstanceContext) -> None:
    """Call for an empty data directory. The random suffix keeps every existing directory out of a layout."""
    for stale_directory in log_volumes.load_layout(context.runtime_directory).owned_directories:
        if stale_directory.exists():
            shutil.rmtree(stale_directory)
    log_volumes.get_layout_path(context.runtime_directory).unlink(missing_ok=True)
    declared_paths, paths, suffix = get_declared_log_paths(context), {}, secrets.token_hex(4)
    for name, value in declared_paths.items():
        directory, base_name = split_log_path(name, value)
        is_default = directory == "."
        paths[name] = (
            base_name if is_default else str(_resolve_directory(context, name, directory, suffix) / base_name)
        )
    if not paths:
        return
    layout = replace(_create_layout(paths), is_owned=True, declared_paths=declared_paths)
    if existing := next(filter(os.path.lexists, layout.directories), None):
        raise EngineError(f"cannot create log_directory={existing}: it exists")
    log_volumes.store_layout(context, layout)
    for path in layout.directories:
        path.mkdir(mode=0o750)
        sync_directory(path.parent)
    log_volumes.write_stamps(context, layout)


def find_imported_paths(context: InstanceContext, server: ImportedServer) -> dict[str, str]:
    """Return the paths of its logs and InnoDB's own files that are outside the data directory, by option."""
    data_directory, paths = context.data_directory.resolve(), {}
    for name in server.options.keys() & {*DEFAULT_LOG_PATHS, *PAGE_DIRECTORY_OPTIONS}:
        if not (path := (data_directory / server.options[name]).resolve()).is_relative_to(data_directory):
            paths[name] = str(path)
    return paths


def has_separate_page_files(context: InstanceContext) -> bool:
    """Return whether the redo log, or another of InnoDB's own files, is outside the data directory."""
    if server := load_imported_server(context.runtime_directory):
        return (
            not find_imported_paths(context, server).keys().isdisjoint((REDO_OPTION, *PAGE_DIRECTORY_OPTIONS))
        )
    return os.path.isabs(log_volumes.load_layout(context.runtime_directory).redo_directory)


def record_imported_directories(context: InstanceContext, server: ImportedServer) -> None:
    """Call while the server answers, which shows that its logs match its data."""
    paths = find_imported_paths(context, server)
    if paths and not log_volumes.get_layout_path(context.runtime_directory).exists():
        layout = _create_layout(paths)
        log_volumes.write_stamps(context, layout)
        log_volumes.store_layout(context, layout)


def list_path_warnings(context: InstanceContext) -> list[str]:
    """An imported server has paths of its own, like its other files."""
    used_paths = log_volumes.load_layout(context.runtime_directory).declared_paths
    names = sorted({name for name, _ in used_paths.items() ^ get_declared_log_paths(context).items()})
    if not names or load_imported_server(context.runtime_directory):
        return []
    return [
        f"a change of {', '.join(names)} applies only to new instances; replace this one to move its logs"
    ]


def _create_layout(paths: dict[str, str]) -> LogLayout:
    return LogLayout(
        log_base=paths.get("log_bin", ""),
        relay_log_base=paths.get("relay_log", ""),
        redo_directory=paths.get(REDO_OPTION, ""),
        page_directories=tuple(paths[name] for name in PAGE_DIRECTORY_OPTIONS if name in paths),
    )
