"""What the driver and its batch worker send each other: one line of JSON for each message."""

from msgspec import Struct

LOCK_NAME = "ackctl_batches"
"""The coordinator's session holds this user lock, so that there is one, and the driver finds it."""
DISABLE_QUERY_LOGS = f"SET SESSION sql_log_off = ON, min_examined_row_limit = {2**64 - 1}"
"""The worker's queries contain rows and keys, and the general and slow logs are never encrypted."""


class Order(Struct, frozen=True, kw_only=True):
    """The first line of the worker's input. A second one lets it write, and the input's end stops it."""

    runtime_directory: str
    admin_password: str
    server_uuid: str
    server_id: int
    source_address: str
    authority_path: str
    user: str
    password: str


class Report(Struct, frozen=True, kw_only=True):
    """The first one without `end_cause` shows that the source has the log that the server lacks."""

    received_size: int = 0
    commit_time: float | None = None
    """Of the last applied transaction, by the source's clock."""
    is_idle: bool = False
    """Every transaction of the source is applied."""
    end_cause: str | None = None
    has_timed_out: bool = False
    """The cause is a batch that took too long."""
