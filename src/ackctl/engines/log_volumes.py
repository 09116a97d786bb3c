"""The directories that hold an instance's logs outside its data directory, and whether they match the data.

Data and logs from different moments are no copy: the engine would skip or repeat transactions without an
error. Each directory therefore has a *stamp*, a random value that the agent replaces while the engine runs.
journal/decisions/log-volumes.md has the alternatives.
"""

import contextlib
import os
import secrets
from pathlib import Path

import msgspec
from msgspec import Struct

from ackctl.engines.interface import EngineError, InstanceContext
from ackctl.engines.page_cache import read_polled_file
from ackctl.transport.files import write_private_file

LAYOUT_FILE_NAME = "log-layout.json"
DATA_STAMP_NAME = ".ackctl-stamp"
ERROR_FILE_NAME = ".ackctl-volume-error"
"""In a data directory that the engine has found not to match its logs, although the stamps do."""


class LogLayout(Struct, frozen=True, kw_only=True):
    """Fixed for the life of the data. A relative path, or none, is in the data directory."""

    log_base: str = ""
    relay_log_base: str = ""
    redo_directory: str = ""
    page_directories: tuple[str, ...] = ()
    """Those of an imported server's undo, system and doublewrite files."""
    is_owned: bool = False
    """The agent has created `directories` for this instance alone."""
    declared_paths: dict[str, str] = {}
    """The cluster's options from which it derived them."""

    @property
    def directories(self) -> list[Path]:
        paths = {os.path.dirname(self.log_base), os.path.dirname(self.relay_log_base), self.redo_directory}
        return sorted({Path(path) for path in paths.union(self.page_directories) if os.path.isabs(path)})

    @property
    def owned_directories(self) -> list[Path]:
        return self.directories if self.is_owned else []


def get_layout_path(runtime_directory: Path) -> Path:
    return runtime_directory.with_name(LAYOUT_FILE_NAME)


def load_layout(runtime_directory: Path) -> LogLayout:
    path = get_layout_path(runtime_directory)
    try:
        return msgspec.json.decode(read_polled_file(path), type=LogLayout)
    except FileNotFoundError:
        return LogLayout()
    except (OSError, msgspec.DecodeError) as error:
        raise EngineError(f"cannot read {path}: {error}") from error


def store_layout(context: InstanceContext, layout: LogLayout) -> None:
    write_private_file(
        get_layout_path(context.runtime_directory), msgspec.json.encode(layout), is_durable=True
    )


def list_instance_files(context: InstanceContext, layout: LogLayout, name: str) -> list[Path]:
    """Return a path in each log directory. Imported servers can share such a directory."""
    return [directory / f"{name}-{context.instance}" for directory in layout.directories]


def _load_stamps(path: Path) -> set[str]:
    try:
        return set(read_polled_file(path).decode(errors="replace").split())
    except FileNotFoundError:
        return set()


def read_stamps(path: Path) -> set[str]:
    try:
        return _load_stamps(path)
    except OSError:
        return set()


def store_volume_error(context: InstanceContext, error: str) -> None:
    write_private_file(context.data_directory / ERROR_FILE_NAME, error, is_durable=True)


def find_volume_error(context: InstanceContext) -> str | None:
    layout, data_path = load_layout(context.runtime_directory), context.data_directory / DATA_STAMP_NAME
    accepted_stamps = read_stamps(data_path)
    # An imported server, whose data directory is a link, names its logs in its own options.
    if accepted_stamps and not layout.directories and not context.data_directory.is_symlink():
        return f"data_directory={context.data_directory} needs logs that {LAYOUT_FILE_NAME} does not name"
    for path in list_instance_files(context, layout, DATA_STAMP_NAME):
        if not (stamps := read_stamps(path)):
            return f"log_directory={path.parent} is missing, empty or unreadable; check that it is mounted"
        # The second read covers a concurrent `write_stamps`.
        if not stamps <= accepted_stamps and not stamps <= read_stamps(data_path):
            return (
                f"log_directory={path.parent} and data_directory={context.data_directory} are from "
                "different moments; one of them was restored or replaced"
            )
    if layout.directories:
        with contextlib.suppress(OSError):
            return read_polled_file(context.data_directory / ERROR_FILE_NAME).decode()
    return None


def may_be_unmounted(context: InstanceContext) -> bool:
    """Return whether a volume is absent or unreadable. Its files can return intact, and the stamps tell."""
    data_directory, layout = context.data_directory, load_layout(context.runtime_directory)
    stamp_paths = list_instance_files(context, layout, DATA_STAMP_NAME)
    try:
        is_listed = data_directory.name in os.listdir(data_directory.parent)
        if is_listed and not os.listdir(data_directory) and data_directory.is_symlink():
            return True
        accepted_stamps, *_ = map(_load_stamps, (data_directory / DATA_STAMP_NAME, *stamp_paths))
    except OSError:
        return True
    # An owned directory is on its volume, while that of an imported server can be the mount point.
    return bool(accepted_stamps) and not all(map(os.path.exists, layout.owned_directories or stamp_paths))


def write_stamps(context: InstanceContext, layout: LogLayout) -> None:
    """The data directory accepts both values until every log has the new one, so any step may be the last."""
    data_path = context.data_directory / DATA_STAMP_NAME
    if log_paths := list_instance_files(context, layout, DATA_STAMP_NAME):
        stamp = secrets.token_hex(8)
        # A volume that has just failed returns with one of the values that are accepted now.
        earlier_stamps = (_load_stamps(path) or _load_stamps(data_path) for path in log_paths)
        write_private_file(data_path, " ".join({stamp}.union(*earlier_stamps)), is_durable=True)
        for path in (*log_paths, data_path):
            write_private_file(path, stamp, is_durable=True)


def renew_stamps(context: InstanceContext) -> None:
    """Make every earlier snapshot of one directory a mismatch. An existing mismatch stays."""
    if find_volume_error(context) is None:
        write_stamps(context, load_layout(context.runtime_directory))
