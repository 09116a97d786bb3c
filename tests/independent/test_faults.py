"""Faults under load. `run_experiment` runs every check of `checks.py` when its block ends."""

import random
import time
from pathlib import Path

import pytest

from tests.independent.experiment import Experiment, run_experiment
from tests.independent.fleet import CLUSTER, wait_until
from tests.independent.scenarios import (
    ENGINES,
    SLOW_CLONES,
    get_clone_settings,
    get_host,
    list_names,
    list_seeds,
    start_operation,
)

MYSQL_DEFAULT_ACK_TIMEOUT = 10


def make_outdated(experiment: Experiment, name: str) -> None:
    """Suspend a replica and commit after its disconnection, so that its socket buffer lacks those writes."""
    experiment.fleet.suspend(name)
    wait_until(
        lambda: any(
            event["kind"] == "stop_acking" and name in event["message"]
            for event in experiment.fleet.get_events()
        ),
        f"{name} stops acking",
    )
    experiment.wait_for_commits(500)


@pytest.mark.parametrize("engine", ENGINES)
def test_no_write_succeeds_below_the_floor(tmp_path, engine):
    with run_experiment(tmp_path, engine, replicas=2, ack_count=2, ack_floor=2) as experiment:
        fleet, history = experiment.fleet, experiment.history
        fleet.run_command("cordon", *(f"host-{number}" for number in range(1, 9)))
        primary, replicas = experiment.get_members()
        primary_host = get_host(experiment, primary)

        # With the agent and the controller running, the gate closes with a clear error.
        fleet.suspend(replicas[0])
        with experiment.record_interval(history.quorum_outages.append):
            experiment.wait_for_status(
                lambda status: status["state"] != "ready" and not status["is_gate_open"], "the gate closes"
            )
            if engine == "sim":
                wait_until(lambda: any("NOREPLICAS" in item.error for item in history.writes), "NOREPLICAS")
            else:
                wait_until(lambda: experiment.load.count_gate_refusals(primary), "error 3032")
        experiment.heal()
        experiment.wait_until_ready()

        # Without them, commits wait beyond the engine's default timeout for the fallback to async.
        experiment.kill("controller-1", primary_host)
        experiment.wait_for_commits()
        fleet.suspend(replicas[1])
        with experiment.record_interval(history.quorum_outages.append):
            time.sleep(MYSQL_DEFAULT_ACK_TIMEOUT + 2)
            experiment.kill(primary)
            experiment.killed_daemons.remove(primary_host)
            fleet.run_local("start", primary_host)
            fleet.find_processes(primary)
            time.sleep(3)  # The restarted primary has clients and no controller.


@pytest.mark.parametrize("engine", ENGINES)
def test_removal_of_the_only_acker_is_held_and_loses_nothing(tmp_path, engine):
    with run_experiment(tmp_path, engine, replicas=2, settings='removal_retention = "0s"') as experiment:
        primary, (outdated_replica, only_acker) = experiment.get_members()
        data_directory = Path(experiment.fleet.find_processes(only_acker)[only_acker]["data_directory"])
        make_outdated(experiment, outdated_replica)
        experiment.resize(remove=only_acker)
        experiment.wait_for_commits(1000)
        assert only_acker in list_names(experiment.get_status())
        assert any(data_directory.iterdir())

        experiment.wipe(primary)
        experiment.heal()
        assert only_acker not in list_names(experiment.wait_until_ready())


@pytest.mark.parametrize("engine", ENGINES)
def test_growth_keeps_committing_and_survives_the_loss_of_k_copies(tmp_path, engine):
    settings = 'commit_timeout = "60s"\n' + get_clone_settings(engine)
    with run_experiment(tmp_path, engine, replicas=1, settings=settings) as experiment:
        fleet, history = experiment.fleet, experiment.history
        with experiment.record_interval(history.healthy_intervals.append):
            with experiment.record_interval(lambda interval: history.ack_count_limits.append((interval, 1))):
                experiment.resize(replicas=2, ack_count=2, ack_floor=2)
                fleet.suspend(f"{CLUSTER}-3")
                experiment.wait_for_commits(1000)
                experiment.kill("controller-1")
                experiment.wait_for_commits()
            experiment.heal()
            experiment.wait_until_ready()
            experiment.wait_for_commits()

        # Only the new replica survives.
        experiment.wipe(f"{CLUSTER}-1", f"{CLUSTER}-2")


@pytest.mark.parametrize("engine", ENGINES)
def test_deposed_primary_and_old_disk_give_no_wrong_answer(tmp_path, engine):
    with run_experiment(tmp_path, engine, replicas=2) as experiment:
        old_primary, _ = experiment.get_members()
        experiment.fleet.suspend(get_host(experiment, old_primary), old_primary)
        experiment.wait_for_status(lambda status: status["primary"] not in (None, old_primary), "failover")
        experiment.wait_for_commits()
        # The old primary continues with its clients, while its agent cannot fence it.
        experiment.fleet.resume(old_primary)
        experiment.wait_for_commits(500)
        experiment.heal()

        primary = experiment.wait_until_ready()["primary"]
        experiment.fleet.copy_data(primary, tmp_path / "old_data")
        experiment.wait_for_commits(500)
        experiment.wait_until_ready()
        experiment.wipe(primary, old_data=tmp_path / "old_data")


def test_failover_waits_for_the_only_holder(tmp_path):
    with run_experiment(tmp_path, "sim", replicas=2) as experiment:
        primary, (outdated_replica, holder) = experiment.get_members()
        holder_host = get_host(experiment, holder)
        entries = experiment.fleet.list_processes()
        make_outdated(experiment, outdated_replica)
        experiment.fleet.suspend_entry(entries[holder_host])
        experiment.fleet.suspend_entry(entries[holder])
        experiment.wipe(primary)
        experiment.fleet.resume(outdated_replica)
        with experiment.record_interval(experiment.history.quorum_outages.append):
            status = experiment.wait_for_status(
                lambda status: status["state"] == "blocked", "state is blocked"
            )
            assert status["reason_code"] == "failover_unsafe"
            assert holder in status["reason"]


def test_resize_survives_a_crash_of_every_process(tmp_path):
    with run_experiment(tmp_path, "sim", replicas=2, settings=SLOW_CLONES) as experiment:
        experiment.resize(replicas=4, ack_count=3)
        experiment.wait_for_commits()
        experiment.kill_entries(list(experiment.fleet.list_processes().values()))
        experiment.killed_daemons.clear()
        experiment.fleet.run_local("up", str(experiment.fleet.fleet_file))


def test_stale_controller_does_not_undo_a_newer_spec(tmp_path):
    with run_experiment(
        tmp_path, "sim", replicas=2, ack_count=2, settings=SLOW_CLONES, controller_count=2
    ) as experiment:
        owner = experiment.get_status()["controller"]
        experiment.resize(replicas=3, ack_count=1)
        experiment.fleet.suspend(owner)
        experiment.resize(replicas=4, ack_count=3, ack_floor=3)
        names = list_names(experiment.wait_until_ready())
        experiment.heal()
        experiment.kill(*({"controller-1", "controller-2"} - {owner}))
        experiment.wait_for_status(lambda status: status["controller"] == owner, f"{owner} takes over")
        assert list_names(experiment.wait_until_ready()) == names


def inject_faults(experiment: Experiment, generator: random.Random, entries: dict) -> None:
    """Inject one fault each into an instance, an agent and a controller."""
    primary = experiment.history.statuses[-1]["primary"]
    instances = sorted(name for name in list_names(experiment.history.statuses[-1]) if name in entries)
    instance = generator.choice([primary, generator.choice(instances)])
    agent = entries[generator.choice([primary, instance, generator.choice(instances)])]["host"]
    controller = generator.choice(["controller-1", "controller-2"])
    for name in generator.sample([instance, agent, controller], 3):
        fault = generator.choice(["kill", "suspend", "wipe" if name == instance else "kill"])
        print(f"{time.time():.3f} {fault} {name}")
        if fault == "suspend":
            experiment.fleet.suspend_entry(entries[name])
        elif fault == "wipe" and name in (current_entries := experiment.fleet.list_processes()):
            experiment.wipe_entries(current_entries, name)
        else:
            experiment.kill_entries([entries[name]])
        time.sleep(generator.choice([0, 0.02, 0.3]))


@pytest.mark.parametrize(("engine", "seed"), list_seeds("sim", "1 2") + list_seeds("mysql", "1"))
def test_random_faults_during_operations(tmp_path, engine, seed):
    generator = random.Random(seed)
    settings = 'removal_retention = "1s"\n' + get_clone_settings(engine)
    operations = ["grow", *generator.sample(["shrink", "change_ack_count", "replace", "switchover"], 4)]
    if engine == "mysql":
        operations.remove("replace")  # Each clone adds about 20 s.
    with run_experiment(
        tmp_path, engine, replicas=2, settings=settings, controller_count=2, seed=seed
    ) as experiment:
        for operation in operations:
            entries = experiment.fleet.list_processes()
            print(f"{time.time():.3f} {operation}")
            start_operation(experiment, generator, operation)
            inject_faults(experiment, generator, entries)
            time.sleep(generator.choice([0.2, 1, 4]))
            experiment.heal()
            experiment.wait_until_ready()
