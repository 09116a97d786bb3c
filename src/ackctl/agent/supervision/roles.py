"""Applies a role to a running engine. Only settings that differ from its status are written."""

import asyncio
import contextlib
import time

from ackctl.agent.primary.admission import wait_for_admission
from ackctl.agent.primary.predecessor import close_predecessor_gate
from ackctl.agent.replica.replica_monitor import end_blocking_sessions
from ackctl.agent.settings import AgentSettings
from ackctl.agent.storage.state_file import AckGuarantee
from ackctl.agent.supervision.clients import ROUTING_DELAY
from ackctl.agent.supervision.instance import Instance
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
from ackctl.protocol.timeouts import TIMEOUTS

DRAIN_TIMEOUT = 0.05
"""How long waiting commits get to receive their acks before a change to read-only releases them."""
READ_ONLY_TIMEOUT = 0.25


class DemotionBlockedError(EngineError):
    """Running writes have kept the primary from becoming read-only. It is still writable."""


class LocalPeer(Peer, frozen=True):
    """A source behind a proxy on this host, to whose address `peer_host_map` does not apply."""


def get_source_address(settings: AgentSettings, role: Role) -> str | None:
    if not isinstance(role, ReplicaRole) or role.source is None:
        return None
    address = role.source.address
    return address if isinstance(role.source, LocalPeer) else settings.translate_address(address)


def _skips_fsync(role: Role) -> bool:
    return isinstance(role, ReplicaRole) and role.skips_fsync


def _has_clients(role: Role) -> bool:
    return isinstance(role, PrimaryRole) or role.serving


def find_differences(settings: AgentSettings, role: Role, status: EngineStatus) -> list[str]:
    """Describe each effective value that prevents the confirmation of `role`."""
    values: dict[str, tuple[object, object]] = {"retains_logs": (status.retains_logs, True)}
    if _has_clients(role):
        values["commit_order"] = (status.is_applier_ordered, True)
    if status.skips_fsync is not None:
        values["skips_fsync"] = (status.skips_fsync, _skips_fsync(role))
    source_address = get_source_address(settings, role)
    # A receiver that has stopped with an error is a reported failure, not a changed setting.
    if status.source_address is not None or status.replication_error is None:
        values["source"] = (status.source_address, source_address)
    if isinstance(role, PrimaryRole):
        is_read_only = role.write_mode is WriteMode.READ_ONLY
        values["read_only"] = (status.is_read_only, is_read_only)
        values["draining"] = (bool(status.is_draining), False)
        allowed_replicas = role.allowed_replicas
        if role.write_mode is WriteMode.GATED or (is_read_only and status.may_commit_read_only):
            values["gate_open"] = (status.is_gate_open, False)
        if is_read_only:
            values["waiting_commits"] = (status.has_waiting_commits, False)
        else:
            values["ack_count"] = (status.ack_count, role.ack_count)
    else:
        # With semi-sync enabled, a replica's applier would wait for acks.
        values["ack_count"] = (status.ack_count, None)
        values["read_only"] = (status.is_read_only, True)
        values["gate_open"] = (status.is_gate_open, role.serving)
        values["waiting_commits"] = (status.has_waiting_commits, False)
        allowed_replicas = frozenset()
        if status.source_address is not None:
            values["acking"] = (status.is_acking, role.acking)
    values["allowed_replicas"] = (
        sorted(status.allowed_replicas | status.connected_replicas),
        sorted(allowed_replicas),
    )
    differences = [
        f"{name}={actual} (expected {expected})"
        for name, (actual, expected) in values.items()
        if actual != expected
    ]
    return [*differences, *status.unsafe_settings]


async def apply_role(instance: Instance, role: Role, status: EngineStatus) -> None:
    """Never opens the gate of a writable engine: `WriteGate` does that."""
    if status.skips_fsync not in (None, _skips_fsync(role)):
        await instance.engine.set_skips_fsync(skips_fsync=_skips_fsync(role))
    if _has_clients(role) and not status.is_applier_ordered:
        await instance.engine.set_applier_mode(ApplierMode.ORDERED)
        if not (await instance.engine.read_status()).is_applier_ordered:
            raise EngineError("a long transaction keeps the applier from returning to commit order")
    if isinstance(role, PrimaryRole):
        await _apply_primary_role(instance, role, status)
    else:
        await _apply_replica_role(instance, role, status)
    if not status.retains_logs:
        await instance.engine.set_log_retention(retains_logs=True)
    if status.unsafe_settings:
        await instance.engine.restore_safe_settings()


async def close_gate(instance: Instance) -> EngineStatus:
    """Return a status read after the gate closed, which is final for `find_guarantee_violation`."""
    await instance.engine.set_gate(is_open=False)
    return await instance.engine.read_status()


def find_guarantee_violation(guarantee: AckGuarantee, status: EngineStatus) -> str | None:
    if status.ack_count is None:
        return "semi-sync was off"
    if status.fallback_count != guarantee.fallback_count:
        return "semi-sync fell back to async"
    if status.ack_count < guarantee.ack_count:
        return f"ack_count={status.ack_count} was below the configured {guarantee.ack_count}"
    return None


async def disable_semi_sync(instance: Instance, status: EngineStatus, purpose: str) -> None:
    """Release every waiting commit. `status` must show a closed gate, or that no commit can wait."""
    assert not status.is_gate_open or _is_quiescent(status)
    _end_guarantee(instance, status)
    if status.has_waiting_commits:
        instance.state_file.update(released_at=instance.configuration.version)
        instance.add_notice("commits_released", f"released waiting commits behind the closed gate {purpose}")
    # A full disk must not prevent a demotion. If this state is lost, the next agent reports an exposure.
    try:
        await instance.state_file.flush()
    except OSError as error:
        instance.log.error("state_not_stored", error=str(error))
    await instance.engine.set_ack_count(None)


def _end_guarantee(instance: Instance, status: EngineStatus) -> None:
    guarantee = instance.state_file.current.guarantee
    if guarantee and (cause := find_guarantee_violation(guarantee, status)):
        instance.record_exposure(cause)
    instance.state_file.update(guarantee=None, semi_sync_period=None)


async def _apply_primary_role(instance: Instance, role: PrimaryRole, status: EngineStatus) -> None:
    engine = instance.engine
    is_promotion = status.is_read_only or status.ack_count is None
    if status.is_read_only and status.ack_count is None:
        operations = [end_blocking_sessions(instance, "the promotion")]
        if status.is_gate_open and status.source_address and status.held_set == status.applied_set:
            # In a switchover the source commits no more, and the replicas log in while the receiver stops.
            operations.append(_apply_allow_list(instance, role.allowed_replicas, status))
        await asyncio.gather(*operations)
    if status.is_draining:
        await engine.set_draining(is_draining=False)
    if role.write_mode is not WriteMode.WRITABLE:
        status = await _refuse_writes(instance, status)
    elif status.is_gate_open and is_promotion and (status.keeps_readers is None or not status.is_read_only):
        status = await close_gate(instance)
    if status.source_address is not None:
        await engine.set_source(None, acking=False)
        status = await engine.read_status()
    if (
        status.is_read_only
        and status.ack_count is None
        and (unapplied := status.held_set - status.applied_set)
    ):
        await engine.set_source(None, acking=False)
        raise EngineError(f"the promotion waits for the applier; unapplied transactions: {unapplied}")
    if role.write_mode is WriteMode.READ_ONLY and not _is_quiescent(status):
        status = await _make_read_only(instance, status)
    await _apply_allow_list(instance, role.allowed_replicas, status)
    if status.ack_count != role.ack_count and role.write_mode is not WriteMode.READ_ONLY:
        guarantee = instance.state_file.current.guarantee
        if guarantee and role.ack_count < guarantee.ack_count:
            await instance.state_file.save(guarantee=AckGuarantee(role.ack_count, guarantee.fallback_count))
        await engine.set_ack_count(role.ack_count)
    if status.is_read_only and role.write_mode is not WriteMode.READ_ONLY:
        if role.predecessor and role.predecessor.may_be_reachable and status.ack_count is None:
            await _fence_predecessor(instance, role.predecessor)
        await (engine.admit_markers() if status.is_gate_open else engine.set_read_only(is_read_only=False))


def _is_quiescent(status: EngineStatus) -> bool:
    """No commit waits and none can start, so no client gets a success when semi-sync is disabled."""
    if status.is_gate_open and status.may_commit_read_only:
        return False
    return status.is_read_only and not status.has_waiting_commits and not status.unsafe_settings


def _get_demotion(instance: Instance) -> Preparation | None:
    preparation = instance.configuration.preparation
    return preparation if preparation and preparation.kind is PreparationKind.DEMOTION else None


async def begin_prepared_demotion(instance: Instance, role: Role, status: EngineStatus) -> bool:
    """Call before `apply_role`. Return whether `status` is outdated.

    Each running write gets its acks and its answer, and no session ends.
    """
    preparation = _get_demotion(instance)
    refuses_writes = isinstance(role, PrimaryRole) and role.write_mode is not WriteMode.WRITABLE
    if preparation is None or not refuses_writes or not status.is_gate_open or _is_quiescent(status):
        return False
    may_end_sessions = preparation.is_forced or not preparation.timeout
    try:
        async with asyncio.timeout(READ_ONLY_TIMEOUT if may_end_sessions else TIMEOUTS.running_write):
            await instance.engine.set_read_only(is_read_only=True)
    except TimeoutError:
        if not (may_end_sessions or status.is_read_only):
            await instance.engine.set_read_only(is_read_only=False)
            raise DemotionBlockedError(f"writes that ran for over {TIMEOUTS.running_write:g} s") from None
        await instance.engine.set_gate(is_open=False)
    return True


async def _refuse_writes(instance: Instance, status: EngineStatus) -> EngineStatus:
    if status.is_gate_open and _get_demotion(instance) and _is_quiescent(status):
        return status
    return await close_gate(instance) if status.is_gate_open or status.keeps_readers else status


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
            return await instance.engine.read_status()
    await disable_semi_sync(instance, status, "to become read-only")
    await instance.engine.set_read_only(is_read_only=True)
    return await instance.engine.read_status()


async def _apply_replica_role(instance: Instance, role: ReplicaRole, status: EngineStatus) -> None:
    engine = instance.engine
    is_demotion = not status.is_read_only or status.ack_count is not None or status.has_waiting_commits
    keeps_sessions = role.serving and (not is_demotion or _is_quiescent(status))
    if (status.is_gate_open or status.keeps_readers) and not keeps_sessions:
        status = await close_gate(instance)
    if is_demotion:
        await disable_semi_sync(instance, status, "to become a replica")
        await engine.set_read_only(is_read_only=True)
    await _apply_allow_list(instance, frozenset(), status)
    source_address = get_source_address(instance.host.settings, role)
    if status.source_address != source_address or (source_address and status.is_acking != role.acking):
        is_serving = role.serving and status.is_gate_open
        if is_serving and role.source and source_address and source_address != status.source_address:
            await _switch_source(instance, role.source, source_address, acking=role.acking)
        else:
            await engine.set_source(source_address, acking=role.acking)
    if role.serving and not status.is_gate_open:
        if status.may_commit_read_only:
            # A transaction manager reconnects at once to repeat its commit, and must reach the successor.
            await asyncio.sleep(ROUTING_DELAY)
        await engine.set_gate(is_open=True)


async def _switch_source(instance: Instance, source: Peer, address: str, *, acking: bool) -> None:
    """After a switchover, a replica gets its new source while that source is still being promoted."""
    host = instance.host
    admission = asyncio.create_task(
        wait_for_admission(host.settings, host.http_session, source, instance.name)
    )
    try:
        await instance.engine.switch_source(address, acking=acking, admission=admission)
    finally:
        admission.cancel()


async def _apply_allow_list(
    instance: Instance, allowed_replicas: frozenset[str], status: EngineStatus
) -> None:
    if status.allowed_replicas != allowed_replicas or not status.connected_replicas <= allowed_replicas:
        await instance.engine.set_allowed_replicas(allowed_replicas)
        instance.admissions.set_replicas(allowed_replicas)
