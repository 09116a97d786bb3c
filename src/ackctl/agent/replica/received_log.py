"""Keeps a replica that has lost received transactions from counting as a copy of them in a failover.

MySQL deletes the relay log on RESET REPLICA, and on a change of the source while the applier is stopped.
"""

from msgspec.structs import replace

from ackctl.agent.replica.log_continuity import continue_log
from ackctl.agent.storage.position_file import read_uptime
from ackctl.agent.supervision.instance import Instance
from ackctl.engines.interface import EngineError
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.continuity import needs_restart, should_discard_relay_log, update_continuity
from ackctl.protocol.node.engine_status import EngineStatus


async def track_received_log(instance: Instance, status: EngineStatus) -> None:
    """Call with each status. Stop the process and raise if it has a loss that no source can repair."""
    previous = instance.position_file.current.continuity
    if previous is None or previous.incarnation != status.incarnation:
        directory = instance.engine.context.data_directory
        previous = continue_log(previous, status.incarnation, directory, status.held_set)
    # An unsynced copy has acknowledged nothing that it has not applied.
    logged_set = status.held_set if status.is_read_only and not status.skips_fsync else status.applied_set
    continuity = update_continuity(previous, status.held_set, logged_set, read_uptime())
    instance.position_file.save(continuity=continuity)
    if instance.state_file.current.log_continuity:
        instance.state_file.update(log_continuity=None)
    if lost_set := continuity.discarded_set - previous.discarded_set:
        instance.add_notice("relay_log_discarded", f"it has lost the received transactions {lost_set}")
    if needs_restart(continuity, instance.configuration.role):
        await instance.engine.stop()
        raise EngineError(f"the process was stopped, because it has lost {continuity.discarded_set}")


class RelayLogRepair:
    """Receives the transactions of a damaged relay log again. Valid for one run of the process."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._has_attempted = False
        """A second failure suggests that the source sends unreadable events."""
        self._may_have_copies = True

    def is_needed(self, status: EngineStatus) -> bool:
        is_possible = not (self._has_attempted or self._instance.is_receiver_paused)
        return is_possible and should_discard_relay_log(status, self._instance.configuration)

    async def discard_log(self, status: EngineStatus) -> None:
        position_file = self._instance.position_file

        async def record_loss(lost_set: GtidSet) -> None:
            if continuity := position_file.current.continuity:
                discarded_set = continuity.discarded_set | lost_set
                position_file.save(continuity=replace(continuity, discarded_set=discarded_set))

        self._has_attempted = self._may_have_copies = True
        self._instance.add_notice("relay_log_damaged", "its relay log is unreadable, and is received again")
        await self._instance.engine.discard_relay_log(record_loss)

    async def delete_obsolete_copies(self, role: ReplicaRole, status: EngineStatus) -> None:
        """A replica serves only after it has caught up, which covers the losses of earlier runs."""
        continuity = self._instance.position_file.current.continuity
        is_complete = (
            role.serving and status.is_applier_running and not (continuity and continuity.discarded_set)
        )
        if self._may_have_copies and is_complete:
            await self._instance.engine.delete_relay_log_copies()
            self._may_have_copies = False
