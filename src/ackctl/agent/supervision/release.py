"""Hands a released server over to its operator. Afterward the agent only reads it, for health checks."""

import asyncio
import time

from ackctl.agent.instance.instance import OPERATION_ERRORS, OPERATION_TIMEOUT, Instance, describe_error
from ackctl.agent.replica.source import get_source_address
from ackctl.engines.interface import ServiceState
from ackctl.protocol.configuration import PrimaryRole, ReplicaRole
from ackctl.protocol.node.roles import may_open_gate
from ackctl.protocol.observation import InstanceState

PROBE_INTERVAL = 1.0


async def observe_released_instance(instance: Instance) -> None:
    """The probe comes first, so that no health check fails during the handover."""
    await _publish_service_state(instance)
    if instance.state_file.current.is_handed_over:
        await instance.wait_for_wakeup(PROBE_INTERVAL)
        return
    try:
        async with asyncio.timeout(OPERATION_TIMEOUT):
            await _hand_over_server(instance)
    except OPERATION_ERRORS as error:
        message = f"the handover failed and is repeated: {describe_error(error)}"
        if all(notice.message != message for notice in instance.state_file.current.notices):
            instance.add_notice("release_failed", message)
        await instance.wait_for_wakeup(PROBE_INTERVAL)
    finally:
        await instance.engine.disconnect()


async def _hand_over_server(instance: Instance) -> None:
    engine, configuration = instance.engine, instance.configuration
    role, incarnation = configuration.role, configuration.incarnation
    if instance.has_process():
        await engine.connect()
        status = await engine.read_status()
        # Nothing would reopen a gate that has closed since the last report. Commits still wait for acks.
        if isinstance(role, PrimaryRole) and status.ack_count == role.ack_count and not status.is_gate_open:
            await engine.set_gate(is_open=True)
        if (
            isinstance(role, ReplicaRole)
            and role.source
            and not (status.is_gate_open or status.source_address)
        ):
            # It has restarted fenced since the last report. Its standalone files would start it like this.
            await engine.set_source(get_source_address(instance.host.settings, role), acking=role.acking)
        if isinstance(role, ReplicaRole) and may_open_gate(role, status) and not status.is_gate_open:
            await engine.set_gate(is_open=True)
        if status.is_draining:
            await engine.set_draining(is_draining=False)
        await engine.set_log_retention(retains_logs=False)
        await engine.restore_user_settings()
        engine.permit_shutdown()
        incarnation = status.incarnation
    if incarnation and engine.has_data_files():
        command = await asyncio.to_thread(engine.write_standalone_files, configuration, incarnation)
        if command:
            instance.add_notice("released", f"ackctl no longer restarts it; after an exit, run: {command}")
    await instance.state_file.save(is_handed_over=True, guarantee=None, semi_sync_period=None)


async def _publish_service_state(instance: Instance) -> None:
    state, description = ServiceState.UNAVAILABLE, None
    try:
        async with asyncio.timeout(OPERATION_TIMEOUT):
            state = await instance.engine.probe_service()
    except OPERATION_ERRORS as error:
        description = describe_error(error)
    else:
        if state is ServiceState.UNAVAILABLE and isinstance(instance.configuration.role, PrimaryRole):
            description = "it runs, but is offline or read-only"
    instance.is_serving_reads = state is ServiceState.REPLICATING
    instance.lease_expires_at = time.monotonic() + PROBE_INTERVAL + OPERATION_TIMEOUT
    instance.publish_observation(
        InstanceState.RELEASED,
        confirmed_version=instance.configuration.version
        if instance.state_file.current.is_handed_over
        else None,
        is_gate_open=state is ServiceState.WRITABLE,
        is_source_connected=state is ServiceState.REPLICATING,
        error=description,
    )
