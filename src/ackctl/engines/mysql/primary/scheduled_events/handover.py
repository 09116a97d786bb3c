"""Which runs of scheduled events provably have no effect in the cluster, so that a primary may start them.

The time of an event's last run is not replicated, and a row event does not name the scheduled event. There
are three proofs. The server that ran the last scheduler has that time. A planned demotion records it in a
replicated table. After a failover, no run that was due after the last surviving commit has a commit.
"""

import contextlib
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec
from msgspec import Struct

from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.connection.worker_table import WORKER_TABLE
from ackctl.engines.mysql.primary.scheduled_events.statuses import Event, EventVersion
from ackctl.protocol.failover_marks import exclude_failover_marks
from ackctl.protocol.gtid import GtidSet
from ackctl.transport.files import write_private_file

FILE_NAME = "event-handover.json"

_LAST_COMMIT_QUERY = f"""
    SELECT last_applied_transaction AS gtid, @@global.gtid_executed AS executed_set,
        UNIX_TIMESTAMP(last_applied_transaction_immediate_commit_timestamp) DIV 1 AS committed_at
    FROM {WORKER_TABLE} WHERE channel_name = '' AND last_applied_transaction LIKE '%:%'
    ORDER BY last_applied_transaction_immediate_commit_timestamp DESC LIMIT 1
"""

Coverage = dict[EventVersion, int]
"""For each event, the time until which a scheduler may have started its runs."""


class Handover(Struct, frozen=True):
    """What the primary with the UUID `incarnation` knew when it had executed `executed_set`."""

    incarnation: str
    executed_set: GtidSet
    coverage: tuple[tuple[EventVersion, int], ...] | None
    """None if an operator has the scheduler off. The runs that this skips are not made up."""

    def is_latest(self, incarnation: str, executed_set: GtidSet) -> bool:
        """Return whether the server `incarnation` has no transaction of a primary in between."""
        return not (executed_set - self.executed_set).exclude_uuid(self.incarnation).exclude_uuid(incarnation)


class LocalState(Struct, frozen=True):
    handover: Handover | None = None
    pending_incarnation: str | None = None
    """The agent has yet to start the scheduler of this incarnation, or to make up a run."""


class LocalStateFile:
    """An outdated file repeats no run, because the server's own `executed_at` bounds each coverage."""

    def __init__(self, runtime_directory: Path) -> None:
        self._path = runtime_directory / FILE_NAME
        self.state = LocalState()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.state = msgspec.json.decode(self._path.read_bytes(), type=LocalState)

    def save_state(self, state: LocalState) -> None:
        if state != self.state:
            with contextlib.suppress(OSError):
                write_private_file(self._path, msgspec.json.encode(state))
                self.state = state


def add_local_runs(events: Iterable[Event], coverage: Mapping[EventVersion, int], default: int) -> Coverage:
    """Return the coverage of `events`, with `default` for those that `coverage` lacks."""
    return {
        event.version: max(coverage.get(event.version, default), event.executed_at or 0) for event in events
    }


def find_coverage(
    events: list[Event],
    incarnation: str,
    executed_set: GtidSet,
    *,
    local: Handover | None,
    recorded: Handover | None,
    last_commit_at: int | None,
    unproved_until: int,
) -> Coverage:
    """Return the coverage for a new start of the scheduler, which is `unproved_until` without a proof."""
    if local and local.is_latest(incarnation, executed_set):
        # An event that `local` lacks was created or changed on this server, which has its last run.
        default = unproved_until if local.coverage is None else 0
        return add_local_runs(events, dict(local.coverage or ()), default)
    if recorded and (recorded.coverage is None or recorded.is_latest(incarnation, executed_set)):
        return add_local_runs(events, dict(recorded.coverage or ()), unproved_until)
    return add_local_runs(events, {}, last_commit_at or unproved_until)


async def read_executed_set(session: Session) -> GtidSet:
    return exclude_failover_marks(GtidSet.parse(await session.read_value("SELECT @@global.gtid_executed")))


async def read_last_commit_time(session: Session) -> int | None:
    """Return when the source committed the last applied transaction, by the clock of its scheduler.

    A restart and RESET REPLICA erase it. After a restart, the applier may have filled only an earlier gap.
    """
    for row in await session.execute(_LAST_COMMIT_QUERY):
        ((origin, number),) = GtidSet.parse(row["gtid"]).iterate_gtids()
        if GtidSet.parse(row["executed_set"]).get_last_number(origin) == number:
            return int(row["committed_at"])
    return None
