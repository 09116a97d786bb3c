"""Rule 15: keeps a deposed primary's unacknowledged transactions uncommitted, and cuts them from its log."""

import asyncio
import contextlib
import os
from pathlib import Path

from ackctl.agent.shielding import shield_operation
from ackctl.agent.storage.state_file import SemiSyncPeriod
from ackctl.agent.supervision.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.agent.supervision.roles import close_gate
from ackctl.engines.interface import EngineError, LogTail, ProcessState
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.tail import CutTail, FindMarkers, HoldTail, TailOrder
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.files import sync_directory

READ_ONLY_TIMEOUT = 0.5
ORDER_POLL_INTERVAL = 0.01


def track_semi_sync(instance: Instance, status: EngineStatus) -> None:
    """Call with each status. A primary that has had semi-sync off begins a new period."""
    period = instance.state_file.current.semi_sync_period
    current = SemiSyncPeriod(status.incarnation, status.fallback_count, status.held_set)
    if status.ack_count is None:
        if period:
            instance.state_file.update(semi_sync_period=None)
    elif period is None or not period.is_continued_by(current):
        instance.state_file.update(semi_sync_period=current)


def is_recovery_deferred(instance: Instance) -> bool:
    period = _get_unrecovered_period(instance)
    return period is not None and instance.configuration.defers_recovery(period.incarnation)


def _get_unrecovered_period(instance: Instance) -> SemiSyncPeriod | None:
    """A graceful shutdown commits the transactions that wait."""
    has_crashed = instance.engine.get_process_state() is ProcessState.EXITED
    return instance.state_file.current.semi_sync_period if has_crashed else None


async def needs_stop_for_demotion(instance: Instance, order: TailOrder | None) -> bool:
    """Return whether a demotion of the running process could commit a tail that can still be cut."""
    if not isinstance(order, HoldTail | CutTail) or instance.state_file.current.semi_sync_period is None:
        return False
    status = await close_gate(instance)
    if not status.has_waiting_commits:
        # A commit that begins to wait after `status` was read blocks this.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(READ_ONLY_TIMEOUT):
                await instance.engine.set_read_only(is_read_only=True)
        status = await instance.engine.read_status()
    if isinstance(order, CutTail) and (committed_set := order.select_tail(status.applied_set)):
        _report_refusal(instance, f"{committed_set} were committed without the successor's ack")
        return False
    return status.has_waiting_commits or not status.is_read_only


async def stop_when_deposed(instance: Instance) -> None:
    """Run while a primary does not answer. If it resumed after a promotion, it would serve stale reads."""
    while not instance.configuration.is_deposed:
        await asyncio.sleep(ORDER_POLL_INTERVAL)
    instance.add_notice("deposed_primary_stopped", "it has a successor and does not answer")
    try:
        await instance.engine.stop()
    except OPERATION_ERRORS as error:
        instance.log.warning("engine_operation_failed", error=describe_error(error))


async def find_markers(instance: Instance, order: TailOrder | None, known_set: GtidSet) -> GtidSet:
    """Return the set of a `FindMarkers` order if it consists of markers, as `known_set` does."""
    if not isinstance(order, FindMarkers):
        return EMPTY_GTID_SET
    are_markers = order.gtid_set <= known_set or await instance.engine.are_markers(order.gtid_set)
    return order.gtid_set if are_markers else EMPTY_GTID_SET


async def cut_tail(instance: Instance) -> None:
    """Call before each start. It continues after a crash at any point. A tail that stays is errant."""
    order = instance.configuration.tail_order
    if not isinstance(order, CutTail) or order.incarnation != instance.configuration.incarnation:
        return
    try:
        if (tail := await instance.engine.find_log_tail(order)) is None:
            return
        period = _get_unrecovered_period(instance)
        if period is None or period.incarnation != order.incarnation or tail.gtid_set & period.earlier_set:
            raise EngineError(f"{tail.gtid_set} may be committed, because semi-sync was interrupted")
        await export_tail(instance, order, tail)
    except OPERATION_ERRORS as error:
        _report_refusal(instance, describe_error(error))
        return
    await shield_operation(asyncio.to_thread(truncate_log, tail))
    instance.last_held_set -= tail.gtid_set


async def export_tail(instance: Instance, order: CutTail, tail: LogTail) -> None:
    state_file = instance.state_file
    # After a partial cut, another export would overwrite the complete one.
    if not tail.gtid_set <= state_file.current.exported_set:
        output_path = state_file.directory / f"unacknowledged-transactions-{order.incarnation}"
        await instance.engine.export_transactions(tail.gtid_set, output_path)
        instance.add_notice(
            "tail_cut", f"rolls back the unacknowledged {tail.gtid_set}, which are exported to {output_path}"
        )
        state_file.update(exported_set=tail.gtid_set)
    await state_file.flush()


def truncate_log(tail: LogTail) -> None:
    for path in map(Path, reversed(tail.later_paths)):
        path.unlink()
        sync_directory(path.parent)
    with Path(tail.path).open("r+b") as file:
        file.truncate(tail.offset)
        os.fsync(file.fileno())


def _report_refusal(instance: Instance, cause: str) -> None:
    instance.add_notice("tail_not_cut", f"cannot rejoin without a clone: {cause}")
