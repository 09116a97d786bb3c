"""Completes the GTID set of a finished clone.

A statement that changes nothing in InnoDB has no redo record, so the clone can lack its GTID although it has
later ones. Replication would then run an old DROP TABLE IF EXISTS after the table's creation.
"""

import asyncio
import contextlib

from ackctl.agent.instance.instance import Instance
from ackctl.agent.peers import PeerError
from ackctl.engines.interface import EngineError
from ackctl.protocol.configuration import CloneOrder, Manifest
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.recovery.inventory import InventoryEntry

DONOR_TIMEOUT = 5.0
DONOR_POLL_INTERVAL = 0.1


def _find_gaps(gtid_set: GtidSet) -> GtidSet:
    return GtidSet.from_intervals(gtid_set.iterate_gaps())


def _find_overtaken_set(applied_set: GtidSet, manifest: Manifest | None) -> GtidSet:
    """Return the missing last transactions of each origin whose successor may have begun in `applied_set`.

    They leave no gap. The checkpoint has all transactions of each former primary.
    """
    if not (manifest and manifest.primary):
        return EMPTY_GTID_SET
    missing_set = manifest.checkpoint - applied_set - manifest.no_op_set
    unfinished_origins = {manifest.primary[1], *(origin for origin, _ in missing_set.entries)}
    begun_origins = unfinished_origins & {origin for origin, _ in (applied_set - manifest.no_op_set).entries}
    return GtidSet.from_intervals(
        (origin, first, last)
        for origin, first, last in missing_set.exclude_uuid(manifest.primary[1]).iterate_intervals()
        if begun_origins > {origin}
    )


async def check_completed_clone(instance: Instance) -> None:
    """Call before the first status. Later, an applied statement could hide an empty table."""
    state = instance.state_file.current.provisioning
    if state.phase is ProvisioningPhase.RECOVERING and state.attempt:
        instance.clone_defect = await instance.engine.find_clone_defect() or await close_clone_gaps(instance)
        if instance.clone_defect:
            raise EngineError(instance.clone_defect)


async def close_clone_gaps(instance: Instance) -> str | None:
    """Call before the clone first gets a source. Return why it must be discarded, or None."""
    applied_set, manifest = (await instance.engine.read_status()).applied_set, instance.configuration.manifest
    donor = None
    if manifest and manifest.primary:
        # A promotion need not reconfigure the recipient, but precedes the donor's first transaction from it.
        known_set = manifest.checkpoint | manifest.no_op_set
        if unknown_set := applied_set.exclude_uuid(manifest.primary[1]) - known_set:
            if (donor := await _read_donor(instance, applied_set)) is None:
                return f"the clone has {unknown_set}, maybe of a later primary, and its donor does not answer"
            donor_manifest = donor.configuration.manifest or manifest
            if donor_manifest.version > manifest.version and donor_manifest.primary != manifest.primary:
                manifest = donor_manifest
    # An imported history can have gaps of its own.
    gap_set = _find_gaps(applied_set) - _find_gaps(manifest.checkpoint if manifest else EMPTY_GTID_SET)
    overtaken_set = _find_overtaken_set(applied_set, manifest)
    if not (missing_set := gap_set | overtaken_set):
        return None
    if (donor := donor or await _read_donor(instance, applied_set)) is None:
        return f"the clone lacks {missing_set} before transactions that it has, and its donor does not answer"
    donor_set = donor.observation.applied_set
    gap_set &= donor_set
    # Only the numbers that a primary assigns show the order of commits, of which a clone has a prefix.
    unordered_set = gap_set.exclude_uuid(manifest.primary[1]) if manifest and manifest.primary else gap_set
    # An origin that has passed the checkpoint is no former primary: a client replays its transactions.
    for origin, _ in (donor_set - manifest.checkpoint - manifest.no_op_set).entries if manifest else ():
        overtaken_set = overtaken_set.exclude_uuid(origin)
    if unordered_set := unordered_set | overtaken_set:
        return f"the clone lacks {unordered_set}, which may precede transactions that it has"
    if gap_set:
        await instance.engine.add_purged_set(gap_set)
        instance.add_notice("clone_gaps_closed", f"the clone includes {gap_set}, but lacked their GTIDs")
    return None


async def _read_donor(instance: Instance, cloned_set: GtidSet) -> InventoryEntry | None:
    """Return the donor's state, from a moment after the end of the clone."""
    host, order = instance.host, instance.configuration.provisioning
    if not isinstance(order, CloneOrder):
        return None
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(DONOR_TIMEOUT):
            while True:
                with contextlib.suppress(PeerError):
                    entries = await host.peers.call_route(
                        order.donor.agent_address,
                        "/v1/inventory",
                        list[InventoryEntry],
                        timeout=DONOR_TIMEOUT,
                        body=b"",
                    )
                    for entry in entries:
                        if (
                            entry.observation.instance == order.donor.instance
                            and cloned_set <= entry.observation.applied_set
                        ):
                            return entry
                await asyncio.sleep(DONOR_POLL_INTERVAL)
    return None
