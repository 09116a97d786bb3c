"""Log readers, scheduled events and XA transactions on a managed MySQL cluster."""

import asyncio
import contextlib
import subprocess

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.mysql.connection.sessions import Session
from ackctl.engines.mysql.server.dump_threads import IS_DUMP_THREAD
from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT

READER_QUERY = f"SELECT id FROM information_schema.processlist WHERE user = 'reader' AND {IS_DUMP_THREAD}"


async def open_application_session(scenario):
    connection = await scenario.connect_as_application(*parse_address(scenario.addresses[scenario.primary]))
    return Session(connection)


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_reader_stays_connected_and_an_event_follows_the_primary(start_scenario, mysqld_path):
    with start_scenario(replicas=2, ack_floor=1, host_count=3) as scenario:
        primary, (target, removed) = scenario.primary, scenario.replicas
        for statement in (
            "CREATE USER reader",
            "GRANT REPLICATION SLAVE ON *.* TO reader",
            "CREATE EVENT app.tick ON SCHEDULE EVERY 1 SECOND "
            "DO REPLACE INTO app.single_write VALUES (@@server_id)",
        ):
            scenario.run_as_root(primary, statement)
        host, port = parse_address(scenario.addresses[primary])
        command = [mysqld_path.with_name("mysqlbinlog"), "--no-defaults", "-R", "--stop-never", "-ureader"]
        command += [f"-h{host}", f"-P{port}", scenario.run_as_root(primary, "SHOW BINARY LOG STATUS")[0][0]]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reader:
            try:
                threads = wait_until(
                    lambda: scenario.run_as_root(primary, READER_QUERY), "the reader", TIMEOUT
                )
                scenario.resize(remove=(removed,))
                scenario.wait_for_events("stop_instance")
                assert scenario.run_as_root(primary, READER_QUERY) == threads
            finally:
                reader.kill()

        scenario.fleet.run_command("switchover", CLUSTER, "--to", target, "--wait")
        query = "SELECT 1 FROM app.single_write WHERE id = CAST(@@server_id AS BINARY)"
        wait_until(lambda: scenario.run_as_root(target, query), "the event on the new primary", TIMEOUT)
        assert scenario.run_as_root(primary, "SELECT @@event_scheduler")[0][0] == "OFF"
        assert scenario.get_events("mark_exposed") == scenario.get_events("mark_errant") == []


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_xa_transaction_cannot_commit_on_the_former_primary(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=3) as scenario:
        target = scenario.replicas[0]

        async def commit_after_switchover():
            with contextlib.closing(await open_application_session(scenario)) as session:
                await session.execute(
                    "XA START 'a'; INSERT INTO app.single_write VALUES ('xa'); XA END 'a'; XA PREPARE 'a'"
                )
            with contextlib.closing(await open_application_session(scenario)) as session:
                await asyncio.to_thread(
                    scenario.fleet.run_command, "switchover", CLUSTER, "--to", target, "--wait"
                )
                with pytest.raises(EngineError):
                    await session.execute("XA COMMIT 'a'")

        asyncio.run(commit_after_switchover())
        scenario.run_as_root(target, "XA COMMIT 'a'")
        query = "SELECT 1 FROM app.single_write WHERE id = 'xa'"
        wait_until(lambda: scenario.run_as_root(scenario.primary, query), "the replicated commit", TIMEOUT)
        assert scenario.get_events("mark_exposed") == scenario.get_events("mark_errant") == []


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_xa_transaction_delays_a_switchover_only_until_it_is_prepared(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=3, drain_timeout="10m") as scenario:
        target = scenario.replicas[0]

        async def prepare_during_switchover():
            with contextlib.closing(await open_application_session(scenario)) as session:
                await session.execute(
                    "XA START 'a'; INSERT INTO app.single_write VALUES ('xa'); DO SLEEP(1.1); XA END 'a'"
                )
                await asyncio.to_thread(scenario.fleet.run_command, "switchover", CLUSTER, "--to", target)
                await asyncio.to_thread(scenario.wait_for_status, lambda item: "of user app" in item.reason)
                await session.execute("XA PREPARE 'a'")
                await asyncio.to_thread(scenario.wait_for_status, lambda item: item.primary == target)

        asyncio.run(prepare_during_switchover())
        wait_until(lambda: scenario.write(target) == SUCCESS, "the promotion")
        scenario.run_as_root(target, "XA COMMIT 'a'")
        assert scenario.run_as_root(target, "SELECT 1 FROM app.single_write WHERE id = 'xa'")


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_abandoned_transaction_does_not_block_the_applier_of_the_former_primary(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=3, drain_timeout="2s") as scenario:
        target, insert = scenario.replicas[0], "INSERT INTO app.single_write VALUES ('contended')"

        async def insert_until_read_only(session):
            """Leave the last transaction open. Each is too short to postpone the switchover."""
            with contextlib.suppress(EngineError):
                while not await session.read_value(
                    f"ROLLBACK; BEGIN; {insert}; DO SLEEP(0.3); SELECT @@read_only"
                ):
                    pass

        async def abandon_transaction():
            with contextlib.closing(await open_application_session(scenario)) as session:
                writer = asyncio.create_task(insert_until_read_only(session))
                await asyncio.to_thread(scenario.fleet.run_command, "switchover", CLUSTER, "--to", target)
                await writer
                await asyncio.to_thread(
                    wait_until, lambda: scenario.write(target) == SUCCESS, "the promotion"
                )
                await asyncio.to_thread(scenario.run_as_root, target, insert)
                query = "SELECT 1 FROM app.single_write WHERE id = 'contended'"
                await asyncio.to_thread(
                    wait_until,
                    lambda: scenario.run_as_root(scenario.primary, query),
                    "the replicated row",
                    TIMEOUT,
                )

        asyncio.run(abandon_transaction())
