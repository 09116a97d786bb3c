"""A transaction that exceeds max_binlog_size and the applier's queue. A benchmark commits 400 MB."""

import itertools
import time

import pytest

from ackctl.lab import faults
from ackctl.lab.faults.base import repeat_in_background
from ackctl.lab.waiting import wait_until
from tests.support.client_connection import ClientConnection
from tests.support.scenario import CLUSTER, TIMEOUT

LOG_SIZE = 150_000_000
ROW_SIZE = 1_000_000
BANDWIDTH = 40_000_000


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_other_writes_wait_for_a_transaction_larger_than_a_log_file(start_scenario):
    # The writes of the load would time out on a slow machine. Those of `writer` have no timeout.
    with (
        start_scenario(replicas=1, host_count=3, rate=0.001) as scenario,
        ClientConnection(scenario, scenario.primary) as batch,
        ClientConnection(scenario, scenario.primary) as writer,
        ClientConnection(scenario, scenario.primary) as idle_client,
    ):
        batch.execute("CREATE TABLE app.large (id INT PRIMARY KEY, version INT, content LONGBLOB)")
        batch.execute(f"INSERT INTO app.large VALUES (1, 0, REPEAT('x', {ROW_SIZE}))")
        scenario.inject(faults.LimitBandwidth(scenario.primary, scenario.replicas, bandwidth=BANDWIDTH))
        update_count, keys, latencies = LOG_SIZE // (2 * ROW_SIZE), itertools.count(), []

        def write_row():
            started_at = time.monotonic()
            writer.execute(f"INSERT INTO app.single_write VALUES ('{next(keys)}')")
            latencies.append(time.monotonic() - started_at)

        with repeat_in_background(write_row, 0.02):
            batch.execute("BEGIN")
            for _ in range(update_count):
                # The log gets the row's old and new image.
                batch.execute("UPDATE app.large SET version = version + 1")
            batch.execute("COMMIT")

        assert len(latencies) == next(keys) and max(latencies) > LOG_SIZE / BANDWIDTH / 2
        assert idle_client.can_read()
        query = "SELECT version FROM app.large"
        wait_until(
            lambda: scenario.run_as_root(scenario.replicas[0], query) == ((update_count,),),
            "the apply",
            TIMEOUT,
        )
        for kind in ("gate_closed", "start_failover", "schedule_replacement"):
            assert not scenario.get_events(kind)
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)
