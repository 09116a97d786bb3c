"""Base backups and restores of running clusters."""

import shutil

from ackctl.lab.local.nodes import write_toml_file
from ackctl.lab.waiting import wait_until
from tests.support.backups import (
    TIMEOUT,
    hash_rows,
    run_as_administrator,
    wait_for_replicated_rows,
    write_rows,
)
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER

SLOW_RATE = "100kB/s"
"""A backup of the tests' data takes longer than a minute."""


def get_engine_settings(engine):
    return {"mysql": {"encryption": True}} if engine == "mysql" else {"sim": {"data_size": "32MiB"}}


def declare_cluster(fleet, engine, **settings):
    path = fleet.directory / "changed.toml"
    path.write_text(format_fleet_file(engine=engine, **get_engine_settings(engine) | settings))
    fleet.run_command("apply", str(path))


def wait_for_backup(fleet, cluster=CLUSTER):
    return fleet.wait_for_status(cluster, lambda status: status.backup.last_backup_id, TIMEOUT).backup


def restore_cluster(fleet, name, source, **options):
    return fleet.run_command("restore", name, "--from", source, "--wait", timeout=TIMEOUT, **options)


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
        wait_until(lambda: len(list(directory.rglob("*.index"))) >= 3, "stored chunks", TIMEOUT)
        for process in fleet.get_instance(scenario.replicas[0]).find_relay_processes():
            process.kill()
        scenario.wait_for_events("fail_backup")
        write_rows(fleet, CLUSTER, 5, version=1)
        expected_hash = wait_for_replicated_rows(fleet, CLUSTER)
        scenario.wait_for_status(lambda status: status.backup.copied_bytes)

        scenario.declare(replicas=2)
        assert "donor" in scenario.wait_for_events("interrupt_backup")[0].message
        scenario.declare(max_clone_rate="200MB/s")
        backup_id = wait_for_backup(fleet).last_backup_id
        assert scenario.get_donors(f"{CLUSTER}-3") == [scenario.replicas[0]]
        assert not scenario.finish()

        assert [path.name for path in directory.glob("*/*/backups/*")] == [backup_id]
        restore_cluster(fleet, "copy", CLUSTER)
        assert hash_rows(fleet, "copy") == expected_hash


def test_damaged_chunk_never_yields_a_cluster(start_fleet, engine, tmp_path):
    directory = tmp_path / "backups"
    settings = {"replicas": 1, "backup": {"url": directory.as_uri()}} | get_engine_settings(engine)
    fleet = start_fleet(format_fleet_file(engine=engine, **settings), host_count=3)
    wait_for_backup(fleet)
    paths = sorted(path for path in directory.glob("*/*/backups/*/*/*") if not path.suffix)
    content = paths[-1].read_bytes()
    damages = {"truncated": lambda: paths[-1].write_bytes(content[:-1])}
    if engine == "sim":
        damages["swapped"] = lambda: shutil.copy(paths[0], paths[-1])
        damages["missing"] = paths[-1].unlink
    for name, damage_chunk in damages.items():
        damage_chunk()
        fleet.run_command("restore", name, "--from", CLUSTER)
        status = fleet.wait_for_status(name, lambda status: status.state == "blocked", TIMEOUT)
        assert (status.reason_code, status.primary) == ("restore_failed", None)
        assert paths[-1].name in status.reason
        fleet.run_command("delete", name, "--confirm", name, "--wait", timeout=TIMEOUT)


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
