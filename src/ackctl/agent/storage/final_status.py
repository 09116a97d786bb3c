"""Reads the GTID set of a deposed primary that was removed during its absence.

Its log does not show transactions that were committed without a log entry, such as those of a dump.
"""

import asyncio
import contextlib
import time

from msgspec import UNSET

from ackctl.agent.storage.log_tail import cut_tail, track_commits
from ackctl.agent.storage.state_file import FinalRead
from ackctl.agent.supervision.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.engines.interface import EngineError
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.observation import InstanceState

POLL_INTERVAL = 0.2
ANSWER_TIMEOUT = 10.0
"""Seconds without an answer, and without a start that progresses."""


async def read_final_status(instance: Instance) -> None:
    """Call before the stop. A crashed copy is started once, fenced as by rule 3."""
    configuration, state = instance.configuration, instance.state_file.current
    order = configuration.tail_order
    if not (
        configuration.lifecycle is Lifecycle.STOPPED
        and isinstance(order, CutTail)
        and order.incarnation == configuration.incarnation
    ):
        return
    if state.final_read is not UNSET and state.final_read.incarnation == order.incarnation:
        instance.last_held_set = instance.last_held_set or state.final_read.held_set or EMPTY_GTID_SET
    if _is_unread(instance, order.incarnation):
        await _read_copy(instance, order.incarnation)
    elif instance.last_held_set and state.semi_sync_period is None:
        # The process may have answered before the removal, and a new agent would not start it again.
        await _save_read(instance, FinalRead(order.incarnation, instance.last_held_set))


async def _read_copy(instance: Instance, incarnation: str) -> None:
    await _save_read(instance, FinalRead(incarnation))
    try:
        if not instance.has_process():
            await instance.engine.disconnect()
            await cut_tail(instance)
            await instance.prepare_engine()
            await instance.engine.start()
        status = await _wait_for_status(instance)
    except OPERATION_ERRORS as error:
        instance.add_notice("copy_not_read", f"its GTID set is unknown: {describe_error(error)}")
        instance.state_file.update(final_read=UNSET)
    else:
        track_commits(instance, status)
        instance.last_held_set |= status.held_set
        await _save_read(instance, FinalRead(incarnation, instance.last_held_set))


async def _save_read(instance: Instance, final_read: FinalRead) -> None:
    """A full disk must prevent neither the read nor the stop, which repeats the flush."""
    with contextlib.suppress(OSError):
        await instance.state_file.save(final_read=final_read)


def _is_unread(instance: Instance, incarnation: str) -> bool:
    state = instance.state_file.current
    is_pending = state.final_read == FinalRead(incarnation)
    return (
        not (instance.configuration.disposition or instance.last_held_set)
        and not instance.retained_directory.is_recorded
        and (is_pending or state.semi_sync_period is not None or instance.has_process())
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
