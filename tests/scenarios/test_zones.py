"""The loss and return of a zone, and the commands that restore or prepare it, under load."""

import json

from ackctl.api import types as api
from ackctl.lab import faults
from ackctl.lab.experiment import Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.waiting import wait_until
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER, TIMEOUT

NAMES = ("db1", "db2", "db3")
ROLLOUT_OPTIONS = ("--canary-duration", "0", "--max-latency", "1h", "--max-concurrent", "3")
SIM_SETTINGS = {"data_size": "1MiB"}


def start_experiment(directory, host_count, **settings):
    fleet_file = format_fleet_file(*NAMES, sim=SIM_SETTINGS, **settings)
    options = FleetOptions(host_count=host_count, injects_faults=True)
    return run_experiment(directory, fleet_file, options, Traffic(rate=60))


def get_hosts(fleet, zone):
    """The only controller belongs to zone a, and these faults spare it."""
    return tuple(node.name for node in fleet.layout.get_nodes("agent") if node.zone == zone)


def get_zones(status):
    return {instance.zone for instance in status.instances}


def get_primary_zone(status):
    return next(instance.zone for instance in status.instances if instance.role == "primary")


def wait_for_all(fleet, predicate, description):
    return fleet.wait_for_statuses((), predicate, TIMEOUT, description)


def wait_for_writes_without_zone(experiment, zone):
    wait_for_all(
        experiment.fleet,
        lambda status: (
            status.writes == "accepted"
            and get_primary_zone(status) != zone
            and not any(instance.acking for instance in status.instances if instance.zone == zone)
        ),
        f"writes without zone {zone}",
    )
    for name in NAMES:
        experiment.wait_for_writes(name, 3)


def list_events(fleet, kind, cursor):
    return [event for event in fleet.get_events() if event.kind == kind and event.sequence > cursor]


def test_replica_beside_the_primary_stands_by_so_that_their_zone_can_fail(start_scenario):
    """Only zone a has two of the four hosts."""
    with start_scenario(host_count=4, replicas=3, ack_count=2) as scenario:
        status = scenario.wait_until_ready()
        if get_primary_zone(status) != "a":
            target = next(instance.name for instance in status.instances if instance.zone == "a")
            scenario.fleet.run_command("switchover", CLUSTER, "--to", target, "--wait")
        scenario.resize(ack_count=1)
        scenario.wait_for_status(
            lambda status: (
                (status.state, status.ack_count, status.survives_zone_loss) == ("ready", 1, True)
                and not any(instance.acking for instance in status.instances if instance.zone == "a")
            )
        )
        with scenario.inject(faults.LoseHost(get_hosts(scenario.fleet, "a"))):
            scenario.wait_for_status(lambda status: get_primary_zone(status) != "a")
            scenario.wait_for_writes()


def test_second_zone_loss_after_a_rebalance_stops_no_cluster(tmp_path):
    with start_experiment(tmp_path, 6, replace_after="1h", removal_retention="0s") as experiment:
        fleet = experiment.fleet
        with experiment.inject(faults.LoseHost(get_hosts(fleet, "c"))):
            wait_for_writes_without_zone(experiment, "c")
            fleet.run_command("drain", "--zone", "c", "--all-at-once")
            wait_for_all(fleet, lambda status: get_zones(status) == {"a", "b"}, "copies in two zones")
        fleet.run_command("uncordon", "--zone", "c")
        wait_for_all(
            fleet, lambda status: status.state == "ready" and status.survives_zone_loss is False, "the risk"
        )
        wait_until(lambda: "would stop writes" in fleet.run_command("status").stdout, "the note", TIMEOUT)

        def plan_rebalance():
            result = fleet.run_command("rebalance", "--dry-run", "--json", check=False)
            plans = json.loads(result.stdout)["plan"]["clusters"]
            return [(plan["clone_count"], plan["survives_zone_loss"]) for plan in plans] == [(1, True)] * 3

        wait_until(
            plan_rebalance, "zone c to be reachable, and a plan with one clone for each cluster", TIMEOUT
        )
        fleet.run_command("rebalance", "--all-at-once")
        wait_for_all(
            fleet, lambda status: status.state == "ready" and status.survives_zone_loss, "the spread"
        )
        assert [get_zones(status) for status in fleet.get_statuses()] == [{"a", "b", "c"}] * 3
        with experiment.inject(faults.LoseHost(get_hosts(fleet, "b"))):
            wait_for_writes_without_zone(experiment, "b")


def test_zone_that_returns_unsteadily_costs_no_intact_copy_and_no_switchover(tmp_path):
    with start_experiment(tmp_path, 6, replace_after="1h") as experiment:
        fleet = experiment.fleet
        zone = get_primary_zone(fleet.get_status(NAMES[0]))
        hosts, cursor = get_hosts(fleet, zone), fleet.get_events()[-1].sequence
        for fault in (faults.LoseHost(hosts), faults.Partition(hosts), faults.Partition(hosts)):
            with experiment.inject(fault):
                wait_for_writes_without_zone(experiment, zone)
            wait_for_all(
                fleet,
                lambda status: all(instance.state != "unreachable" for instance in status.instances),
                f"zone {zone} to answer",
            )
        fleet.wait_until_ready()
        # A copy with a write that the failover has discarded is replaced as errant.
        causes = [event.details["cause"] for event in list_events(fleet, "schedule_replacement", cursor)]
        assert "lost" not in causes
        assert not list_events(fleet, "gate_writes", cursor)


def test_maintenance_of_a_zone_needs_no_clone(start_fleet):
    fleet = start_fleet(format_fleet_file(*NAMES, sim=SIM_SETTINGS), host_count=3)
    cursor = fleet.get_events()[-1].sequence

    def count_primaries():
        return {host.zone: len(host.primaries) for host in fleet.client.call(api.FLEET, api.Request()).hosts}

    for arguments, message in ((("--zone", "d"), "no zone matches 'd'"), ((), "HOST")):
        result = fleet.run_command("drain", *arguments, check=False)
        assert result.returncode and message in result.stderr
    assert "would be changed" in fleet.run_command("cordon", "--zone", "a", "--dry-run").stdout
    first_zone = get_primary_zone(fleet.get_status(NAMES[0]))
    fleet.run_command("drain", "--zone", first_zone, "--primaries-only", "--wait")
    assert count_primaries()[first_zone] == 0
    second_zone = get_primary_zone(fleet.get_status(NAMES[0]))
    (third_zone,) = set("abc") - {first_zone, second_zone}
    fleet.run_command("drain", "--zone", second_zone, "--primaries-only", *ROLLOUT_OPTIONS, "--wait")
    assert count_primaries()[third_zone] == 3
    assert not any(host.is_draining for host in fleet.client.call(api.FLEET, api.Request()).hosts)

    fleet.run_command("uncordon", "--zone", first_zone, "--zone", second_zone)
    fleet.wait_until_ready()
    fleet.run_command("pause", "*")
    command = ("rebalance", "--primaries-only", *ROLLOUT_OPTIONS, "--idempotency-key", "key")
    rollout = json.loads(fleet.run_command(*command, "--json").stdout)["rollout"]
    assert len(rollout["clusters"]) == 2
    assert f"rollout {rollout['name']} is unfinished" in fleet.run_command("rebalance", check=False).stderr
    assert (
        "no revert" in fleet.run_command("rollout", "cancel", rollout["name"], "--revert", check=False).stderr
    )
    fleet.run_command("resume", "*")
    fleet.run_command(*command, "--wait")
    assert count_primaries() == dict.fromkeys("abc", 1)
    assert json.loads(fleet.run_command("rebalance", "--json").stdout)["rollout"] is None
    assert len(list_events(fleet, "rebalance", cursor)) == 2
    assert not list_events(fleet, "start_clone", cursor)
