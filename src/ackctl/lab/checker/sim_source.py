"""Evidence from simulated instances, which copy each batch that they log to an evidence directory."""

import asyncio
import contextlib
from pathlib import Path
from zlib import crc32

from ackctl.lab.checker.evidence import AckCountChange, Checksums, FinalState, Incarnation, Receipt
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load.sim_session import RespConnection, parse_info
from ackctl.lab.waiting import wait_until
from ackctl.protocol.gtid import GtidSet
from ackctl.sim.commit import MARKER_KEY
from ackctl.sim.offline import RunEvidence, read_contents, read_evidence
from ackctl.sim.options import read_options
from ackctl.sim.records import FormatError


def find_evidence_directory(location: InstanceLocation) -> Path | None:
    try:
        directory = read_options(Path(location.runtime_directory)).evidence_directory
    except FileNotFoundError:
        return None
    return Path(directory) if directory else None


def read_incarnations(evidence_directory: Path, cluster: str) -> list[Incarnation]:
    return [_convert_run(run) for run in read_evidence(evidence_directory, cluster)]


async def read_final_state(location: InstanceLocation, timeout: float) -> FinalState | None:
    """Return None if the instance does not answer."""
    try:
        async with asyncio.timeout(timeout):
            fields = await _read_info(location)
    except OSError:
        return None
    if fields["instance"] != location.name:
        return None  # A later instance has reused the port.
    return FinalState(
        is_primary=fields["role"] == "primary",
        is_gate_open=fields["gate_open"] == "1",
        connected_replica_count=int(fields["connected_replicas"]),
        ack_count=int(fields["ack_count"]),
        held_set=GtidSet.parse(fields["held_set"]),
    )


async def read_applied_set(location: InstanceLocation) -> GtidSet:
    return GtidSet.parse((await _read_info(location))["applied_set"])


def read_checksums(location: InstanceLocation) -> Checksums:
    """Return the checksum of the rows that a recovery of the instance's files would find."""

    def try_reading() -> Checksums | None:
        try:
            rows = read_contents(Path(location.data_directory)).rows
        except (OSError, FormatError):  # The instance purges its log meanwhile.
            return None
        return {"rows": sum(crc32(value, crc32(key)) for key, value in rows.items() if key != MARKER_KEY)}

    return wait_until(try_reading, f"readable files in {location.data_directory}")


async def _read_info(location: InstanceLocation) -> dict[str, str]:
    with contextlib.closing(await RespConnection.open(location.address)) as connection:
        return parse_info(await connection.execute("INFO"))


def _convert_run(run: RunEvidence) -> Incarnation:
    receipts = [Receipt(run.started_at, *interval) for interval in run.initial_set.iterate_intervals()]
    receipts.extend(
        Receipt(batch.received_at, batch.origin, batch.first_number, batch.first_number + batch.count - 1)
        for batch in run.read_batches()
    )
    changes = [
        AckCountChange(event.time, event.time, event.value)
        for event in run.events
        if event.name == "ack_count"
    ]
    return Incarnation(run.instance, run.incarnation, receipts, changes, run.started_at)
