"""The drain before a stop, with sessions that a load balancer has routed late."""

from ackctl.engines.interface import ClientSession
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.configuration import Preparation, PreparationKind, ReplicaRole
from tests.support.agent_harness import PRIMARY, REPLICA, WAIT_TIMEOUT


async def test_former_primary_ends_no_session_while_writers_may_still_be_routed_to_it(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    async with agent.session.get(f"{agent.base_url}/primary?instance={PRIMARY}") as response:
        assert response.status == 200
    ended_ids = set()

    async def list_sessions(engine):
        return [ClientSession(session_id=7, user="app", activity="idle", is_idle=True)]

    async def end_sessions(engine, session_ids):
        ended_ids.update(session_ids)

    monkeypatch.setattr(SimEngine, "list_client_sessions", list_sessions)
    monkeypatch.setattr(SimEngine, "end_sessions", end_sessions)
    monkeypatch.setattr("ackctl.agent.supervision.clients.ROUTING_DELAY", WAIT_TIMEOUT)
    monkeypatch.setattr("ackctl.agent.supervision.clients.HEALTH_CHECK_MAX_AGE", WAIT_TIMEOUT)
    observation = await agent.confirm_configuration(
        PRIMARY, role=ReplicaRole(serving=True), preparation=Preparation(PreparationKind.STOP, 0.0, 60.0)
    )
    assert "load balancers" in observation.preparation_blocker
    assert ended_ids == set()
