"""A hardware refresh under load, with one `apply` and one `drain --label`."""

import json
import time

import tomli_w

from ackctl.api import types as api
from ackctl.lab.experiment import Traffic, run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.load.history import Outcome
from tests.support.scenario import CLUSTER, SHORT_DRAIN_TIMEOUT, Scenario

MIB = 1024**2
OPTION = "innodb_buffer_pool_size"
OLD, NEW = {"generation": "6"}, {"generation": "7"}
OLD_HOSTS, NEW_HOSTS = ("old-a", "old-b", "old-c"), ("new-a", "new-b", "new-c")


def create_cluster_table(engine, host_labels, size="64M", **mysql):
    counts = {"replicas": 2, "ack_floor": 1, "removal_retention": "0s", "drain_timeout": SHORT_DRAIN_TIMEOUT}
    return counts | {
        "engine": engine,
        "host_labels": host_labels,
        "mysql": {"options": {OPTION: size}} | mysql,
    }


def create_fleet_file(engine):
    hosts = {
        name: {"address": f"{name}:7400", "zone": name[-1], "labels": labels, "memory": memory}
        for names, labels, memory in ((OLD_HOSTS, OLD, "80MiB"), (NEW_HOSTS, NEW, "1GiB"))
        for name in names
    }
    return tomli_w.dumps({"hosts": hosts, "clusters": {CLUSTER: create_cluster_table(engine, OLD)}})


def test_refresh_onto_a_larger_class_gives_each_instance_its_buffer_pool(engine, tmp_path):
    options = FleetOptions(injects_faults=True)
    with (
        run_experiment(tmp_path / "lab", create_fleet_file(engine), options, Traffic(rate=100)) as experiment,
        Scenario(experiment, engine, {}) as scenario,
    ):
        fleet, path = scenario.fleet, tmp_path / "fleet.toml"

        def write_fleet_file(**settings):
            table = create_cluster_table(engine, NEW, **settings)
            if engine == "mysql":
                table["mysql"]["options"] = (
                    scenario.get_status().spec.mysql.options | table["mysql"]["options"]
                )
            path.write_text(tomli_w.dumps({"clusters": {CLUSTER: table}}))
            return str(path)

        def assert_instances(hosts, size):
            instances = scenario.wait_until_ready().instances
            assert sorted(instance.host for instance in instances) == list(hosts)
            for instance in instances if engine == "mysql" else ():
                assert scenario.run_as_root(instance.name, f"SELECT @@{OPTION}") == ((size,),)
            statuses = fleet.client.call(api.FLEET, api.Request()).hosts
            assert [host.reserved_memory for host in statuses if host.name in hosts] == [size] * 3

        assert_instances(OLD_HOSTS, 64 * MIB)
        generation = scenario.get_status().generation
        for command, size, message in (
            ("plan", "2G", f"{OPTION}=2GiB fits no host"),
            ("apply", "128M", "host old-a: memory=80MiB is below"),
        ):
            result = fleet.run_command(command, write_fleet_file(size=size), check=False)
            assert result.returncode and message in result.stderr
        overrides = [{"host_labels": NEW, "options": {OPTION: "128M"}}]
        if engine == "mysql":
            misspelled = [{"host_labels": NEW, "options": {"innodb_bufer_pool_size": "128M"}}]
            result = fleet.run_command("apply", write_fleet_file(overrides=misspelled), check=False)
            assert result.returncode and "rejects mysql.overrides[0].options" in result.stderr
        assert scenario.get_status().generation == generation

        plan = json.loads(fleet.run_command("plan", write_fleet_file(overrides=overrides), "--json").stdout)
        change = {"key": f"mysql.overrides.0.options.{OPTION}", "old": None, "new": "128M"}
        assert change in plan["plan"]["clusters"][0]["changes"]
        fleet.run_command("apply", str(path), "--wait")
        fleet.run_command("restart", CLUSTER, "--wait", timeout=600)
        assert_instances(OLD_HOSTS, 64 * MIB)

        scenario.wait_for_writes()
        drained_at, scenario.first_sequence = time.monotonic(), fleet.get_events(CLUSTER)[-1].sequence + 1
        fleet.run_command("drain", "--label", "generation=6", "--wait", timeout=600)
        assert_instances(NEW_HOSTS, 128 * MIB)
        assert "generation=7" in fleet.run_command("hosts").stdout
        scenario.wait_for_writes()
        (gating,) = scenario.get_events("gate_writes")
        gated_at = gating.time - time.time() + time.monotonic()
        verdict = experiment.finish()
        assert verdict.is_ok, verdict.describe()
        # The load repeats no write, so only the switchover may refuse one, and no outcome is unknown.
        writes = verdict.histories[CLUSTER].writes
        writes = writes[~writes["is_probe"] & (writes["scheduled"] >= drained_at)]
        failures = writes[writes["outcome"] != Outcome.SUCCEEDED]
        assert (failures["finished"] >= gated_at).all()
        assert (failures["outcome"] != Outcome.UNKNOWN).all()
