"""The fence that a recovery sets against the controller of a lost store."""

import pytest
from msgspec.structs import replace

from ackctl.protocol.configuration import Bootstrap, PrimaryRole, Version
from tests.support.agent_harness import PRIMARY


@pytest.mark.parametrize(("epoch", "is_accepted"), [(1, False), (0, True)])
async def test_only_the_named_epoch_is_closed_and_stays_closed_after_a_restart(agent, epoch, is_accepted):
    observation = await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
    async with agent.session.post(f"{agent.base_url}/v1/inventory", json={PRIMARY: epoch}) as response:
        assert response.ok
    await agent.restart_agent()
    promotion = replace(
        agent.configurations[PRIMARY],
        version=Version(1, 100),
        incarnation=observation.incarnation,
        role=PrimaryRole(1, 1.0),
    )
    agent.host.configure_instance(promotion)
    assert (agent.host.instances[PRIMARY].state_file.current.configuration == promotion) == is_accepted
