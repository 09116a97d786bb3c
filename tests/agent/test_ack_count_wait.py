"""A higher ack_count can reach the primary after one of its ackers has failed."""

import math

from msgspec.structs import replace

from ackctl.agent.primary import ack_count_wait
from ackctl.protocol.configuration import FENCED_ROLE
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA, get_notice_kinds


async def send_late_raise(agent):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    await agent.confirm_role(SECOND_REPLICA, FENCED_ROLE)
    await agent.wait_until(PRIMARY, lambda seen: seen.connected_acker_count == 1)
    role = replace(agent.configurations[PRIMARY].role, ack_count=2)
    return (await agent.send_configuration(PRIMARY, role=role)).version


async def test_writes_continue_until_the_acker_returns(agent, monkeypatch):
    monkeypatch.setattr(ack_count_wait, "MAX_WAIT_DURATION", math.inf)
    version = await send_late_raise(agent)
    await agent.wait_until(
        PRIMARY, lambda seen: seen.accepted_version == version and not seen.confirmed_version
    )
    assert await agent.write_key() == "OK"

    await agent.confirm_role(SECOND_REPLICA, agent.configurations[REPLICA].role)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.confirmed_version == version)
    assert observation.ack_count == 2
    assert "gate_closed" not in get_notice_kinds(observation)


async def test_count_applies_if_the_acker_does_not_return(agent, monkeypatch):
    monkeypatch.setattr(ack_count_wait, "MAX_WAIT_DURATION", 0.2)
    version = await send_late_raise(agent)
    await agent.wait_until(PRIMARY, lambda seen: seen.confirmed_version == version and not seen.is_gate_open)
    assert await agent.write_key() == "NOREPLICAS"
