"""Restores of an outdated store backup, and `adopt`, under load."""

import subprocess

from tests.independent.experiment import Experiment, run_experiment
from tests.independent.fleet import ACKCTL, CLUSTER, TIMEOUT, wait_until
from tests.independent.instrumented_fleet import InstrumentedFleet
from tests.independent.scenarios import get_host


def run_store_command(experiment: Experiment, action: str, *options: str) -> None:
    directory = experiment.fleet.directory
    controller_config = directory / "nodes" / "controller-1" / "settings.toml"
    command = [ACKCTL, "store", action, directory.parent / "backup", "--config", controller_config, *options]
    subprocess.run(command, check=True, timeout=TIMEOUT)


def restore_store(experiment: Experiment) -> None:
    """Restore the backup and start the killed controller. Other faults stay active."""
    run_store_command(experiment, "restore", "--overwrite")
    experiment.killed_daemons.remove("controller-1")
    experiment.fleet.run_local("start", "controller-1")
    experiment.wait_for_status(lambda status: status["reason_code"] == "adoption_required", "blocked")


def wait_until_adopted(experiment: Experiment) -> None:
    """`adopt` is refused until the restarted instances and the reconnected hosts answer."""
    command = [ACKCTL, "adopt", CLUSTER, "--config", experiment.fleet.config_file]
    wait_until(lambda: subprocess.run(command, timeout=TIMEOUT).returncode == 0, "adopt succeeds")


def test_restore_of_an_outdated_store_undoes_no_resize(tmp_path):
    with run_experiment(tmp_path, "sim", replicas=2) as experiment:
        run_store_command(experiment, "backup")
        experiment.resize(replicas=3, ack_count=2, ack_floor=2)
        experiment.wait_until_ready()
        primary, replicas = experiment.get_members()

        experiment.kill("controller-1")
        restore_store(experiment)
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
        fleet.suspend(old_host, old_primary)
        fleet.inject("partition", old_host, peers=replica_hosts)
        experiment.wait_for_status(lambda status: status["primary"] in replicas, "failover")
        experiment.wait_for_commits(300)

        experiment.kill("controller-1")
        fleet.inject("partition", *replica_hosts, peers="controller-1")
        fleet.inject("reset", old_host, peers="controller-1")  # Discards the undelivered configurations.
        fleet.resume(old_host, old_primary)
        restore_store(experiment)
        message = fleet.run_command("adopt", CLUSTER, exit_code=2).stderr
        assert all(host in message for host in replica_hosts), message
        experiment.wait_for_commits()

        experiment.heal()
        wait_until_adopted(experiment)
        assert experiment.wait_until_ready()["primary"] != old_primary


def test_adoption_with_an_old_primary_disk_keeps_the_writes_of_a_newer_replica(tmp_path):
    """The only holder of the last writes is a replica that the backup does not list."""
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
            wait_until_adopted(experiment)
            experiment.wait_for_status(lambda status: status["reason_code"] == "failover_unsafe", "blocked")
        fleet.run_command("failover", CLUSTER, "--accept-data-loss")
        assert experiment.wait_until_ready()["primary"] == holder
