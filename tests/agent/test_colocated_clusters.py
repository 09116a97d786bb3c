"""A recipient's start and clone yield to the commits of another cluster on its host."""

import asyncio
import itertools

import psutil
import pytest
from msgspec.structs import replace

from ackctl.agent.provisioning import throttle
from ackctl.agent.provisioning.start_pacer import MARKER_FILE
from ackctl.agent.resources.latency import LatencyFeedback, LatencyState
from ackctl.protocol.configuration import Bootstrap
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, WAIT_TIMEOUT

OTHER_PRIMARY = "ledger-1"


async def wait_until(predicate):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while not predicate():
            await asyncio.sleep(0.002)


@pytest.fixture
async def shared_agent(agent, monkeypatch):
    """The primary of another cluster is busy, and its commits are slow."""
    await agent.send_configuration(OTHER_PRIMARY, cluster="ledger", provisioning=Bootstrap())
    await agent.bootstrap_primary()
    other, counter = agent.host.instances[OTHER_PRIMARY], itertools.count()

    get_local_feedback = throttle.get_local_feedback

    def get_feedback(instance):
        slow = LatencyFeedback(state=LatencyState.SLOW, back_off_count=next(counter))
        return slow if instance is other else get_local_feedback(instance)

    monkeypatch.setattr(throttle, "get_local_feedback", get_feedback)
    monkeypatch.setattr(throttle, "_get_dependent_commit_rate", lambda instance: 1000 * (instance is other))
    return agent


async def test_clone_backs_off_for_another_cluster(shared_agent):
    max_rate = 8 * 1024
    await shared_agent.send_configuration(
        REPLICA, provisioning=shared_agent.create_clone_order(max_rate=max_rate)
    )
    await shared_agent.wait_until(
        REPLICA, lambda seen: seen.clone and 0 < seen.clone.rate_limit < max_rate / 8
    )


async def test_recovery_is_suspended_in_part_and_the_next_agent_resumes_it(shared_agent):
    agent = shared_agent
    agent.engine_settings = replace(agent.engine_settings, recovery_time=5.0)
    await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order())
    await agent.wait_for_state(REPLICA, InstanceState.DOWN)
    process = agent.host.instances[REPLICA].engine.find_process()
    await wait_until(lambda: process.status() == psutil.STATUS_STOPPED)

    await agent.stop_agent()
    # This is what an agent leaves if it is killed.
    (agent.get_directory(REPLICA) / "run" / MARKER_FILE).touch()
    process.suspend()
    await agent.start_agent()

    await agent.wait_for_state(REPLICA, InstanceState.RUNNING)
    assert process.is_running()


async def test_clone_that_writes_wait_for_yields_to_no_other_cluster(shared_agent):
    agent, max_rate = shared_agent, 8 * 1024
    await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order(max_rate=max_rate))
    await agent.wait_until(REPLICA, lambda seen: seen.clone and 0 < seen.clone.rate_limit < max_rate / 8)

    agent.host.instances[PRIMARY].ack_waits.has_acknowledged_commits = True

    await agent.wait_until(REPLICA, lambda seen: seen.clone and seen.clone.rate_limit == max_rate)
