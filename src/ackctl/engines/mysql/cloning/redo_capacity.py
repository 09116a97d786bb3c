"""Sizes a donor's redo log for its clone.

From the start of the page copy, the donor archives redo in files of 1/32 of `innodb_redo_log_capacity` at
that time. A clone that needs more than 1,000 of them fails at its end.
"""

import math
import shutil
import time
from pathlib import Path

import msgspec

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.transport.files import write_private_file

STATE_FILE_NAME = "redo-capacity.json"
ARCHIVE_SIZE_FACTOR = 1000 / 32
PAGE_COPY_REDO_FACTOR = 4
"""The page copy repeats at most the file copy's pages, but without a delta and perhaps under more load."""
MIN_INCREASE_FACTOR = 1.25
MAX_CAPACITY = 128 * 1024**3
RETRY_WINDOW = 1800.0
"""A clone that starts this soon after another may be its retry, so it expects as much redo."""

_QUERY = """
    SELECT @@global.innodb_redo_log_capacity AS capacity,
        MAX(IF(variable_name = 'Innodb_redo_log_current_lsn', variable_value, NULL)) AS lsn,
        MAX(IF(variable_name = 'Innodb_redo_log_checkpoint_lsn', variable_value, NULL)) AS checkpoint_lsn
    FROM performance_schema.global_status WHERE variable_name LIKE 'Innodb_redo_log_%_lsn'
"""


class _State(msgspec.Struct):
    start_lsn: int
    user_capacity: int
    raised_capacities: tuple[int, ...] = ()
    """The last two: an agent can crash between this record and the change."""


def compute_capacity(redo_size: int, free_size: int) -> int:
    """Return the capacity after `redo_size` bytes since the clone's start. The archive must fit the disk."""
    archive_size = min(PAGE_COPY_REDO_FACTOR * redo_size, free_size)
    return min(MAX_CAPACITY, math.ceil(archive_size / ARCHIVE_SIZE_FACTOR / 1024**2) * 1024**2)


class RedoCapacity:
    """A larger log delays checkpoints and so prolongs a recovery. It grows only as far as the clone needs."""

    def __init__(self, runtime_directory: Path, data_directory: Path, redo_directory: str = "") -> None:
        self._path = runtime_directory / STATE_FILE_NAME
        self._data_directory = data_directory
        self._redo_directory = data_directory / redo_directory
        self._previous_redo_size = 0
        self._previous_ended_at = -math.inf
        try:
            self._state: _State | None = msgspec.json.decode(self._path.read_bytes(), type=_State)
        except (FileNotFoundError, msgspec.DecodeError):
            self._state = None

    async def reconcile_capacity(self, session: Session, *, is_donor: bool) -> None:
        if not (is_donor or self._state):
            return
        (row,) = await session.execute(_QUERY)
        capacity, state = row["capacity"], self._state or _State(int(row["checkpoint_lsn"]), row["capacity"])
        if capacity not in state.raised_capacities:
            state.user_capacity = capacity
        self._state, redo_size = state, int(row["lsn"]) - state.start_lsn
        if not is_donor:
            if capacity != state.user_capacity:
                await session.execute("SET GLOBAL innodb_redo_log_capacity = %s", state.user_capacity)
            self._path.unlink(missing_ok=True)
            self._state, self._previous_redo_size, self._previous_ended_at = None, redo_size, time.monotonic()
            return
        if time.monotonic() < self._previous_ended_at + RETRY_WINDOW:
            redo_size = max(redo_size, self._previous_redo_size)
        # The archive is in the data directory. The log may take half of its own volume's free space.
        max_capacity = state.user_capacity + shutil.disk_usage(self._redo_directory).free // 2
        free_size = min(shutil.disk_usage(self._data_directory).free, int(max_capacity * ARCHIVE_SIZE_FACTOR))
        if compute_capacity(redo_size, free_size) > capacity:
            raised_capacity = compute_capacity(round(redo_size * MIN_INCREASE_FACTOR), free_size)
            state.raised_capacities = (*state.raised_capacities[-1:], raised_capacity)
            write_private_file(self._path, msgspec.json.encode(state))
            await session.execute("SET GLOBAL innodb_redo_log_capacity = %s", raised_capacity)
        elif not self._path.exists():
            write_private_file(self._path, msgspec.json.encode(state))
