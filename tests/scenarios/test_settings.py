"""Declared and effective engine settings on a running cluster."""

import pytest

from ackctl.api.client import ApiError
from ackctl.lab.local.processes import kill_processes
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER, TIMEOUT

mysql_only = pytest.mark.parametrize("engine", [pytest.param("mysql", marks=pytest.mark.mysql)])


def wait_for_pending_instances(scenario, names):
    return scenario.wait_for_status(
        lambda status: (
            status.state == "ready"
            and {item.name for item in status.instances if item.pending_options} == set(names)
        )
    )


def restart_instances(scenario, *names):
    kill_processes([scenario.fleet.find_process(name) for name in names])


def is_serving(scenario, name):
    return scenario.fleet.get_instance(name).configuration.role.serving


def test_changed_option_is_pending_until_each_instance_has_restarted(start_scenario, engine):
    with start_scenario(replicas=2, ack_floor=1, host_count=3) as scenario:
        primary, (first, second) = scenario.primary, scenario.replicas
        wait_for_pending_instances(scenario, ())
        if engine == "mysql":
            option = "default_time_zone"
            scenario.declare(mysql={"options": {"default-time-zone": "+02:00"}})
        else:
            option = "log_retention"
            scenario.declare(sim=scenario.settings["sim"] | {option: "100MiB"})
        status = wait_for_pending_instances(scenario, (primary, first, second))
        assert all(bool(item.engine_version) == (engine == "mysql") for item in status.instances)
        assert f"pending until a restart: {option}" in scenario.fleet.run_command("status", CLUSTER).stdout
        restart_instances(scenario, first)
        wait_for_pending_instances(scenario, (primary, second))
        assert is_serving(scenario, first)
        scenario.fleet.run_command("switchover", CLUSTER, "--to", first, "--wait")
        status = wait_for_pending_instances(scenario, (primary, second))
        assert status.primary == first
        assert is_serving(scenario, primary) and is_serving(scenario, second)
        differing_names = {item.name for item in status.instances if item.differing_settings}
        assert differing_names == ({primary, second} if engine == "mysql" else set())


@mysql_only
def test_restarted_replica_with_other_settings_acks_but_does_not_serve(start_scenario):
    with start_scenario(replicas=1, ack_floor=1, host_count=2) as scenario:
        (replica,) = scenario.replicas
        statement = "SET GLOBAL transaction_isolation = 'READ-COMMITTED'"
        scenario.run_as_root(scenario.primary, statement)
        scenario.wait_for_status(lambda status: any(item.differing_settings for item in status.instances))
        restart_instances(scenario, replica)
        status = scenario.wait_for_status(lambda status: status.reason_code == "settings_differ")
        assert "transaction_isolation=DEFAULT (primary: READ-COMMITTED)" in status.reason
        scenario.wait_for_writes()
        assert "3032" in scenario.write(replica)
        scenario.run_as_root(replica, statement)
        scenario.wait_until_ready()
        assert "1290" in scenario.write(replica)


@mysql_only
def test_bad_option_is_rejected_and_a_correction_reaches_a_cluster_that_is_down(start_scenario):
    with start_scenario(replicas=1, ack_floor=1, host_count=3) as scenario:
        generation = scenario.get_status().generation
        for name, value in (("max_conections", "500"), ("innodb_buffer_pool_size", "large")):
            with pytest.raises(ApiError, match=f"rejects mysql.options: .*{value}"):
                scenario.declare(mysql={"options": {name: value}})
        assert scenario.get_status().generation == generation

        # Only a start reads the time zone tables.
        names = (scenario.primary, *scenario.replicas)
        scenario.declare(mysql={"options": {"default_time_zone": "Europe/Nowhere"}})
        scenario.wait_for_status(
            lambda status: all(item.pending_options == ("default_time_zone",) for item in status.instances)
        )
        restart_instances(scenario, *names)
        wait_until(
            lambda: all("Europe/Nowhere" in (item.error or "") for item in scenario.get_status().instances),
            "every start to fail",
            TIMEOUT,
        )
        scenario.declare(mysql={"options": {}})
        scenario.wait_until_ready()
        scenario.wait_for_writes()
