"""The stamps of a server that outlives its agent."""

import asyncio
import os

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.log_volumes import DATA_STAMP_NAME
from ackctl.protocol.configuration import Bootstrap
from tests.support.agent_harness import PRIMARY, AgentHarness
from tests.support.engine_cluster import wait_until

pytestmark = pytest.mark.mysql


async def wait_for_renewal(path):
    snapshot_stamps = set(path.read_text().split())
    await wait_until(
        lambda: asyncio.to_thread(path.read_text), lambda text: snapshot_stamps.isdisjoint(text.split())
    )


@pytest.mark.parametrize("is_agent_hung", [False, True])
async def test_snapshot_from_a_time_without_an_agent_becomes_outdated(
    tmp_path, mysqld_path, monkeypatch, is_agent_hung
):
    monkeypatch.setattr("tests.support.agent_harness.WAIT_TIMEOUT", 240.0)
    agent = AgentHarness(tmp_path, mysqld_path=str(mysqld_path))
    agent.engine_settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"log_bin": "../logs/binlog"})
    await agent.start_agent()
    try:
        await agent.confirm_configuration(PRIMARY, provisioning=Bootstrap())
        await agent.stop_agent()
        path = agent.get_directory(PRIMARY) / "data" / DATA_STAMP_NAME
        with (agent.get_directory(PRIMARY).parent.parent / "agent.lock").open("r+b") as lock_file:
            if is_agent_hung:
                os.lockf(lock_file.fileno(), os.F_LOCK, 0)
            await wait_for_renewal(path)
            # The first renewal can have begun before the lock was taken.
            await wait_for_renewal(path)
        await agent.start_agent()
        await agent.confirm_configuration(PRIMARY)
    finally:
        await agent.close()
