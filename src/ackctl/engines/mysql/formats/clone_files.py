"""The files that the clone plugin leaves in a recipient's data directory."""

import os
import re
from pathlib import Path

RECIPIENT_MARKER_NAME = ".recipient"
"""Exists from the initialization for a clone until the first start on the cloned data."""
_CLONED_FILE_SUFFIX = ".#clone"
"""A recipient adds it to the files that it already has, and renames them at its next start."""
_PAGE_FILE_PATTERN = re.compile(r".*\.ib[du]|ibdata\d+|undo_\d+")
_OWN_FILE_PATTERN = re.compile(r"mysql\.ibd|ibdata\d+|undo_00[12]")


def list_page_files(data_directory: Path, *, is_receiving: bool) -> dict[str, Path]:
    paths = {}
    for parent, _, file_names in os.walk(data_directory):
        prefix = Path(parent).relative_to(data_directory)
        # A cloned file follows, and so replaces, the recipient's own.
        for file_name in sorted(file_names):
            name = str(prefix / file_name.removesuffix(_CLONED_FILE_SUFFIX))
            is_own_file = _OWN_FILE_PATTERN.fullmatch(name) and not file_name.endswith(_CLONED_FILE_SUFFIX)
            if _PAGE_FILE_PATTERN.fullmatch(name) and not (is_receiving and is_own_file):
                paths[name] = Path(parent, file_name)
    return paths


def list_system_files(data_directory: Path, data_file_path: str, *, is_receiving: bool) -> list[Path]:
    """Return the system tablespace's files in their order. `data_file_path` is innodb_data_file_path."""
    suffix = _CLONED_FILE_SUFFIX if is_receiving else ""
    return [data_directory / (item.partition(":")[0] + suffix) for item in data_file_path.split(";") if item]


def has_complete_clone(data_directory: Path) -> bool:
    """InnoDB replaces the error file with the fix file after the copy, and that with the recovery file."""
    names = {path.name for path in data_directory.glob("#clone/*")}
    return "#status_error" not in names and (
        {"#status_fix", "#replace_files"} <= names or "#status_recovery" in names
    )
