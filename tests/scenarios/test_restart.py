"""`ackctl restart` under load."""

import asyncio
import contextlib
from collections import Counter
from uuid import uuid4

import pytest
from asyncmy.errors import MySQLError

from ackctl.lab.local.processes import kill_processes
from ackctl.lab.tools import install_package
from ackctl.transport.addresses import parse_address
from tests.support.scenario import CLUSTER, SUCCESS

mysql_only = pytest.mark.parametrize("engine", [pytest.param("mysql", marks=pytest.mark.mysql)])
DRAIN_TIMEOUT = "5s"
"""The idle connections of the load delay the restart of the former primary for this long."""
READ_ONLY_ERROR = 1290
OUTAGE_EVENT_KINDS = ("gate_closed", "start_failover", "degrade_ack_count", "lower_ack_count")


def list_restarted_instances(scenario):
    return [event.details["instance"] for event in scenario.get_events("restart_instance")]


def assert_only_outage_is_one_switchover(scenario):
    assert not [event for kind in OUTAGE_EVENT_KINDS for event in scenario.get_events(kind)]
    assert len(scenario.get_events("promote")) == 1


def test_restart_applies_pending_options_with_a_temporary_replica(start_scenario, engine):
    with start_scenario(replicas=1, host_count=3, drain_timeout=DRAIN_TIMEOUT) as scenario:
        if engine == "mysql":
            scenario.declare(mysql={"options": {"default-time-zone": "+02:00"}})
        else:
            scenario.declare(sim=scenario.settings["sim"] | {"log_retention": "100MiB"})
        scenario.wait_for_status(lambda status: all(item.pending_options for item in status.instances))
        assert "temporary replica" in scenario.fleet.run_command("restart", CLUSTER, "--dry-run").stdout
        assert not scenario.get_events("restart")

        scenario.fleet.run_command("restart", CLUSTER, "--wait")

        status = scenario.wait_until_ready()
        assert list_restarted_instances(scenario) == [*scenario.replicas, scenario.primary]
        assert {item.name: item.pending_options for item in status.instances} == dict.fromkeys(
            scenario.addresses, ()
        )
        assert_only_outage_is_one_switchover(scenario)


@mysql_only
def test_restart_closes_no_connection_that_a_client_has_opened_for_a_write(start_scenario):
    with start_scenario(rate=50, drain_timeout=DRAIN_TIMEOUT) as scenario:
        routed_name, outcomes = scenario.primary, Counter()

        async def write_on_new_connections(restart):
            while not restart.done():
                with contextlib.suppress(MySQLError, OSError, RuntimeError):
                    address = parse_address(scenario.addresses[routed_name])
                    async with await scenario.connect_as_application(*address) as connection:
                        await asyncio.sleep(0.15)
                        try:
                            await connection.query(f"INSERT INTO app.single_write VALUES ('{uuid4().hex}')")
                            outcomes[SUCCESS] += 1
                        except MySQLError as error:
                            outcomes[error.args[0]] += 1

        async def run_clients():
            nonlocal routed_name
            restart = scenario.executor.submit(scenario.fleet.run_command, "restart", CLUSTER, "--wait")
            clients = asyncio.gather(*(write_on_new_connections(restart) for _ in range(16)))
            while not restart.done():
                routed_name = (await asyncio.to_thread(scenario.get_status)).primary or routed_name
                await asyncio.sleep(0.2)
            await clients
            restart.result()

        asyncio.run(run_clients())
        assert outcomes.keys() - {READ_ONLY_ERROR} == {SUCCESS}


@mysql_only
def test_restart_stops_at_an_instance_that_does_not_start(start_scenario):
    with start_scenario(replicas=2, ack_floor=1, host_count=3) as scenario:
        scenario.declare(mysql={"options": {"default_time_zone": "Europe/Nowhere"}})
        scenario.fleet.run_command("restart", CLUSTER)

        status = scenario.wait_for_status(lambda status: status.reason_code == "restart_failed")
        assert status.state == "blocked" and "Europe/Nowhere" in status.reason
        scenario.fleet.run_command("cancel", CLUSTER)
        scenario.declare(mysql={"options": {}})
        scenario.wait_until_ready()
        assert list_restarted_instances(scenario) == [scenario.replicas[0]]
        assert not scenario.finish()


@mysql_only
def test_rolling_upgrade_from_8_4_to_9(start_scenario, tmp_path_factory, monkeypatch):
    program_link = tmp_path_factory.mktemp("program") / "bin"
    program_link.symlink_to(install_package("mysql-8.4") / "bin")
    monkeypatch.setenv("ACKCTL_MYSQLD", str(program_link / "mysqld"))
    options = {"innodb_fast_shutdown": "2"}
    with start_scenario(
        replicas=2, host_count=3, drain_timeout=DRAIN_TIMEOUT, mysql={"options": options}
    ) as scenario:
        assert all(item.engine_version.startswith("8.4.") for item in scenario.get_status().instances)
        program_link.unlink()
        program_link.symlink_to(install_package("mysql-9") / "bin")

        scenario.fleet.run_command("restart", CLUSTER)
        scenario.wait_for_events("restart_instance")
        kill_processes([scenario.fleet.find_process("controller-1")])
        scenario.fleet.run_command("local", "start", "controller-1", "--dir", str(scenario.fleet.directory))

        status = scenario.wait_until_ready()
        scenario.wait_for_writes()
        assert {item.name: item.engine_version[:2] for item in status.instances} == dict.fromkeys(
            scenario.addresses, "9."
        )
        assert list_restarted_instances(scenario) == [*scenario.replicas, scenario.primary]
        for name in scenario.addresses:
            log_path = scenario.fleet.get_instance(name).runtime_directory / "error.log.previous"
            assert "Shutdown complete" in log_path.read_text()
            assert "very fast shutdown" not in log_path.read_text()
        assert_only_outage_is_one_switchover(scenario)
