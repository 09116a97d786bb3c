"""Keeps a replica that has lost received transactions from counting as a copy of them in a failover.

MySQL deletes the relay log on RESET REPLICA, and on a change of the source while the applier is stopped.
"""

from msgspec.structs import replace

from ackctl.agent.instance import Instance
from ackctl.agent.log_continuity import LogContinuity, continue_log
from ackctl.engines.interface import EngineError, EngineStatus
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet


async def track_received_log(instance: Instance, status: EngineStatus) -> None:
    """Call with each status. Stop the process and raise if it has a loss that no source can repair."""
    state_file, role = instance.state_file, instance.configuration.role
    previous, instance.last_status = instance.last_status, status
    continuity = state_file.current.log_continuity
    lost_set = _find_lost_set(previous, status) if previous else EMPTY_GTID_SET
    if continuity is None or continuity.incarnation != status.incarnation:
        # The token survives a snapshot that is rolled back in place, so the last status is checked too.
        directory = instance.engine.context.data_directory
        continuity = continue_log(None if lost_set else continuity, status.incarnation, directory)
    if lost_set and previous and previous.incarnation == status.incarnation:
        instance.add_notice("relay_log_discarded", f"it has lost the received transactions {lost_set}")
        continuity = continuity or LogContinuity(status.incarnation, (), "")
        continuity = replace(continuity, discarded_set=continuity.discarded_set | lost_set)
    if continuity and continuity.discarded_set:
        continuity = replace(continuity, discarded_set=continuity.discarded_set - status.held_set)
    if continuity != state_file.current.log_continuity:
        state_file.update(log_continuity=continuity)
    if continuity and continuity.discarded_set and not (isinstance(role, ReplicaRole) and role.source):
        await state_file.flush()
        await instance.engine.stop()
        raise EngineError(f"the process was stopped, because it has lost {continuity.discarded_set}")


def _find_lost_set(previous: EngineStatus, status: EngineStatus) -> GtidSet:
    """A primary's `held_set` includes commits that it has not logged yet."""
    return (previous.held_set if previous.is_read_only else previous.applied_set) - status.held_set
