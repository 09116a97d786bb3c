"""A replica answers its readers, but not the agent's status queries."""

import asyncio

from ackctl.agent.leases.exchange import LeaseGrantor
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import REPLICA
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a drain needs a status, and the guard replaces it only if a volume hangs")
async def test_isolated_replica_is_drained_without_a_status(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    engine, has_failed, drain_orders = agent.host.instances[REPLICA].engine, asyncio.Event(), []

    async def fail_status_read():
        has_failed.set()
        raise TimeoutError

    async def record_drain(*, is_draining):
        drain_orders.append(is_draining)

    with monkeypatch.context() as patch:
        patch.setattr(engine, "read_status", fail_status_read)
        await has_failed.wait()
        patch.setattr(engine, "set_draining", record_drain)
        patch.setattr(LeaseGrantor, "is_source_leased", lambda *_: False)

        await agent.wait_for_state(REPLICA, InstanceState.UNRESPONSIVE)

        assert any(drain_orders)
