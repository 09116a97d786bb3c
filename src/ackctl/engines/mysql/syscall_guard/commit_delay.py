"""Ends the delay of flow control once the agent has stopped renewing it."""

import contextlib
import os
import threading
import time

from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError
from ackctl.engines.mysql.syscall_guard.settings import COMMIT_DELAY_NAME

INTERVAL = 1.0
MAX_UNRENEWED_INTERVAL_COUNT = 3


def start_expiry_thread(server: GuardedServer) -> None:
    threading.Thread(target=_expire_delays, args=(server,), daemon=True).start()


def _expire_delays(server: GuardedServer) -> None:
    """The reset repeats until an agent removes the link, because a paused agent's SET can arrive late."""
    path = os.path.join(server.settings.runtime_directory, COMMIT_DELAY_NAME)
    last_renewal, unrenewed_count = 0, 0
    while True:
        time.sleep(INTERVAL)
        with contextlib.suppress(OSError, QueryError, ValueError):
            renewal = os.lstat(path).st_mtime_ns
            last_renewal, unrenewed_count = renewal, unrenewed_count + 1 if renewal == last_renewal else 0
            if unrenewed_count >= MAX_UNRENEWED_INTERVAL_COUNT:
                server.execute("SET GLOBAL binlog_group_commit_sync_delay = %s", int(os.readlink(path)))
