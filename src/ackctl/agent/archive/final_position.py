"""Records where the archive of a deleted cluster must end."""

from msgspec import UNSET

from ackctl.agent.instance.instance import Instance
from ackctl.engines.interface import get_wall_time
from ackctl.protocol.archive import AcknowledgedSet, FinalPosition, is_applied_set_acknowledged
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.node.engine_status import EngineStatus


async def record_final_position(instance: Instance, status: EngineStatus) -> None:
    """`status` was read after the gate closed for a deletion. Semi-sync must still be on."""
    configuration, closed_at = instance.configuration, get_wall_time()
    if not configuration.backup:
        return
    later_status, state = await instance.engine.read_status(), instance.state_file.current
    if is_applied_set_acknowledged(state.semi_sync_period, state.guarantee, status, later_status):
        acknowledged = AcknowledgedSet(status.applied_set, closed_at, configuration.version)
        instance.state_file.update(final_position=FinalPosition(acknowledged, later_status.purged_set))
        instance.archive_status = ArchiveStatus(is_complete=False)


def restore_archive_status(instance: Instance) -> None:
    """Call before a stop is reported, which without this status means that the position is unknown."""
    if not instance.state_file.current.final_position:
        instance.archive_status = None
    elif instance.archive_status is None:
        instance.archive_status = ArchiveStatus(is_complete=False)


def clear_final_position(instance: Instance) -> None:
    """After a cancelled deletion the cluster commits again."""
    if instance.state_file.current.final_position:
        instance.state_file.update(final_position=UNSET)
        instance.archive_status = None
