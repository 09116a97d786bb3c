"""The checks of the lab's checker that need neither a shared clock nor access to the hosts' files.

Their inputs are the client's history and each instance's answers on its client port, after the load.
"""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence

import numpy as np

from ackctl.api.mysql_account import MysqlAccount
from ackctl.config.spec import ClusterSpec
from ackctl.lab.checker import final_data, promises, rows, sim_source
from ackctl.lab.checker.evidence import ASYNC, Checksums, ClusterEvidence, Declaration, FinalState
from ackctl.lab.checker.report import Promise, Violation
from ackctl.lab.checker.timeline import Timeline
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load import History
from ackctl.lab.load.mysql_session import connect_mysql, execute_statements
from ackctl.lab.load.sessions import SESSION_ERRORS
from ackctl.protocol.gtid import GtidSet

STATE_TIMEOUT = 10.0
APPLY_TIMEOUT = 60

_STATE_QUERY = """
SELECT @@read_only, @@offline_mode, @@rpl_semi_sync_source_wait_for_replica_count,
    (SELECT VARIABLE_VALUE = 'ON' FROM performance_schema.global_status
        WHERE VARIABLE_NAME = 'Rpl_semi_sync_source_status'),
    (SELECT COUNT(DISTINCT USER) FROM performance_schema.processlist WHERE COMMAND LIKE 'Binlog Dump%'),
    @@global.gtid_executed
"""


async def collect_evidence(
    history: History, spec: ClusterSpec, locations: Sequence[InstanceLocation]
) -> ClusterEvidence:
    states = await asyncio.gather(*(_read_final_state(history, location) for location in locations))
    evidence = ClusterEvidence(
        history,
        [Declaration(history.writes["scheduled"].min(), spec.replicas, spec.ack_count, spec.ack_floor)],
        final_states={item.name: state for item, state in zip(locations, states, strict=True) if state},
    )
    if primaries := evidence.get_open_primaries():
        await final_data.collect_stored_rows(
            evidence, next(item for item in locations if item.name == primaries[0])
        )
        if account := history.load.mysql_account:
            expected_set = evidence.final_states[primaries[0]].held_set
            for location in (item for item in locations if item.name in evidence.final_states):
                evidence.checksums[location.name] = await _read_checksums(location, account, expected_set)
    return evidence


def find_violations(evidence: ClusterEvidence) -> Iterator[Violation]:
    timeline = Timeline(evidence)
    held = [timeline.find_writes_in(state.held_set) for state in evidence.final_states.values()]
    copy_counts = sum(held, np.zeros(len(timeline.writes), np.int64))
    yield from promises.check_replica_counts(timeline, copy_counts - 1)
    yield from promises.check_final_copies(timeline)
    yield from promises.check_stored_values(timeline)
    is_excused = np.zeros(len(timeline.writes), np.bool_)
    yield from rows.check_updated_rows(timeline, is_excused)
    yield from rows.check_ledger(evidence)
    yield from rows.check_checksums(evidence)
    yield from rows.check_reads(timeline, rows.judge_recorded_reads(timeline, is_excused))
    yield from promises.check_ack_floor(timeline)
    yield from promises.check_gate_errors(timeline)
    yield from promises.check_completion(evidence)
    replicas = evidence.declarations[-1].replicas
    if write_count := int((copy_counts <= replicas).sum()):
        message = f"{write_count:,} writes are not on the primary and all of replicas={replicas}"
        yield Violation(
            Promise.RESIZE_COMPLETION, evidence.history.cluster, "missing_copy", message, write_count
        )


async def _read_final_state(history: History, location: InstanceLocation) -> FinalState | None:
    """Return None if the instance does not answer."""
    if location.engine == "sim" or history.load.mysql_account is None:
        return await sim_source.read_final_state(location, STATE_TIMEOUT)
    try:
        async with asyncio.timeout(STATE_TIMEOUT):
            return await _read_mysql_state(location.address, history.load.mysql_account)
    except SESSION_ERRORS:
        return None


async def _read_mysql_state(address: str, account: MysqlAccount) -> FinalState:
    with contextlib.closing(await connect_mysql(address, account)) as connection:
        (row,) = (await execute_statements(connection, _STATE_QUERY)).rows
    is_read_only, is_offline, ack_count, is_semi_sync, replica_count, held_set = row
    return FinalState(
        is_primary=not is_read_only,
        is_gate_open=not is_offline,
        connected_replica_count=replica_count,
        ack_count=ack_count if is_semi_sync else ASYNC,
        held_set=GtidSet.parse(held_set),
    )


async def _read_checksums(
    location: InstanceLocation, account: MysqlAccount, expected_set: GtidSet
) -> Checksums:
    """A copy that has not applied `expected_set` within APPLY_TIMEOUT is compared as it is."""
    with contextlib.closing(await connect_mysql(location.address, account)) as connection:
        await execute_statements(
            connection, f"DO WAIT_FOR_EXECUTED_GTID_SET('{expected_set}', {APPLY_TIMEOUT})"
        )
        names = ", ".join(name for (name,) in (await execute_statements(connection, "SHOW TABLES")).rows)
        return dict((await execute_statements(connection, f"CHECKSUM TABLE {names}")).rows)
