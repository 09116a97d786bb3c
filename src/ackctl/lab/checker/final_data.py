"""Reads the primary's rows and every copy's table checksums, after the load has stopped."""

import asyncio
import contextlib
from collections.abc import Sequence
from time import monotonic

import numpy as np

from ackctl.engines.interface import EngineError
from ackctl.lab.checker import mysql_source, sim_source
from ackctl.lab.checker.evidence import Checksums, ClusterEvidence
from ackctl.lab.errors import LabError
from ackctl.lab.instances import InstanceLocation
from ackctl.lab.load.sessions import SESSION_ERRORS, open_session
from ackctl.lab.load.transfers import compute_updated_keys
from ackctl.lab.load.workload import ClusterLoad
from ackctl.protocol.gtid import GtidSet

APPLY_STALL_TIMEOUT = 5.0
POLL_INTERVAL = 0.05


async def collect_stored_rows(evidence: ClusterEvidence, primary: InstanceLocation) -> None:
    history = evidence.history
    keys = history.writes["key"].astype(np.int64)
    try:
        session = await open_session(history.load, primary.address, history.run_id)
        with contextlib.closing(session):
            evidence.stored_write_ids = await session.read_write_ids(np.unique(keys).tolist())
            if history.load.workload == "production":
                updated_keys = compute_updated_keys(history.load, keys, history.writes["write_id"])
                evidence.stored_rows = await session.read_rows(np.unique(updated_keys).tolist())
    except SESSION_ERRORS as error:
        raise LabError(f"cannot read the final data from {primary.name}: {error!r}") from error


async def read_checksums(
    load: ClusterLoad, locations: Sequence[InstanceLocation], expected_set: GtidSet
) -> dict[str, Checksums]:
    """Leave out the copies that fail, or that stop before they have applied `expected_set`."""
    results = await asyncio.gather(*(_read_copy(load, location, expected_set) for location in locations))
    return {item.name: result for item, result in zip(locations, results, strict=True) if result is not None}


async def _read_copy(
    load: ClusterLoad, location: InstanceLocation, expected_set: GtidSet
) -> Checksums | None:
    account = load.mysql_account if load.engine == "mysql" else None
    read_applied_set = mysql_source.read_applied_set if account else sim_source.read_applied_set
    previous_set, deadline = None, 0.0
    try:
        while missing_set := expected_set - await read_applied_set(location):
            if missing_set != previous_set:
                previous_set, deadline = missing_set, monotonic() + APPLY_STALL_TIMEOUT
            elif monotonic() > deadline:
                return None
            await asyncio.sleep(POLL_INTERVAL)
        if account:
            return await mysql_source.read_checksums(location, account.database)
        return await asyncio.to_thread(sim_source.read_checksums, location)
    except (*SESSION_ERRORS, EngineError):
        return None
