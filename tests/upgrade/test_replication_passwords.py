"""The passwords that the previous release stored in data directories stop working."""

import subprocess

import pytest

from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address
from tests.support.scenario import TIMEOUT
from tests.upgrade.test_running_fleet import assert_no_repair, start_old_scenario, upgrade_nodes

__all__ = ["start_old_scenario"]

LOGIN_QUERY = "SELECT user_name, user_password FROM mysql.slave_master_info"


@pytest.mark.mysql
def test_upgrade_erases_and_revokes_the_stored_passwords(start_old_scenario, mysqld_path):
    scenario = start_old_scenario("mysql", host_count=3)
    host, port = parse_address(scenario.addresses[scenario.primary])

    def read_stored_logins():
        logins = (row for name in scenario.replicas for row in scenario.run_as_root(name, LOGIN_QUERY))
        return [(user, password) for user, password in logins if password]

    def can_log_in(user, password):
        command = [mysqld_path.with_name("mysql"), "--no-defaults", f"-h{host}", f"-P{port}", "-eDO 1"]
        return subprocess.run([*command, f"-u{user}", f"-p{password}"], capture_output=True).returncode == 0

    old_logins = read_stored_logins()
    assert [can_log_in(*login) for login in old_logins] == [True, True]
    upgrade_nodes(scenario, "agent")
    upgrade_nodes(scenario, "controller")
    wait_until(lambda: not read_stored_logins(), "the stored passwords to be erased", TIMEOUT)
    status = scenario.wait_for_status(
        lambda status: status.state == "ready" and status.connected_acker_count == 2
    )
    assert not [item.warnings for item in status.instances if item.warnings]
    assert [can_log_in(*login) for login in old_logins] == [False, False]
    assert_no_repair(scenario)
    assert scenario.finish() == {}
