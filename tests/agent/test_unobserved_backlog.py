"""A driver's own statement has deleted transactions that no status had shown."""

from ackctl.engines.backlog_file import add_backlog
from ackctl.protocol.gtid import GtidSet
from tests.support.agent_harness import REPLICA

LOST_SET = GtidSet.parse("11111111-2222-3333-4444-555555555555:1-3")


async def test_next_agent_records_the_loss_of_an_unobserved_backlog(agent):
    await agent.create_cluster(REPLICA)
    context = agent.host.instances[REPLICA].engine.context
    await agent.stop_agent()
    add_backlog(context, LOST_SET)
    await agent.start_agent()
    assert str(LOST_SET) in await agent.wait_for_notice(REPLICA, "relay_log_discarded")
    assert agent.host.instances[REPLICA].position_file.current.continuity.has_loss
