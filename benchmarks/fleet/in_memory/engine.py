"""An engine without a process, data or clients. Clones and replication take no time, and nothing fails."""

import asyncio
import uuid
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from ackctl.engines.interface import (
    CloneStatus,
    Engine,
    EngineError,
    InstanceContext,
    LogFile,
    LogInventory,
    LogTail,
    ProcessState,
)
from ackctl.engines.row_hasher import RowHasher, RowReader, TableEntry
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.addresses import format_address
from benchmarks.fleet.in_memory.state import EngineState, StateTable

ACK_POLL_INTERVAL = 0.01


class EmptyRowHasher(RowHasher):
    max_reader_count = 1

    async def list_tables(self) -> list[TableEntry]:
        return []

    async def open_reader(self) -> RowReader:
        raise EngineError("the engine has no table")


class InMemoryEngine(Engine):
    def __init__(self, table: StateTable, context: InstanceContext) -> None:
        super().__init__(context)
        self._table = table
        self._state = table.read_state(context.instance) or EngineState(instance=context.instance)
        self._has_exited = asyncio.Event()
        self._peer_names: dict[str, str] = {}

    def update_state(self, **changes: Any) -> None:
        state = replace(self._state, **changes)
        ack_count = state.ack_count or 0
        if state.is_writable and (state.min_ack_count is None or ack_count < state.min_ack_count):
            state = replace(state, min_ack_count=ack_count)
        self._state = state
        self._table.write_state(state)

    def get_row_hasher(self) -> RowHasher:
        return EmptyRowHasher()

    def has_data_files(self) -> bool:
        return self._state.has_data

    async def initialize(self, *, is_first_copy: bool) -> None:
        gtid_set = GtidSet.from_intervals([(str(uuid.uuid4()), 1, 1)] if is_first_copy else [])
        self.update_state(
            has_data=True,
            is_clone_complete=False,
            held_set=gtid_set,
            applied_set=gtid_set,
            purged_set=gtid_set,
        )

    async def start(self) -> None:
        if self._state.incarnation is None:
            self._has_exited.clear()
            address = format_address(self.context.bind_host, self.context.port)
            self.update_state(incarnation=str(uuid.uuid4()), address=address)

    def get_process_state(self) -> ProcessState:
        return ProcessState.RUNNING if self._state.incarnation else ProcessState.EXITED

    async def wait_for_exit(self) -> None:
        if self._state.incarnation:
            await self._has_exited.wait()

    async def connect(self) -> None:
        self._get_incarnation()

    async def disconnect(self) -> None:
        """There is no session to end."""

    async def stop(self) -> None:
        self.update_state(
            incarnation=None,
            applied_set=self._state.held_set,
            is_gate_open=False,
            is_read_only=True,
            ack_count=None,
            allowed_replicas=frozenset(),
            source_address=None,
            is_acking=False,
        )
        self._has_exited.set()

    async def read_status(self) -> EngineStatus:
        is_source_connected = self._receive_transactions()
        state, replicas = self._state, self._find_connected_replicas()
        return EngineStatus(
            incarnation=self._get_incarnation(),
            held_set=state.held_set,
            applied_set=state.applied_set,
            purged_set=state.purged_set,
            data_size=0,
            is_gate_open=state.is_gate_open,
            is_read_only=state.is_read_only,
            is_log_failed=False,
            unsafe_settings=(),
            ack_count=state.ack_count,
            fallback_count=0,
            allowed_replicas=state.allowed_replicas,
            connected_replicas=frozenset(replica.instance for replica in replicas),
            connected_acker_count=sum(replica.is_acking for replica in replicas),
            has_waiting_commits=state.held_set != state.applied_set,
            ack_wait_count=0,
            ack_wait_seconds=0.0,
            retains_logs=state.retains_logs,
            source_address=state.source_address,
            is_source_connected=is_source_connected,
            is_acking=state.is_acking,
            is_applier_running=True,
            replication_error=None,
            lag_seconds=0.0 if is_source_connected else None,
        )

    async def set_gate(self, *, is_open: bool) -> None:
        self.update_state(is_gate_open=is_open)

    async def close_remote_gate(self, instance: str, address: str, incarnation: str) -> None:
        raise EngineError(f"{instance} exists only in its agent's process")

    async def set_read_only(self, *, is_read_only: bool) -> None:
        self.update_state(is_read_only=is_read_only)

    async def set_ack_count(self, ack_count: int | None) -> None:
        applied_set = self._state.held_set if ack_count is None else self._state.applied_set
        self.update_state(ack_count=ack_count, applied_set=applied_set)

    async def set_allowed_replicas(self, instances: frozenset[str]) -> None:
        self.update_state(allowed_replicas=instances)

    async def disconnect_replicas(self, instances: frozenset[str]) -> None:
        """A replica in memory has no session, and so none that could fall silent."""

    async def set_source(self, address: str | None, *, acking: bool) -> None:
        self._receive_transactions()
        self.update_state(source_address=address, is_acking=acking and address is not None)

    async def set_log_retention(self, *, retains_logs: bool) -> None:
        self.update_state(retains_logs=retains_logs)

    async def read_log_inventory(self) -> LogInventory:
        return LogInventory(files=())

    async def read_previous_set(self, file: LogFile) -> GtidSet:
        raise EngineError(f"an in-memory engine has no log file {file.path}")

    async def purge_log(self, first_retained_file: LogFile) -> None:
        raise EngineError(f"an in-memory engine has no log file {first_retained_file.path}")

    async def restore_safe_settings(self) -> None:
        """No setting can drift."""

    async def write_marker(self) -> GtidSet:
        incarnation, held_set = self._get_incarnation(), self._state.held_set
        number = len(held_set - held_set.exclude_uuid(incarnation)) + 1
        held_set |= GtidSet.from_intervals([(incarnation, number, number)])
        self.update_state(held_set=held_set)
        while sum(peer.is_acking for peer in self._find_connected_replicas()) < (self._state.ack_count or 0):
            await asyncio.sleep(ACK_POLL_INTERVAL)
        self.update_state(applied_set=self._state.applied_set | held_set)
        return held_set

    async def start_clone(self, donor_address: str, rate_limit: int) -> None:
        if (donor := self._find_peer(donor_address)) is None:
            raise EngineError(f"{self.context.instance}: no donor runs at donor_address={donor_address}")
        copy = donor.applied_set
        self.update_state(is_clone_complete=True, held_set=copy, applied_set=copy, purged_set=copy)

    async def set_clone_rate(self, rate_limit: int) -> None:
        """A clone is complete when it starts."""

    async def read_clone_status(self) -> CloneStatus | None:
        status = CloneStatus(copied_bytes=0, total_bytes=0, is_complete=True)
        return status if self._state.is_clone_complete else None

    async def export_transactions(self, gtid_set: GtidSet, output_path: Path) -> GtidSet:
        raise EngineError(
            f"{self.context.instance}: an in-memory instance has no log to export {gtid_set} from"
        )

    async def are_markers(self, gtid_set: GtidSet) -> bool:
        return True

    async def commit_empty_transactions(self, gtid_set: GtidSet) -> None:
        self.update_state(
            held_set=self._state.held_set | gtid_set, applied_set=self._state.applied_set | gtid_set
        )

    async def find_log_tail(self, order: CutTail) -> LogTail | None:
        raise EngineError(f"{self.context.instance}: an in-memory instance has no log to cut")

    def _get_incarnation(self) -> str:
        if self._state.incarnation is None:
            raise EngineError(f"{self.context.instance} is not running")
        return self._state.incarnation

    def _find_peer(self, address: str) -> EngineState | None:
        if address not in self._peer_names:
            peers = self._table.read_cluster(self.context.cluster)
            self._peer_names = {peer.address: peer.instance for peer in peers}
        peer = self._table.read_state(self._peer_names[address]) if address in self._peer_names else None
        return peer if peer and peer.incarnation else None

    def _find_connected_replicas(self) -> list[EngineState]:
        replicas = map(self._table.read_state, self._state.allowed_replicas)
        return [replica for replica in replicas if replica and replica.is_connected_to(self._state)]

    def _receive_transactions(self) -> bool:
        """Copy the source's transactions. Return whether the receiver is connected."""
        state = self._state
        source = self._find_peer(state.source_address) if state.source_address else None
        if source is None or not state.is_connected_to(source):
            return False
        if (held_set := state.held_set | source.held_set) != state.held_set:
            self.update_state(held_set=held_set, applied_set=held_set)
        return True
