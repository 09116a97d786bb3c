"""Network faults and power loss under load. Clients reach every instance on both sides of a partition."""

import random
import time
from functools import partial

import pytest

from tests.independent.experiment import Experiment, run_experiment
from tests.independent.fleet import HOST_COUNT, wait_until
from tests.independent.instrumented_fleet import InstrumentedFleet
from tests.independent.scenarios import (
    ENGINES,
    get_clone_settings,
    get_host,
    list_names,
    list_seeds,
    start_operation,
)

run_instrumented_experiment = partial(run_experiment, fleet_type=InstrumentedFleet)


def inject_power_loss(experiment: Experiment, *node_names: str) -> None:
    """The named hosts and controllers stay down until `heal`."""
    instances = experiment.history.statuses[-1]["instances"]
    experiment.fleet.inject("power_loss", *node_names)
    experiment.history.crashes += [
        (time.time(), instance["name"]) for instance in instances if instance["host"] in node_names
    ]


def send_additional_write(experiment: Experiment, name: str, *, accepts_refusal: bool = False) -> None:
    """Use a new connection, because the existing writers may all be waiting for acks."""
    load, writes = experiment.load, experiment.history.writes
    write_count, refusal_count = len(writes), load.count_gate_refusals(name)
    load.requested_writers.append(name)
    wait_until(
        lambda: (
            any(write.instance == name for write in writes[write_count:])
            or (accepts_refusal and load.count_gate_refusals(name) > refusal_count)
        ),
        f"a write to {name}",
    )


@pytest.mark.parametrize("engine", ENGINES)
def test_primary_in_a_minority_commits_nothing(tmp_path, engine):
    """At K=2 the primary keeps one replica, and its suspended agent cannot close the gate."""
    with run_instrumented_experiment(tmp_path, engine, replicas=3, ack_count=2) as experiment:
        fleet, history = experiment.fleet, experiment.history
        primary, (minority_replica, *majority_replicas) = experiment.get_members()
        fleet.suspend(get_host(experiment, primary))
        partition = fleet.inject("partition", primary, minority_replica)
        with experiment.record_interval(lambda interval: history.isolations.append((interval, primary))):
            send_additional_write(experiment, primary)
            experiment.wait_for_status(lambda status: status["primary"] in majority_replicas, "failover")
            experiment.wait_for_commits(300)
            # The held transactions of the deposed primary now reach its former replicas.
            partition.heal()
            # The successor's agent can now close the deposed primary's gate before the client logs in.
            send_additional_write(experiment, primary, accepts_refusal=True)
            experiment.wait_for_commits(300)


@pytest.mark.parametrize("engine", ENGINES)
def test_commits_behind_a_partition_survive_a_removal_and_a_lost_primary(tmp_path, engine):
    """At K=1 the primary and one replica commit where the controller and the other replica cannot see it."""
    settings = 'removal_retention = "0s"'
    with run_instrumented_experiment(tmp_path, engine, replicas=2, settings=settings) as experiment:
        primary, (_, holder) = experiment.get_members()
        experiment.fleet.inject("partition", primary, holder)
        experiment.resize(remove=holder)
        experiment.wait_for_commits(1000)
        experiment.wipe(primary)
        with experiment.record_interval(experiment.history.quorum_outages.append):
            status = experiment.wait_for_status(
                lambda status: status["reason_code"] == "failover_unsafe", "the failover blocks"
            )
            assert holder in status["reason"]
        experiment.heal()
        assert holder not in list_names(experiment.wait_until_ready())


@pytest.mark.parametrize("engine", ENGINES)
def test_ack_count_does_not_rise_for_a_partitioned_replica(tmp_path, engine):
    with run_instrumented_experiment(
        tmp_path, engine, replicas=2, settings='commit_timeout = "60s"'
    ) as experiment:
        history = experiment.history
        primary, (partitioned_replica, _) = experiment.get_members()
        # The controller still reaches the replica.
        experiment.fleet.inject("partition", partitioned_replica, peers=primary)
        with experiment.record_interval(history.healthy_intervals.append):
            with experiment.record_interval(lambda interval: history.ack_count_limits.append((interval, 1))):
                experiment.wait_for_commits()
                experiment.resize(ack_count=2, ack_floor=2)
                experiment.wait_for_commits(2000)
            experiment.heal()
            experiment.wait_until_ready()


def test_raised_floor_binds_after_a_failover(tmp_path):
    """The delay usually puts the failover before the raise's barrier. The checks hold in either order."""
    with run_instrumented_experiment(tmp_path, "sim", replicas=2) as experiment:
        fleet, history = experiment.fleet, experiment.history
        primary, replicas = experiment.get_members()
        hosts = [f"host-{number}" for number in range(1, HOST_COUNT + 1)]
        fleet.run_command("cordon", *hosts)  # No clone restores the quorum.
        entries = fleet.find_processes(primary)
        delay = fleet.inject("delay", "controller-1", latency=0.25)
        experiment.resize(ack_count=2, ack_floor=2)
        wait_until(lambda: experiment.load.acknowledged_writes[-1].ack_count == 2, "a commit at K=2")
        history.floors.append((time.time(), 2))
        fleet.suspend_entry(entries[primary])
        fleet.inject("partition", replicas[0], peers=(primary, replicas[1]))
        experiment.wipe(primary)
        delay.heal()

        with experiment.record_interval(history.quorum_outages.append):
            status = experiment.wait_for_status(lambda status: status["primary"] in replicas, "failover")
            assert status["ack_count"] == 2
            write_count = len(history.writes)
            wait_until(
                lambda: sum(item.instance == status["primary"] for item in history.writes[write_count:]) > 60,
                f"more than 60 writes to {status['primary']}",
            )
        fleet.run_command("uncordon", *hosts)


@pytest.mark.parametrize("engine", ENGINES)
def test_power_loss_of_every_node_loses_nothing(tmp_path, engine):
    with run_instrumented_experiment(tmp_path, engine, replicas=2) as experiment:
        hosts = [instance["host"] for instance in experiment.get_status()["instances"]]
        experiment.resize(ack_count=2, ack_floor=2)
        inject_power_loss(experiment, "controller-1", *hosts)
        experiment.heal()
        experiment.wait_until_ready()

        # K=2 tolerates two failed copies: a replica loses its unsynced data, and the primary its disk.
        primary, (replica, _) = experiment.get_members()
        primary_host, replica_host = get_host(experiment, primary), get_host(experiment, replica)
        experiment.fleet.suspend(primary_host)
        inject_power_loss(experiment, replica_host)
        experiment.wipe(primary)


def inject_network_faults(experiment: Experiment, generator: random.Random) -> None:
    """Inject two network faults, and then possibly a power loss of one host."""
    status = experiment.history.statuses[-1]
    hosts = [instance["host"] for instance in status["instances"]]
    primary_host = hosts[list_names(status).index(status["primary"])]
    for _ in range(2):
        kind = generator.choice(["partition", "partition", "hold", "half_open", "reset"])
        names = [generator.choice([primary_host, *hosts]), generator.choice([*hosts, status["controller"]])]
        options = {"direction": generator.choice(["inbound", "outbound"])} if generator.random() < 0.5 else {}
        print(f"{time.time():.3f} {kind} {names} {options}")
        experiment.fleet.inject(kind, *names, **options)
        time.sleep(generator.choice([0, 0.02, 0.3]))
    if generator.random() < 0.5:
        host = generator.choice([primary_host, *hosts])
        print(f"{time.time():.3f} power_loss {host}")
        inject_power_loss(experiment, host)


@pytest.mark.parametrize(("engine", "seed"), list_seeds("sim", "1") + list_seeds("mysql", "2"))
def test_random_network_faults_during_operations(tmp_path, engine, seed):
    generator = random.Random(seed)
    settings = 'removal_retention = "1s"\n' + get_clone_settings(engine)
    operations = generator.sample(["shrink", "change_ack_count", "switchover"], 3)
    with run_instrumented_experiment(
        tmp_path, engine, replicas=3, settings=settings, controller_count=2, seed=seed
    ) as experiment:
        for operation in operations:
            print(f"{time.time():.3f} {operation}")
            start_operation(experiment, generator, operation)
            inject_network_faults(experiment, generator)
            time.sleep(generator.choice([0.2, 1, 5]))
            experiment.heal()
            experiment.wait_until_ready()
