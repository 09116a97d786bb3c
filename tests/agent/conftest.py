import pytest

from tests.support.agent_harness import AgentHarness


@pytest.fixture
async def agent(tmp_path):
    # Without periodic heartbeats, each transaction in a test has a known cause.
    harness = AgentHarness(tmp_path, heartbeat_interval=3600.0)
    await harness.start_agent()
    yield harness
    await harness.close()
