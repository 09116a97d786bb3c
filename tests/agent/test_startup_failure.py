"""An instance whose process exits before its first answer."""

import socket

from ackctl.protocol.observation import InstanceState
from ackctl.transport.addresses import parse_address
from tests.support.agent_harness import PRIMARY


async def test_observation_names_the_logged_cause_and_the_instance_recovers(agent):
    address = parse_address((await agent.bootstrap_primary()).client_address)
    await agent.stop_agent()
    await agent.host.instances[PRIMARY].engine.stop()

    with socket.socket() as port_holder:
        port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port_holder.bind(address)
        port_holder.listen()
        await agent.start_agent()
        observation = await agent.wait_until(PRIMARY, lambda seen: "during startup" in (seen.error or ""))

    assert "address already in use" in observation.error.lower()
    await agent.wait_for_state(PRIMARY, InstanceState.RUNNING)
