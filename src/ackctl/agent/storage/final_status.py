"""Reads the GTID set of a deposed primary that was removed during its absence.

Its log does not show transactions that were committed without a log entry, such as those of a dump.
"""

import asyncio
import contextlib
import time

from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.instance.start_tracker import MAX_STARTUP_EXIT_COUNT
from ackctl.agent.instance.state_file import FinalRead
from ackctl.agent.storage.log_tail import cut_tail, track_commits
from ackctl.engines.interface import EngineError
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.observation import InstanceState

POLL_INTERVAL = 0.2
ANSWER_TIMEOUT = 10.0
"""Seconds without an answer, and without a start that progresses."""


async def read_final_status(instance: Instance) -> bool:
    """Call before the stop. A crashed copy is started, fenced as by rule 3.

    Return False if the copy may hold transactions that no report has shown.
    """
    configuration, state = instance.configuration, instance.state_file.current
    incarnation, order = configuration.incarnation, configuration.tail_order
    # No cut is ordered after a fence, which the primary may have missed, or after an accepted data loss.
    primary_traces = (order if isinstance(order, CutTail) else None, state.semi_sync_period, state.final_read)
    was_primary = any(item and item.incarnation == incarnation for item in primary_traces)
    if not (configuration.lifecycle is Lifecycle.STOPPED and incarnation and was_primary):
        return True
    if state.final_read and state.final_read.incarnation == incarnation and state.final_read.held_set:
        instance.last_held_set |= state.final_read.held_set
    elif _is_unread(instance):
        if instance.retained_directory.is_recorded or not instance.has_data_files():
            return not instance.may_have_unreadable_data()
        return await _read_copy(instance, incarnation)
    elif instance.last_held_set:
        # The process may have answered before the removal, and a new agent would not start it again.
        await _save_read(instance, FinalRead(incarnation, instance.last_held_set))
    return True


async def _read_copy(instance: Instance, incarnation: str) -> bool:
    await _save_read(instance, FinalRead(incarnation))
    exit_count = 0
    while exit_count < MAX_STARTUP_EXIT_COUNT:
        try:
            if not (instance.has_process() or instance.configuration.is_final):
                await instance.engine.disconnect()
                await cut_tail(instance)
                await instance.prepare_engine()
                await instance.engine.start()
            status = await _wait_for_status(instance)
        except OPERATION_ERRORS as error:
            cause = describe_error(error)
            await instance.stop_process()
            exit_count += (
                instance.configuration.is_final or not instance.engine.has_finished_preparatory_run()
            )
        else:
            track_commits(instance, status)
            instance.last_held_set |= status.held_set
            await _save_read(instance, FinalRead(incarnation, instance.last_held_set))
            return True
    if not any(notice.kind == "copy_not_read" for notice in instance.state_file.current.notices):
        instance.add_notice("copy_not_read", f"its GTID set is unknown: {cause}")
    return False


async def _save_read(instance: Instance, final_read: FinalRead) -> None:
    """A full disk must prevent neither the read nor the stop, which repeats the flush."""
    with contextlib.suppress(OSError):
        await instance.state_file.save(final_read=final_read)


def _is_unread(instance: Instance) -> bool:
    state, observation = instance.state_file.current, instance.last_running_observation
    # A full disk closes the gate, and must need no permit. A lost volume closes it only by a race.
    is_closed = observation and not observation.is_gate_open and instance.has_data_files()
    if instance.configuration.disposition or is_closed:
        return False
    is_unobserved = instance.has_process() and not instance.last_held_set
    return state.is_read_pending or state.semi_sync_period is not None or is_unobserved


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
    raise EngineError(f"its process has not answered: {instance.engine.read_last_error()}")
