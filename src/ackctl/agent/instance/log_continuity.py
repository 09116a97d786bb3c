"""The token file, whose inode and change time no copy of a data directory reproduces."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

from ackctl.engines.interface import InstanceContext
from ackctl.engines.log_volumes import list_instance_files, load_layout
from ackctl.engines.process_identity import BOOT_ID_PATH
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.continuity import LogContinuity, find_predecessors

TOKEN_FILE_NAME = ".ackctl-continuity"


def _read_token_identity(token_path: Path) -> str:
    status = token_path.stat()
    return f"{BOOT_ID_PATH.read_text().strip()}:{status.st_dev}:{status.st_ino}:{status.st_ctime_ns}"


def list_log_token_paths(context: InstanceContext) -> list[Path]:
    return list_instance_files(context, load_layout(context.runtime_directory), TOKEN_FILE_NAME)


def renew_token(
    data_directory: Path, log_token_paths: Sequence[Path], *, may_create: bool = False
) -> tuple[str, str]:
    """Return its identity before and after, or "" after an error. Each log directory has a part."""
    token_paths = (data_directory / TOKEN_FILE_NAME, *log_token_paths)
    found_identity = new_identity = ""
    with contextlib.suppress(OSError):
        found_identity = " ".join(map(_read_token_identity, token_paths))
    with contextlib.suppress(OSError):
        for path in token_paths:
            # A new file in an empty mount point would make an absent volume look wiped.
            (Path.touch if may_create else os.utime)(path)
        new_identity = " ".join(map(_read_token_identity, token_paths))
    return found_identity, new_identity


def continue_log(
    previous: LogContinuity | None,
    incarnation: str,
    data_directory: Path,
    held_set: GtidSet = EMPTY_GTID_SET,
    relay_log_set: GtidSet = EMPTY_GTID_SET,
    log_token_paths: Sequence[Path] = (),
) -> LogContinuity:
    """Renew the token for `incarnation`, whose first status has these sets."""
    found_identity, new_identity = renew_token(data_directory, log_token_paths, may_create=True)
    predecessors = find_predecessors(previous, found_identity, held_set, relay_log_set)
    return LogContinuity(incarnation, predecessors, new_identity)
