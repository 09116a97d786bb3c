"""`primary_zones` through refusals, a drain and the loss of a host, under load."""

from ackctl.lab import faults
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER

ZONES = ["b", "c"]


def get_primary(status):
    return next(instance for instance in status.instances if instance.role == "primary")


def test_primary_leaves_its_zones_only_while_it_must(start_scenario, tmp_path):
    with start_scenario(host_count=3, replicas=2, primary_zones=ZONES, replace_after="1h") as scenario:
        fleet, status = scenario.fleet, scenario.wait_until_ready()
        assert get_primary(status).zone in ZONES
        target = next(instance.name for instance in status.instances if instance.zone == "a")
        result = fleet.run_command("switchover", CLUSTER, "--to", target, check=False)
        assert result.returncode and f"outside primary_zones={ZONES}" in result.stderr
        fleet_path = tmp_path / "impossible.toml"
        fleet_path.write_text(format_fleet_file(CLUSTER, primary_zones=["d"]))
        result = fleet.run_command("apply", str(fleet_path), check=False)
        assert result.returncode and "primary_zones=['d'] has no host" in result.stderr
        assert fleet.get_status(CLUSTER).spec == status.spec

        fleet.run_command("drain", "--zone", "b", "--zone", "c", "--primaries-only", "--all-at-once")
        scenario.wait_for_status(lambda status: status.reason_code == "primary_outside_zones")
        fleet.run_command("uncordon", "--zone", "b", "--zone", "c")
        status = scenario.wait_for_status(
            lambda status: status.state == "ready" and get_primary(status).zone in ZONES
        )

        primary = get_primary(status)
        with scenario.inject(faults.LoseHost((primary.host,))):
            scenario.wait_for_status(lambda status: get_primary(status).zone in set(ZONES) - {primary.zone})
            scenario.wait_for_writes()
