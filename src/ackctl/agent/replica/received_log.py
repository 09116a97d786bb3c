"""Keeps a replica that has lost received transactions from counting as a copy of them in a failover.

MySQL deletes the relay log on RESET REPLICA, and on a change of the source while the applier is stopped.
"""

from msgspec.structs import replace

from ackctl.agent.replica.log_continuity import LogContinuity, continue_log
from ackctl.agent.supervision.instance import Instance
from ackctl.engines.interface import EngineError
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.node.engine_status import EngineStatus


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
        continuity = _add_discarded_set(continuity, status.incarnation, lost_set)
    if continuity and continuity.discarded_set:
        continuity = replace(continuity, discarded_set=continuity.discarded_set - status.held_set)
    if continuity != state_file.current.log_continuity:
        state_file.update(log_continuity=continuity)
    if continuity and continuity.discarded_set and not (isinstance(role, ReplicaRole) and role.source):
        await state_file.flush()
        await instance.engine.stop()
        raise EngineError(f"the process was stopped, because it has lost {continuity.discarded_set}")


def _add_discarded_set(
    continuity: LogContinuity | None, incarnation: str, lost_set: GtidSet
) -> LogContinuity:
    continuity = continuity or LogContinuity(incarnation, (), "")
    return replace(continuity, discarded_set=continuity.discarded_set | lost_set)


def _find_lost_set(previous: EngineStatus, status: EngineStatus) -> GtidSet:
    """A primary's `held_set` includes commits that it has not logged yet."""
    return (previous.held_set if previous.is_read_only else previous.applied_set) - status.held_set


class RelayLogRepair:
    """Receives the transactions of a damaged relay log again. Valid for one run of the process."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._has_attempted = False
        """A second failure suggests that the source sends unreadable events."""
        self._may_have_copies = True

    def is_needed(self, status: EngineStatus) -> bool:
        """A source is configured only if it holds all that the replica does.

        A replica that cannot reach it keeps its relay log, whose set a failover may need as evidence.
        """
        configuration = self._instance.configuration
        return (
            status.is_relay_log_damaged
            and isinstance(configuration.role, ReplicaRole)
            and configuration.role.source is not None
            and configuration.incarnation == status.incarnation
            and (status.is_source_connected or status.source_address is None)
            and not (self._has_attempted or configuration.is_held or self._instance.is_receiver_paused)
        )

    async def discard_log(self, status: EngineStatus) -> None:
        state_file = self._instance.state_file

        async def record_loss(lost_set: GtidSet) -> None:
            continuity = _add_discarded_set(state_file.current.log_continuity, status.incarnation, lost_set)
            await state_file.save(log_continuity=continuity)

        self._has_attempted = self._may_have_copies = True
        self._instance.add_notice("relay_log_damaged", "its relay log is unreadable, and is received again")
        await self._instance.engine.discard_relay_log(record_loss)

    async def delete_obsolete_copies(self, role: ReplicaRole, status: EngineStatus) -> None:
        """A replica serves only after it has caught up, which covers the losses of earlier runs."""
        continuity = self._instance.state_file.current.log_continuity
        is_complete = (
            role.serving and status.is_applier_running and not (continuity and continuity.discarded_set)
        )
        if self._may_have_copies and is_complete:
            await self._instance.engine.delete_relay_log_copies()
            self._may_have_copies = False
