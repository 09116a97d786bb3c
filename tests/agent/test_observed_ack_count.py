"""The observation of a primary has the K of its server."""

from tests.support.agent_harness import PRIMARY, REPLICA


async def test_only_the_primary_reports_an_ack_count(agent):
    await agent.create_cluster(REPLICA)
    assert [agent.observations[name].ack_count for name in (PRIMARY, REPLICA)] == [1, None]
    assert (await agent.change_role(PRIMARY, ack_count=2)).ack_count == 2
