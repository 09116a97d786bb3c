"""Rule 21: keeps a reader of the log from resuming with commits that a failover has discarded."""

import asyncio
import contextlib

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance
from ackctl.protocol.configuration import Manifest, PrimaryRole, Role
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.node.engine_status import EngineStatus

FINAL_READ_TIMEOUT = 0.5


async def add_failover_marks(
    instance: Instance, manifest: Manifest | None, role: Role, status: EngineStatus
) -> bool:
    """Call before `role` is applied. Return whether `status` is outdated.

    A fenced instance gets no mark. It may be errant, and a new reader could start from a snapshot of it.
    """
    is_primary = isinstance(role, PrimaryRole)
    if status.failover_marks is None or not (isinstance(role, PrimaryRole) or role.source):
        return False
    marks = (manifest and manifest.failover_marks) or EMPTY_GTID_SET
    if not (missing_marks := marks - status.failover_marks):
        return False
    await instance.engine.add_failover_marks(missing_marks)
    if is_primary:
        instance.add_notice(
            "log_readers_stopped",
            f"a reader of the log may have commits that the cluster has discarded, so every member refuses "
            f"readers without {missing_marks}; check each with `ackctl resume-reader {instance.cluster}`",
        )
    return True


async def read_final_log_set(instance: Instance) -> GtidSet:
    """Call after a primary's crash. Files that this agent has not seen in use may be an older snapshot."""
    observation, period = instance.last_running_observation, instance.state_file.current.semi_sync_period
    if observation and period and observation.incarnation == period.incarnation:
        with contextlib.suppress(*OPERATION_ERRORS):
            async with asyncio.timeout(FINAL_READ_TIMEOUT):
                return await instance.engine.read_final_log_set(period.incarnation)
    return EMPTY_GTID_SET
