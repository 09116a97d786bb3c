"""Losses of the store, restores of an outdated backup, and `adopt`, under load."""

import pytest

from tests.independent.experiment import Experiment, run_experiment
from tests.independent.fleet import CLUSTER
from tests.independent.instrumented_fleet import InstrumentedFleet
from tests.independent.scenarios import get_host
from tests.independent.store_commands import (
    apply_fleet_file,
    list_hosts,
    run_store_command,
    wait_until_adopted,
)


def restore_store(experiment: Experiment) -> None:
    """Restore the backup and start the killed controller. Other faults stay active."""
    run_store_command(experiment, "restore", "--overwrite")
    experiment.start_daemon("controller-1")
    experiment.wait_for_status(lambda status: status["reason_code"] == "adoption_required", "blocked")


def assert_adoption_is_refused(experiment: Experiment, *expected_texts: str) -> None:
    message = experiment.fleet.run_command("adopt", CLUSTER, exit_code=2).stderr
    assert all(text in message for text in expected_texts), message
    experiment.wait_for_commits()
    assert experiment.get_status()["reason_code"] == "adoption_required"


def depose_primary_and_restore_store(experiment: Experiment) -> None:
    """Afterward the controller reaches the old primary, which missed the failover, but no other member."""
    fleet = experiment.fleet
    old_primary, replicas = experiment.get_members()
    old_host, *replica_hosts = [get_host(experiment, name) for name in (old_primary, *replicas)]
    fleet.suspend(old_host, old_primary)
    fleet.inject("partition", old_host, peers=replica_hosts)
    experiment.wait_for_status(lambda status: status["primary"] in replicas, "failover")
    experiment.wait_for_commits(300)

    experiment.kill("controller-1")
    fleet.inject("partition", *replica_hosts, peers="controller-1")
    fleet.inject("reset", old_host, peers="controller-1")  # Discards the undelivered configurations.
    fleet.resume(old_host, old_primary)
    restore_store(experiment)


@pytest.mark.parametrize("is_fleet_file_applied", [True, False])
def test_restore_of_an_outdated_store_undoes_no_resize(tmp_path, is_fleet_file_applied):
    """A healthy cluster whose replicas are all found needs no `apply`."""
    with run_experiment(tmp_path, "sim", replicas=2) as experiment:
        run_store_command(experiment, "backup")
        experiment.resize(replicas=3, ack_count=2, ack_floor=2)
        experiment.wait_until_ready()
        primary, replicas = experiment.get_members()

        experiment.kill("controller-1")
        restore_store(experiment)
        if is_fleet_file_applied:
            apply_fleet_file(experiment, list_hosts(experiment))
        experiment.wait_for_commits()
        experiment.fleet.run_command("adopt", CLUSTER)
        experiment.wait_until_ready()
        assert experiment.get_members() == (primary, replicas)
        experiment.wipe(primary, replicas[0])


def test_adoption_is_refused_if_only_a_deposed_primary_answers(tmp_path):
    """The backup and the only reachable instance both predate the failover. A cordon gives up no host."""
    with run_experiment(tmp_path, "sim", replicas=2, fleet_type=InstrumentedFleet) as experiment:
        fleet = experiment.fleet
        old_primary, replicas = experiment.get_members()
        old_host, *replica_hosts = [get_host(experiment, name) for name in (old_primary, *replicas)]
        fleet.run_command("cordon", old_host, *replica_hosts)  # As before a hardware refresh.
        run_store_command(experiment, "backup")
        depose_primary_and_restore_store(experiment)
        assert_adoption_is_refused(experiment, "apply the current fleet file")
        apply_fleet_file(experiment, list_hosts(experiment))
        cordoned_hosts = {host["name"] for host in list_hosts(experiment) if host["is_cordoned"]}
        assert cordoned_hosts == {old_host, *replica_hosts}
        assert_adoption_is_refused(experiment, *replica_hosts)

        experiment.heal()
        wait_until_adopted(experiment)
        assert experiment.wait_until_ready()["primary"] != old_primary


def test_adoption_is_refused_if_the_backup_lacks_the_hosts_of_the_successor(tmp_path):
    """Every host in the backup answers, and the deposed primary is the only member on them."""
    with run_experiment(tmp_path, "sim", replicas=2, fleet_type=InstrumentedFleet) as experiment:
        fleet = experiment.fleet
        old_primary, old_replicas = experiment.get_members()
        hosts = list_hosts(experiment)
        new_hosts = [host["name"] for host in hosts if not host["instances"]][:2]
        fleet.run_command("drain", *new_hosts)
        fleet.run_command("retire", *new_hosts)
        run_store_command(experiment, "backup")
        apply_fleet_file(experiment, hosts)
        for replica, host in zip(old_replicas, new_hosts, strict=True):
            fleet.run_command("replace", CLUSTER, replica, "--to-host", host)
        experiment.wait_until_ready()
        assert {get_host(experiment, name) for name in experiment.get_members()[1]} == set(new_hosts)

        depose_primary_and_restore_store(experiment)
        assert {host["name"] for host in list_hosts(experiment)}.isdisjoint(new_hosts)
        assert_adoption_is_refused(experiment, "apply the current fleet file")
        apply_fleet_file(experiment, hosts)
        assert_adoption_is_refused(experiment, *new_hosts)

        experiment.heal()
        wait_until_adopted(experiment)
        assert experiment.wait_until_ready()["primary"] != old_primary


@pytest.mark.parametrize("applied_replica_count", [2, 1])
def test_adoption_with_an_old_primary_disk_keeps_the_writes_of_a_newer_replica(
    tmp_path, applied_replica_count
):
    """The only holder of the last writes is a replica that the backup does not list.

    With `applied_replica_count` 1 the fleet file does not count it either, so `adopt` must raise `replicas`.
    """
    with run_experiment(tmp_path, "sim", replicas=1, fleet_type=InstrumentedFleet) as experiment:
        fleet = experiment.fleet
        primary, (outdated_replica,) = experiment.get_members()
        run_store_command(experiment, "backup")
        experiment.resize(replicas=2)
        experiment.wait_until_ready()
        (holder,) = set(experiment.get_members()[1]) - {outdated_replica}

        experiment.kill("controller-1")
        partition = fleet.inject("partition", outdated_replica, peers=primary)
        experiment.wait_for_commits()
        fleet.copy_data(primary, tmp_path / "old_data")
        experiment.wait_for_commits(300)
        experiment.wipe(primary, old_data=tmp_path / "old_data")
        with experiment.record_interval(experiment.history.quorum_outages.append):
            fleet.inject("reset", outdated_replica, peers=primary)  # Discards the held transactions.
            partition.heal()
            restore_store(experiment)
            apply_fleet_file(experiment, list_hosts(experiment), replicas=applied_replica_count)
            wait_until_adopted(experiment)
            experiment.wait_for_status(lambda status: status["reason_code"] == "failover_unsafe", "blocked")
        fleet.run_command("failover", CLUSTER, "--accept-data-loss")
        assert experiment.wait_until_ready()["primary"] == holder


@pytest.mark.parametrize("is_primary_first", [True, False])
def test_lost_store_fails_no_write_while_agents_return_singly(tmp_path, is_primary_first):
    """The fleet file is outdated too, and `adopt` is tried before each agent returns."""
    with run_experiment(tmp_path, "sim", replicas=2, ack_count=2, ack_floor=2) as experiment:
        fleet, hosts = experiment.fleet, list_hosts(experiment)
        primary, replicas = experiment.get_members()
        members = [primary, *replicas] if is_primary_first else [*replicas, primary]
        member_hosts = [get_host(experiment, name) for name in members]
        with experiment.record_interval(experiment.history.healthy_intervals.append):
            experiment.kill("controller-1", *member_hosts)
            (fleet.directory / "store").rename(tmp_path / "lost_store")
            experiment.start_daemon("controller-1")
            apply_fleet_file(experiment, hosts, replicas=1, ack_count=1, ack_floor=1)
            experiment.wait_for_status(lambda status: status["reason_code"] == "awaiting_hosts", "blocked")
            for host in member_hosts:
                assert host in fleet.run_command("adopt", CLUSTER, exit_code=2).stderr
                experiment.start_daemon(host)
            wait_until_adopted(experiment)
            experiment.wait_until_ready()
        processes = fleet.list_processes()
        assert {name for name, entry in processes.items() if entry["kind"] == "instance"} == set(members)
        experiment.wipe(primary)
