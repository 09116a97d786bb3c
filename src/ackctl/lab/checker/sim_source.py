"""Evidence from simulated instances, which copy each batch that they log to an evidence directory."""

import asyncio
from pathlib import Path

from ackctl.lab.checker.evidence import AckCountChange, FinalState, Incarnation, Receipt
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load.sessions import RespConnection
from ackctl.protocol.gtid import GtidSet
from ackctl.sim.offline import RunEvidence, read_evidence
from ackctl.sim.options import read_options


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
            connection = await RespConnection.open(location.address)
            try:
                reply = await connection.execute("INFO")
            finally:
                connection.close()
    except OSError:
        return None
    fields = dict(line.split(":", 1) for line in reply.decode().splitlines() if ":" in line)
    if fields["instance"] != location.name:
        return None  # A later instance has reused the port.
    return FinalState(
        is_primary=fields["role"] == "primary",
        is_gate_open=fields["gate_open"] == "1",
        connected_replica_count=int(fields["connected_replicas"]),
        ack_count=int(fields["ack_count"]),
        held_set=GtidSet.parse(fields["held_set"]),
    )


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
