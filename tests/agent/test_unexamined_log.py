"""The confirmation of a read-only primary makes its GTID set final for a switchover."""

from msgspec.structs import replace

from ackctl.engines.sim.engine import SimEngine
from tests.agent.test_demotion import READ_ONLY_ROLE
from tests.support.agent_harness import PRIMARY, REPLICA


async def test_read_only_role_is_confirmed_only_after_the_final_scan(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    read_status, is_scanned = SimEngine.read_status, False

    async def read_amended_status(engine):
        status = await read_status(engine)
        return replace(status, has_unexamined_log=status.is_read_only and not is_scanned)

    monkeypatch.setattr(SimEngine, "read_status", read_amended_status)
    await agent.wait_until(PRIMARY, lambda seen: seen.is_gate_open)
    version = (await agent.send_configuration(PRIMARY, role=READ_ONLY_ROLE)).version
    observation = await agent.wait_until(
        PRIMARY, lambda seen: seen.accepted_version == version and not seen.is_gate_open
    )
    assert observation.confirmed_version is None
    is_scanned = True
    await agent.wait_until(PRIMARY, lambda seen: seen.confirmed_version == version)
