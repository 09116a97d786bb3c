"""The option file of an instance, and the files of its runtime directory."""

import hmac
from pathlib import Path
from typing import Literal

import msgspec

from ackctl.sim.pages import DEFAULT_COMPRESSION_RATIO

OPTIONS_FILE = "sim.json"
PID_FILE = "sim.pid"
ERROR_LOG_FILE = "sim.log"
LINK_FILE = "sim.link"
STARTING_FILE = "sim.starting"
"""Exists from the start of a process until it listens."""
GUARD_FILE = "sim.guarded"
"""While it exists, SIGTERM only creates `STOP_REQUEST_FILE`. It stands for the shutdown guard of mysqld."""
STOP_REQUEST_FILE = "sim.stop-requested"
SHUTDOWN_FILE = "sim.shutdown"
"""Created when a graceful shutdown begins."""


class Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Sizes are bytes, rates bytes per second and durations seconds."""

    format_version: Literal[1]
    cluster: str
    instance: str
    data_directory: str
    bind_host: str = "127.0.0.1"
    port: int
    admin_password: str
    cluster_secret: str
    data_size: int = 0
    compression_ratio: float = DEFAULT_COMPRESSION_RATIO
    link_bandwidth: int = 1024**3
    log_retention: int = 256 * 1024**2
    sync_before_ack: bool = True
    start_time: float = 0.1
    recovery_time: float = 0.2
    apply_rate: int = 0
    long_transaction_duration: float = 0.0
    ack_timeout: float | None = 10.0
    """Semi-sync falls back to async when a commit has waited this long. None never falls back."""
    replication_timeout: float = 3.0
    evidence_directory: str | None = None

    def derive_password(self, account: str) -> bytes:
        """Return the password of a replication or clone account of this cluster."""
        return hmac.digest(self.cluster_secret.encode(), account.encode(), "sha256").hex().encode()


def read_options(runtime_directory: Path) -> Options:
    return msgspec.json.decode((runtime_directory / OPTIONS_FILE).read_bytes(), type=Options)
