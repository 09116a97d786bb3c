"""Clones of a donor whose encryption changes."""

from unittest import mock

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.cloning import deadlock
from ackctl.protocol.configuration import Bootstrap
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, AgentHarness

BLOCKED_ID, QUEUED_ID, CLONE_ID = 1, 2, 3


@pytest.mark.parametrize(("is_encrypting", "expected_id"), [(0, QUEUED_ID), (1, CLONE_ID)])
async def test_deadlock_ends_the_clone_if_the_applier_encrypts_a_tablespace(
    monkeypatch, is_encrypting, expected_id
):
    monkeypatch.setattr(deadlock, "STALL_TIMEOUT", 0)
    session, breaker = mock.AsyncMock(), deadlock.DeadlockBreaker()
    session.list_threads.return_value = [CLONE_ID]
    session.execute_batch.return_value = [
        [{"sent_bytes": 0, "executed_set": ""}],
        [
            {"os_id": 0, "id": BLOCKED_ID, "is_queued": 0, "is_encrypting": is_encrypting},
            {"os_id": 0, "id": QUEUED_ID, "is_queued": 1, "is_encrypting": None},
        ],
    ]
    for _ in range(2):
        await breaker.check_progress(session)
    session.kill_threads.assert_called_once_with([expected_id])


@pytest.mark.mysql
async def test_donor_with_encrypted_undo_is_cloned_without_encryption(tmp_path, mysqld_path, monkeypatch):
    monkeypatch.setattr("tests.support.agent_harness.WAIT_TIMEOUT", 240.0)
    agent = AgentHarness(tmp_path, mysqld_path=str(mysqld_path))
    agent.engine_settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"innodb_undo_log_encrypt": "ON"})
    await agent.start_agent()
    try:
        await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
        agent.engine_settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS)
        await agent.send_configuration(REPLICA, provisioning=agent.create_clone_order())
        observation = await agent.wait_until(
            REPLICA, lambda seen: seen.incarnation or (seen.clone and seen.clone.error)
        )
        assert observation.state is InstanceState.RUNNING, observation.error
    finally:
        await agent.close()
