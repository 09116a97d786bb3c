"""A released server passes no health check under a name that another cluster may have."""

import urllib.error
import urllib.request

from ackctl.lab.faults.store import apply_fleet_file
from ackctl.lab.local.processes import kill_processes
from ackctl.lab.waiting import wait_until
from tests.support.fleet_files import format_fleet_file


def check_primary(instance, query):
    try:
        with urllib.request.urlopen(f"http://{instance.agent_address}/primary?{query}", timeout=30):
            return True
    except urllib.error.HTTPError as error:
        with error:
            assert error.code == 503
        return False


def start_released_cluster(start_fleet):
    fleet = start_fleet(format_fleet_file(replicas=1), host_count=3)
    status = fleet.get_status("payments")
    (primary,) = (instance for instance in status.instances if instance.role == "primary")
    fleet.run_command("release", "payments", "--confirm", "payments", "--wait")
    fleet.run_command("cordon", primary.host)
    assert check_primary(primary, "cluster=payments")
    return fleet, primary, status.spec


def kill_agent(fleet, host):
    kill_processes([fleet.launcher.find_process(fleet.layout.get_node(host))])


def test_deletion_ends_the_checks_by_cluster_name_across_a_restart_of_the_agent(start_fleet):
    fleet, primary, _ = start_released_cluster(start_fleet)
    fleet.run_command("delete", "payments", "--confirm", "payments", "--wait")
    assert not check_primary(primary, "cluster=payments")
    kill_agent(fleet, primary.host)
    fleet.start_process(primary.host)
    wait_until(lambda: check_primary(primary, f"instance={primary.name}"), "the check by instance name")
    assert not check_primary(primary, "cluster=payments")


def test_retired_host_learns_of_the_new_cluster_when_it_is_registered_again(start_fleet):
    fleet, primary, spec = start_released_cluster(start_fleet)
    assert "run `ackctl delete payments`" in fleet.run_command("retire", primary.host, check=False).stderr
    kill_agent(fleet, primary.host)
    fleet.run_command("retire", primary.host)
    fleet.run_command("delete", "payments", "--confirm", "payments", "--wait")
    fleet.start_process(primary.host)
    query = f"instance={primary.name}"
    wait_until(lambda: check_primary(primary, query), "the check by instance name")
    apply_fleet_file(fleet, {"payments": spec})
    wait_until(lambda: not check_primary(primary, f"{query}&cluster=payments"), "a failed check")
    fleet.wait_until_ready()
