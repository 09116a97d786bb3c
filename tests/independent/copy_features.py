"""Scenarios for page deltas, batched catch-up and log volumes, under the conventions of `features.py`."""

import asyncio
import contextlib
import os
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import psutil

from tests.independent.clients import SESSION_ERRORS
from tests.independent.feature_run import FeatureRun
from tests.independent.fleet import CLUSTER, wait_until
from tests.independent.history import Interval

BASIS_KINDS = ["retained", "corrupt", "foreign", "partial", "corrupted_during_clone"]
BATCH_FAULTS = ["kill_worker", "kill", "kill", "kill_agent", "reset", "kill_primary", "power_loss"]
VOLUME_FAULTS = ["missing", "empty", "old"]
BACKLOG_COMMIT_COUNT = 6000  # replicas.md starts batches at 2,000.
COMMIT_SEARCH_DURATION = 30  # The worker first skips what MySQL's applier has applied since its start.
PAGE_SIZE = 16 * 1024


def corrupt_pages(paths: list[Path]) -> None:
    """A file with a second link is the new copy's own, and no basis."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b", buffering=0) as file:
            status = path.stat()
            for offset in range(PAGE_SIZE // 2, status.st_size * (status.st_nlink == 1), 3 * PAGE_SIZE):
                os.pwrite(file.fileno(), b"corrupt", offset)


def clone_against_basis(run: FeatureRun, kind: str | None = None) -> None:
    """A replacement goes to the host of a retained copy that cannot be started again."""
    experiment, kind = run.experiment, kind or run.random.choice(BASIS_KINDS)
    replica_count = run.history.declared_spec["replicas"]
    name, replaced_name = run.random.sample(experiment.get_members()[1], 2)
    host, directory = run.list_instances()[name]["host"], run.get_instance_directory(name)
    experiment.resize(remove=name)
    experiment.wait_until_ready()
    experiment.wait_for_status(
        lambda status: any(copy["instance"] == name for copy in status["retained_copies"]), "a retained copy"
    )
    wait_until(lambda: name not in run.fleet.list_processes(), f"{name} has stopped")
    if kind in ("corrupt", "foreign"):
        run.fleet.inject(f"{kind}_disk", name)
    for path in (directory / "data").iterdir():
        path.chmod(path.stat().st_mode)  # The fingerprint changes.
    old_names, start = set(run.list_instances()), time.time()
    run.fleet.run_command("replace", CLUSTER, replaced_name, "--to-host", host)

    def find_recipient() -> dict | None:
        return next(
            (
                instance
                for instance in run.list_instances().values()
                if instance["name"] not in {name, *old_names}
                and (instance["acking"] or (instance["clone"] or {}).get("copied_bytes"))
            ),
            None,
        )

    recipient = wait_until(find_recipient, "the clone copies data")
    has_basis = bool(recipient["clone"] and recipient["clone"]["has_basis"])
    run.count(f"basis: {kind}, {'delta' if has_basis else 'no delta seen'}")
    if kind == "partial":
        run.inject(run.random.choice(["kill", "power_loss"]), recipient["name"])
    elif kind == "corrupted_during_clone":
        new_directory = run.get_instance_directory(recipient["name"], host)
        corrupt_pages([*directory.glob("data/**/*"), *new_directory.glob("bases/**/*")])
    run.inject_random_faults(recipient["name"], allows_power_loss=kind != "partial")
    run.recover()
    assert name not in run.list_instances() and run.list_events("start_clone", start), f"{name} was reused"
    run.audit_copies(*run.list_instances().keys() - old_names)
    run.compare_checksums()
    experiment.resize(replicas=replica_count)
    run.recover()
    run.leave_only_holder(recipient["name"])


def is_applying_batches(run: FeatureRun, name: str) -> bool:
    try:
        ((is_in_batches, is_offline, is_acking),) = run.query_as_root(
            name,
            "SELECT @@read_only AND NOT @@super_read_only, @@offline_mode, @@rpl_semi_sync_replica_enabled",
        )
    except SESSION_ERRORS:
        return False
    return bool(is_in_batches and is_offline and not is_acking)


def kill_batch_workers(agent: psutil.Process) -> None:
    for process in agent.children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if any("batches" in argument for argument in process.cmdline()):
                process.kill()


def inject_during_commit(run: FeatureRun, name: str, inject_fault: Callable[[], None]) -> None:
    """A lock on a batch's stored statements holds it after the commit of its GTIDs, with rows missing."""

    async def lock_branches(cursor) -> bool:
        await cursor.execute("SET transaction_isolation = 'READ-COMMITTED', autocommit = OFF")
        deadline = time.monotonic() + COMMIT_SEARCH_DURATION
        while time.monotonic() < deadline:
            if await cursor.execute("SELECT id FROM mysql.ackctl_batch_branches FOR SHARE"):
                run.count("batches: between two commits")
                await asyncio.to_thread(inject_fault)
                await asyncio.sleep(1)
                return True
            await cursor.execute("COMMIT")
        return False

    with contextlib.suppress(*SESSION_ERRORS):
        if run.call_as_root(name, lock_branches):
            return
    inject_fault()


def interrupt_batches(run: FeatureRun, fault: str | None = None) -> None:
    """The backlog has a DDL statement, at which MySQL's applier takes over."""
    experiment, fault = run.experiment, fault or run.random.choice(BATCH_FAULTS)
    primary, replicas = experiment.get_members()
    name = run.random.choice(replicas)
    host = run.list_instances()[name]["host"]
    with run.fleet.inject("stall_applier", name):
        experiment.wait_for_commits(BACKLOG_COMMIT_COUNT)
        statement = f"CREATE TABLE added_{len(run.history.writes)} (id INT PRIMARY KEY)"
        experiment.call_instance(primary, lambda session: session.query(statement))
        limit = run.fleet.inject("limit_bandwidth", name, peers=primary, bandwidth=1_000_000)
        run.inject("kill", name)
    agent = run.fleet.find_processes(host)[host]["process"]
    wait_until(lambda: is_applying_batches(run, name), f"{name} applies batches")
    time.sleep(run.random.uniform(0, 1))
    run.count(f"batches: {fault}")
    inject_fault = {
        "kill_worker": partial(kill_batch_workers, agent),
        "kill_primary": partial(run.inject, "kill", primary),
    }.get(fault, partial(run.inject, fault, name))
    inject_during_commit(run, name, inject_fault)
    limit.heal()
    run.inject_random_faults(name, allows_power_loss=False)
    run.recover()
    is_kept = name in run.list_instances()
    run.count(f"batches: {'kept' if is_kept else 'replaced'}")
    assert run.has_random_faults or is_kept or fault == "power_loss", f"{name} was replaced after {fault}"
    run.audit_copies(*run.list_instances())
    run.compare_checksums()
    run.leave_only_holder(name)


def fail_log_volume(run: FeatureRun, fault: str | None = None) -> None:
    """One log directory of any member is missing, empty or from an earlier moment."""
    experiment, fault = run.experiment, fault or run.random.choice(VOLUME_FAULTS)
    name = run.random.choice(sorted(run.list_instances()))
    volume = run.random.choice(sorted(run.log_volumes))
    (directory,) = volume.glob(f"{name}-*")
    saved_directory = volume.with_name(f"saved-{time.time()}")
    run.count(f"log volume: {fault}")
    run.log(f"{directory} of the {run.list_instances()[name]['role']} is {fault}")
    if fault == "old":
        with run.fleet.inject("pause", f"host:{name}"):
            shutil.copytree(directory, saved_directory)
        time.sleep(3)  # limits.md excludes a snapshot that has the last stamp.
        experiment.wait_for_commits()
    with run.fleet.inject("kill", f"host:{name}"):
        run.history.crashes.append((start := time.time(), name))
        if fault == "missing":
            directory.rename(saved_directory)
        else:
            shutil.rmtree(directory)
            directory.mkdir() if fault == "empty" else saved_directory.rename(directory)
    if fault == "missing":
        experiment.wait_for_status(
            lambda status: str(directory) in str(status), "the status names the volume"
        )
        experiment.wait_for_commits()
        run.history.read_outages.append((Interval(start, time.time()), name))
        saved_directory.rename(directory)
    else:
        run.history.read_outages.append((Interval(start, float("inf")), name))
        run.inject_random_faults(*run.list_instances().keys() - {name}, allows_power_loss=False)
    run.recover()
    assert fault == "missing" or name not in run.list_instances(), f"{name} was kept with an {fault} volume"
    run.audit_copies(*run.list_instances())
    run.compare_checksums()
