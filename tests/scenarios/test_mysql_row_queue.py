"""A switchover while hundreds of short transactions are queued for one row."""

import asyncio
import contextlib

import pytest

from ackctl.engines.mysql.connection.sessions import Session, StatementError
from ackctl.lab.waiting import wait_until
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.addresses import parse_address
from tests.support.known_issues import mark_known_issue
from tests.support.scenario import CLUSTER, TIMEOUT

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]
CLIENT_COUNT = 200
TRANSACTION = "BEGIN; UPDATE app.account SET balance = balance + 1; DO SLEEP(0.025); COMMIT"
"""Each client waits for all others, which takes at least 5 s."""
OLD_TRANSACTION_QUERY = (
    "SELECT 1 FROM performance_schema.events_transactions_current "
    f"WHERE state = 'ACTIVE' AND timer_wait / 1e12 > {2 * TIMEOUTS.long_write}"
)


async def write_until_refused(session):
    with contextlib.suppress(StatementError):
        while True:
            await session.execute(TRANSACTION)


# Not strict: a stall of the host can close the gate, which ends the queue.
@mark_known_issue("time in the queue for a row counts as part of a long write", is_deterministic=False)
def test_switchover_completes_while_clients_are_queued_for_one_row(start_scenario):
    mysql = {"options": {"max_connections": "500", "innodb_deadlock_detect": "OFF"}}
    with start_scenario(replicas=2, ack_floor=1, host_count=3, drain_timeout="5s", mysql=mysql) as scenario:
        primary = scenario.primary
        scenario.run_as_root(primary, "CREATE TABLE app.account (id INT PRIMARY KEY, balance INT)")
        scenario.run_as_root(primary, "INSERT INTO app.account VALUES (1, 0)")
        queued_ids = []

        def switch_over():
            wait_until(lambda: scenario.run_as_root(primary, OLD_TRANSACTION_QUERY), "a long queue", TIMEOUT)
            return scenario.fleet.run_command("switchover", CLUSTER, "--wait", check=False)

        async def switch_over_under_load():
            address = parse_address(scenario.addresses[primary])
            with contextlib.ExitStack() as stack:
                sessions = [
                    stack.enter_context(
                        contextlib.closing(Session(await scenario.connect_as_application(*address)))
                    )
                    for _ in range(CLIENT_COUNT)
                ]
                for session in sessions:
                    queued_ids.append(await session.read_value("SELECT CONNECTION_ID()"))
                writers = [asyncio.create_task(write_until_refused(session)) for session in sessions]
                try:
                    return await asyncio.to_thread(switch_over)
                finally:
                    for writer in writers:
                        writer.cancel()
                    await asyncio.wait(writers)

        result = asyncio.run(switch_over_under_load())
        output = result.stdout + result.stderr
        # The oldest session can hold the row already, so its statement varies.
        names_queued_session = any(f"session {thread_id} of user app" in output for thread_id in queued_ids)
        if result.returncode and not names_queued_session:
            pytest.fail(f"the switchover failed for another reason: {output}")
        assert scenario.get_status().primary != primary, output
