"""The remote checker accepts a real history and detects each falsified one."""

import asyncio
import dataclasses

import numpy as np

from ackctl.config.fleet_file import parse_fleet_file
from ackctl.lab.fleet import LocalFleet
from ackctl.lab.load import ClusterLoad, LoadGenerator, Outcome
from ackctl.lab.waiting import wait_until
from benchmarks.fleet.clone_log import describe_clones, read_clones
from benchmarks.fleet.remote_checker import collect_evidence, find_violations
from benchmarks.fleet.remote_load import InstanceDirectory

FLEET = parse_fleet_file(b'[clusters.orders]\nengine = "sim"\nreplicas = 2\nack_floor = 1\n')


def test_detects_lost_write_and_missing_replica(tmp_path):
    def find_violation_kinds(history, locations):
        evidence = asyncio.run(collect_evidence(history, FLEET.clusters["orders"], locations))
        return {violation.kind for violation in find_violations(evidence)}

    with LocalFleet.start(tmp_path / "fleet", FLEET) as fleet:
        directory = InstanceDirectory(fleet.client, ["orders"])
        directory.update_locations()
        with LoadGenerator([ClusterLoad("orders", 200)], directory.list_instances, tmp_path) as generator:
            generator.start()
            generator.wait_for_successes("orders", 20)
            history = generator.stop()["orders"]
        locations = directory.list_instances()
        wait_until(lambda: not find_violation_kinds(history, locations), "every replica to hold every write")

        lost_write = history.select_writes(Outcome.SUCCEEDED)[-1:].copy()
        for field in ("write_id", "number", "sent", "finished"):
            lost_write[field] += 1_000_000
        falsified = dataclasses.replace(history, writes=np.append(history.writes, lost_write))
        assert find_violation_kinds(falsified, locations) >= {"lost", "missing_value"}

        without_replica = [location for location in locations if location.name != "orders-3"]
        assert find_violation_kinds(history, without_replica) == {"missing_copy"}


def test_clones_are_read_from_the_event_log(tmp_path):
    with LocalFleet.start(tmp_path / "fleet", FLEET) as fleet:
        clones = list(read_clones(fleet.client, since=0))
        assert list(read_clones(fleet.client, since=max(clone.ended_at for clone in clones))) == []
    assert describe_clones(clones, budget=2).startswith("2; mean ")
