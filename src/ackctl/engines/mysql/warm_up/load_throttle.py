"""Lifts InnoDB's limit on the rate of a buffer pool load, without raising the rate of its flushes."""

import contextlib
from collections.abc import Mapping

import msgspec

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.connection.sessions import Row, Session
from ackctl.transport.files import write_private_file

IO_CAPACITY_OFFSET = 1_100_000_000
"""Added to the I/O capacities during a load, so that any later agent can compute the user's values."""
MAX_THROTTLING_CAPACITY = 10_000_000
STATE_FILE_NAME = "flush-thresholds.json"
"""Has the user's values of `LATE_FLUSH_THRESHOLDS`. It is valid only while a capacity has the offset."""
LATE_FLUSH_THRESHOLDS = {"innodb_max_dirty_pages_pct_lwm": 0, "innodb_adaptive_flushing_lwm": 70}
"""At the raised capacity, InnoDB writes every dirty page as soon as one of these is passed. 0 means never."""

_IO_CAPACITY_NAMES = ("innodb_io_capacity", "innodb_io_capacity_max")


async def set_load_throttle(session: Session, context: InstanceContext, *, is_enabled: bool) -> bool:
    """Return whether the limit is lifted. A server with clients always keeps it.

    While a server commits, InnoDB loads innodb_io_capacity pages per second, and counts cached ones too.
    """
    columns = ", ".join(
        f"@@global.{name} AS {name}" for name in (*_IO_CAPACITY_NAMES, *LATE_FLUSH_THRESHOLDS)
    )
    (row,) = await session.execute(f"SELECT {columns}, @@global.offline_mode AS is_offline")
    offset = IO_CAPACITY_OFFSET if row["is_offline"] and not is_enabled else 0
    path = context.runtime_directory / STATE_FILE_NAME
    if all(row[name] < IO_CAPACITY_OFFSET for name in _IO_CAPACITY_NAMES):
        path.unlink(missing_ok=True)
    if offset and not path.exists() and row[_IO_CAPACITY_NAMES[0]] <= MAX_THROTTLING_CAPACITY:
        # On a full disk the thresholds stay.
        with contextlib.suppress(OSError):
            write_private_file(path, msgspec.json.encode({name: row[name] for name in LATE_FLUSH_THRESHOLDS}))
    if not offset and path.exists():
        await _set_variables(
            session, row, msgspec.json.decode(path.read_bytes(), type=dict[str, int | float])
        )
    # The server rejects a capacity above the maximum.
    for name in reversed(_IO_CAPACITY_NAMES) if offset else _IO_CAPACITY_NAMES:
        user_value = row[name] - IO_CAPACITY_OFFSET * (row[name] >= IO_CAPACITY_OFFSET)
        if user_value <= MAX_THROTTLING_CAPACITY:
            await _set_variables(session, row, {name: user_value + offset})
    if offset and path.exists():
        await _set_variables(session, row, LATE_FLUSH_THRESHOLDS)
    return bool(offset)


async def _set_variables(session: Session, current_values: Row, values: Mapping[str, float]) -> None:
    for name, value in values.items():
        if current_values[name] != value:
            await session.execute(f"SET GLOBAL {name} = %s", value)
