"""Scenarios for backups, the log archive, restores and seeding, under the conventions of `features.py`."""

import itertools
import json
import time
from operator import methodcaller

from tests.independent.bucket import BUCKET_FAULTS, Bucket
from tests.independent.feature_run import FeatureRun
from tests.independent.features import kill_relays
from tests.independent.fleet import CLUSTER, wait_until
from tests.independent.history import Restore
from tests.independent.store_commands import list_hosts

ARCHIVE_INTERVAL = 5  # From log-archive.md.
SEGMENT_PATTERN = rf"/{CLUSTER}/\w+/log/\d+/\d+$"
CHUNK_PATTERN = rf"/{CLUSTER}/\w+/backups/[^/]+/[^/]+/0+1$"
BACKUP_FAULTS = ["power_loss", "lose_host", "kill_relay", "kill_agent", "lose_primary", "lose_all", "bucket"]
ARCHIVE_FAULTS = ["lose_host", "power_loss", "wipe", "partition", "pause_host", "lose_all"]
SEED_FAULTS = ["bucket", "bucket", "lose_host", "kill_relay", "none"]


def enable_backups(run: FeatureRun, bucket: Bucket) -> None:
    run.bucket = bucket
    bucket.write_settings(run.fleet.directory / "s3.toml")
    run.settings += f'backup.url = "{bucket.url}"\n'
    run.declare_settings()
    wait_for_backup(run)


def wait_for_backup(run: FeatureRun) -> None:
    """Wait until no backup is due, and the archive continues the last one."""

    def is_restorable(status: dict) -> bool:
        backup, archive = status["backup"], status["archive"] or {}
        is_idle = backup["next_start_at"] and not backup["is_requested"]
        return is_idle and archive.get("restorable_since") and not archive["needs_backup"]

    run.experiment.wait_for_status(is_restorable, "a complete backup", run.recovery_timeout)


def wait_for_archive(run: FeatureRun) -> None:
    now = time.time()
    run.experiment.wait_for_status(
        lambda status: ((status["archive"] or {}).get("archived_until") or 0) > now, "a current archive"
    )


def select_gtid_target(run: FeatureRun, start: float) -> tuple[str, float, float]:
    """Return a GTID, a time before its commit and a time after it, from two samples of one primary."""
    samples = [sample for sample in run.history.primary_samples if sample.start > start]
    targets = [
        (f"{origin}:{ranges[-1][1] + 1}", earlier.start, later.end)
        for earlier, later in itertools.pairwise(samples)
        for origin, ranges in earlier.committed_set.items()
        if earlier.instance == later.instance
        and later.committed_set.get(origin, ranges)[-1][1] > ranges[-1][1]
    ]
    return run.random.choice(targets)


def start_restore(run: FeatureRun, *options: str) -> tuple[str, str]:
    """Return the new cluster's name, which is empty after a refusal, and the command's output."""
    run.counts["restore commands"] += 1
    name = f"restored{run.counts['restore commands']}"
    result = run.run_slow_command("restore", name, "--from", CLUSTER, *options)
    run.log(f"restore {options}: {result.returncode} {result.stdout} {result.stderr}")
    if result.returncode:
        return "", result.stderr
    # One replica suffices, and the data need not outlast the deletion.
    path = run.fleet.fleet_file.with_name("restored.toml")
    path.write_text(
        f'[clusters.{name}]\nengine = "{run.experiment.engine}"\nreplicas = 1\nack_floor = 1\n'
        + run.format_settings({"removal_retention": "1s", "backup.url": None, "max_clone_rate": None})
    )
    assert (applied := run.run_slow_command("apply", str(path))).returncode == 0, applied
    if run.counts["store lost"] or run.counts["store restored"]:  # recovery.md requires this confirmation.
        assert (adopted := run.run_slow_command("adopt", name, "--create")).returncode == 0, adopted
    return name, result.stdout + result.stderr


def finish_restore(run: FeatureRun, name: str, restore: Restore) -> dict:
    """Record the rows of the cluster `name` unless its restore fails. Delete it, and return its status."""

    def get_final_status() -> dict | None:
        time.sleep(0.5)
        status = run.fleet.get_status(name)
        return status if status["state"] == "ready" or status["reason_code"] == "restore_failed" else None

    status = wait_until(get_final_status, f"the restore of {name} ends", run.recovery_timeout)
    if status["state"] == "ready":
        (address,) = (item["address"] for item in status["instances"] if item["role"] == "primary")
        keys = [write.key for write in run.history.writes]
        restore.rows = run.experiment.call_address(address, methodcaller("read_rows", keys))
        restore.accounts = run.experiment.call_address(address, methodcaller("read_accounts"))
        run.history.restores.append(restore)
        run.counts["restored rows"] += len(restore.rows)
    else:
        assert status["writes"] != "accepted", status
    run.fleet.run_command("delete", name, "--confirm", name)
    return status


def restore_cluster(run: FeatureRun, kind: str, start: float = 0) -> None:
    """Restore the newest point, or a random `time` or `gtid` after `start`."""
    wait_for_backup(run)
    wait_for_archive(run)
    included_before, excluded_after, options = time.time(), float("inf"), []
    archived_until = run.history.statuses[-1]["archive"]["archived_until"]
    if kind == "time":
        included_before = excluded_after = round(run.random.uniform(start, archived_until), 3)
        options = ["--to-time", format_time(included_before)]
    elif kind == "gtid":
        gtid, included_before, excluded_after = select_gtid_target(run, start)
        options = ["--before-gtid", gtid]
    name, output = start_restore(run, *options)
    assert name, output
    if kind == "newest" and "warning" in output.lower():
        included_before = min(included_before, archived_until)
    interrupt_restore(run, name)
    status = finish_restore(run, name, Restore(" ".join(options) or kind, included_before, excluded_after))
    assert status["state"] == "ready", status
    run.count(f"restore: {kind}")
    run.recover()


def format_time(timestamp: float) -> str:
    seconds, milliseconds = divmod(round(timestamp * 1000), 1000)
    return time.strftime(f"%Y-%m-%dT%H:%M:%S.{milliseconds:03}Z", time.gmtime(seconds))


def interrupt_restore(run: FeatureRun, name: str) -> None:
    if not run.has_random_faults:
        return
    instance = wait_until(lambda: run.fleet.get_status(name)["instances"], f"{name} has an instance")[0]
    time.sleep(run.random.uniform(0, 12 if run.experiment.engine == "mysql" else 3))
    fault = run.random.choice(["bucket", "lose_host", "kill"])
    run.count(f"restore fault: {fault}")
    with (
        run.bucket.inject(run.random.choice(BUCKET_FAULTS))
        if fault == "bucket"
        else run.fleet.inject(fault, instance["host"])
    ):
        time.sleep(3)


def lose_all_hosts(run: FeatureRun) -> None:
    run.fleet.inject("power_loss", "agents")
    run.history.crashes += [(time.time(), name) for name in run.list_instances()]
    run.counts["faults"] += 1


def interrupt_backup(run: FeatureRun) -> None:
    """The restore then starts from the backup that has resumed."""
    wait_for_backup(run)
    run.fleet.run_command("backup", CLUSTER)

    def find_started_backup() -> dict | None:
        backup = run.history.statuses[-1]["backup"]
        return backup if backup["instance"] and backup["copied_bytes"] else None

    name = wait_until(find_started_backup, "the backup copies data")["instance"]
    fault = run.random.choice(BACKUP_FAULTS)
    run.count(f"backup: {fault}")
    if fault == "bucket":
        with run.bucket.inject(run.random.choice(BUCKET_FAULTS)):
            time.sleep(run.random.uniform(2, 10))
    elif fault == "kill_relay":
        kill_relays(run, name)
    elif fault == "lose_primary":
        run.inject("lose_host", run.history.statuses[-1]["primary"])
    elif fault == "lose_all":
        lose_all_hosts(run)
    else:
        run.inject(fault, name)
    if fault != "lose_all":
        run.inject_random_faults(name, allows_power_loss=False)
    run.recover()
    restore_cluster(run, "newest")


def fail_primary_during_bucket_outage(run: FeatureRun) -> None:
    """The primary has log that is not archived, and a tail without acks. Its last upload can arrive late."""
    experiment = run.experiment
    wait_for_backup(run)
    wait_for_archive(run)
    primary, replicas = experiment.get_members()
    start = time.time()
    bucket_fault, fault = run.random.choice(BUCKET_FAULTS), run.random.choice(ARCHIVE_FAULTS)
    run.count(f"archive: bucket {bucket_fault}, {fault}")
    with run.bucket.inject(bucket_fault):
        with experiment.record_interval(run.history.healthy_intervals.append):
            time.sleep(ARCHIVE_INTERVAL + 2)
        failure_time = time.time()
        if fault == "lose_all":
            lose_all_hosts(run)
            run.heal()
        else:
            run.fleet.inject("partition", primary, peers=replicas)
            time.sleep(0.3)
            run.inject(fault, primary)
            run.fleet.inject("reset", primary, peers=replicas)  # Discards the undelivered transactions.
            experiment.wait_for_status(lambda status: status["primary"] in replicas, "failover")
        experiment.wait_for_commits()
    run.inject_random_faults(*replicas, allows_power_loss=False)
    run.recover()
    restore_cluster(run, run.random.choice(["time", "gtid"]), run.random.choice([start, failure_time]))
    assert not (gaps := run.list_events("archive_gap", start)), gaps


def lose_stored_object(run: FeatureRun) -> None:
    """The bucket confirms a segment or a chunk without storing it. No restore may omit its content."""
    kind = run.random.choice(["segment", "chunk"])
    wait_for_backup(run)
    run.bucket.drop_pattern = SEGMENT_PATTERN if kind == "segment" else CHUNK_PATTERN
    if kind == "chunk":
        run.fleet.run_command("backup", CLUSTER)
    wait_until(lambda: not run.bucket.drop_pattern, f"the bucket drops a {kind}")
    run.inject_random_faults(*run.list_instances())
    run.recover()
    wait_for_backup(run)
    start = time.time()
    wait_for_archive(run)
    name, output = start_restore(run, *run.random.choice([[], ["--to-time", format_time(start)]]))
    restore = Restore(f"without a {kind}", start - 0.001, float("inf"))
    outcome = finish_restore(run, name, restore)["state"] if name else "refused"
    assert name or "restor" in output, output
    # A backup checks that its chunks exist before it completes.
    assert kind == "segment" or outcome == "ready", f"the restore of a complete backup is {outcome}"
    run.count(f"lost {kind}: restore {outcome}")
    run.fleet.run_command("backup", CLUSTER)
    restore_cluster(run, "newest")


def seed_clone(run: FeatureRun) -> None:
    """The planner seeds only a clone that would take a minute, so the clone starts under a low cap."""
    experiment = run.experiment
    run.fleet.run_command("backup", CLUSTER)
    wait_for_backup(run)
    status = experiment.get_status()
    backups = json.loads(run.fleet.run_command("backups", CLUSTER, "--json").stdout)["backups"]
    replaced_name = run.random.choice(sorted({*experiment.get_members()[1]} - {backups[-1]["instance"]}))
    # A retained copy on the host would be reused, or be the basis.
    used_hosts = {item["host"] for item in status["instances"] + status["retained_copies"]}
    free_hosts = [host["name"] for host in list_hosts(experiment) if host["name"] not in used_hosts]
    old_names, start = set(run.list_instances()), time.time()
    run.declare_settings({"max_clone_rate": "10kB/s", "backup.seed_clones": True})
    run.fleet.run_command(
        "replace", CLUSTER, replaced_name, *(["--to-host", free_hosts[0]] if free_hosts else [])
    )
    wait_until(lambda: run.list_instances().keys() - old_names, "a member is added")
    (name, *_) = run.list_instances().keys() - old_names
    wait_until(
        lambda: run.list_events("start_clone", start) or run.list_instances()[name]["acking"],
        "a clone starts",
    )
    is_seeded = any("backup" in event["message"] for event in run.list_events("start_clone", start))
    run.declare_settings({"max_clone_rate": "1MB/s", "backup.seed_clones": True})

    def has_progress() -> bool:
        instance = run.list_instances().get(name, {"acking": True})
        return instance["acking"] or not instance["clone"] or instance["clone"]["copied_bytes"]

    wait_until(has_progress, "the clone copies data")
    fault = run.random.choice(SEED_FAULTS)
    run.count(f"seed: {fault}, {is_seeded=}")
    if fault == "bucket":
        with run.bucket.inject(run.random.choice(BUCKET_FAULTS)):
            time.sleep(run.random.uniform(2, 10))
    elif fault == "kill_relay":
        kill_relays(run, name)
    elif fault == "lose_host":
        run.inject(fault, name)
    time.sleep(3)
    run.heal()
    run.declare_settings()
    run.recover()
    run.audit_copies(*run.list_instances().keys() - old_names)
    run.compare_checksums()
    run.leave_only_holder(name)
