"""Brings a restored base backup to the point of a `RestorePlan`."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator

from ackctl.backup.catalog import parse_gtid
from ackctl.backup.errors import BackupError
from ackctl.backup.repository import Repository
from ackctl.backup.segments import iterate_parts, read_stored_segment
from ackctl.engines.interface import Engine
from ackctl.engines.transaction_log import ReplayLimit
from ackctl.protocol.backup import RestorePlan
from ackctl.protocol.gtid import GtidSet

CONCURRENT_READ_COUNT = 16


async def replay_archive(engine: Engine, repository: Repository, plan: RestorePlan) -> None:
    """`engine` is connected, fenced and without a source. A repeated call continues an interrupted one."""
    before_set = parse_gtid(plan.before_gtid)
    limit = ReplayLimit(plan.to_time, before_set)
    expected_set = (await engine.read_status()).applied_set

    async def iterate_archive() -> AsyncGenerator[bytes]:
        nonlocal expected_set
        for start in range(plan.first_segment, plan.last_segment + 1, CONCURRENT_READ_COUNT):
            numbers = range(start, min(start + CONCURRENT_READ_COUNT, plan.last_segment + 1))
            for stored in await asyncio.gather(*(read_stored_segment(repository, n) for n in numbers)):
                segment = stored.segment
                _require_subset(segment.start_set, expected_set, f"the data before segment {segment.number}")
                if not segment.gtid_set <= expected_set:
                    async for part in iterate_parts(repository, stored):
                        yield part
                expected_set |= segment.gtid_set

    async with contextlib.aclosing(iterate_archive()) as parts:
        await engine.get_transaction_log().replay_parts(parts, limit)
    applied_set = (await engine.read_status()).applied_set
    _require_subset(expected_set | limit.admitted.get_set(), applied_set, "the restored data")
    if before_set and (before_set <= applied_set or not limit.is_reached):
        raise BackupError(f"the replay did not end at before_gtid={before_set}, but with {applied_set}")


def _require_subset(expected_set: GtidSet, actual_set: GtidSet, subject: str) -> None:
    if missing_set := expected_set - actual_set:
        raise BackupError(f"{subject} lacks {missing_set}")
