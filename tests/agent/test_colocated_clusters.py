"""A recipient's start and clone follow the grants of its host, and the orders of its operator."""

import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import psutil
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.agent.instance import pacing
from ackctl.agent.provisioning.start_pacer import MARKER_FILE
from ackctl.agent.resources import allocator, meters
from ackctl.protocol.configuration import Bootstrap
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.pacing import LimitKind, PacingMode, PacingOverride
from tests.support.agent_harness import PRIMARY, REPLICA, WAIT_TIMEOUT

OTHER_PRIMARY = "ledger-1"
MAX_RATE = 8 * 1024


async def wait_until(predicate):
    async with asyncio.timeout(WAIT_TIMEOUT):
        while not predicate():
            await asyncio.sleep(0.002)


@pytest.fixture
async def shared_agent(agent, monkeypatch):
    """The primary of another cluster leaves no core idle."""
    await agent.send_configuration(OTHER_PRIMARY, cluster="ledger", provisioning=Bootstrap())
    await agent.bootstrap_primary()
    monkeypatch.setattr(agent.host.instances[OTHER_PRIMARY].pacing, "get_served_write_rate", lambda: 1000)
    monkeypatch.setattr(allocator, "MIN_CORE_BUDGET", 0.0)
    monkeypatch.setattr(allocator, "MIN_JOB_CORE_COUNT", 0.001)
    monkeypatch.setattr(meters, "read_idle_seconds", lambda: (1, 0.0))
    monkeypatch.setattr(allocator, "MIN_GRANTED_RATE", 512)
    monkeypatch.setattr(allocator, "PRIOR_RATE_PER_CORE", 2048)
    monkeypatch.setattr(allocator, "PRIOR_CORE_COUNT", 1000)
    return agent


def is_slowed(observation):
    return observation.clone and 0 < observation.clone.rate_limit < MAX_RATE / 8


def is_at_cap(observation):
    return observation.clone and observation.clone.rate_limit == MAX_RATE


async def start_clone(agent, **changes):
    await agent.send_configuration(
        REPLICA, provisioning=agent.create_clone_order(max_rate=MAX_RATE), **changes
    )


async def test_clone_slows_down_without_idle_cores(shared_agent):
    await start_clone(shared_agent)
    await shared_agent.wait_until(REPLICA, is_slowed)


async def test_suspension_slows_the_clone_until_it_is_reset(agent):
    await agent.bootstrap_primary()
    await start_clone(agent, pacing_override=PacingOverride(mode=PacingMode.SUSPENDED))
    await agent.wait_until(
        REPLICA,
        lambda seen: is_slowed(seen) and seen.limited_by and seen.limited_by.kind == LimitKind.SUSPENSION,
    )
    await agent.send_configuration(REPLICA, pacing_override=UNSET)
    await agent.wait_until(REPLICA, is_at_cap)


async def test_override_expires_without_a_controller(agent):
    await agent.bootstrap_primary()
    override = PacingOverride(mode=PacingMode.RATE, rate=1000, expires_at=time.time() + 3600)
    await start_clone(agent, pacing_override=override)
    await agent.wait_until(REPLICA, lambda seen: seen.clone and seen.clone.rate_limit == 1000)
    with mock.patch.object(pacing, "time", SimpleNamespace(time=lambda: override.expires_at)):
        await agent.wait_until(REPLICA, is_at_cap)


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


async def test_clone_that_writes_wait_for_yields_to_no_other_cluster_and_no_override(shared_agent):
    agent = shared_agent
    await start_clone(agent, pacing_override=PacingOverride(mode=PacingMode.SUSPENDED))
    await agent.wait_until(REPLICA, is_slowed)

    agent.host.instances[PRIMARY].pacing.ack_waits.has_acknowledged_commits = True

    await agent.wait_until(REPLICA, is_at_cap)
