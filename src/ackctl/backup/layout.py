"""The names of a cluster's objects, relative to URL/CLUSTER_NAME/CLUSTER_ID."""

BACKUPS_DIRECTORY = "backups"
LOG_DIRECTORY = "log"
PARTS_DIRECTORY = "log-parts"
SEGMENTS_PER_DIRECTORY = 1000
"""Two short listings find the newest segment of a long archive."""


def get_backup_directory(backup_id: str) -> str:
    return f"{BACKUPS_DIRECTORY}/{backup_id}"


def get_manifest_name(backup_id: str) -> str:
    return f"{get_backup_directory(backup_id)}/manifest"


def get_lease_name(backup_id: str) -> str:
    return f"{get_backup_directory(backup_id)}/lease"


def get_segment_name(number: int) -> str:
    return f"{LOG_DIRECTORY}/{number // SEGMENTS_PER_DIRECTORY:09}/{number:012}"


def get_part_name(number: int, upload_id: str, index: int) -> str:
    return f"{PARTS_DIRECTORY}/{number // SEGMENTS_PER_DIRECTORY:09}/{number:012}-{upload_id}-{index}"


def get_part_count_name(number: int, upload_id: str, part_count: int) -> str:
    """The object is outside `PARTS_DIRECTORY`, so that it outlasts the loss of that directory."""
    return f"{get_segment_name(number)}-{upload_id}-{part_count}"
