"""Rule 15: keeps a deposed primary's unacknowledged transactions uncommitted, and cuts them from its log."""

import asyncio
import contextlib
import os
from pathlib import Path

from msgspec import UNSET

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance, describe_error
from ackctl.agent.primary.gate_closure import close_gate
from ackctl.agent.shielding import shield_operation
from ackctl.engines.interface import EngineError, LogTail, ProcessState
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.tail import (
    CutTail,
    FindMarkers,
    HoldTail,
    SemiSyncPeriod,
    TailOrder,
    decide_tail,
    find_lost_set,
)
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.transport.files import sync_directory

READ_ONLY_TIMEOUT = 0.5
ORDER_POLL_INTERVAL = 0.01


def track_commits(instance: Instance, status: EngineStatus) -> None:
    """Call with each status."""
    _track_semi_sync(instance, status)
    if instance.state_file.current.is_read_pending:
        instance.state_file.update(final_read=UNSET)
    if isinstance(order := instance.configuration.tail_order, CutTail):
        acknowledged_set = instance.position_file.current.acknowledged_set
        cut_set = instance.state_file.current.exported_set
        incarnation = instance.configuration.incarnation
        _add_lost_set(
            instance, find_lost_set(order, incarnation, acknowledged_set, cut_set, status.applied_set)
        )


def _track_semi_sync(instance: Instance, status: EngineStatus) -> None:
    """A primary that has had semi-sync off begins a new period."""
    period = instance.state_file.current.semi_sync_period
    if status.ack_count is None:
        if period:
            instance.state_file.update(semi_sync_period=None)
    elif period and (period.incarnation, period.fallback_count) == (
        status.incarnation,
        status.fallback_count,
    ):
        known_set = instance.position_file.current.acknowledged_set
        known_set -= known_set.exclude_uuid(status.incarnation)
        instance.position_file.save(
            acknowledged_set=known_set | period.select_acknowledged(status.applied_set)
        )
    else:
        period = SemiSyncPeriod(status.incarnation, status.fallback_count, status.held_set)
        instance.state_file.update(semi_sync_period=period)


def _add_lost_set(instance: Instance, lost_set: GtidSet) -> None:
    instance.state_file.update(lost_set=instance.state_file.current.lost_set | lost_set)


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
        _report_refusal(instance, f"{committed_set} were committed, and the successor lacks them")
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


async def examine_tail(instance: Instance) -> tuple[CutTail, LogTail] | None:
    """Call while no process runs. Record the lost commits, and return a tail that may be cut."""
    order = instance.configuration.tail_order
    if not isinstance(order, CutTail) or order.incarnation != instance.configuration.incarnation:
        return None
    try:
        tail = await instance.engine.find_log_tail(order)
    except OPERATION_ERRORS as error:
        tail = LogTail(EMPTY_GTID_SET, cut_error=describe_error(error), path="", offset=0)
    if tail is None:
        return None
    acknowledged_set = instance.position_file.current.acknowledged_set
    decision = decide_tail(order, tail, _get_unrecovered_period(instance), acknowledged_set)
    if decision.lost_set:
        _add_lost_set(instance, decision.lost_set)
        # A stopped copy reports this set, from which the planner derives what to export.
        instance.last_held_set |= tail.gtid_set
    if decision.cut_error is None:
        return order, tail
    if instance.configuration.is_supervised:
        _report_refusal(instance, decision.cut_error)
    return None


async def cut_tail(instance: Instance) -> None:
    """Call before each start. It continues after a crash at any point. A tail that stays is errant."""
    if (result := await examine_tail(instance)) is None:
        return
    order, tail = result
    try:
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
        if missing_set := await instance.engine.export_transactions(tail.gtid_set, output_path):
            raise EngineError(f"the export to {output_path} lacks {missing_set}")
        instance.add_notice(
            "tail_cut", f"rolls back {tail.gtid_set}, which show no commit and are exported to {output_path}"
        )
        state_file.update(exported_set=tail.gtid_set)
    await state_file.flush()


def truncate_log(tail: LogTail) -> None:
    for path in map(Path, reversed(tail.later_paths)):
        path.unlink()
        sync_directory(path.parent)
    for cut_path, offset in ((tail.path, tail.offset), *tail.earlier_cuts):
        with Path(cut_path).open("r+b") as file:
            file.truncate(offset)
            os.fsync(file.fileno())


def _report_refusal(instance: Instance, cause: str) -> None:
    instance.add_notice("tail_not_cut", f"cannot rejoin without a clone: {cause}")
