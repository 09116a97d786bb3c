"""A snapshot of an acker's files is rolled back in place, between two polls of its running agent."""

import os
import signal

import pytest

from tests.agent.test_log_continuity import wait_for_successor
from tests.support import agent_harness
from tests.support.agent_harness import REPLICA
from tests.support.mysql_agent import run_mysql_agent

pytestmark = pytest.mark.mysql


async def test_successor_continues_only_a_relay_log_that_has_every_written_byte(
    tmp_path, mysqld_path, monkeypatch
):
    # The set-up includes a clone.
    monkeypatch.setattr(agent_harness, "WAIT_TIMEOUT", 240.0)
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        await agent.create_cluster(REPLICA)
        first, engine = agent.observations[REPLICA].incarnation, agent.host.instances[REPLICA].engine
        engine.find_process().send_signal(signal.SIGKILL)
        second = await wait_for_successor(agent, first)
        assert second.continued_incarnations == (first,)

        # A fenced replica's newest file has no transaction, so no observed GTID set reveals its loss.
        engine.find_process().send_signal(signal.SIGSTOP)
        path = max((agent.get_directory(REPLICA) / "data").glob("relay.0*"))
        os.truncate(path, 4)
        engine.find_process().send_signal(signal.SIGKILL)
        assert (await wait_for_successor(agent, second.incarnation)).continued_incarnations == ()
