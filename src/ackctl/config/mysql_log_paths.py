"""Validates the options that move logs out of the data directory."""

import re
from collections.abc import Mapping
from pathlib import PurePosixPath

REDO_OPTION = "innodb_log_group_home_dir"
DEFAULT_LOG_PATHS = {"log_bin": "binlog", "relay_log": "relay", REDO_OPTION: "./"}
MAX_PATH_LENGTH = 200
"""MySQL's limit is 512 bytes, with the instance's subdirectory and the file's suffix."""

_COMPONENT = r"[A-Za-z0-9_][A-Za-z0-9_.+@-]*"
_DIRECTORY_PATTERN = re.compile(
    rf"\.|(/{_COMPONENT})+|\.\.(?!/(data|run|keyring|bases)(/|$))/[\w-]+", re.ASCII
)
_BOOLEAN_VALUES = ("ON", "OFF", "TRUE", "FALSE", "1", "0")


def split_log_path(name: str, value: str) -> tuple[str, str]:
    """Return the directory and the base name. MySQL replaces a base name's extension with the number."""
    path = PurePosixPath(value)
    return (str(path), "") if name == REDO_OPTION else (str(path.parent), path.stem)


def validate_log_paths(options: Mapping[str, str]) -> None:
    """`options` has normalized names."""
    paths = {name: options.get(name, default) for name, default in DEFAULT_LOG_PATHS.items()}
    for name, value in paths.items():
        directory, base_name = split_log_path(name, value)
        if not (0 < len(value) <= MAX_PATH_LENGTH and _DIRECTORY_PATTERN.fullmatch(directory)):
            raise ValueError(
                f"mysql.options.{name}={value!r} must be in an absolute directory, in the data directory "
                "itself, or in ../NAME other than data, run, keyring and bases, and have at most "
                f"{MAX_PATH_LENGTH} letters, digits and characters of '_.+@-/'"
            )
        is_file_name = re.fullmatch(r"[\w-]+", base_name, re.ASCII) and not value.endswith("/")
        if name != REDO_OPTION and (not is_file_name or value.upper() in _BOOLEAN_VALUES):
            raise ValueError(
                f"mysql.options.{name}={value!r} must end with the base name of the files, "
                f"as in /mnt/logs/{DEFAULT_LOG_PATHS[name]}"
            )
    if split_log_path("log_bin", paths["log_bin"]) == split_log_path("relay_log", paths["relay_log"]):
        raise ValueError(f"mysql.options gives log_bin and relay_log the same files: {paths['log_bin']!r}")
