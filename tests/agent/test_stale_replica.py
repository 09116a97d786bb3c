"""A replica that looks connected must not serve if it cannot bound its lag."""

import asyncio

from msgspec.structs import replace

from ackctl.agent.leases.exchange import LeaseExchange
from ackctl.agent.replica.replica_monitor import ReplicaMonitor
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample, ActivityState
from tests.support.agent_harness import REPLICA
from tests.support.engine_cluster import wait_until


async def test_receiver_that_gets_only_one_heartbeat_per_connection_is_disconnected(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    engine = agent.host.instances[REPLICA].engine
    frozen_status, heartbeat_count = await engine.read_status(), 0

    async def read_frozen_status():
        return replace(
            frozen_status, activities={ActivityKind.RECEIVE: ActivitySample(position=(heartbeat_count,))}
        )

    with monkeypatch.context() as patch:
        patch.setattr(engine, "read_status", read_frozen_status)
        for _ in range(3):
            await agent.wait_for_activity(REPLICA, ActivityKind.RECEIVE, ActivityState.STALLED)
            heartbeat_count += 1
            observation = await agent.wait_until(
                REPLICA, lambda seen: not seen.is_stalled(ActivityKind.RECEIVE)
            )
        assert not observation.is_source_connected and "keeps reconnecting" in observation.error
        await agent.wait_until(REPLICA, lambda seen: seen.refuses_readers)
    await agent.wait_until(REPLICA, lambda seen: seen.is_source_connected and not seen.refuses_readers)


async def test_new_agent_keeps_an_isolated_replica_drained(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    set_draining, enforce_policy = SimEngine.set_draining, ReplicaMonitor.enforce_policy
    drain_requests, lease_states = [], []

    async def refuse_request(*_):
        raise ConnectionRefusedError

    async def record_drain(engine, *, is_draining):
        drain_requests.append(is_draining)
        await set_draining(engine, is_draining=is_draining)

    async def record_lease(monitor, role, status, *, is_source_leased):
        await enforce_policy(monitor, role, status, is_source_leased=is_source_leased)
        lease_states.append(is_source_leased)

    monkeypatch.setattr(LeaseExchange, "_send_request", refuse_request)
    await agent.disconnect_controller()
    await wait_until(lambda: asyncio.sleep(0, agent.call_admin(REPLICA, "read_status")["is_draining"]))
    await agent.stop_agent()
    monkeypatch.setattr(SimEngine, "set_draining", record_drain)
    monkeypatch.setattr(ReplicaMonitor, "enforce_policy", record_lease)
    await agent.start_agent()
    await agent.disconnect_controller()
    await wait_until(lambda: asyncio.sleep(0, False in lease_states))
    assert drain_requests and all(drain_requests)
