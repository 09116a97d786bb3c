"""Faults that leave the control plane working in part: a link between two zones, and a slow store."""

import pytest

from ackctl.lab import faults
from ackctl.lab.experiment import Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER, Scenario

SETTINGS = {"sim": {"data_size": "1MiB"}}


def find_zone(fleet, node_name):
    layout = fleet.layout
    return next(zone for zone in "abc" if layout.nodes[node_name] in layout.get_zone_nodes(zone))


def test_cluster_moves_to_the_controller_that_reaches_both_zones(tmp_path):
    """With an owner that cannot reach the primary, only a failover could restore writes."""
    fleet_file = format_fleet_file(ack_count=2, **SETTINGS)
    options = FleetOptions(host_count=3, controller_count=3, injects_faults=True)
    with (
        run_experiment(tmp_path, fleet_file, options, Traffic(rate=50)) as experiment,
        Scenario(experiment, "sim", SETTINGS) as scenario,
    ):
        fleet, status = scenario.fleet, scenario.get_status()
        owner, owner_zone = status.controller, find_zone(fleet, status.controller)
        target = next(item for item in status.instances if item.zone != owner_zone)
        if target.name != status.primary:
            fleet.run_command("switchover", CLUSTER, "--to", target.name, "--wait")
        scenario.wait_for_status(lambda status: status.state == "ready" and status.ack_count == 2)
        (third_zone,) = set("abc") - {owner_zone, target.zone}
        with scenario.inject(faults.Partition(f"zone:{owner_zone}", peers=f"zone:{target.zone}")):
            scenario.wait_for_status(
                lambda status: (
                    status.ack_count == 1
                    and status.controller
                    and find_zone(fleet, status.controller) == third_zone
                )
            )
            scenario.wait_for_writes()
        status = scenario.wait_for_status(
            lambda status: status.state == "ready" and status.controller == owner
        )
        assert status.ack_count == 2


@pytest.mark.etcd
def test_cluster_fails_over_while_the_store_answers_in_two_seconds(tmp_path):
    options = FleetOptions(host_count=3, store="etcd", injects_faults=True)
    with (
        run_experiment(tmp_path, format_fleet_file(**SETTINGS), options, Traffic(rate=50)) as experiment,
        Scenario(experiment, "sim", SETTINGS) as scenario,
        scenario.inject(faults.SlowStore(latency=2.0)),
        scenario.inject(faults.LoseHost(scenario.primary)),
    ):
        scenario.wait_for_writes()
