"""The configurations that an agent rejects whatever their version, and its own ID."""

import pytest
from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, Bootstrap, PrimaryRole, Version
from ackctl.protocol.messages import Configure
from ackctl.protocol.recovery.identity import create_manifest
from tests.support.agent_harness import PRIMARY
from tests.support.controller_records import create_placed_record

MANIFEST = create_manifest(
    replace(
        create_placed_record("pay", "a1"), cluster_secret="secret-of-the-test-cluster", term=Version(1, 5)
    )
)


@pytest.mark.parametrize(
    "changes",
    [
        {"manifest": replace(MANIFEST, cluster_id="other")},
        {"manifest": None, "cluster_secret": "other"},
        {"instance_id": "other"},
        {"manifest": replace(MANIFEST, version=Version(9, 1), earlier_terms=(Version(1, 4),))},
    ],
    ids=["cluster_id", "cluster_secret", "instance_id", "term"],
)
async def test_configuration_of_another_history_is_rejected_also_after_a_restart(agent, changes):
    await agent.bootstrap_primary()
    await agent.confirm_configuration(PRIMARY, instance_id="own", manifest=MANIFEST)
    agent_id = agent.host.agent_id
    await agent.restart_agent()
    assert agent.host.agent_id == agent_id

    await agent.send_message(
        Configure(replace(agent.configurations[PRIMARY], version=Version(9, 1), **changes))
    )
    observation = await agent.confirm_configuration(PRIMARY)
    assert (observation.accepted_version.epoch, observation.instance_id) == (1, "own")


async def test_promotion_in_the_epoch_that_a_recovery_has_read_is_rejected(agent):
    observation = await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
    promotion = replace(
        agent.configurations[PRIMARY], incarnation=observation.incarnation, role=PrimaryRole(1, 1.0)
    )
    async with agent.session.post(f"{agent.base_url}/v1/inventory", json={PRIMARY: 1}) as response:
        assert response.ok

    await agent.send_message(Configure(replace(promotion, version=Version(1, 100))))
    assert (await agent.confirm_configuration(PRIMARY)).accepted_version < Version(1, 100)
    await agent.send_message(Configure(replace(promotion, version=Version(2, 1))))
    await agent.wait_until(PRIMARY, lambda seen: seen.confirmed_version == Version(2, 1))


async def test_second_configuration_is_accepted_before_the_first_is_stored(agent):
    await agent.bootstrap_primary()
    first = replace(
        agent.configurations[PRIMARY], instance="new", incarnation=None, provisioning=None, role=FENCED_ROLE
    )
    agent.host.configure_instance(first)
    agent.host.configure_instance(replace(first, version=Version(1, 100)))
    assert agent.host.instances["new"].state_file.current.configuration.version == Version(1, 100)
