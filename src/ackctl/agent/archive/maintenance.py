"""Follows a cluster's backups from its primary, and applies their retention, beside the archiver."""

import asyncio
import contextlib
import math
import time

from ackctl.agent.instance.instance import Instance, describe_error
from ackctl.backup.catalog import Catalog, apply_retention, load_catalog
from ackctl.backup.errors import InvalidObjectError, ObjectNotFoundError
from ackctl.backup.layout import BACKUPS_DIRECTORY
from ackctl.backup.manifest import read_manifest
from ackctl.backup.repository import Repository
from ackctl.config.spec import BackupSpec
from ackctl.protocol.archive import Segment, find_restorable_start
from ackctl.protocol.archive_status import ArchiveStatus

MIN_POLL_INTERVAL = 2.0
MAX_POLL_INTERVAL = 30.0
MAX_CATALOG_AGE = 3600.0
"""A load lists every segment, so a poll looks only for a new manifest."""


class ArchiveMaintenance:
    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._catalog: Catalog | None = None
        self._loaded_at = self._polled_at = -math.inf
        self._task: asyncio.Task[None] | None = None
        self._error: str | None = None

    def cancel_pass(self) -> None:
        if self._task:
            self._task.cancel()

    def _get_current_catalog(self, last: Segment) -> Catalog | None:
        catalog = self._catalog
        return (
            catalog
            if catalog and catalog.runs and catalog.runs[-1].last.run_number == last.run_number
            else None
        )

    def get_status(self, last: Segment) -> ArchiveStatus:
        if (catalog := self._get_current_catalog(last)) is None:
            return ArchiveStatus(error=self._error)
        start_set, held_set = catalog.runs[-1].first.start_set, self._instance.last_held_set
        start_time = find_restorable_start(catalog.backups, start_set, held_set)
        backup = max(catalog.backups, key=lambda backup: backup.finished_at, default=None)
        return ArchiveStatus(
            restorable_since=start_time,
            needs_backup=start_time is None,
            last_backup_id=backup.backup_id if backup else None,
            error=self._error,
        )

    def start_pass_if_due(self, repository: Repository, last: Segment) -> None:
        if not (spec := self._instance.configuration.backup) or (self._task and not self._task.done()):
            return
        is_restorable = self.get_status(last).restorable_since is not None
        interval = min(MAX_POLL_INTERVAL, spec.retention / 10) if is_restorable else 0.0
        if time.monotonic() >= self._polled_at + max(MIN_POLL_INTERVAL, interval):
            self._polled_at = time.monotonic()
            self._task = asyncio.create_task(self._run_pass(repository, last, spec))

    async def _run_pass(self, repository: Repository, last: Segment, spec: BackupSpec) -> None:
        catalog = self._get_current_catalog(last)
        is_due = time.monotonic() >= self._loaded_at + min(MAX_CATALOG_AGE, spec.retention / 10)
        try:
            if catalog is None or is_due or await _has_new_manifest(repository, catalog):
                self._catalog = await load_catalog(repository)
                if await apply_retention(repository, self._catalog, _get_oldest_time(self._catalog, spec)):
                    self._catalog = await load_catalog(repository)
                self._loaded_at = time.monotonic()
            self._error = None
        except Exception as error:
            self._error = describe_error(error)


def _get_oldest_time(catalog: Catalog, spec: BackupSpec) -> float:
    """A backup's time is from another host, so a wrong clock here costs at most one `interval` of history."""
    backup_time = max((backup.finished_at for backup in catalog.backups), default=0.0)
    return min(time.time(), backup_time + spec.interval) - spec.retention


async def _has_new_manifest(repository: Repository, catalog: Catalog) -> bool:
    known_ids = {backup.backup_id for backup in catalog.backups}
    for backup_id in set(await repository.list_directories(BACKUPS_DIRECTORY)) - known_ids:
        with contextlib.suppress(ObjectNotFoundError, InvalidObjectError):
            return bool(await read_manifest(repository, backup_id))
    return False
