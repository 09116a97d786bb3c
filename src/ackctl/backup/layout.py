"""The names of a cluster's objects, relative to URL/CLUSTER_NAME/CLUSTER_ID."""

import secrets
from datetime import UTC, datetime

BACKUPS_DIRECTORY = "backups"
LOG_DIRECTORY = "log"
SEGMENTS_PER_DIRECTORY = 1000
"""Two short listings find the newest segment of a long archive."""


def create_backup_id(start_time: float) -> str:
    """Return a unique ID that sorts by `start_time`."""
    return f"{datetime.fromtimestamp(start_time, UTC):%Y%m%dT%H%M%SZ}-{secrets.token_hex(4)}"


def get_backup_directory(backup_id: str) -> str:
    return f"{BACKUPS_DIRECTORY}/{backup_id}"


def get_manifest_name(backup_id: str) -> str:
    return f"{get_backup_directory(backup_id)}/manifest"


def get_segment_name(number: int) -> str:
    return f"{LOG_DIRECTORY}/{number // SEGMENTS_PER_DIRECTORY:09}/{number:012}"
