"""Base backups and restores of running clusters."""

import asyncio
import shutil

from ackctl.backup.access import BackupAccess
from ackctl.backup.chunks import StoredBlock, get_chunk_name
from ackctl.backup.manifest import read_manifest, read_value
from ackctl.backup.sources import find_repository
from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.lab.local.nodes import write_toml_file
from ackctl.lab.waiting import wait_until
from tests.support.backups import (
    TIMEOUT,
    hash_rows,
    wait_for_replicated_rows,
    write_rows,
)
from tests.support.fleet_files import format_fleet_file
from tests.support.old_release import upgrade_process
from tests.support.scenario import CLUSTER
from tests.support.statements import run_as_administrator

LEASE_PATTERN = f"{CLUSTER}/*/backups/*/lease"
SLOW_RATE = "40kB/s"
"""A backup of the tests' data takes longer than three minutes."""


def get_engine_settings(engine):
    if engine == "sim":
        return {"sim": {"data_size": "32MiB"}}
    # `ackctl apply` adds no small options, and the default redo log has 2 GiB.
    return {"mysql": {"encryption": True, "options": SMALL_FOOTPRINT_OPTIONS}}


def declare_cluster(fleet, engine, **settings):
    path = fleet.directory / "changed.toml"
    path.write_text(format_fleet_file(engine=engine, **get_engine_settings(engine) | settings))
    fleet.run_command("apply", str(path))


def wait_for_backup(fleet, cluster=CLUSTER):
    return fleet.wait_for_status(cluster, lambda status: status.backup.last_backup_id, TIMEOUT).backup


def restore_cluster(fleet, name, source, **options):
    return fleet.run_command("restore", name, "--from", source, "--wait", timeout=TIMEOUT, **options)


def end_backups(fleet, engine, directory):
    """Return the URL of the backups, and the last chunk of each run."""
    wait_for_backup(fleet)
    url = next(directory.glob("*/*")).as_uri()
    declare_cluster(fleet, engine, replicas=1)
    fleet.wait_until_ready(CLUSTER)
    chunks = sorted(directory.glob("*/*/backups/*/*/" + "[0-9]" * 8))
    paths = list({path.parent: path for path in chunks}.values())
    return url, paths


async def count_resumed_bytes(fleet, url, backup_id):
    repository = await find_repository(BackupAccess(key_file=str(fleet.launcher.backup_key_path)), url)
    manifest = await read_manifest(repository, backup_id)
    names = (get_chunk_name(backup_id, manifest.run_id, number) for number in range(manifest.chunk_count))
    chunks = [await read_value(repository, name, list[StoredBlock]) for name in names]
    return sum(span.size for chunk in chunks for block in chunk for span in block.spans)


def test_restore_needs_only_the_bucket_and_the_key(start_fleet, engine, s3_server):
    url = s3_server.create_url()
    fleet = start_fleet(
        format_fleet_file(engine=engine, replicas=1, **get_engine_settings(engine)), host_count=2
    )
    write_toml_file(fleet.launcher.s3_settings_path, s3_server.settings)
    write_rows(fleet, CLUSTER, 100)
    declare_cluster(fleet, engine, replicas=1, backup={"url": url})
    first_id = wait_for_backup(fleet).last_backup_id
    write_rows(fleet, CLUSTER, 200, version=1)
    expected_hash = wait_for_replicated_rows(fleet, CLUSTER)
    output = fleet.run_command("backup", CLUSTER, "--wait", timeout=TIMEOUT).stdout
    assert (backup_id := fleet.get_status(CLUSTER).backup.last_backup_id) != first_id
    assert backup_id in output
    fleet.stop()

    successor = start_fleet(format_fleet_file("other", engine=engine, replicas=1), host_count=2)
    write_toml_file(successor.launcher.s3_settings_path, s3_server.settings)
    result = restore_cluster(successor, CLUSTER, url, check=False)
    assert (result.returncode, "which is not in the key file" in result.stderr) == (2, True), result.stderr
    shutil.copy(fleet.launcher.backup_key_path, successor.launcher.backup_key_path)
    restore_cluster(successor, CLUSTER, f"{url}/{CLUSTER}")

    assert wait_for_replicated_rows(successor, CLUSTER) == expected_hash
    successor.run_command("switchover", CLUSTER, "--wait", timeout=TIMEOUT)
    write_rows(successor, CLUSTER, 10, version=2)
    assert wait_for_replicated_rows(successor, CLUSTER) != expected_hash
    if engine == "mysql":
        primary = successor.get_status(CLUSTER).primary
        assert run_as_administrator(successor, primary, "SELECT CURRENT_USER()") == (("root@localhost",),)
        query = "SELECT encryption FROM information_schema.innodb_tablespaces WHERE name = 'app/backed_up'"
        assert run_as_administrator(successor, primary, query) == (("Y",),)
    # The name is in use now, and has a second ID in the bucket.
    wait_for_backup(successor)
    assert "the cluster exists" in restore_cluster(successor, CLUSTER, CLUSTER, check=False).stderr
    assert "has 2 directories" in restore_cluster(successor, "copy", url, check=False).stderr


def test_interrupted_backup_resumes_and_a_resize_takes_its_replica(start_scenario, engine, tmp_path):
    directory = tmp_path / "backups"
    with start_scenario(host_count=5, replicas=1, **get_engine_settings(engine)) as scenario:
        fleet = scenario.fleet
        write_rows(fleet, CLUSTER, 1000)
        wait_for_replicated_rows(fleet, CLUSTER)
        scenario.declare(backup={"url": directory.as_uri()}, max_clone_rate=SLOW_RATE)
        wait_until(lambda: len(list(directory.rglob("*.index"))) >= 2, "stored chunks", TIMEOUT)
        for process in fleet.get_instance(scenario.replicas[0]).find_relay_processes():
            process.kill()
        scenario.wait_for_events("fail_backup")
        write_rows(fleet, CLUSTER, 5, version=1)
        expected_hash = wait_for_replicated_rows(fleet, CLUSTER)
        wait_until(fleet.get_instance(scenario.replicas[0]).find_relay_processes, "the next attempt", TIMEOUT)

        scenario.declare(replicas=2)
        assert "donor" in scenario.wait_for_events("interrupt_backup")[0].message
        scenario.declare(max_clone_rate="200MB/s")
        backup_id = scenario.wait_for_events("complete_backup")[0].details["report"]["backup_id"]
        assert scenario.get_donors(f"{CLUSTER}-3") == [scenario.replicas[0]]
        assert not scenario.finish()

        assert asyncio.run(count_resumed_bytes(fleet, directory.as_uri(), backup_id)) > 0
        restore_cluster(fleet, "copy", CLUSTER)
        assert hash_rows(fleet, "copy") == expected_hash


def test_damaged_chunk_never_yields_a_cluster(start_fleet, engine, tmp_path):
    directory = tmp_path / "backups"
    settings = {"replicas": 1, "backup": {"url": directory.as_uri()}} | get_engine_settings(engine)
    fleet = start_fleet(format_fleet_file(engine=engine, **settings), host_count=3)
    url, paths = end_backups(fleet, engine, directory)
    damages = {"truncated": lambda path: path.write_bytes(path.read_bytes()[:-1])}
    if engine == "sim":
        damages["swapped"] = lambda path: shutil.copy(next(directory.glob("*/*/backups/*/manifest")), path)
        damages["missing"] = lambda path: path.unlink()
    for name, damage_chunk in damages.items():
        for path in paths:
            damage_chunk(path)
        fleet.run_command("restore", name, "--from", url)
        status = fleet.wait_for_status(name, lambda status: status.state == "blocked", TIMEOUT)
        assert (status.reason_code, status.primary) == ("restore_failed", None)
        assert any(f"{path.parent.name}/{path.name}" in status.reason for path in paths), status.reason
        fleet.run_command("delete", name, "--confirm", name, "--wait", timeout=TIMEOUT)


def test_restore_waits_for_its_storage_and_outlives_the_daemons(start_fleet, engine, tmp_path):
    directory = tmp_path / "backups"
    settings = {"replicas": 1} | get_engine_settings(engine)
    fleet = start_fleet(format_fleet_file(engine=engine, **settings), host_count=3)
    write_rows(fleet, CLUSTER, 100)
    expected_hash = wait_for_replicated_rows(fleet, CLUSTER)
    declare_cluster(fleet, engine, replicas=1, backup={"url": directory.as_uri()})
    url, paths = end_backups(fleet, engine, directory)
    for path in paths:
        path.rename(path.with_suffix(".moved"))
        path.symlink_to(path)  # A read fails with ELOOP.
    result = fleet.run_command("restore", "copy", "--from", url)
    assert any(directory.glob(LEASE_PATTERN)) or "it has no lease" in result.stdout + result.stderr
    fleet.wait_for_status("copy", lambda status: "cannot read" in status.reason, TIMEOUT)
    for path in directory.glob(LEASE_PATTERN):
        path.unlink()
    host = fleet.get_status("copy").instances[0].host
    for name in (host, "controller-1"):
        upgrade_process(fleet, name)
    wait_until(lambda: any(directory.glob(LEASE_PATTERN)), "the agent's renewal of the lease", TIMEOUT)
    for path in paths:
        path.with_suffix(".moved").replace(path)
    fleet.wait_until_ready("copy", timeout=TIMEOUT)
    assert wait_for_replicated_rows(fleet, "copy") == expected_hash


def test_unusable_storage_delays_no_resize_or_failover(start_fleet, tmp_path):
    (path := tmp_path / "volume").write_text("not a directory")
    settings = {"backup": {"url": (path / "backups").as_uri()}, "clone_stall_timeout": "6s"}
    fleet = start_fleet(format_fleet_file(**settings), host_count=4)
    assert str(path) in fleet.wait_for_status(CLUSTER, lambda status: status.backup.error).backup.error
    fleet.run_command("resize", CLUSTER, "--replicas", "3", "--wait")
    fleet.run_command("failover", CLUSTER, "--wait")
    result = fleet.run_command("backup", CLUSTER, "--wait", check=False, timeout=TIMEOUT)
    assert (result.returncode, str(path) in result.stderr) == (1, True)

    path.unlink()
    fleet.run_command("backup", CLUSTER, "--wait", timeout=TIMEOUT)
    assert fleet.get_status(CLUSTER).backup.error is None
    assert "backup:   backup 2" in fleet.run_command("status", CLUSTER).stdout
    result = fleet.run_command("restore", "copy", "--from", CLUSTER, "--dry-run")
    assert "the replay of the archive" in result.stdout + result.stderr
    assert [status.name for status in fleet.get_statuses()] == [CLUSTER]
