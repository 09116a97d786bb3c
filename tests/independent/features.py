"""One scenario for each feature. Each starts and ends with a ready cluster.

With `has_random_faults` a scenario asserts only what holds under any fault. The checks of the history
apply in both cases.
"""

import asyncio
import contextlib
import json
import shutil
import time
from functools import partial

import psutil

from tests.independent.clients import SESSION_ERRORS
from tests.independent.feature_run import CONTROLLER_FAULTS, FeatureRun
from tests.independent.fleet import CLUSTER, wait_until
from tests.independent.history import Interval
from tests.independent.store_commands import (
    apply_fleet_file,
    list_hosts,
    run_store_command,
    wait_until_adopted,
)

REPLICA_LEASE_DURATION = 1.75 + 1.5
MAX_ISOLATED_SERVICE = 7  # From safety.md.
SCHEDULING_MARGIN = 1.5
CUT_STEPS = ["stopped", "exported", "recorded", "truncated", "starting"]


def find_running_clone(run: FeatureRun, chain_length: int) -> dict | None:
    for instance in run.list_instances().values():
        clone = instance["clone"]
        if clone and len(clone["chain"]) >= chain_length and clone["copied_bytes"]:
            return clone
    return None


def kill_relays(run: FeatureRun, name: str) -> None:
    for path in run.get_instance_directory(name).glob("run/relays/*/relay.pid"):
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            process = psutil.Process(int(path.read_text().split()[0]))
            if any(file.path.startswith(str(path.parent)) for file in process.open_files()):
                process.kill()
                run.count("killed relay")


def grow_through_failing_chain(run: FeatureRun, fault: str | None = None, added_count: int = 3) -> None:
    experiment = run.experiment
    old_names, replica_count = set(run.list_instances()), run.history.declared_spec["replicas"]
    experiment.resize(replicas=replica_count + added_count)
    clone = wait_until(lambda: find_running_clone(run, 2), "a chain copies data")
    members = [clone["donor"], *clone["chain"]]
    name = members[1] if fault else run.random.choice(members)
    fault = fault or run.random.choice(
        ["kill_relay", "kill_relay", "kill", "power_loss", "pause_host", "partition"]
    )
    run.count(f"chain: {fault} of the {'donor' if name == clone['donor'] else 'recipient'}")
    if fault == "kill_relay":
        kill_relays(run, name)
    else:
        run.inject(fault, name)
    run.inject_random_faults(*members, allows_power_loss=fault != "power_loss")
    run.recover()
    run.audit_copies(*run.list_instances().keys() - old_names)

    # The old replicas leave, so later steps depend on the clones.
    for name in [name for name in experiment.get_members()[1] if name in old_names][: added_count - 1]:
        experiment.resize(remove=name)
    experiment.resize(replicas=replica_count)
    run.inject_random_faults(*run.list_instances())
    run.recover()


def regrow_from_retained_copy(run: FeatureRun, damage: str | None = None) -> None:
    experiment = run.experiment
    replica_count = run.history.declared_spec["replicas"]
    name = run.random.choice(experiment.get_members()[1])
    experiment.resize(remove=name)
    experiment.wait_until_ready()
    experiment.wait_for_status(
        lambda status: name in json.dumps(status["retained_copies"]), "a retained copy"
    )
    experiment.wait_for_commits(300)
    if run.has_random_faults:
        damage = run.random.choice([None, None, None, "corrupt_disk", "foreign_disk", "wipe"])
    if damage:
        run.count(f"retained copy: {damage}")
        run.fleet.inject(damage, "retained_instances")
    if run.has_random_faults and run.random.random() < 0.4:
        run.count("retained copy: failover before the growth")
        run.inject("kill", run.history.statuses[-1]["primary"])
        run.recover()
    # Without a fault, only the zone of the new copy can rule out its reuse.
    copies = experiment.get_status()["retained_copies"]
    is_reusable = any(copy["is_reusable"] for copy in copies) or not any(
        copy["instance"] == name and "zone" in copy["reason"] for copy in copies
    )
    start, old_names = time.time(), set(run.list_instances())
    run.history.crashes.append((start, name))
    experiment.resize(replicas=replica_count)
    (new_name, *_) = wait_until(lambda: run.list_instances().keys() - old_names, "a member is added")
    run.inject_random_faults(new_name)
    run.recover()
    is_reused = new_name in run.list_instances() and not run.list_events("start_clone", start)
    run.count("regrowth without a clone" if is_reused else "regrowth with a clone")
    assert not (damage and name in run.list_instances() and is_reused), f"{name} was reused after {damage}"
    assert run.has_random_faults or damage or is_reused or not is_reusable, f"no reuse of {copies}"
    run.audit_copies(*run.list_instances().keys() - old_names)
    run.leave_only_holder(new_name)


def rejoin_deposed_primary(run: FeatureRun) -> None:
    """The primary crashes with transactions in its log that no replica has received."""
    experiment, start = run.experiment, time.time()
    primary, replicas = experiment.get_members()
    if run.has_random_faults and run.random.random() < 0.5:
        step = run.random.choice(CUT_STEPS)
        run.log(f"crash_during_cut at {step}")
        run.fleet.inject("crash_during_cut", step=step)
    partition = run.fleet.inject("partition", primary, peers=replicas)
    time.sleep(0.3)
    fault = run.random.choice(["kill", "kill", "power_loss"]) if run.has_random_faults else "kill"
    run.inject(fault, primary)
    run.fleet.inject("reset", primary, peers=replicas)  # Discards the undelivered transactions.
    partition.heal()
    run.inject_random_faults(primary, *replicas, allows_power_loss=False)
    status = run.recover()
    has_rejoined = primary in run.list_instances() and not run.list_events("start_clone", start)
    outcome = "resumed" if status["primary"] == primary else "rejoined" if has_rejoined else "rebuilt"
    run.count(
        f"crashed primary: {outcome}" + (" after tail_cut" if run.list_events("tail_cut", start) else "")
    )
    assert run.has_random_faults or outcome == "rejoined", f"{primary} has {outcome}"
    run.audit_copies(primary)
    run.leave_only_holder(primary)


def is_omitting_fsyncs(run: FeatureRun, name: str) -> bool:
    if run.experiment.engine == "sim":
        return run.fleet.is_simulator_omitting_fsyncs(run.get_instance_directory(name))
    try:
        ((sync_interval, is_acking),) = run.query_as_root(
            name, "SELECT @@sync_binlog, @@rpl_semi_sync_replica_enabled"
        )
    except SESSION_ERRORS:
        return False
    assert sync_interval == 1 or not is_acking, f"{name} acks with sync_binlog={sync_interval}"
    return sync_interval != 1


def lose_power_during_catch_up(run: FeatureRun) -> None:
    experiment = run.experiment
    primary, replicas = experiment.get_members()
    name = run.random.choice(replicas)
    with run.fleet.inject("kill", run.list_instances()[name]["host"]):
        run.inject("kill", name)
        time.sleep(4)  # The backlog exceeds max_replica_lag.
        limit = run.fleet.inject("limit_bandwidth", name, peers=primary, bandwidth=100_000)
    wait_until(lambda: is_omitting_fsyncs(run, name), f"{name} omits fsyncs")
    time.sleep(1.5)
    fault = "power_loss"
    if run.has_random_faults:
        fault = run.random.choice(["power_loss", "power_loss", "kill", "kill_agent", "primary"])
    if run.has_random_faults and run.random.random() < 0.4:
        run.count("catch-up: the ackers are cut off")
        run.fleet.inject("partition", *set(replicas) - {name}, peers=primary)
        deadline = time.time() + run.random.uniform(1, 8)
        while time.time() < deadline:
            is_omitting_fsyncs(run, name)
            time.sleep(0.05)
    if fault == "power_loss":
        run.fleet.suspend(run.list_instances()[name]["host"])  # The agent must not flush after the sample.
    is_unsynced = is_omitting_fsyncs(run, name)
    run.count(f"catch-up: {fault}, {'unsynced' if is_unsynced else 'synced'}")
    run.inject(*(("power_loss", primary) if fault == "primary" else (fault, name)))
    limit.heal()
    run.inject_random_faults(name, allows_power_loss=False)
    run.recover()
    is_kept = name in run.list_instances()
    run.count(f"catch-up: {fault}, {'kept' if is_kept else 'replaced'}")
    if fault == "power_loss" and is_unsynced:
        assert not is_kept, f"{name} was kept after a power loss without fsyncs"
    run.audit_copies(*run.list_instances())
    run.leave_only_holder(name)


async def switch_over_with_open_session(run: FeatureRun, target: str, session) -> None:
    assert await session.sample_primary()
    await asyncio.to_thread(run.fleet.run_command, "switchover", CLUSTER, "--to", target, "--wait")
    assert not await session.sample_primary()


def switch_over(run: FeatureRun, switchover_count: int = 3) -> None:
    experiment = run.experiment
    for _ in range(switchover_count):
        primary, replicas = experiment.get_members()
        target = run.random.choice(replicas)
        with run.expect_known_outcomes():
            if run.has_random_faults:
                run.fleet.run_command("switchover", CLUSTER, "--to", target)
                run.inject_random_faults(primary, target)
            else:
                experiment.call_instance(primary, partial(switch_over_with_open_session, run, target))
            status = run.recover()
        run.count("switchover completed" if status["primary"] == target else "switchover superseded")
        assert run.has_random_faults or status["primary"] == target


def isolate_primary(run: FeatureRun) -> None:
    """The primary, and at K=2 one replica with it, keep their clients and lose everything else."""
    experiment = run.experiment
    primary, replicas = experiment.get_members()
    minority = run.random.sample(replicas, run.history.statuses[-1]["ack_count"] - 1)
    run.count(f"isolated primary with {len(minority)} replicas")
    run.fleet.inject("partition", primary, *minority)
    start = time.time()
    if run.has_random_faults:
        time.sleep(run.random.uniform(0, 3))
        # With a replica in the minority, a restarted one would be one failed copy too many for a failover.
        faults = ["kill_agent", "pause_agent", *CONTROLLER_FAULTS, *([] if minority else ["kill"])]
        fault = run.random.choice(faults)
        run.inject(fault, run.random.choice([name for name in replicas if name not in minority]))
        time.sleep(run.random.uniform(0, 3))
        for active_fault in run.fleet.injector.injected_faults[-1:]:
            active_fault.heal()
    experiment.wait_for_status(lambda status: status["primary"] not in (None, primary), "failover")
    experiment.wait_for_commits(300)
    time.sleep(max(0, start + REPLICA_LEASE_DURATION + SCHEDULING_MARGIN + 1 - time.time()))
    end = time.time()
    run.history.isolations.append((Interval(start, end), primary))
    run.history.lease_outages.append((Interval(start, end), primary))
    for name in minority:
        run.history.read_outages.append(
            (Interval(start + REPLICA_LEASE_DURATION + SCHEDULING_MARGIN, end), name)
        )
    run.recover()
    run.audit_copies(primary, *minority)


def isolate_replica(run: FeatureRun) -> None:
    name = run.random.choice(run.experiment.get_members()[1])
    run.inject("partition", name)
    start = time.time()

    def get_last_read_time() -> float:
        return next(read.end for read in reversed(run.history.reads) if read.instance == name)

    wait_until(lambda: time.time() - max(start, get_last_read_time()) > 3, f"{name} stops serving")
    served_seconds = get_last_read_time() - start
    run.log(f"{name} has served for {served_seconds:.1f} s")
    assert served_seconds <= MAX_ISOLATED_SERVICE + SCHEDULING_MARGIN, f"{name} has {served_seconds=}"
    run.count("isolated replica")
    run.recover()


def depose_primary_without_agent(run: FeatureRun) -> None:
    """The successor has a network path to the primary, so limits.md allows no stale read."""
    primary, _ = run.experiment.get_members()
    run.fleet.inject(run.random.choice(["kill", "pause"]), run.list_instances()[primary]["host"])
    run.experiment.wait_for_status(lambda status: status["primary"] not in (None, primary), "failover")
    run.experiment.wait_for_commits(300)
    run.count("deposed primary without an agent")
    run.inject_random_faults(*run.list_instances().keys() - {primary}, allows_power_loss=False)
    run.recover()
    run.audit_copies(primary)


def recover_from_lost_store(run: FeatureRun) -> None:
    """Follow docs/recovery.md. The backup predates a switchover, and a replacement is in progress."""
    experiment = run.experiment
    hosts, has_backup = list_hosts(experiment), run.random.random() < 0.5
    (run.fleet.directory.parent / "backup").unlink(missing_ok=True)
    run_store_command(experiment, "backup")
    run.fleet.run_command("switchover", CLUSTER)
    run.inject_random_faults(*run.list_instances())
    run.recover()
    _, replicas = experiment.get_members()
    if run.has_random_faults:
        run.fleet.run_command(
            *run.random.choice(
                [
                    ("replace", CLUSTER, run.random.choice(replicas)),
                    ("switchover", CLUSTER),
                    ("restart", CLUSTER),
                ]
            )
        )
        time.sleep(run.random.choice([0, 0.2, 2]))
    experiment.record_events()
    controllers = [name for name in run.fleet.list_processes() if name.startswith("controller-")]
    run.count("store restored" if has_backup else "store lost")
    with run.expect_known_outcomes():
        experiment.kill(*controllers)
        if run.has_random_faults:
            fault = run.random.choice(["kill", "kill_agent", "pause_agent", "partition", "pause_host"])
            run.inject(fault, run.random.choice(replicas))
        if has_backup:
            run_store_command(experiment, "restore", "--overwrite")
        else:
            shutil.rmtree(run.fleet.directory / "store")
        for name in controllers:
            experiment.start_daemon(name)
        apply_fleet_file(experiment, hosts, run.settings)
        run.heal()
        wait_until_adopted(experiment)
        experiment.wait_for_status(lambda status: status["state"] != "blocked", "the recovery is complete")
        apply_fleet_file(experiment, hosts, run.settings)
        experiment.wait_until_ready()
    run.inject_random_faults(*run.list_instances())
    run.recover()


def restart_cluster(run: FeatureRun) -> None:
    start = time.time()
    old_processes = run.fleet.find_processes(*run.list_instances())
    with run.expect_known_outcomes():
        run.fleet.run_command("restart", CLUSTER)
        if run.has_random_faults:
            time.sleep(run.random.uniform(0, 8))
        run.inject_random_faults(*run.list_instances())
        run.recover()
    run.count("restart")
    processes = run.fleet.list_processes()
    for name in run.list_instances().keys() & old_processes.keys() & processes.keys():
        assert processes[name]["pid"] != old_processes[name]["pid"], f"{name} was not restarted"
    if not run.has_random_faults:
        ack_counts = {sample.ack_count for sample in run.history.primary_samples if sample.start > start}
        assert ack_counts == {run.history.declared_spec["ack_count"]}
    run.audit_copies(*run.list_instances())


def cancel_deletion(run: FeatureRun) -> None:
    names = list(run.list_instances())
    run.fleet.run_command("delete", CLUSTER, "--confirm", CLUSTER)
    time.sleep(run.random.choice([0, 0.5, 5]))
    run.inject_random_faults(*names)
    run.fleet.run_command("cancel", CLUSTER)
    run.count("deletion cancelled")
    run.recover()
    run.audit_copies(*run.list_instances())
