"""The admin protocol: JSON lines with call IDs, so that one blocked call delays no other."""

import asyncio
import inspect
import time
import uuid
from typing import Annotated, Any, cast

import msgspec

from ackctl.protocol.gtid import GtidSet
from ackctl.sim.clone import CloneRecipient, CloneStatus, read_stored_status
from ackctl.sim.commit import MARKER_KEY
from ackctl.sim.database import Database
from ackctl.sim.peer import split_address
from ackctl.sim.records import decode_batch, encode_batch, split_records
from ackctl.sim.resp import MAX_REQUEST_SIZE, encode_error
from ackctl.sim.row_views import RowViews

PositiveInteger = Annotated[int, msgspec.Meta(ge=1, le=2**62)]
Duration = Annotated[float, msgspec.Meta(ge=0)]


class Call(msgspec.Struct):
    id: int
    method: str
    arguments: dict[str, Any] = {}


def _parse_key(text: str | None) -> bytes | None:
    return None if text is None else bytes.fromhex(text)


class Admin:
    """Each public method is an admin call. Arguments are validated against its annotations."""

    def __init__(self, database: Database) -> None:
        self.agent_session: AdminSession | None = None
        self._database = database
        self._evidence = database.storage.evidence
        self._recipient: CloneRecipient | None = None
        self._uploaded_records = b""
        self._row_views = RowViews(database.storage.table)
        self._stored_clone_status = read_stored_status(database.storage.directory)

    def read_status(self) -> dict[str, object]:
        database = self._database
        storage, committer, receiver = database.storage, database.committer, database.receiver
        # As on MySQL, a transaction that is reported as applied survives a power loss.
        if not storage.skips_fsync:
            storage.sync_pending_records()
        return {
            "incarnation": database.incarnation,
            "held_set": (
                storage.table.applied if storage.unlogged.is_batching else storage.log.held
            ).get_set(),
            "applied_set": storage.table.applied.get_set(),
            "purged_set": storage.log.purged_set | storage.unlogged.get_set(),
            "data_size": storage.bulk_size + storage.snapshot_size,
            "is_gate_open": database.is_gate_open,
            "is_read_only": database.is_read_only,
            "keeps_readers": database.keeps_readers,
            "is_log_failed": storage.log.is_failed,
            "ack_count": committer.effective_ack_count or None,
            "ack_timeout": committer.ack_timeout,
            "commit_delay": committer.get_delay(),
            "fallback_count": committer.fallback_count,
            "allowed_replicas": database.source.allowed_replicas,
            "connected_replicas": list(database.source.sessions),
            "replica_ports": [session.peer_port for session in database.source.sessions.values()],
            "connected_acker_count": database.source.count_ackers(),
            "has_waiting_commits": bool(committer.waiting_groups),
            "is_committing": committer.is_committing,
            "log_file_position": storage.log.segments[-1].start_position,
            "log_position": storage.log.end_position,
            "ack_wait_count": committer.ack_wait_count,
            "ack_wait_seconds": committer.ack_wait_seconds,
            "commit_histogram": committer.commit_histogram,
            "refused_write_count": database.refused_write_count,
            "retains_logs": storage.retains_logs,
            "source_address": receiver.source_address,
            "is_source_connected": receiver.is_connected,
            "received_position": receiver.received_size,
            "heartbeat_count": receiver.heartbeat_count,
            "is_acking": receiver.is_acking,
            "is_applier_running": True,
            "replication_error": receiver.error,
            "lag_seconds": receiver.get_lag(),
            "is_draining": database.is_draining,
            "is_applier_ordered": not storage.unlogged.is_batching,
            "is_relaxed": storage.skips_fsync,
            "has_read_lock": database.faults.hold_read_lock,
            "activities": receiver.applier.sample_activity(),
        }

    def set_gate(self, is_open: bool) -> None:
        database = self._database
        database.is_gate_open, database.keeps_readers = is_open, False
        if not is_open:
            message = (
                f"UNKNOWN the write gate closed ({database.describe_acks()}); the write may still commit"
            )
            database.committer.abandon_writers(encode_error(message))
        self._evidence.write_event("gate_open", is_open)

    async def admit_markers(self) -> None:
        self.set_gate(False)
        self._database.keeps_readers = True
        await self.set_read_only(False)

    def set_relaxed(self, is_relaxed: bool) -> None:
        self._database.storage.skips_fsync = is_relaxed
        self._database.storage.sync_pending_records()
        if not is_relaxed:
            self.set_batching(False)

    def set_batching(self, is_batching: bool) -> None:
        storage = self._database.storage
        storage.unlogged.set_batching(is_batching=is_batching and storage.skips_fsync)

    def set_draining(self, is_draining: bool) -> None:
        self._database.is_draining = is_draining

    async def set_read_only(self, is_read_only: bool) -> None:
        await self._database.set_read_only(is_read_only)
        self._evidence.write_event("read_only", is_read_only)

    def set_ack_count(self, ack_count: PositiveInteger | None) -> None:
        self._database.committer.set_ack_count(ack_count)

    def set_commit_delay(self, seconds: Duration, lifetime: Duration) -> None:
        self._database.committer.set_delay(seconds, lifetime)

    def set_ack_timeout(self, seconds: Duration | None) -> None:
        self._database.committer.set_ack_timeout(seconds)

    def set_allowed_replicas(self, instances: frozenset[str]) -> None:
        self._database.source.set_allowed_replicas(instances)
        self._evidence.write_event("allowed_replicas", sorted(instances))

    def set_source(self, address: str | None, acking: bool) -> None:
        self._database.receiver.set_source(address, acking=acking)

    def set_log_retention(self, retains_logs: bool) -> None:
        self._database.storage.retains_logs = retains_logs
        self._database.storage.start_maintenance()

    def read_log_inventory(self) -> dict[str, object]:
        storage = self._database.storage
        return {
            "files": storage.log.describe_segments(),
            "backlog_size": storage.log.end_position - storage.applied_position,
        }

    def read_previous_set(self, path: str) -> object:
        return self._database.storage.log.get_segment(path).previous_set

    async def purge_log(self, first_retained_path: str) -> None:
        storage = self._database.storage
        await storage.purge_log(storage.log.get_segment(first_retained_path).start_position)

    def set_link_bandwidth(self, bandwidth: PositiveInteger) -> None:
        self._database.link.set_bandwidth(bandwidth)

    async def write_marker(self) -> object:
        if refusal := self._database.get_write_refusal(is_marker=True):
            raise ValueError(refusal)
        return await self._database.committer.write_marker()

    def commit_empty_transactions(self, gtid_set: str) -> None:
        if refusal := self._database.get_write_refusal(is_marker=True):
            raise ValueError(refusal)
        for origin, number in GtidSet.parse(gtid_set).iterate_gtids():
            self._database.committer.commit_empty_transaction(str(uuid.UUID(origin)), number)

    def upload_records(self, data: bytes, offset: int) -> None:
        self._uploaded_records = self._uploaded_records[:offset] + data

    def replay_records(self, transaction_count: int) -> None:
        """Log and apply the first `transaction_count` uploaded transactions, as a receiver would."""
        records, self._uploaded_records = self._uploaded_records, b""
        storage, batches = self._database.storage, []
        for payload in split_records(records):
            batch = decode_batch(payload, time.monotonic())
            count = min(batch.count, transaction_count)
            transaction_count -= count
            if count and not storage.log.held.contains_gtid(batch.origin, batch.first_number):
                rows = {"keys": batch.keys[:count], "values": batch.values[:count]}
                batches.append(msgspec.structs.replace(batch, count=count, **rows))
        if batches:
            storage.append_records(b"".join(map(encode_batch, batches)), batches, is_synced=True)
            for batch in batches:
                storage.table.apply_batch(batch)
            storage.applied_position = storage.log.end_position

    def start_clone(self, donor_address: str, rate_limit: PositiveInteger) -> None:
        split_address(donor_address)
        database, recipient = self._database, self._recipient
        if recipient is not None:
            if not recipient.is_closed and recipient.donor_address == donor_address:
                recipient.set_rate(rate_limit)
                return
            recipient.close_connection("another clone was started")
        self._recipient = CloneRecipient(
            database.options, database.link, database.faults, donor_address, rate_limit
        )

    def set_clone_rate(self, rate_limit: PositiveInteger) -> None:
        if self._recipient is not None:
            self._recipient.set_rate(rate_limit)

    def read_clone_status(self) -> CloneStatus | None:
        return self._stored_clone_status if self._recipient is None else self._recipient.status

    def measure_table(self) -> tuple[int, int]:
        """Return the size of the preloaded and the written data, and the number of rows."""
        storage = self._database.storage
        return storage.bulk_size + storage.snapshot_size, len(storage.table.rows)

    def add_view(self, primary_uuid: str) -> tuple[int, int]:
        """Return the ID of a new view, and the earliest position at which it can be opened."""
        view_id = self._row_views.add_view(primary_uuid)
        return view_id, self._row_views.get_view(view_id).get_position()

    async def open_view(self, view_id: int, number: int) -> GtidSet:
        return await self._row_views.get_view(view_id).open_at(number)

    def find_view_key(
        self, view_id: int, lower: str | None, upper: str | None, row_count: PositiveInteger
    ) -> str | None:
        key = self._row_views.get_view(view_id).find_key(_parse_key(lower), _parse_key(upper), row_count)
        return None if key is None else key.hex()

    def hash_view_rows(self, view_id: int, lower: str | None, upper: str | None) -> tuple[int, str]:
        return self._row_views.get_view(view_id).hash_rows(_parse_key(lower), _parse_key(upper))

    def close_view(self, view_id: int) -> None:
        self._row_views.close_view(view_id)

    async def change_first_row(self) -> bool:
        """Give the lowest key another value without a transaction. Return whether a row exists."""
        storage = self._database.storage
        rows = storage.table.copy_rows()
        rows.pop(MARKER_KEY, None)  # The next marker would repair it.
        if not rows:
            return False
        key = min(rows)
        storage.table.set_value(key, (b"1" if rows[key].startswith(b"0") else b"0") + rows[key][1:])
        await storage.write_snapshot()
        return True

    def set_faults(self, faults: dict[str, bool]) -> None:
        database = self._database
        known_names = database.faults.__struct_fields__
        if unknown_names := faults.keys() - known_names:
            raise ValueError(f"unknown faults {sorted(unknown_names)}; expected any of {known_names}")
        for name, is_active in faults.items():
            setattr(database.faults, name, is_active)
        log = database.storage.log
        if log.is_disk_full and not database.faults.full_disk:
            log.is_failed = False
        log.is_disk_full = database.faults.full_disk
        database.committer.flush_group()
        database.receiver.resume_logging()
        database.receiver.applier.resume_applying()
        if self._recipient is not None:
            self._recipient.update_stall()


_METHODS = {
    name: method for name, method in vars(Admin).items() if inspect.isfunction(method) and name[0] != "_"
}


class AdminSession(asyncio.Protocol):
    """An agent's session ends that of the previous agent, with its calls that have not started."""

    def __init__(self, admin: Admin, *, is_agent: bool) -> None:
        self._admin = admin
        self._is_agent = is_agent
        self._buffer = b""
        self._tasks: set[asyncio.Task[None]] = set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._is_agent:
            if self._admin.agent_session is not None:
                self._admin.agent_session.end_session()
            self._admin.agent_session = self
        self._transport.write(b"+OK\r\n")

    def connection_lost(self, exc: Exception | None) -> None:
        self.end_session()

    def end_session(self) -> None:
        self._transport.close()
        for task in self._tasks:
            task.cancel()

    def data_received(self, data: bytes) -> None:
        *lines, self._buffer = (self._buffer + data).split(b"\n")
        try:
            if len(self._buffer) > MAX_REQUEST_SIZE:
                raise ValueError(f"call exceeds {MAX_REQUEST_SIZE} bytes")
            calls = [msgspec.json.decode(line, type=Call) for line in lines]
        except (ValueError, RecursionError, msgspec.DecodeError) as error:
            self._send_reply({"id": None, "error": f"malformed call: {error}"})
            self.end_session()
            return
        for call in calls:
            task = asyncio.create_task(self._run_call(call))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _run_call(self, call: Call) -> None:
        try:
            result = self._invoke_method(call)
            self._send_reply(
                {"id": call.id, "result": await result if asyncio.iscoroutine(result) else result}
            )
        except (ValueError, OSError, msgspec.ValidationError) as error:
            self._send_reply({"id": call.id, "error": str(error)})

    def _invoke_method(self, call: Call) -> object:
        if (method := _METHODS.get(call.method)) is None:
            raise ValueError(f"unknown method {call.method!r}")
        types = {name: annotation for name, annotation in method.__annotations__.items() if name != "return"}
        if call.arguments.keys() != types.keys():
            raise ValueError(f"{call.method} takes {sorted(types)}, got {sorted(call.arguments)}")
        arguments = {name: msgspec.convert(value, types[name]) for name, value in call.arguments.items()}
        return method(self._admin, **arguments)

    def _send_reply(self, reply: dict[str, object]) -> None:
        if not self._transport.is_closing():
            self._transport.write(msgspec.json.encode(reply) + b"\n")
