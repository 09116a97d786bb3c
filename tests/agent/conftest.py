import pytest

from ackctl.agent.instance.bases import BasisStore
from tests.support.agent_harness import AgentHarness


@pytest.fixture
async def agent(tmp_path, monkeypatch):
    # All instances share one agent, so the donor's data would be a basis, and a slow clone would end at once.
    monkeypatch.setattr(BasisStore, "refer_to_directory", lambda *_: None)
    # Without periodic heartbeats, each transaction in a test has a known cause.
    harness = AgentHarness(tmp_path, heartbeat_interval=3600.0)
    await harness.start_agent()
    yield harness
    await harness.close()
