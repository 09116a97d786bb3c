"""The promises of the command line, checked under load."""

import json
from pathlib import Path

from tests.independent.checks import find_violations
from tests.independent.experiment import run_experiment
from tests.independent.fleet import CLUSTER, wait_until
from tests.independent.instrumented_fleet import InstrumentedFleet
from tests.independent.scenarios import SLOW_CLONES


def test_rejected_and_repeated_commands_change_nothing(tmp_path):
    with run_experiment(tmp_path, "sim", replicas=2) as experiment:
        fleet = experiment.fleet
        first_request = ("resize", CLUSTER, "--replicas=3", "--idempotency-key=first")
        fleet.run_command(*first_request)
        experiment.resize(replicas=2, ack_count=2, ack_floor=2)
        expected_status = experiment.wait_until_ready()

        experiment.kill("controller-1")
        experiment.heal()
        fleet.run_command(*first_request)
        fleet.run_command("resize", CLUSTER, "--replicas=4", "--expected-generation=1", exit_code=1)
        fleet.run_command("resize", CLUSTER, "--replicas=4", "--dry-run")
        for option in ("--replicas=1", "--replicas=9", "--ack-count=1", "--ack-count=3", "--ack-floor=0"):
            assert CLUSTER in fleet.run_command("resize", CLUSTER, option, exit_code=2).stderr

        fleet_file = tmp_path / "changed.toml"
        valid_text = f'[clusters.{CLUSTER}]\nengine = "sim"\nreplicas = 5\nack_floor = 1\n'
        fleet_file.write_text(valid_text)
        fleet.run_command("plan", str(fleet_file))
        for settings, expected_words in (
            ('engine = "sim"\nack_floor = 1\nreplica_total = 1', ["replica_total"]),
            ('engine = "sim"\nack_floor = 5', ["ack_floor", "5", "replicas", "4"]),
            ('engine = "mysql"\nack_floor = 1\nack_count = 3', ["ack_count", "3"]),
        ):
            fleet_file.write_text(f"{valid_text}[clusters.other]\nreplicas = 4\n{settings}\n")
            message = fleet.run_command("apply", str(fleet_file), exit_code=2).stderr
            assert all(word in message for word in ["other", *expected_words]), message

        status = experiment.wait_until_ready()
        assert (status["generation"], status["spec"]) == (3, expected_status["spec"])


def test_pause_cordon_cancel_and_retention(tmp_path):
    with run_experiment(tmp_path, "sim", replicas=3) as experiment:
        fleet = experiment.fleet
        primary, replicas = experiment.get_members()
        fleet.run_command("cordon", *(f"host-{number}" for number in range(1, 9)))
        fleet.run_command("resize", CLUSTER, "--replicas=4")
        experiment.wait_for_status(lambda status: status["reason_code"] == "no_capacity", "no_capacity")
        experiment.wait_for_commits()
        fleet.run_command("cancel", CLUSTER, "--wait")
        assert experiment.get_members() == (primary, replicas)

        fleet.run_command("uncordon", *(f"host-{number}" for number in range(1, 9)))
        data_directory = Path(fleet.list_processes()[replicas[0]]["data_directory"])
        fleet.run_command("pause", CLUSTER)
        experiment.resize(remove=replicas[0])
        experiment.kill(primary)
        experiment.wait_for_commits(500)  # Failover works while the cluster is paused.
        assert replicas[0] in fleet.list_processes()
        fleet.run_command("resume", CLUSTER)
        experiment.wait_until_ready()
        wait_until(lambda: replicas[0] not in fleet.list_processes(), f"{replicas[0]} stops")
        assert any(data_directory.iterdir())


def test_checks_detect_a_real_loss(tmp_path):
    """Destroying more than K copies loses writes. It needs consent, and the recorded history shows it."""
    with run_experiment(tmp_path, "sim", replicas=2) as experiment:
        primary, (outdated_replica, holder) = experiment.get_members()
        experiment.fleet.suspend(outdated_replica)
        experiment.wait_for_commits(300)
        experiment.kill("controller-1")
        experiment.wipe(primary, holder)
        experiment.kill(outdated_replica)
        experiment.heal()
        experiment.wait_for_status(lambda status: status["reason_code"] == "failover_unsafe", "blocked")
        experiment.fleet.run_command("failover", CLUSTER, "--accept-data-loss")
        experiment.expected_violations = {"check_durability", "check_stale_reads", "check_removal_proofs"}
    assert "check_durability" in find_violations(experiment.history)


def test_request_takes_effect_once_or_fails(tmp_path):
    with run_experiment(
        tmp_path, "sim", replicas=2, settings=SLOW_CLONES, fleet_type=InstrumentedFleet
    ) as experiment:
        fleet = experiment.fleet
        fleet.run_command("resize", CLUSTER, "*", "--replicas=+2", "--wait")  # Both select the cluster.
        primary, (wiped_replica, replaced_replica, *healthy_replicas) = experiment.get_members()
        assert len(healthy_replicas) == 2

        fleet.run_command("pause", CLUSTER)
        experiment.wipe(wiped_replica)
        experiment.wait_for_status(
            lambda status: any(item["state"] == "wiped" for item in status["instances"]), "a wiped replica"
        )
        fleet.run_command("replace", CLUSTER, replaced_replica)
        for name in (wiped_replica, wiped_replica, replaced_replica, replaced_replica):
            fleet.run_command("resize", CLUSTER, f"--remove={name}")
        fleet.run_command("resume", CLUSTER, "--wait")
        assert experiment.get_members() == (primary, healthy_replicas)

        hosts = json.loads(fleet.run_command("hosts", "--json").stdout)["hosts"]
        host = next(item["name"] for item in hosts if not item["instances"])
        with fleet.inject("fail_provisioning", host):
            fleet.run_command(
                "replace", CLUSTER, healthy_replicas[0], "--to-host", host, "--wait", exit_code=1
            )
            assert experiment.get_status()["reason_code"] == "requested_host_failed"
            fleet.run_command("cancel", CLUSTER, "--wait")
        assert experiment.get_members() == (primary, healthy_replicas)
