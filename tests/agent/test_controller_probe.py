"""Without its source's agent, a replica serves only while the controller of its cluster answers."""

import pytest
from msgspec.structs import replace

from ackctl.agent.replica.controller_probe import ControllerProbe
from ackctl.protocol.messages import Subscribe
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.agent_harness import CLUSTER, REPLICA
from tests.support.engine_cluster import wait_until


def test_probe_sends_pings_only_between_a_request_and_its_answer():
    probe = ControllerProbe({CLUSTER})
    assert not probe.take_ping(100.0)
    assert probe.check_responsiveness(100.0) and probe.take_ping(100.0)
    assert not probe.take_ping(100.0 + TIMEOUTS.keepalive_interval / 2)
    assert probe.take_ping(100.0 + TIMEOUTS.keepalive_interval)
    assert probe.check_responsiveness(100.0 + TIMEOUTS.controller_probe / 2)
    assert not probe.check_responsiveness(100.0 + TIMEOUTS.controller_probe)
    probe.record_answer()
    assert not probe.take_ping(200.0)
    assert probe.check_responsiveness(200.0)


@pytest.mark.parametrize("fault", ["silent", "unsubscribed"])
async def test_replica_stops_serving_although_the_stream_stays_open(agent, monkeypatch, fault):
    async def is_serving():
        return agent.host.instances[REPLICA].is_serving_reads

    async def drop_pong(_payload):
        pass

    await agent.create_cluster(REPLICA)
    monkeypatch.setattr("ackctl.protocol.node.lease.TIMEOUTS", replace(TIMEOUTS, source_agent_loss=0.0))
    await agent.wait_until(REPLICA, lambda seen: seen.is_source_agent_lost)
    await wait_until(is_serving)

    with monkeypatch.context() as patch:
        if fault == "silent":
            patch.setattr("aiohttp.ClientWebSocketResponse.pong", staticmethod(drop_pong))
        else:
            await agent.send_message(Subscribe(removed_clusters=(CLUSTER,)))
        await wait_until(is_serving, lambda value: not value)
        assert agent.host.instances[REPLICA].host.is_controller_connected()

    await agent.send_message(Subscribe(added_clusters=(CLUSTER,)))
    await wait_until(is_serving)
