"""XA COMMIT ignores super_read_only, so a replica must keep it out or report it."""

import asyncio
import contextlib

import pytest
from asyncmy.errors import MySQLError

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.lab.waiting import wait_until
from ackctl.protocol.timeouts import TIMEOUTS
from ackctl.transport.addresses import parse_address
from tests.support.scenario import CLUSTER, TIMEOUT

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]
PREPARE_BRANCH = "XA START 'a'; INSERT INTO app.single_write VALUES ('xa'); XA END 'a'; XA PREPARE 'a'"


async def open_session(scenario, instance):
    return Session(await scenario.connect_as_application(*parse_address(scenario.addresses[instance])))


def execute_as_application(scenario, instance, statements):
    async def execute_statements():
        with contextlib.closing(await open_session(scenario, instance)) as session:
            await session.execute(statements)

    asyncio.run(execute_statements())


def switch_over(scenario):
    scenario.fleet.run_command("switchover", CLUSTER, "--wait")


def kill_primary(scenario):
    scenario.fleet.find_process(scenario.primary).kill()


@pytest.mark.parametrize("depose_primary", [switch_over, kill_primary])
def test_former_primary_refuses_clients_until_its_branch_is_resolved(start_scenario, depose_primary):
    with start_scenario(replicas=2, ack_floor=1, host_count=3) as scenario:
        execute_as_application(scenario, scenario.primary, PREPARE_BRANCH)
        depose_primary(scenario)
        status = scenario.wait_for_status(
            lambda item: item.primary != scenario.primary and item.reason_code == "xa_transactions_unresolved"
        )
        assert status.state == "degraded" and scenario.primary in status.reason
        with pytest.raises(MySQLError, match="3032"):
            execute_as_application(scenario, scenario.primary, "XA COMMIT 'a'")
        execute_as_application(scenario, status.primary, "XA COMMIT 'a'")
        query = "SELECT 1 FROM app.single_write WHERE id = 'xa' AND NOT @@offline_mode"
        wait_until(lambda: scenario.run_as_root(scenario.primary, query), "the open gate", TIMEOUT)
        scenario.wait_for_status(lambda item: item.state == "ready")
        assert scenario.get_events("mark_errant") == scenario.get_events("xa_commit_on_replica") == []


def test_first_xa_transaction_ends_the_sessions_that_a_switchover_has_kept(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=3, drain_timeout="1h") as scenario:

        def prepare_after_switchover(session_id):
            query = f"SELECT 1 FROM information_schema.processlist WHERE id = {session_id}"
            switch_over(scenario)
            assert scenario.run_as_root(scenario.primary, query)
            execute_as_application(scenario, scenario.get_status().primary, PREPARE_BRANCH)
            wait_until(
                lambda: not scenario.run_as_root(scenario.primary, query), "the session's end", TIMEOUT
            )

        async def keep_session():
            with contextlib.closing(await open_session(scenario, scenario.primary)) as session:
                await asyncio.to_thread(
                    prepare_after_switchover, await session.read_value("SELECT CONNECTION_ID()")
                )

        asyncio.run(keep_session())


def test_commit_on_a_replica_blocks_the_cluster_and_keeps_the_copy(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=3) as scenario:
        replica = scenario.replicas[0]
        execute_as_application(scenario, scenario.primary, PREPARE_BRANCH)
        wait_until(lambda: scenario.run_as_root(replica, "XA RECOVER"), "the replicated branch", TIMEOUT)
        with pytest.raises(EngineError, match="2013"):
            execute_as_application(scenario, replica, "XA COMMIT 'a'")
        scenario.wait_for_events("xa_commit_on_replica")
        status = scenario.wait_for_status(
            lambda item: item.state == "blocked" and "had committed" in item.reason
        )
        assert replica in status.reason and scenario.get_events("delete_instance") == []
        execute_as_application(scenario, scenario.primary, "XA COMMIT 'a'")
        scenario.fleet.run_command("replace", CLUSTER, replica)


def test_switchover_does_not_wait_for_the_session_of_a_prepared_branch(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=3, drain_timeout="20s") as scenario:

        def switch_over_an_old_branch():
            query = (
                "SELECT 1 FROM performance_schema.events_transactions_current "
                f"WHERE xa_state = 'PREPARED' AND timer_wait / 1e12 > {TIMEOUTS.long_write}"
            )
            wait_until(lambda: scenario.run_as_root(scenario.primary, query), "an old branch", TIMEOUT)
            switch_over(scenario)

        async def keep_session():
            with contextlib.closing(await open_session(scenario, scenario.primary)) as session:
                await session.execute(PREPARE_BRANCH)
                await asyncio.to_thread(switch_over_an_old_branch)

        asyncio.run(keep_session())
        successor = scenario.get_status().primary
        execute_as_application(scenario, successor, "XA COMMIT 'a'")
        assert scenario.run_as_root(successor, "SELECT 1 FROM app.single_write WHERE id = 'xa'")
