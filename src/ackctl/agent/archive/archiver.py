"""Appends a primary's acknowledged transactions to the log archive. Only a decommission waits for it."""

import asyncio
import math
import time

from msgspec.structs import replace

from ackctl.agent.archive.log_sources import LogSources, get_log_position
from ackctl.agent.archive.maintenance import ArchiveMaintenance
from ackctl.agent.instance.instance import Instance, describe_error
from ackctl.agent.timing import Backoff
from ackctl.backup.errors import InvalidObjectError, ObjectExistsError, UnknownKeyError
from ackctl.backup.repository import Repository
from ackctl.backup.segments import SegmentUpload, find_last_number, read_segment
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import get_wall_time
from ackctl.engines.transaction_log import MissingLogError
from ackctl.protocol.archive import AcknowledgedSet, ArchiveStep, Segment, decide_archive_step
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.configuration import Disposition, PrimaryRole
from ackctl.protocol.gtid import GtidSet

SEGMENT_INTERVAL = 5.0
POLL_INTERVAL = 1.0
MAX_SEGMENT_SIZE = 128 * 1024**2
MAX_RETRY_DELAY = 10.0
GAP_TIMEOUT = 20.0
"""Seconds for which the archive waits for a member with the missing log, before a new run begins."""
REPOSITORY_LIFETIME = 60.0
"""Seconds after which the key and the credentials are read again."""


async def archive_log_forever(instance: Instance) -> None:
    """An instance that has never been a writable primary has nothing to archive."""
    archiver: Archiver | None = None
    try:
        while True:
            await asyncio.sleep(POLL_INTERVAL)
            configuration = instance.state_file.current.configuration
            if configuration.is_final:
                return
            url = configuration.backup.url if configuration.backup else None
            if archiver and archiver.url != url:
                archiver.close()
                archiver = None
            position = instance.state_file.current.final_position
            acknowledged = position.acknowledged if position else instance.ack_evidence.confirmed
            if url and acknowledged:
                archiver = archiver or Archiver(instance, url)
                await archiver.run_round(acknowledged)
    finally:
        if archiver:
            archiver.close()


class Archiver:
    def __init__(self, instance: Instance, url: str) -> None:
        self.url = url
        self._instance = instance
        self._sources = LogSources(instance)
        self._maintenance = ArchiveMaintenance(instance)
        self._repository: Repository | None = None
        self._opened_at = self._written_at = -math.inf
        self._last: Segment | None = None
        self._is_last_current = False
        """False after any failure, because another primary or a lost reply can have added a segment."""
        self._interruption: tuple[float, AcknowledgedSet] | None = None
        """Since when the run cannot be continued, and where the next one would begin."""
        self._release_seen_at: float | None = None
        self._release_set: GtidSet | None = None
        """It has every transaction that was acknowledged before the pending release was ordered."""
        self._error: str | None = None
        self._backoff = Backoff(POLL_INTERVAL, MAX_RETRY_DELAY)

    def close(self) -> None:
        self._maintenance.cancel_pass()
        self._instance.archive_status = None

    @property
    def _is_primary(self) -> bool:
        return isinstance(self._instance.configuration.role, PrimaryRole)

    async def run_round(self, acknowledged: AcknowledgedSet) -> None:
        """A demoted primary finishes its own transactions without the usual delay."""
        if not self._is_primary:
            self._interruption = None
        self._track_release(acknowledged)
        due_at = max(self._backoff.retry_at, self._written_at + SEGMENT_INTERVAL * self._is_primary)
        if time.monotonic() >= due_at:
            try:
                await self._archive_transactions(acknowledged)
                self._error = None
                self._backoff.reset()
            except ObjectExistsError:
                self._is_last_current = False
            except Exception as error:  # Nothing restarts this task, and the status shows the error.
                self._start_maintenance()  # Retention can free space in a full storage.
                self._is_last_current, self._opened_at = False, -math.inf
                self._backoff.schedule_retry(time.monotonic())
                if self._error is None:
                    self._instance.log.warning("log_archiving_failed", error=describe_error(error))
                self._error = describe_error(error)
        self._start_maintenance()
        self._publish_status()

    def _track_release(self, acknowledged: AcknowledgedSet) -> None:
        if self._instance.configuration.disposition is not Disposition.RELEASE:
            self._release_seen_at = self._release_set = None
        elif self._release_seen_at is None:
            self._release_seen_at = get_wall_time()
        elif self._release_set is None and acknowledged.time > self._release_seen_at:
            self._release_set = acknowledged.gtid_set

    def _start_maintenance(self) -> None:
        if self._is_primary and self._repository and self._last and self._is_last_current:
            self._maintenance.start_pass_if_due(self._repository, self._last)

    def _publish_status(self) -> None:
        status, last = ArchiveStatus(), self._last
        if last:
            status = self._maintenance.get_status(last)
            status = replace(status, archived_set=last.end_set, archived_until=last.end_time or None)
        status = replace(status, error=self._error or status.error)
        instance, position = self._instance, self._instance.state_file.current.final_position
        final_set = position.acknowledged.gtid_set if position else self._release_set
        if final_set is not None:
            status = replace(status, is_complete=last is not None and final_set <= last.end_set)
        if position and status != instance.archive_status:
            instance.wake_up()  # A stopped instance publishes no periodic observation.
        instance.archive_status = status if position or self._is_primary else None

    async def _open_repository(self) -> Repository:
        if self._repository is None or time.monotonic() >= self._opened_at + REPOSITORY_LIFETIME:
            instance, cluster_id = self._instance, self._instance.configuration.cluster_id or ""
            self._repository = await asyncio.to_thread(
                instance.host.settings.backup.open_repository, self.url, instance.cluster, cluster_id
            )
            self._opened_at = time.monotonic()
        return self._repository

    async def _archive_transactions(self, acknowledged: AcknowledgedSet) -> None:
        if self._is_last_current and decide_archive_step(self._last, acknowledged) is ArchiveStep.NONE:
            return
        started_at, repository = time.monotonic(), await self._open_repository()
        # After a long time as a replica, retention can have freed the number after the known segment.
        self._is_last_current &= started_at < self._written_at + REPOSITORY_LIFETIME
        keeps_cursor, number = self._is_last_current, self._last.number if self._last else None
        try:
            if not self._is_last_current:
                number = await find_last_number(repository)
                self._last = None if number is None else await read_segment(repository, number)
                self._is_last_current = True
            while (step := decide_archive_step(self._last, acknowledged)) is not ArchiveStep.NONE:
                if self._last is None:
                    await self._create_archive(repository, acknowledged)
                elif step is ArchiveStep.DIVERGE:
                    raise MissingLogError(f"the cluster lacks {self._last.end_set - acknowledged.gtid_set}")
                else:
                    self._sources.begin_segment(keeps_cursor=keeps_cursor)
                    await self._append_segment(repository, self._last, acknowledged)
                    self._interruption, self._written_at, keeps_cursor = None, started_at, True
                    self._publish_status()
        except UnknownKeyError:
            raise  # A new run would have a key that the other hosts may lack.
        except (MissingLogError, InvalidObjectError) as error:
            await self._handle_interruption(repository, number, acknowledged, error)

    async def _create_archive(self, repository: Repository, acknowledged: AcknowledgedSet) -> None:
        _, purged_set = get_log_position(self._instance)
        recent_set = await asyncio.to_thread(self._instance.engine.get_transaction_log().read_recent_set)
        start_set = (recent_set | purged_set) & acknowledged.gtid_set
        await self._begin_run(repository, 0, AcknowledgedSet(start_set, 0.0, acknowledged.version))

    async def _begin_run(self, repository: Repository, number: int, start: AcknowledgedSet) -> None:
        segment = Segment(
            number=number,
            run_number=number,
            version=start.version,
            end_set=start.gtid_set,
            end_time=start.time,
        )
        await SegmentUpload(repository, number).commit_segment(segment)
        self._last = segment

    async def _append_segment(
        self, repository: Repository, last: Segment, acknowledged: AcknowledgedSet
    ) -> None:
        upload, needed_set = SegmentUpload(repository, last.number + 1), acknowledged.gtid_set - last.end_set
        gtid_set, end_time, pending_size = GtidSet(), last.end_time, 0
        while pending_size or (needed_set and upload.size < MAX_SEGMENT_SIZE):
            try:
                chunk = await self._sources.read_chunk(needed_set)
            except MissingLogError:
                if pending_size or not gtid_set:
                    raise
                break
            await upload.add_chunk(chunk.data)
            gtid_set, needed_set = gtid_set | chunk.gtid_set, needed_set - chunk.gtid_set
            end_time, pending_size = chunk.last_commit_time or end_time, chunk.cursor.pending_size
        settings = self._instance.configuration.engine_settings
        segment = Segment(
            number=last.number + 1,
            run_number=last.run_number,
            version=acknowledged.version,
            gtid_set=gtid_set,
            end_set=last.end_set | gtid_set,
            end_time=end_time if needed_set else acknowledged.time,
            is_encrypted=last.is_encrypted
            or (isinstance(settings, MysqlSettings) and bool(settings.encryption)),
        )
        await upload.commit_segment(segment)
        self._last = segment

    async def _handle_interruption(
        self, repository: Repository, number: int | None, acknowledged: AcknowledgedSet, error: Exception
    ) -> None:
        """Only a primary that still commits may record a gap."""
        since, start = self._interruption = self._interruption or (time.monotonic(), acknowledged)
        is_committing = self._is_primary and acknowledged.gtid_set != start.gtid_set
        if time.monotonic() < since + GAP_TIMEOUT or not is_committing or number is None:
            raise error
        start = replace(start, version=acknowledged.version)
        await self._begin_run(repository, max(number, self._last.number if self._last else 0) + 1, start)
        self._interruption, self._is_last_current = None, False
        self._instance.add_notice(
            "archive_gap", f"the log archive has a gap, and needs a new backup for later restores: {error}"
        )
