"""Keeps a replica that has lost received transactions from counting as a copy of them in a failover.

MySQL deletes the relay log on RESET REPLICA, and on a change of the source while the applier is stopped.
"""

from msgspec.structs import replace

from ackctl.agent.instance import Instance
from ackctl.agent.log_continuity import LogContinuity, continue_log
from ackctl.engines.interface import EngineError, EngineStatus
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.gtid import EMPTY_GTID_SET


async def track_received_log(instance: Instance, previous: EngineStatus | None, status: EngineStatus) -> None:
    """Call with each status. Stop the process and raise if it has a loss that no source can repair."""
    state_file = instance.state_file
    continuity = state_file.current.log_continuity
    if continuity is None or continuity.incarnation != status.incarnation:
        continuity = continue_log(continuity, status.incarnation, instance.engine.context.data_directory)
    lost_set = EMPTY_GTID_SET
    if previous and previous.is_read_only and previous.incarnation == status.incarnation:
        lost_set = previous.held_set - status.held_set
    if lost_set:
        continuity = continuity or LogContinuity(status.incarnation, (), "")
        if not lost_set <= continuity.discarded_set:
            instance.add_notice("relay_log_discarded", f"it has lost the received transactions {lost_set}")
    if continuity and (lost_set or continuity.discarded_set):
        discarded_set = (continuity.discarded_set | lost_set) - status.held_set
        continuity = replace(continuity, discarded_set=discarded_set)
    if continuity != state_file.current.log_continuity:
        state_file.update(log_continuity=continuity)
    role = instance.configuration.role
    if continuity and continuity.discarded_set and not (isinstance(role, ReplicaRole) and role.source):
        await state_file.flush()
        await instance.engine.stop()
        raise EngineError(f"the process was stopped, because it has lost {continuity.discarded_set}")
