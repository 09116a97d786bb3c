"""What a repository can restore, and the deletion of what its retention no longer needs."""

import asyncio
import contextlib
import functools
import operator
import time
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from ackctl.backup.errors import BackupError, InvalidObjectError
from ackctl.backup.layout import get_manifest_name
from ackctl.backup.leases import is_leased
from ackctl.backup.manifest import list_backup_objects, list_manifests
from ackctl.backup.repository import Repository
from ackctl.backup.segments import delete_segments, find_last_number, list_runs, read_segment, search_run
from ackctl.protocol import archive
from ackctl.protocol.archive import RestorableInterval, Run
from ackctl.protocol.backup import BackupManifest, RestorePlan
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

ARCHIVE_WAIT_TIMEOUT = 15.0
"""Seconds for which a restore waits for a running cluster's archive to reach its target."""
POLL_INTERVAL = 0.5
MAX_SEGMENT_ERROR_COUNT = 20


@dataclass(frozen=True)
class Catalog:
    backups: list[BackupManifest]
    runs: list[Run]
    errors: list[str]
    """One for each unreadable manifest, and for each of the newest unreadable or incomplete segments."""
    is_end_readable: bool

    @functools.cached_property
    def intervals(self) -> list[RestorableInterval]:
        return archive.list_intervals(self.backups, self.runs)

    def is_newest(self, interval: RestorableInterval) -> bool:
        """Return False if the repository has, or may have, later transactions."""
        is_complete = self.is_end_readable and (interval.run is not None or not self.errors)
        return is_complete and all(run.last.end_time <= interval.end_time for run in self.runs)


class RestorePoint(NamedTuple):
    backup: BackupManifest
    plan: RestorePlan
    archived_until: float | None
    """The `end_time` of the last segment in `plan`, or None if it has none."""


async def load_catalog(repository: Repository) -> Catalog:
    manifests = await list_manifests(repository)
    runs, segment_errors = await list_runs(repository)
    return Catalog(
        [item for item in manifests if isinstance(item, BackupManifest)],
        runs,
        [
            *(str(item) for item in manifests if isinstance(item, InvalidObjectError)),
            # The loss of `log-parts` has an error for each large segment.
            *(segment_errors[number] for number in sorted(segment_errors)[-MAX_SEGMENT_ERROR_COUNT:]),
        ],
        is_end_readable=max(segment_errors, default=-1) <= (runs[-1].last.number if runs else -1),
    )


def parse_gtid(text: str | None) -> GtidSet:
    try:
        gtid_set = EMPTY_GTID_SET if text is None else GtidSet.parse(text)
        if text is None or [first == last for _, first, last in gtid_set.iterate_intervals()] == [True]:
            return gtid_set
    except ValueError:
        pass
    raise BackupError(f"before_gtid={text!r} is invalid; expected one GTID, as UUID:NUMBER")


async def _wait_for_archive(repository: Repository, to_time: float | None, before_set: GtidSet) -> None:
    now, deadline = time.time(), time.monotonic() + ARCHIVE_WAIT_TIMEOUT
    while time.monotonic() < deadline and (number := await find_last_number(repository)) is not None:
        last = await read_segment(repository, number)
        is_reached = last.end_time >= (to_time or now) or (before_set and before_set <= last.end_set)
        if is_reached or last.end_time < now - archive.MAX_ARCHIVE_AGE:
            return
        await asyncio.sleep(POLL_INTERVAL)


async def _find_first_segment(repository: Repository, run: Run, applied_set: GtidSet) -> int:
    return await search_run(repository, run, lambda segment: not segment.end_set <= applied_set)


async def plan_restore(
    repository: Repository, to_time: float | None, before_gtid: str | None
) -> RestorePoint:
    """Raise BackupError if the point is unreachable. Without `to_time` or `before_gtid` it is the newest."""
    before_set = parse_gtid(before_gtid)
    with contextlib.suppress(InvalidObjectError):
        await _wait_for_archive(repository, to_time, before_set)
    catalog = await load_catalog(repository)
    interval = archive.select_interval(catalog.intervals, to_time, before_set)
    if interval is None or (to_time is None and not before_set and not catalog.is_newest(interval)):
        raise BackupError(
            "; ".join([_describe_refusal(repository, catalog, to_time, before_set), *catalog.errors])
        )
    backup = interval.backup
    run = interval.run or archive.find_partial_run(backup, catalog.runs)
    if run is None:
        return RestorePoint(backup, RestorePlan(backup_id=backup.backup_id), None)
    last_segment = run.last.number
    if before_set:
        last_segment = await search_run(repository, run, lambda segment: before_set <= segment.end_set)
    elif to_time is not None:
        last_segment = await search_run(repository, run, lambda segment: segment.end_time > to_time)
    last = await read_segment(repository, last_segment)
    if last.is_encrypted:
        # Encryption can have been declared after the backup.
        backup = replace(backup, spec=replace(backup.spec, mysql=replace(backup.spec.mysql, encryption=True)))
    plan = RestorePlan(
        backup_id=backup.backup_id,
        first_segment=await _find_first_segment(repository, run, backup.gtid_set),
        last_segment=last_segment,
        to_time=to_time,
        before_gtid=before_gtid,
    )
    return RestorePoint(backup, plan, last.end_time or None)


def _describe_refusal(
    repository: Repository, catalog: Catalog, to_time: float | None, before_set: GtidSet
) -> str:
    if not catalog.intervals:
        return f"{repository.url} has no usable backup"
    if to_time is not None:
        cause = f"to_time={archive.format_time(to_time)} cannot be restored"
    elif not before_set:
        cause = "the newest transactions cannot be restored, so name a time with --to-time"
    elif any(before_set <= run.last.end_set for run in catalog.runs):
        cause = f"before_gtid={before_set} follows no backup without a gap in the archive"
    else:
        cause = f"before_gtid={before_set} is not in the archive"
    return f"{cause}; {repository.url} can restore {archive.describe_intervals(catalog.intervals)}"


async def apply_retention(repository: Repository, catalog: Catalog, oldest_time: float) -> bool:
    """Delete what no lease and no restore from `oldest_time` on needs. Return whether that was any backup."""
    for backup in catalog.backups:
        if backup.finished_at < oldest_time and await is_leased(repository, backup.backup_id):
            oldest_time = backup.finished_at
    if (retained := archive.find_retained_intervals(catalog.intervals, oldest_time)) is None:
        return False
    first_run = min((item.run for item in retained if item.run), key=lambda run: run.first.number)
    common_set = functools.reduce(
        operator.and_, (item.backup.gtid_set for item in retained if item.run == first_run)
    )
    expired_ids = [item.backup_id for item in catalog.backups if item.finished_at < retained[0].start_time]
    # All manifests are deleted first, so that no restore selects a backup after its lease was checked.
    await repository.delete([get_manifest_name(backup_id) for backup_id in expired_ids])
    for backup_id in expired_ids:
        await repository.delete(await list_backup_objects(repository, backup_id))
    await delete_segments(repository, await _find_first_segment(repository, first_run, common_set))
    return bool(expired_ids)
