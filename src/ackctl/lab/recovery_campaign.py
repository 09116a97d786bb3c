"""Seeded losses and restores of the store on real processes under load, judged by the history checker."""

import contextlib
import functools
import multiprocessing
import random
import shutil
import sys
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import tomli_w

from ackctl.api import types as api
from ackctl.api.client import ApiError
from ackctl.config.spec import ClusterSpec
from ackctl.lab import faults
from ackctl.lab.experiment import Experiment, run_experiment
from ackctl.lab.faults.store import apply_fleet_file
from ackctl.lab.faults.targets import NoTargetError
from ackctl.lab.fleet import DEFAULT_TIMEOUT, FleetOptions
from ackctl.lab.waiting import wait_until

ROUND_COUNT = 2
CLUSTER_NAMES = {"sim": ("payments", "orders", "ledger"), "mysql": ("payments",)}
PAUSE_DURATIONS = (0.0, 0.0, 0.05, 0.3, 1.5)


class RecoveryRound:
    """No fault destroys data, so the clusters must recover without a lost host or an accepted data loss."""

    def __init__(self, experiment: Experiment, generator: random.Random) -> None:
        self._experiment, self._fleet, self._random = experiment, experiment.fleet, generator
        self._cluster = generator.choice(list(experiment.specs))
        self._active_faults: list[faults.ActiveFault] = []
        self._last_refusal = ""

    def run_round(self) -> None:
        generator, fleet = self._random, self._fleet
        generator.choice((self._resize_cluster, self._replace_instance))()
        if generator.random() < 0.6:
            fleet.wait_until_ready()
            generator.choice((self._depose_primary, self._depose_primary, self._request_switchover))()
        specs = {status.name: status.spec for status in fleet.get_statuses()}
        time.sleep(generator.choice(PAUSE_DURATIONS))
        store_fault = self._experiment.inject(generator.choice((faults.LoseStore(), faults.RestoreStore())))
        hosts = sorted(fleet.layout.get_host_specs())
        for host in generator.sample(hosts, generator.choice((0, 2, 4, len(hosts)))):
            self._active_faults.append(self._experiment.inject(faults.Kill(host)))
        actions: list[Callable[[], object]] = [fault.heal for fault in self._active_faults]
        actions += [self._kill_instances] * generator.randint(0, 2) + [self._try_recovery] * 3
        for names in (generator.sample(sorted(specs), 1), specs):
            actions.append(functools.partial(self._apply_specs, {name: specs[name] for name in names}))
        generator.shuffle(actions)
        for action in actions:
            action()
            time.sleep(generator.choice(PAUSE_DURATIONS))
        wait_until(self._try_recovery, lambda: f"the recovery: {self._last_refusal}", DEFAULT_TIMEOUT, 0.5)
        self._apply_specs(specs)
        store_fault.heal()
        for name in specs:
            self._experiment.wait_for_writes(name)
        fleet.wait_until_ready()

    def _resize_cluster(self) -> None:
        replicas = 5 - self._experiment.specs[self._cluster].replicas
        self._experiment.log_message(f"resize {self._cluster} to replicas={replicas}")
        self._experiment.resize(self._cluster, replicas=replicas, ack_count=self._random.randint(1, 2))

    def _replace_instance(self) -> None:
        name = self._experiment.select_name(self._random.choice(("primary", "replica")), self._cluster)
        self._experiment.log_message(f"replace {name}")
        self._fleet.client.call(api.REPLACE, api.ReplaceRequest(clusters=(self._cluster,), instance=name))

    def _request_switchover(self) -> None:
        self._experiment.log_message(f"switchover {self._cluster}")
        self._fleet.client.call(api.SWITCHOVER, api.SwitchoverRequest(clusters=(self._cluster,)))

    def _depose_primary(self) -> None:
        """The old primary misses the failover, because the reset discards its held configurations."""
        name = self._experiment.select_name("primary", self._cluster)
        self._active_faults.append(self._experiment.inject(faults.Partition(name)))
        self._fleet.wait_for_status(self._cluster, lambda status: status.primary != name)
        if self._random.random() < 0.7:
            self._experiment.wait_for_writes(self._cluster)
        self._experiment.inject(faults.Reset(name)).heal()

    def _kill_instances(self) -> None:
        with contextlib.suppress(NoTargetError):
            fault = faults.Kill(self._random.choice(("primary", "replica", "instances")))
            self._experiment.inject(fault, self._cluster).heal()

    def _apply_specs(self, specs: dict[str, ClusterSpec]) -> None:
        self._experiment.log_message(f"apply {', '.join(specs)}")
        apply_fleet_file(self._fleet, specs)

    def _try_recovery(self) -> bool:
        try:
            self._fleet.client.call(api.ADOPT, api.AdoptRequest(clusters=("*",)))
            self._last_refusal = ""
        except ApiError as error:
            self._last_refusal = str(error)
        self._experiment.log_message(f"adopt: {self._last_refusal or 'done'}")
        return not self._last_refusal


def run_seed(engine: str, parent_directory: Path, seed: int) -> str | None:
    """Return the failure, whose directory is kept, or None."""
    generator, directory = random.Random(seed), parent_directory / f"{engine}-{seed}"
    spec = {"engine": engine, "replicas": 2, "ack_count": 1, "ack_floor": 1, "removal_retention": "2s"}
    fleet_file = tomli_w.dumps({"clusters": dict.fromkeys(CLUSTER_NAMES[engine], spec)})
    options = FleetOptions(
        host_count=6,
        controller_count=generator.randint(1, 2),
        store="etcd" if seed % 4 == 3 else "sqlite",
        injects_faults=True,
    )
    try:
        with run_experiment(
            directory, fleet_file, options, seed=seed, print_line=lambda _: None
        ) as experiment:
            for round_index in range(ROUND_COUNT):
                if round_index == 0 or generator.random() < 0.5:
                    experiment.inject(faults.BackUpStore()).heal()
                RecoveryRound(experiment, generator).run_round()
    except Exception:
        return traceback.format_exc()
    shutil.rmtree(directory)
    return None


@click.command(context_settings={"show_default": True})
@click.option("--engine", type=click.Choice(list(CLUSTER_NAMES)), default="sim")
@click.option("--runs", "run_count", type=click.IntRange(1), default=10)
@click.option("--seed", "first_seed", type=click.IntRange(0), default=0, help="The first seed.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=3, help="Concurrent runs.")
@click.option("--dir", "directory", type=click.Path(path_type=Path), required=True, help="Keeps failed runs.")
def run_campaign(engine: str, run_count: int, first_seed: int, job_count: int, directory: Path) -> None:
    """Lose or restore the store during changes, while agents and instances fail and return in any order."""
    seeds, failure_count = range(first_seed, first_seed + run_count), 0
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        for seed, failure in zip(
            seeds, executor.map(functools.partial(run_seed, engine, directory), seeds), strict=True
        ):
            click.echo(f"seed {seed}: {f'FAIL: {failure}' if failure else 'PASS'}")
            failure_count += failure is not None
    click.echo(f"{run_count - failure_count} of {run_count} runs passed")
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    run_campaign()
