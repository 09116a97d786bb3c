"""`plan` names what MySQL cannot clone, and no clone is tried until the cause is gone."""

import json
import os
import shutil
import socket

import pytest
import tomli_w

from ackctl.lab import faults
from ackctl.lab.experiment import run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.tools import install_package
from ackctl.lab.waiting import wait_until
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER, TIMEOUT

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


def install_mysqld_with_keyring(directory):
    """Return a launcher whose servers have a keyring, and accept tablespaces in `directory`/external."""
    prefix = install_package("mysql-8.4")
    shutil.copytree(prefix / "lib", directory / "lib", copy_function=os.symlink)
    (directory / "share").symlink_to(prefix / "share")
    for name in ("bin", "external"):
        (directory / name).mkdir()
    program = shutil.copy(prefix / "bin" / "mysqld", directory / "bin")
    (directory / "bin" / "mysqld.my").write_text(json.dumps({"components": "file://component_keyring_file"}))
    keyring_settings = json.dumps({"path": str(directory / "keyring"), "read_only": False})
    (directory / "lib" / "plugin" / "component_keyring_file.cnf").write_text(keyring_settings)
    launcher = directory / "bin" / "launcher"
    launcher.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && exec {program} "$1"\n'
        f'exec {program} "$@" --innodb-directories={directory}/external\n'
    )
    launcher.chmod(0o700)
    return launcher


def wait_for_refusal(scenario, cause):
    def is_refused():
        result = scenario.fleet.run_command("resize", CLUSTER, "--replicas", "2", "--dry-run", check=False)
        return cause in result.stdout and "new instances on" not in result.stdout

    wait_until(is_refused, f"a plan that names {cause!r}", TIMEOUT)


def assert_growth_is_blocked(scenario, cause):
    scenario.resize(replicas=2)
    scenario.wait_for_status(lambda status: status.state == "blocked" and cause in status.reason)
    assert not scenario.get_events("add_instance")


def assert_growth_needs_one_clone(scenario):
    scenario.wait_for_events("complete_resize")
    assert len(scenario.get_events("start_clone")) == 1
    assert not scenario.finish()


def test_plan_names_the_setting_or_tablespace_that_prevents_a_clone(
    start_scenario, tmp_path_factory, monkeypatch
):
    directory = tmp_path_factory.mktemp("program")
    monkeypatch.setenv("ACKCTL_MYSQLD", str(install_mysqld_with_keyring(directory)))
    with start_scenario(replicas=1, host_count=3, rate=50) as scenario:
        # The running servers keep their keyring, and a new one gets none.
        (directory / "bin" / "mysqld.my").unlink()
        for name in scenario.addresses:
            scenario.run_as_root(name, "SET GLOBAL max_allowed_packet = 1048576")
        wait_for_refusal(scenario, "max_allowed_packet=1048576")

        # The replica keeps that obstacle, and could not create a file at the same path.
        scenario.run_as_root(
            scenario.primary,
            "SET sql_log_bin = OFF; SET GLOBAL max_allowed_packet = DEFAULT; "
            f"CREATE TABLE app.external (id INT PRIMARY KEY) DATA DIRECTORY = '{directory}/external'; "
            "CREATE TABLE app.encrypted (id INT PRIMARY KEY) ENCRYPTION = 'Y'",
        )
        wait_for_refusal(scenario, "app/external is outside the data directory")
        scenario.run_as_root(scenario.primary, "SET sql_log_bin = OFF; DROP TABLE app.external")
        wait_for_refusal(scenario, "app/encrypted is encrypted")
        assert_growth_is_blocked(scenario, "app/encrypted is encrypted")
        scenario.run_as_root(scenario.primary, "SET sql_log_bin = OFF; DROP TABLE app.encrypted")
        assert_growth_needs_one_clone(scenario)
    shutil.rmtree(directory)


def test_plan_names_the_host_whose_version_cannot_clone(start_scenario, monkeypatch):
    monkeypatch.setenv("ACKCTL_MYSQLD", str(install_package("mysql-8.4") / "bin" / "mysqld"))
    with start_scenario(replicas=1, host_count=3, rate=50) as scenario:
        layout = scenario.fleet.layout
        (host,) = layout.get_host_specs().keys() - {item.host for item in scenario.get_status().instances}

        def install_version(package):
            with scenario.inject(faults.Kill(host)):
                layout.mysqld_path = str(install_package(package) / "bin" / "mysqld")

        install_version("mysql-9")
        wait_for_refusal(scenario, f"{host} has MySQL 9.")
        assert_growth_is_blocked(scenario, "no free host can clone MySQL 8.4.")

        install_version("mysql-8.4")
        assert_growth_needs_one_clone(scenario)


def find_ipv6_address():
    with socket.create_server(("::1", 0), family=socket.AF_INET6) as listener:
        return f"[::1]:{listener.getsockname()[1]}"


def test_hosts_with_ipv6_literals_can_be_cloned(engine, tmp_path):
    """MySQL rejects such a donor address, but a recipient connects only to the relay on its own host."""
    hosts = {f"host-{zone}": {"address": find_ipv6_address(), "zone": zone} for zone in "abc"}
    fleet_file = format_fleet_file(engine=engine, replicas=1) + tomli_w.dumps({"hosts": hosts})
    with run_experiment(tmp_path, fleet_file, FleetOptions(has_own_subnet=False)) as experiment:
        fleet = experiment.fleet
        experiment.wait_for_writes(CLUSTER)
        fleet.run_command("resize", CLUSTER, "--replicas", "2", "--dry-run")
        experiment.resize(CLUSTER, replicas=2)
        status = fleet.wait_for_status(
            CLUSTER, lambda item: item.state == "ready" and len(item.instances) == 3
        )
        assert all(item.address.startswith("[::1]:") for item in status.instances)
        assert [event.kind for event in fleet.get_events(CLUSTER)].count("start_clone") == 2
