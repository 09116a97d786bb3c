"""A server can restart fenced between the controller's last observation and its release."""

import signal

from ackctl.protocol.configuration import Lifecycle
from tests.support.agent_harness import PRIMARY, REPLICA


async def release_fenced_instance(agent, name):
    incarnation = agent.observations[name].incarnation
    agent.signal_process(name, signal.SIGKILL)
    await agent.wait_until(name, lambda seen: seen.incarnation not in (None, incarnation))
    return await agent.confirm_configuration(name, lifecycle=Lifecycle.RELEASED)


async def test_fenced_replica_replicates_after_its_handover(agent):
    await agent.create_cluster(REPLICA)
    await release_fenced_instance(agent, REPLICA)
    status = agent.call_admin(REPLICA, "read_status")
    assert status["is_gate_open"] and status["source_address"]
    await agent.wait_until(REPLICA, lambda seen: seen.is_source_connected)


async def test_fenced_primary_reports_an_error_after_its_handover(agent):
    await agent.create_cluster(REPLICA)
    assert (await release_fenced_instance(agent, PRIMARY)).error == "it runs, but is offline or read-only"
