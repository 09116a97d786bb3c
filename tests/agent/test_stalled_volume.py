"""A write to one instance's volume blocks without an error."""

import asyncio
import signal
import threading
from unittest import mock

import pytest

from ackctl.agent.replica import received_log
from ackctl.protocol.configuration import PrimaryRole
from ackctl.protocol.log.continuity import LogContinuity
from tests.support.agent_harness import REPLICA

MAX_BLOCKED_DURATION = 60.0


async def test_promotion_that_cannot_be_stored_is_reported(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    state_file, is_released = agent.host.instances[REPLICA].state_file, threading.Event()
    replace_file = state_file._replace_file

    def replace_file_after_release(content):
        is_released.wait(MAX_BLOCKED_DURATION)
        replace_file(content)

    monkeypatch.setattr(state_file, "_replace_file", replace_file_after_release)
    (role,) = (item.role for item in agent.configurations.values() if isinstance(item.role, PrimaryRole))
    try:
        version = (await agent.send_configuration(REPLICA, role=role)).version
        observation = await agent.wait_until(
            REPLICA, lambda seen: seen.error or seen.accepted_version == version
        )
        assert observation.accepted_version < version and "has not been stored" in observation.error
    finally:
        is_released.set()
    await agent.wait_until(REPLICA, lambda seen: seen.confirmed_version == version and not seen.error)


async def test_agent_answers_while_the_renewal_of_a_token_blocks(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    continue_log, is_blocked, is_released = received_log.continue_log, threading.Event(), threading.Event()

    def continue_log_after_release(*arguments):
        is_blocked.set()
        is_released.wait(MAX_BLOCKED_DURATION)
        is_blocked.clear()
        return continue_log(*arguments)

    monkeypatch.setattr(received_log, "continue_log", continue_log_after_release)
    incarnation = agent.observations[REPLICA].incarnation
    agent.signal_process(REPLICA, signal.SIGKILL)
    try:
        assert await asyncio.to_thread(is_blocked.wait, MAX_BLOCKED_DURATION)
        async with agent.session.get(f"{agent.base_url}/healthz") as response:
            assert response.status == 200 and is_blocked.is_set()
    finally:
        is_released.set()
    observation = await agent.wait_until(REPLICA, lambda seen: seen.incarnation not in (None, incarnation))
    assert incarnation in observation.continued_incarnations


async def test_retries_await_the_renewal_that_is_blocked(monkeypatch, tmp_path):
    is_released, calls = threading.Event(), []

    def continue_log_after_release(_, incarnation, *arguments):
        calls.append(incarnation)
        is_released.wait(MAX_BLOCKED_DURATION)
        return LogContinuity(incarnation, (), "token")

    monkeypatch.setattr(received_log, "continue_log", continue_log_after_release)
    monkeypatch.setattr(received_log, "list_log_token_paths", lambda *_: [])
    instance, status = mock.Mock(token_renewal=None), mock.Mock(incarnation="first")
    instance.engine.context.runtime_directory = tmp_path
    try:
        for _ in range(3):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(received_log._renew_tokens(instance, None, status), 0.05)
    finally:
        is_released.set()

    continuity = await received_log._renew_tokens(instance, None, mock.Mock(incarnation="second"))

    assert calls == ["first", "second"] and continuity.incarnation == "second"
