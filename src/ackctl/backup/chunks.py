"""The objects that hold a backup's data: a recording of an engine's clone stream, cut into blocks."""

from msgspec import Struct

from ackctl.backup.layout import get_backup_directory

INDEX_SUFFIX = ".index"


class StoredSpan(Struct, frozen=True, array_like=True):
    """`size` bytes from `start` of a block equal those from `source_start` of an interrupted run's block."""

    start: int
    size: int
    chunk_name: str
    block_index: int
    source_start: int


class StoredBlock(Struct, frozen=True, array_like=True):
    """A chunk is a list of these."""

    request_count: int
    """The requests that the recipient sends before it may get this block."""
    frame: memoryview
    """A `Delta` of the relay's codec, which omits `spans`."""
    spans: list[StoredSpan]
    """Their blocks have no spans."""


def get_chunk_name(backup_id: str, run_id: str, number: int) -> str:
    return f"{get_backup_directory(backup_id)}/{run_id}/{number:08}"


def omit_orphaned_indexes(object_names: list[str]) -> list[str]:
    """Return `object_names` without each index whose chunk is missing, so that no span refers to that."""
    existing_names = set(object_names)
    return [name for name in object_names if name.removesuffix(INDEX_SUFFIX) in existing_names]
