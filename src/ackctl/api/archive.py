"""The API's types for the log archive, and for what a cluster's backups can restore."""

from typing import Annotated

from msgspec import Meta, Struct


class ArchiveSummary(Struct, frozen=True, kw_only=True):
    """As the primary's agent has last seen the bucket."""

    archived_until: Annotated[
        float | None, Meta(description="Every commit that succeeded before this time is archived.")
    ] = None
    restorable_since: Annotated[
        float | None, Meta(description="A restore can reach each time from this one to `archived_until`.")
    ] = None
    needs_backup: Annotated[bool, Meta(description="No backup follows the archive's last gap.")] = False
    error: str | None = None


class RestorableRange(Struct, frozen=True, kw_only=True):
    start_time: float
    end_time: float


class ListedBackup(Struct, frozen=True, kw_only=True):
    backup_id: str
    instance: str
    engine_version: str
    started_at: float
    finished_at: float
    data_size: int
    stored_size: int
    gtid_set: Annotated[str, Meta(description="The backup has at least these transactions.")]
    restorable_until: Annotated[
        float | None,
        Meta(
            description="None if it can have a transaction that the cluster discarded, or that a gap hides."
        ),
    ]


class BackupsResponse(Struct, frozen=True, kw_only=True):
    cluster: str
    url: Annotated[str, Meta(description="The source of a restore after the loss of the store.")]
    intervals: Annotated[tuple[RestorableRange, ...], Meta(description="Oldest first, with a gap between.")]
    backups: Annotated[tuple[ListedBackup, ...], Meta(description="Oldest first.")]
    archived_until: float | None
    archived_set: str
    errors: Annotated[tuple[str, ...], Meta(description="Objects that were found unreadable.")] = ()
