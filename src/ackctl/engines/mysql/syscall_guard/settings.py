"""What the driver and the guard share: the guard's input, and its files in the runtime directory."""

from typing import NamedTuple

GUARD_VERSION = 2
"""Raise it when a server must restart to get a new or corrected hook."""

SETTINGS_VARIABLE = "ACKCTL_GUARD_SETTINGS"
"""Holds `GuardSettings` as a JSON array. Unlike arguments, the environment is hidden from other users."""

THREAD_FILE_NAME = "guarded-thread"
"""A link to `PID/task/TID` of the signal thread, from its suspension until a shutdown is permitted."""
FIFO_NAME = "shutdown-permit"
"""The guard is its only reader. Any byte permits a shutdown for the rest of the run."""
VERSION_FILE_NAME = "guard-version"
"""A link to `PID/GUARD_VERSION`, which exists only if the hooks work for the server with that PID."""
SOCKET_NAME = "guard.sock"
"""Each connection sends a probe as one line of JSON, and receives a report."""
FINAL_REPORT_NAME = "guard-report.json"
"""Empty until the server has exited."""
EXEMPTION_FILE_NAME = "skip-commit-check"
"""Unless it exists, the guard checks the commits in each new file of the binary log."""
CHECKED_LOG_NAME = "checked-log"
"""A link to the server's descriptor whose syncs are suspended. It dangles while commits are not checked."""
COMMIT_DELAY_NAME = "commit-delay"
"""A link to the user's own delay. It exists during flow control, and a change of its time renews that."""
LOG_THREADS_OFF_NAME = "log-writer-threads-off"
"""It exists while the driver may have turned off innodb_log_writer_threads."""
FILE_NAMES = (
    LOG_THREADS_OFF_NAME,
    COMMIT_DELAY_NAME,
    THREAD_FILE_NAME,
    FIFO_NAME,
    VERSION_FILE_NAME,
    SOCKET_NAME,
    FINAL_REPORT_NAME,
    EXEMPTION_FILE_NAME,
    CHECKED_LOG_NAME,
)


class GuardSettings(NamedTuple):
    runtime_directory: str
    server_socket_name: str
    user: str
    passwords: list[str]
    """The candidates for the login of `user`. Each probe replaces them."""
    log_base: str
    relay_log_base: str
    keyring_path: str
    log_cache_size: int
    """The value of binlog_cache_size."""
    open_files_limit: int
    rotation_timeout: float
    """Seconds for which a rotation of the binary log waits for commits."""
