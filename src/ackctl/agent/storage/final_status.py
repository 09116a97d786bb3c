"""Reads the GTID set of a deposed primary that was removed during its absence.

Its log does not show transactions that were committed without a log entry, such as those of a dump.
"""

import asyncio
import contextlib
import time

from ackctl.agent.storage.log_tail import cut_tail, track_commits
from ackctl.agent.supervision.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.engines.interface import EngineError
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.observation import InstanceState

POLL_INTERVAL = 0.2
ANSWER_TIMEOUT = 10.0
"""Seconds without an answer, and without a start that progresses."""


async def read_final_status(instance: Instance) -> None:
    """Call before the stop. A crashed copy is started once, fenced as by rule 3."""
    if not _is_unread(instance):
        return
    try:
        if not instance.has_process():
            await instance.engine.disconnect()
            await cut_tail(instance)
            await instance.prepare_engine()
            await instance.engine.start()
        status = await _wait_for_status(instance)
    except OPERATION_ERRORS as error:
        instance.add_notice("copy_not_read", f"its GTID set is unknown: {describe_error(error)}")
    else:
        track_commits(instance, status)
        instance.last_held_set |= status.held_set


def _is_unread(instance: Instance) -> bool:
    configuration = instance.configuration
    return (
        configuration.lifecycle is Lifecycle.STOPPED
        and isinstance(configuration.tail_order, CutTail)
        and configuration.tail_order.incarnation == configuration.incarnation
        and not (configuration.disposition or instance.last_held_set)
        and not instance.retained_directory.is_recorded
        and (instance.state_file.current.semi_sync_period is not None or instance.has_process())
        and instance.engine.has_data_files()
    )


async def _wait_for_status(instance: Instance) -> EngineStatus:
    deadline = time.monotonic() + ANSWER_TIMEOUT
    while instance.has_process() and not instance.configuration.is_final and time.monotonic() < deadline:
        with contextlib.suppress(*OPERATION_ERRORS):
            async with asyncio.timeout(OPERATION_TIMEOUT):
                await instance.engine.disconnect()
                await instance.engine.connect()
                return await instance.engine.read_status()
        instance.publish_observation(InstanceState.DOWN)
        start = instance.observation.activities.get(ActivityKind.START) if instance.observation else None
        if start and start.state is ActivityState.PROGRESSING:
            deadline = time.monotonic() + ANSWER_TIMEOUT
        await asyncio.sleep(POLL_INTERVAL)
    raise EngineError("its process has not answered")
