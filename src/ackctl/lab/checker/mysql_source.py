"""Evidence from MySQL, which does not log when it receives a transaction, and so is sampled.

A write that succeeded before a sample began must be in that sample. A replica that receives a write
late, but before the next sample, counts as a holder.
"""

import asyncio
import contextlib
import math
from pathlib import Path
from time import monotonic
from typing import Any

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.batches.commit_fence import ACK_COUNT_OFFSET, is_fence_count
from ackctl.engines.mysql.connection.sessions import connect_as_superuser
from ackctl.lab.checker.evidence import ASYNC, AckCountChange, Checksums, FinalState, Incarnation, Receipt
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load.sessions import SESSION_ERRORS
from ackctl.protocol.failover_marks import exclude_failover_marks
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

SAMPLE_INTERVAL = 0.05

_SAMPLE_QUERY = f"""
SELECT @@server_uuid, @@read_only, @@offline_mode, @@rpl_semi_sync_source_wait_for_replica_count,
    (SELECT VARIABLE_VALUE = 'ON' FROM performance_schema.global_status
        WHERE VARIABLE_NAME = 'Rpl_semi_sync_source_status')
        AND @@rpl_semi_sync_source_wait_for_replica_count <= {ACK_COUNT_OFFSET},
    (SELECT COUNT(DISTINCT PROCESSLIST_USER) FROM performance_schema.threads
        WHERE PROCESSLIST_COMMAND LIKE 'Binlog Dump%'),
    @@rpl_semi_sync_replica_enabled,
    CONCAT_WS(',', @@global.gtid_executed,
        (SELECT RECEIVED_TRANSACTION_SET FROM performance_schema.replication_connection_status LIMIT 1))
"""
"""The count is read before and after the status, because a commit fence can begin or end in between."""


async def read_applied_set(location: InstanceLocation) -> GtidSet:
    return exclude_failover_marks(
        GtidSet.parse((await query_as_root(location, "SELECT @@global.gtid_executed"))[0][0])
    )


async def read_checksums(location: InstanceLocation, database: str) -> Checksums:
    tables = await query_as_root(
        location,
        "SELECT CONCAT(sys.quote_identifier(TABLE_SCHEMA), '.', sys.quote_identifier(TABLE_NAME)) "
        "FROM information_schema.TABLES WHERE TABLE_SCHEMA = %s AND TABLE_TYPE = 'BASE TABLE'",
        database,
    )
    names = ", ".join(name for (name,) in tables)
    return dict(await query_as_root(location, f"CHECKSUM TABLE {names}")) if tables else {}


async def query_as_root(location: InstanceLocation, statement: str, *parameters: object) -> Any:
    connection: Any = await connect_as_superuser(Path(location.runtime_directory))
    with contextlib.closing(connection):
        async with connection.cursor() as cursor:
            await cursor.execute(statement, parameters or None)
            return await cursor.fetchall()


class MysqlSampler:
    def __init__(self, location: InstanceLocation, absent_at: float) -> None:
        self.incarnations: list[Incarnation] = []
        self._location = location
        self._absent_at = absent_at
        """The last time at which no process was found."""
        self._sampled_at = -math.inf
        self._state: FinalState | None = None
        self._held_set = EMPTY_GTID_SET
        self._was_acker = False

    async def sample_forever(self) -> None:
        while True:
            started = monotonic()
            try:
                await self._sample_process()
            except (*SESSION_ERRORS, EngineError):
                if self._state is not None:
                    self.incarnations[-1].unobserved_interval = (self._sampled_at, monotonic())
                self._absent_at, self._state = started, None
            await asyncio.sleep(SAMPLE_INTERVAL)

    async def read_final_state(self, timeout: float) -> FinalState | None:
        """Return the next sample, or None if the instance does not answer."""
        started = monotonic()
        while max(self._sampled_at, self._absent_at) < started:
            if monotonic() > started + timeout:
                return None
            await asyncio.sleep(SAMPLE_INTERVAL)
        return self._state

    def record_sample(
        self, uuid: str, state: FinalState, started: float, finished: float, *, is_acker: bool = False
    ) -> None:
        if not self.incarnations or self.incarnations[-1].uuid != uuid:
            self.incarnations.append(Incarnation(self._location.name, uuid, started_at=started))
            self._sampled_at, self._held_set = self._absent_at, EMPTY_GTID_SET
        incarnation = self.incarnations[-1]
        previous = self._state if incarnation.receipts else None
        # A copy that applies batches discards its relay log too, but has acknowledged nothing.
        if previous and (is_acker or self._was_acker) and not previous.held_set <= state.held_set:
            incarnation.discard_intervals.append((self._sampled_at, finished))
        self._was_acker = is_acker
        new_set = state.held_set - self._held_set
        incarnation.receipts.extend(Receipt(self._sampled_at, *span) for span in new_set.iterate_intervals())
        changes = incarnation.ack_count_changes
        if not changes or changes[-1].ack_count != state.ack_count:
            changes.append(AckCountChange(self._sampled_at, finished, state.ack_count))
        incarnation.unobserved_interval = (started, math.inf)
        self._sampled_at, self._state, self._held_set = started, state, self._held_set | new_set

    async def _sample_process(self) -> None:
        connection: Any = await connect_as_superuser(Path(self._location.runtime_directory))
        try:
            while True:
                started = monotonic()
                async with connection.cursor() as cursor:
                    await cursor.execute(_SAMPLE_QUERY)
                    row = await cursor.fetchone()
                uuid, is_read_only, is_offline, ack_count, is_semi_sync, replica_count, is_acker, held_set = (
                    row
                )
                state = FinalState(
                    is_primary=not is_read_only,
                    is_gate_open=not is_offline,
                    connected_replica_count=replica_count,
                    ack_count=ack_count if is_semi_sync and not is_fence_count(ack_count) else ASYNC,
                    held_set=exclude_failover_marks(GtidSet.parse(held_set)),
                )
                self.record_sample(uuid, state, started, monotonic(), is_acker=bool(is_acker))
                await asyncio.sleep(SAMPLE_INTERVAL)
        finally:
            connection.close()
