"""Turns InnoDB's log writer threads on again before the redo log is full, also without an agent.

Without them the checkpointer writes redo itself, and in a full log it waits for its own checkpoint.
journal/decisions/serving-applier.md has what they cost an applier.
"""

import contextlib
import os
import threading
import time
from collections.abc import Iterable
from typing import NamedTuple

from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError
from ackctl.engines.mysql.syscall_guard.settings import LOG_THREADS_OFF_NAME

INTERVAL = 0.25
MAX_REDO_USAGE = 0.5
"""Of the capacity. The checkpointer can block from about 0.85."""
REDO_STATE_QUERY = """
    SELECT LOWER(variable_name) AS name, variable_value AS value FROM performance_schema.global_status
    WHERE variable_name IN ('Innodb_redo_log_logical_size', 'Innodb_redo_log_capacity_resized')
    UNION ALL SELECT variable_name, variable_value FROM performance_schema.global_variables
    WHERE variable_name IN ('innodb_redo_log_capacity', 'innodb_log_writer_threads')
"""


class RedoState(NamedTuple):
    capacity: int
    """Bytes. During a resize, the lower of both values."""
    usage: float
    has_log_threads: bool


def parse_redo_state(rows: Iterable[tuple[str, str]]) -> RedoState:
    values = dict(rows)
    capacity = min(int(values["innodb_redo_log_capacity"]), int(values["innodb_redo_log_capacity_resized"]))
    usage = int(values["innodb_redo_log_logical_size"]) / capacity
    return RedoState(capacity, usage, values["innodb_log_writer_threads"] == "ON")


def start_redo_monitor(server: GuardedServer) -> None:
    threading.Thread(target=_monitor_redo_usage, args=(server,), daemon=True).start()


def _monitor_redo_usage(server: GuardedServer) -> None:
    """The check repeats until an agent removes the file, because a paused agent's SET can arrive late."""
    path = os.path.join(server.settings.runtime_directory, LOG_THREADS_OFF_NAME)
    while True:
        time.sleep(INTERVAL)
        if os.path.exists(path):
            with contextlib.suppress(QueryError):
                state = parse_redo_state(server.execute(REDO_STATE_QUERY))
                if state.usage >= MAX_REDO_USAGE and not state.has_log_threads:
                    server.execute("SET GLOBAL innodb_log_writer_threads = ON")
