"""Settings and steps that several fault scenarios use."""

import os
import random

import pytest

from tests.independent.experiment import Experiment
from tests.independent.fleet import CLUSTER

ENGINES = ["sim", pytest.param("mysql", marks=pytest.mark.mysql)]
SLOW_CLONES = 'max_clone_rate = "4MiB/s"\nsim.data_size = "8MiB"\nsim.compression_ratio = 1\n'


def get_clone_settings(engine: str) -> str:
    return SLOW_CLONES if engine == "sim" else ""


def list_names(status: dict) -> list[str]:
    return [instance["name"] for instance in status["instances"]]


def get_host(experiment: Experiment, name: str) -> str:
    return next(item["host"] for item in experiment.get_status()["instances"] if item["name"] == name)


def start_operation(experiment: Experiment, generator: random.Random, operation: str) -> None:
    primary, replicas = experiment.get_members()
    spec = experiment.history.declared_spec
    max_ack_count = 2 if experiment.engine == "mysql" else 8
    if operation == "grow":
        experiment.resize(replicas=spec["replicas"] + 1, ack_count=min(spec["ack_count"] + 1, max_ack_count))
    elif operation == "shrink":
        experiment.resize(remove=generator.choice(replicas), ack_count=1, ack_floor=1)
    elif operation == "change_ack_count":
        ack_count = 1 if spec["ack_count"] > 1 else 2
        experiment.resize(ack_count=ack_count, ack_floor=generator.randint(1, ack_count))
    elif operation == "replace":
        experiment.fleet.run_command("replace", CLUSTER, generator.choice([primary, *replicas]))
    else:
        experiment.fleet.run_command("switchover", CLUSTER)


def list_seeds(engine: str, default: str) -> list:
    marks = [pytest.mark.mysql] if engine == "mysql" else []
    seeds = os.environ.get("INDEPENDENT_SEEDS", default).split()
    return [pytest.param(engine, int(seed), marks=marks) for seed in seeds]
