"""A prepared demotion answers running writes, and never with a success that lacks its acks."""

from ackctl.protocol.configuration import Preparation, PreparationKind, PrimaryRole, ReplicaRole, WriteMode
from tests.support.agent_harness import PRIMARY, REPLICA

READ_ONLY_ROLE = PrimaryRole(1, 60.0, WriteMode.READ_ONLY, frozenset({REPLICA}))


async def start_demotion(agent, **fields):
    await agent.create_cluster(REPLICA)
    await agent.confirm_configuration(
        PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 60, **fields)
    )
    write = await agent.start_waiting_write()
    await agent.send_configuration(PRIMARY, role=READ_ONLY_ROLE)
    return write


async def test_write_that_outlasts_the_attempt_leaves_the_primary_writable(agent):
    write = await start_demotion(agent)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.preparation_blocker)
    assert (observation.confirmed_version, observation.is_gate_open, write.done()) == (None, True, False)
    agent.set_faults(REPLICA, lose_acks=False, stall_receiver=False)
    assert await write == "OK"
    assert await agent.write_key() == "OK"


async def test_forced_demotion_gives_a_write_without_acks_no_success(agent):
    write = await start_demotion(agent, is_forced=True)
    assert await write == "UNKNOWN"


async def test_serving_role_gives_a_write_without_acks_no_success(agent):
    write = await start_demotion(agent)
    await agent.confirm_role(PRIMARY, ReplicaRole(serving=True))
    assert await write == "UNKNOWN"
