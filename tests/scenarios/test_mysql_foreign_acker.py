"""An acker that is no member connects to a primary under load, whose guard does not refuse it."""

import asyncio

import pytest

from ackctl.lab.waiting import wait_until
from tests.support.batching_acker import connect_acker
from tests.support.log_readers import disable_acker_check

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


def test_foreign_acker_loses_its_privilege_and_writes_resume(start_scenario):
    with start_scenario(replicas=1, host_count=2) as scenario:
        primary = scenario.primary
        disable_acker_check(scenario.fleet.get_instance(primary).runtime_directory)
        scenario.run_as_root(primary, "CREATE USER acker IDENTIFIED BY 'password'")
        scenario.run_as_root(primary, "GRANT REPLICATION SLAVE ON *.* TO acker")

        async def send_acks_until_exposure():
            async with connect_acker(scenario.addresses[primary], "acker", "password"):
                await asyncio.to_thread(scenario.wait_for_events, "exposure")

        asyncio.run(send_acks_until_exposure())
        query = "SELECT 1 FROM mysql.user WHERE user = 'acker' AND repl_slave_priv = 'N'"
        wait_until(lambda: scenario.run_as_root(primary, query), "the revocation")
        scenario.wait_until_ready()
        scenario.wait_for_writes()
        assert not scenario.get_events("start_failover")
