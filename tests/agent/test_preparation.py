"""The agent reports what must keep a switchover from beginning."""

import itertools
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from ackctl.engines.interface import ClientSession, EngineError
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.configuration import Preparation, PreparationKind
from tests.support.agent_harness import PRIMARY, REPLICA


@pytest.mark.parametrize("error_type", [EngineError, OSError])
async def test_failed_preparation_is_reported_until_it_succeeds(agent, monkeypatch, error_type):
    await agent.create_cluster(REPLICA)
    with monkeypatch.context() as patch:
        patch.setattr(SimEngine, "prepare_promotion", AsyncMock(side_effect=error_type("refused")))
        await agent.confirm_configuration(REPLICA, preparation=Preparation(PreparationKind.PROMOTION, 0, 60))
        observation = await agent.wait_until(REPLICA, lambda seen: seen.confirmed_version)
        assert "refused" in observation.preparation_blocker and "refused" in observation.preparation_error
    await agent.wait_until(REPLICA, lambda seen: not (seen.preparation_error or seen.preparation_blocker))


async def test_session_blocks_a_demotion_between_its_long_writes(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    await agent.confirm_configuration(PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 60))
    for activity, duration in (("first", 4.0), ("second", 0.1)):
        session = ClientSession(
            session_id=7, user="app", activity=activity, duration=duration, is_writing=True
        )
        monkeypatch.setattr(SimEngine, "list_client_sessions", AsyncMock(return_value=[session]))
        await agent.wait_until(PRIMARY, lambda seen, text=activity: text in (seen.preparation_blocker or ""))


async def test_event_blocks_a_demotion_between_its_transactions(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    session = ClientSession(session_id=7, user="app", activity="purge", is_scheduled_event=True)
    monkeypatch.setattr(SimEngine, "list_client_sessions", AsyncMock(return_value=[session]))
    await agent.confirm_configuration(PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 60))
    await agent.wait_until(PRIMARY, lambda seen: seen.preparation_blocker == "session 7 of user app (purge)")


async def test_due_event_blocks_a_demotion(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    monkeypatch.setattr(SimEngine, "find_due_event", AsyncMock(return_value="event app.job"))
    await agent.confirm_configuration(PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 60))
    await agent.wait_until(PRIMARY, lambda seen: seen.preparation_blocker == "event app.job")


@pytest.mark.parametrize(
    "fields",
    [{"is_scheduled_event": True}, {"may_have_committed": True, "duration": 1.5}],
    ids=["short_events", "reading_calls"],
)
async def test_overlapping_work_does_not_prevent_a_demotion(agent, monkeypatch, fields):
    await agent.create_cluster(REPLICA)
    session = ClientSession(session_id=7, user="app", activity="report", **fields)
    monkeypatch.setattr(SimEngine, "list_client_sessions", AsyncMock(return_value=[session]))
    await agent.confirm_configuration(PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 3600))
    await agent.wait_until(PRIMARY, lambda seen: seen.preparation_blocker)
    successors = ([replace(session, session_id=session_id)] for session_id in itertools.count(8))
    monkeypatch.setattr(SimEngine, "list_client_sessions", AsyncMock(side_effect=successors))
    await agent.wait_until(PRIMARY, lambda seen: not seen.preparation_blocker)


@pytest.mark.parametrize("is_writing", [False, True])
async def test_endless_call_keeps_blocking_only_if_it_was_seen_writing(agent, monkeypatch, is_writing):
    await agent.create_cluster(REPLICA)
    call = ClientSession(session_id=7, user="app", activity="first", duration=900, may_have_committed=True)
    sessions = [replace(call, is_writing=is_writing, holds_backup_lock=True)]
    monkeypatch.setattr(SimEngine, "list_client_sessions", AsyncMock(return_value=sessions))
    await agent.confirm_configuration(PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 1e-6))
    await agent.wait_until(PRIMARY, lambda seen: seen.preparation_blocker)
    sessions[0] = replace(call, activity="second")
    observation = await agent.wait_until(PRIMARY, lambda seen: "first" not in str(seen.preparation_blocker))
    assert bool(observation.preparation_blocker) == is_writing


async def test_session_with_only_short_writes_after_a_long_one_stops_blocking(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    sessions = [ClientSession(session_id=7, user="app", activity="update", duration=1.3, is_writing=True)]
    monkeypatch.setattr(SimEngine, "list_client_sessions", AsyncMock(return_value=sessions))
    await agent.confirm_configuration(PRIMARY, preparation=Preparation(PreparationKind.DEMOTION, 0, 3600))
    await agent.wait_until(PRIMARY, lambda seen: seen.preparation_blocker)
    sessions[0] = replace(sessions[0], duration=0.1)
    await agent.wait_until(PRIMARY, lambda seen: not seen.preparation_blocker)
