"""A retry that finds its row writes no log, and so waits for no ack."""

import asyncio

import pytest
from asyncmy.errors import MySQLError

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address
from tests.support.scenario import TIMEOUT, assert_throughout

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


def test_retry_of_a_recovered_write_succeeds_only_when_a_replica_has_it(start_scenario):
    with start_scenario(replicas=1, host_count=2, rate=1, commit_timeout="60s") as scenario:
        primary, (replica,) = scenario.primary, scenario.replicas

        async def insert_row():
            """Return the count of changed rows, or None after an error."""
            try:
                address = parse_address(scenario.addresses[primary])
                async with await scenario.connect_as_application(*address) as connection:
                    return await connection.query("INSERT IGNORE INTO app.single_write VALUES ('retried')")
            except (MySQLError, OSError, RuntimeError):
                return None

        def has_row(name):
            return scenario.run_as_root(name, "SELECT 1 FROM app.single_write WHERE id = 'retried'")

        with scenario.inject(faults.Pause((f"agent:{replica}", replica))):
            with scenario.inject(faults.Pause(f"agent:{primary}")):
                first_attempt = scenario.executor.submit(asyncio.run, insert_row())
                log_paths = list(scenario.fleet.get_instance(primary).data_directory.glob("binlog.0*"))
                wait_until(lambda: any(b"retried" in path.read_bytes() for path in log_paths), "the log")
                scenario.inject(faults.Kill(primary))
            assert first_attempt.result(TIMEOUT) is None
            scenario.wait_for_events("register_incarnation")
            assert has_row(primary)
            assert_throughout(3, lambda: asyncio.run(insert_row()) is None)
        wait_until(lambda: asyncio.run(insert_row()) == 0, "a retry that changes no row", TIMEOUT)
        wait_until(lambda: has_row(replica), "the row on the replica")
