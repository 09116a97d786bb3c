"""A primary whose engine no longer reads acks."""

from msgspec.structs import replace

from tests.support.agent_harness import PRIMARY, REPLICA


async def test_primary_that_reads_no_acks_is_stopped(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    engine = agent.host.instances[PRIMARY].engine
    read_status, incarnation = engine.read_status, (await engine.read_status()).incarnation

    async def read_blocked_status():
        status = await read_status()
        return replace(status, are_acks_blocked=status.incarnation == incarnation)

    monkeypatch.setattr(engine, "read_status", read_blocked_status)
    await agent.wait_for_notice(PRIMARY, "acks_blocked")
    await agent.wait_until(PRIMARY, lambda observation: observation.incarnation not in (None, incarnation))
