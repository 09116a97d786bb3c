"""Evidence that a restarted process holds everything that its predecessors received.

An ack follows the write to the operating system, so it survives the process. It does not survive a reboot or
a restore. Each incarnation therefore gets a token file, whose inode and change time no copy reproduces.
"""

from pathlib import Path

from msgspec import Struct

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

TOKEN_FILE_NAME = ".ackctl-continuity"
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
MAX_PREDECESSOR_COUNT = 8


class LogContinuity(Struct, frozen=True):
    incarnation: str
    predecessors: tuple[str, ...]
    token_identity: str
    discarded_set: GtidSet = EMPTY_GTID_SET
    """The transactions that the process has received, has lost since, and has not received again."""


def _read_token_identity(token_path: Path) -> str:
    status = token_path.stat()
    return f"{BOOT_ID_PATH.read_text().strip()}:{status.st_dev}:{status.st_ino}:{status.st_ctime_ns}"


def continue_log(
    previous: LogContinuity | None, incarnation: str, data_directory: Path
) -> LogContinuity | None:
    """Renew the token for `incarnation`. Return None, which claims nothing, if that fails."""
    token_path = data_directory / TOKEN_FILE_NAME
    predecessors: tuple[str, ...] = ()
    try:
        if (
            previous
            and not previous.discarded_set
            and token_path.exists()
            and _read_token_identity(token_path) == previous.token_identity
        ):
            predecessors = (*previous.predecessors, previous.incarnation)[-MAX_PREDECESSOR_COUNT:]
        token_path.touch()
        return LogContinuity(incarnation, predecessors, _read_token_identity(token_path))
    except OSError:
        return None
