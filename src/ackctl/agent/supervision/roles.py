"""Runs the actions of a role transition on an engine."""

import asyncio
import contextlib
import time

from ackctl.agent.instance.admission import wait_for_admission
from ackctl.agent.instance.instance import Instance
from ackctl.agent.primary.gate_closure import close_gate, disable_semi_sync
from ackctl.agent.primary.predecessor import close_predecessor_gate
from ackctl.agent.replica.hold import report_applier_restart
from ackctl.agent.replica.received_log import expect_relay_log_reset
from ackctl.agent.replica.replica_monitor import end_blocking_sessions
from ackctl.agent.replica.source import get_source_address, set_source
from ackctl.agent.settings import AgentSettings
from ackctl.agent.supervision.clients import ROUTING_DELAY, has_slow_disk
from ackctl.agent.timing import MIN_POLL_INTERVAL
from ackctl.engines.interface import ApplierMode, EngineError
from ackctl.protocol.configuration import (
    Peer,
    Predecessor,
    Preparation,
    PreparationKind,
    PrimaryRole,
    ReplicaRole,
    Role,
    WriteMode,
)
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.guarantee import AckGuarantee
from ackctl.protocol.node.roles import (
    RoleAction,
    find_role_differences,
    get_allowed_replicas,
    is_quiescent,
    plan_transition,
    skips_fsync,
)
from ackctl.protocol.timeouts import TIMEOUTS

DRAIN_TIMEOUT = 0.05
"""How long waiting commits get to receive their acks before a change to read-only releases them."""
READ_ONLY_TIMEOUT = 0.25


class DemotionBlockedError(EngineError):
    """Running writes have kept the primary from becoming read-only. It is still writable."""


def find_differences(settings: AgentSettings, role: Role, status: EngineStatus) -> list[str]:
    return find_role_differences(role, get_source_address(settings, role), status)


async def apply_role(instance: Instance, role: Role, status: EngineStatus) -> None:
    expect_relay_log_reset(instance, role)
    source_address = get_source_address(instance.host.settings, role)
    is_prepared = _get_demotion(instance) is not None
    transition = plan_transition(role, source_address, status, is_demotion_prepared=is_prepared)
    with contextlib.suppress(StopIteration):
        action = next(transition)
        while True:
            status = await _run_action(instance, action, role, status)
            action = transition.send(status)


async def _run_action(
    instance: Instance, action: RoleAction, role: Role, status: EngineStatus
) -> EngineStatus:
    """Return the latest status."""
    engine, source_address = instance.engine, get_source_address(instance.host.settings, role)
    if action in (RoleAction.STOP_RECEIVER, RoleAction.SET_SOURCE, RoleAction.SWITCH_SOURCE):
        report_applier_restart(instance, status)
    match action, role:
        case RoleAction.CLOSE_GATE, _:
            return await close_gate(instance)
        case RoleAction.STOP_RECEIVER, _:
            await set_source(instance, None, acking=False)
            return await engine.read_status()
        case RoleAction.DRAIN_COMMITS, _:
            return await _make_read_only(instance, status)
        case RoleAction.OPEN_GATE, _:
            await engine.set_gate(is_open=True)
        case RoleAction.AWAIT_ROUTING, _:
            await asyncio.sleep(ROUTING_DELAY)
        case RoleAction.SET_FSYNC_MODE, _:
            await engine.set_skips_fsync(skips_fsync=skips_fsync(role))
        case RoleAction.ORDER_APPLIER, _:
            await engine.set_applier_mode(ApplierMode.ORDERED)
            if not (await engine.read_status()).is_applier_ordered:
                raise EngineError("a long transaction keeps the applier from returning to commit order")
        case RoleAction.END_BLOCKING_SESSIONS, _:
            await end_blocking_sessions(instance, "the promotion")
        case RoleAction.END_BLOCKING_SESSIONS_AND_SET_ALLOW_LIST, _:
            await asyncio.gather(
                end_blocking_sessions(instance, "the promotion"), _set_allow_list(instance, role)
            )
        case RoleAction.END_DRAINING, _:
            await engine.set_draining(is_draining=False)
        case RoleAction.AWAIT_APPLIER, _:
            await set_source(instance, None, acking=False)
            unapplied_set = status.held_set - status.applied_set
            raise EngineError(f"the promotion waits for the applier; unapplied transactions: {unapplied_set}")
        case RoleAction.SET_ALLOW_LIST, _:
            await _set_allow_list(instance, role)
        case RoleAction.SET_ACK_COUNT, PrimaryRole(ack_count=ack_count):
            guarantee = instance.state_file.current.guarantee
            if guarantee and ack_count < guarantee.ack_count:
                await instance.state_file.save(guarantee=AckGuarantee(ack_count, guarantee.fallback_count))
            await engine.set_ack_count(ack_count)
        case RoleAction.DISABLE_SEMI_SYNC, _:
            await disable_semi_sync(instance, status, "to become a replica")
        case RoleAction.FENCE_PREDECESSOR, PrimaryRole(predecessor=Predecessor() as predecessor):
            await _fence_predecessor(instance, predecessor)
        case RoleAction.ADMIT_MARKERS, _:
            await engine.admit_markers()
        case RoleAction.SET_WRITABLE, _:
            await engine.set_read_only(is_read_only=False)
        case RoleAction.SET_READ_ONLY, _:
            await engine.set_read_only(is_read_only=True)
            return await engine.read_status()
        case RoleAction.SET_SOURCE, ReplicaRole(acking=acking):
            await set_source(instance, source_address, acking=acking)
        case RoleAction.SWITCH_SOURCE, ReplicaRole(acking=acking) if instance.configuration.is_held:
            await set_source(instance, source_address, acking=acking)
        case RoleAction.SWITCH_SOURCE, ReplicaRole(source=Peer() as source, acking=acking) if source_address:
            await _switch_source(instance, source, source_address, acking=acking)
        case RoleAction.RETAIN_LOGS, _:
            await engine.set_log_retention(retains_logs=True)
        case RoleAction.RESTORE_SAFE_SETTINGS, _:
            await engine.restore_safe_settings()
        case _:
            raise AssertionError(f"action={action} does not apply to role={role}")
    return status


def _get_demotion(instance: Instance) -> Preparation | None:
    preparation = instance.configuration.preparation
    return preparation if preparation and preparation.kind is PreparationKind.DEMOTION else None


async def begin_prepared_demotion(instance: Instance, role: Role, status: EngineStatus) -> bool:
    """Call before `apply_role`. Return whether `status` is outdated.

    Each running write gets its acks and its answer, and no session ends.
    """
    preparation = _get_demotion(instance)
    refuses_writes = isinstance(role, PrimaryRole) and role.write_mode is not WriteMode.WRITABLE
    if preparation is None or not refuses_writes or not status.is_gate_open or is_quiescent(status):
        return False
    may_end_sessions = preparation.is_forced or not preparation.timeout
    timeout = READ_ONLY_TIMEOUT if may_end_sessions else TIMEOUTS.running_write
    if has_slow_disk(instance) and not may_end_sessions:
        may_end_sessions, timeout = True, TIMEOUTS.slow_disk_running_write
    try:
        async with asyncio.timeout(timeout):
            await instance.engine.set_read_only(is_read_only=True)
    except TimeoutError:
        if not (may_end_sessions or status.is_read_only):
            await instance.engine.set_read_only(is_read_only=False)
            raise DemotionBlockedError(f"writes that ran for over {TIMEOUTS.running_write:g} s") from None
        await instance.engine.set_gate(is_open=False)
    return True


async def _fence_predecessor(instance: Instance, predecessor: Predecessor) -> None:
    """A failure does not prevent the promotion: the predecessor can no longer commit in any case."""
    if cause := await close_predecessor_gate(instance, predecessor):
        instance.add_notice(
            "predecessor_not_fenced",
            f"if {predecessor.instance} runs without its agent, it can still serve stale reads: {cause}",
        )


async def _make_read_only(instance: Instance, status: EngineStatus) -> EngineStatus:
    deadline = time.monotonic() + DRAIN_TIMEOUT
    while status.has_waiting_commits and time.monotonic() < deadline:
        await asyncio.sleep(MIN_POLL_INTERVAL)
        status = await instance.engine.read_status()
    if not status.has_waiting_commits:
        # Disabling semi-sync takes up to 1 s on MySQL, so it is only the fallback. The timeout covers a
        # commit that began to wait after `status` was read, which blocks `set_read_only`.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(READ_ONLY_TIMEOUT):
                await instance.engine.set_read_only(is_read_only=True)
            # The closure now also ends the privileged sessions that could commit although it is read-only.
            if not (status := await close_gate(instance)).has_waiting_commits:
                return status
    await disable_semi_sync(instance, status, "to become read-only")
    await instance.engine.set_read_only(is_read_only=True)
    return await instance.engine.read_status()


async def _switch_source(instance: Instance, source: Peer, address: str, *, acking: bool) -> None:
    host = instance.host
    admission = asyncio.create_task(wait_for_admission(host.peers, source, instance.name))
    try:
        await instance.engine.switch_source(address, acking=acking, admission=admission)
    finally:
        admission.cancel()


async def _set_allow_list(instance: Instance, role: Role) -> None:
    await instance.engine.set_allowed_replicas(get_allowed_replicas(role))
    instance.admissions.set_replicas(get_allowed_replicas(role))
