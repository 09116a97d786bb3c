"""Scenarios for silent hosts, zones and host classes, under the conventions of `features.py`."""

import json
import time
from collections import Counter

from tests.independent.feature_run import FeatureRun
from tests.independent.features import find_running_clone
from tests.independent.fleet import CLUSTER, wait_until
from tests.independent.store_commands import list_hosts

IO_CAPACITY = 321


def lose_host_during_growth(run: FeatureRun) -> None:
    """A host loses power without closing a connection, while a growth also raises K."""
    experiment, spec = run.experiment, dict(run.history.declared_spec)
    primary, _ = experiment.get_members()
    old_names = set(run.list_instances())
    experiment.resize(replicas=spec["replicas"] + 1, ack_count=2)
    (new_name, *_) = wait_until(lambda: run.list_instances().keys() - old_names, "a member is added")
    wait_until(
        lambda: find_running_clone(run, 1) or not run.list_instances()[new_name]["clone"],
        "the clone copies data, or a retained copy is reused",
    )
    donor = (run.list_instances()[new_name]["clone"] or {}).get("donor")
    names = {"primary": primary, "recipient": new_name} | ({"donor": donor} if donor else {})
    role = run.random.choice(sorted(names))
    run.count(f"silent host: {role}, {'clone' if donor else 'retained copy'}")
    run.inject("lose_host", names[role])
    experiment.wait_for_commits(500)
    run.inject_random_faults(*names.values(), allows_power_loss=False)
    run.recover()
    run.audit_copies(*run.list_instances())
    experiment.resize(**spec)
    run.recover()


def rebalance_cluster(run: FeatureRun) -> None:
    run.fleet.run_command("rebalance")
    run.inject_random_faults(*run.list_instances())
    run.recover()
    # A failover halts the rollout, and a move to a failed host is dropped.
    for rollout in run.experiment.get_status()["rollouts"]:
        run.run_slow_command("rollout", "cancel", rollout)
    assert (result := run.run_slow_command("rebalance", "--wait")).returncode == 0, result
    run.recover()
    run.count("rebalance")


def lose_zone(run: FeatureRun) -> None:
    """The fullest zone is lost. Its links are slow, so a standby that acked would be the only holder."""
    experiment = run.experiment
    rebalance_cluster(run)
    instances = run.list_instances()
    ((zone, _),) = Counter(instance["zone"] for instance in instances.values()).most_common(1)
    names = sorted(name for name, instance in instances.items() if instance["zone"] == zone)
    primary, _ = experiment.get_members()
    if primary not in names and run.random.random() < 0.8:
        primary = names[0]
        run.fleet.run_command("switchover", CLUSTER, "--to", primary, "--wait")
    status, spec = run.recover(), run.history.declared_spec
    is_critical = zone in status["critical_zones"]
    assert is_critical == (len(names) > spec["replicas"] - spec["ack_floor"]), status
    fault = "lose_host" if is_critical else run.random.choice(["lose_host", "destroy", "destroy"])
    run.count(f"zone: {fault} of {len(names)} members, has_primary={primary in names}, {is_critical=}")
    hosts = [host["name"] for host in list_hosts(experiment) if host["zone"] == zone]
    run.fleet.inject("delay", *hosts, latency=0.05)
    experiment.wait_for_commits(30)
    run.fleet.inject("lose_host", f"zone:{zone}")
    if fault == "destroy":
        run.fleet.inject("destroy", *hosts)
    run.fleet.inject("reset", *hosts)  # Discards the undelivered transactions.
    run.history.crashes += [(time.time(), name) for name in names]
    run.counts["faults"] += 1
    if is_critical:
        time.sleep(8)
    else:
        experiment.wait_for_commits(300)
    run.recover()
    run.audit_copies(*run.list_instances())
    rebalance_cluster(run)


def declare_host_classes(run: FeatureRun, hosts: list[dict], old_hosts: set[str]) -> None:
    tables = "".join(
        f"[hosts.{host['name']}]\n"
        + "".join(f"{key} = {json.dumps(host[key])}\n" for key in ("address", "zone", "slots"))
        + f'labels.generation = "{6 if host["name"] in old_hosts else 7}"\n'
        for host in hosts
    )
    if run.experiment.engine == "mysql":
        tables += (
            f'[[clusters.{CLUSTER}.mysql.overrides]]\nhost_labels.generation = "7"\n'
            f'options.innodb_io_capacity = "{IO_CAPACITY}"\n'
        )
    run.declare_settings({"host_labels.generation": "7", "drain_timeout": "5s"}, tables)


def refresh_hardware(run: FeatureRun) -> None:
    """The hosts of the primary and of one replica are the old class."""
    experiment, hosts = run.experiment, list_hosts(run.experiment)
    primary, replicas = experiment.get_members()
    old_names = set(run.list_instances())
    old_hosts = {run.list_instances()[name]["host"] for name in (primary, run.random.choice(replicas))}
    declare_host_classes(run, hosts, old_hosts)
    run.fleet.run_command("drain", "--label", "generation=6")
    time.sleep(run.random.uniform(0, 10))
    run.inject_random_faults(*run.list_instances())
    run.heal()
    experiment.wait_for_status(
        lambda status: (
            status["state"] == "ready"
            and old_hosts.isdisjoint(instance["host"] for instance in status["instances"])
        ),
        "the old hosts are empty",
        run.recovery_timeout,
    )
    run.count("hardware refresh")
    run.audit_copies(*run.list_instances())
    if experiment.engine == "mysql":
        for name in run.list_instances().keys() - old_names:
            assert run.query_as_root(name, "SELECT @@innodb_io_capacity") == ((IO_CAPACITY,),), name
    run.declare_settings()
    run.fleet.run_command("uncordon", *old_hosts)
    run.recover()
