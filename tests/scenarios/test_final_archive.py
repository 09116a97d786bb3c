"""The log archive at the deletion or release of a cluster, and restores from an archive that has ended."""

import json
import time

from ackctl.backup.keys import create_key_file
from tests.scenarios.test_point_in_time import Ledger, get_engine_settings, wait_for_archive
from tests.support.backups import TIMEOUT, hash_rows, write_rows
from tests.support.fleet_files import format_fleet_file
from tests.support.old_release import upgrade_process
from tests.support.scenario import CLUSTER

UNKNOWN_POSITION = "without a known last acknowledged commit"


def delete_cluster(fleet, is_done):
    """A primary that is paused during its stop leaves no position, for which the status orders a `cancel`."""

    def is_settled(status):
        return is_done(status) or UNKNOWN_POSITION in (status.reason or "")

    deadline = time.monotonic() + TIMEOUT
    while True:
        fleet.wait_for_status(CLUSTER, lambda status: status.writes == "accepted", TIMEOUT)
        fleet.run_command("delete", CLUSTER, "--confirm", CLUSTER)
        if is_done(status := fleet.wait_for_status(CLUSTER, is_settled, TIMEOUT)):
            return status
        assert time.monotonic() < deadline, status.reason
        fleet.run_command("cancel", CLUSTER)


def is_deleted(status):
    return status.reason_code == "cluster_deleted"


def get_archive_url(fleet):
    return json.loads(fleet.run_command("backups", CLUSTER, "--json").stdout)["url"]


def start_archived_fleet(start_fleet, directory):
    fleet_file = format_fleet_file(
        replicas=1, removal_retention="0s", backup={"url": directory.as_uri()}, sim={"data_size": "1MiB"}
    )
    fleet = start_fleet(fleet_file, host_count=4)
    fleet.wait_for_status(CLUSTER, lambda status: status.archive.restorable_since, TIMEOUT)
    return fleet


def test_deletion_under_load_archives_every_acknowledged_row(start_scenario, engine, tmp_path):
    with start_scenario(host_count=4, removal_retention="0s", **get_engine_settings(engine)) as scenario:
        fleet = scenario.fleet
        scenario.declare(backup={"url": (tmp_path / "backups").as_uri()})
        wait_for_archive(scenario, lambda archive: archive.restorable_since)
        scenario.finish()
        url = get_archive_url(fleet)
        with Ledger(scenario) as ledger:
            ledger.wait_for_rows()
            assert "delete" in fleet.run_command("delete", CLUSTER, "--dry-run").stdout
            delete_cluster(fleet, is_deleted)
        fleet.run_command("restore", "copy", "--from", url, "--wait", timeout=TIMEOUT)
        assert ledger.read_rows("copy") - ledger.unknown == ledger.acknowledged


def test_deletion_keeps_the_data_until_the_archive_is_usable(start_fleet, tmp_path):
    fleet = start_archived_fleet(start_fleet, tmp_path / "backups")
    url, status = get_archive_url(fleet), fleet.get_status(CLUSTER)
    # The agents read the key at their start, so after the restart they cannot read the archive.
    key_path = fleet.launcher.backup_key_path
    moved_path = key_path.rename(key_path.with_name("moved.key"))
    create_key_file(key_path)
    for host in {item.host for item in status.instances}:
        upgrade_process(fleet, host)
    write_rows(fleet, CLUSTER, 20)
    expected_hash = hash_rows(fleet, CLUSTER)

    def is_blocked_by_key(status):
        return is_deleted(status) or (status.state == "blocked" and "not in the key file" in status.reason)

    status = delete_cluster(fleet, is_blocked_by_key)
    assert status.reason_code == "archive_incomplete"
    assert {item.state for item in status.instances} == {"stopped"}
    for host in {item.host for item in status.instances}:
        upgrade_process(fleet, host)
    moved_path.rename(key_path)
    fleet.wait_for_status(CLUSTER, is_deleted, TIMEOUT)

    result = fleet.run_command("restore", "copy", "--from", url, "--wait", timeout=TIMEOUT)
    assert "the archive ends at" in result.stdout + result.stderr
    assert hash_rows(fleet, "copy") == expected_hash


def test_release_archives_the_earlier_commits(start_fleet, tmp_path):
    fleet = start_archived_fleet(start_fleet, tmp_path / "backups")
    url = get_archive_url(fleet)
    write_rows(fleet, CLUSTER, 20)
    expected_hash = hash_rows(fleet, CLUSTER)
    fleet.run_command("release", CLUSTER, "--confirm", CLUSTER, "--wait", timeout=TIMEOUT)
    fleet.run_command("restore", "copy", "--from", url, "--wait", timeout=TIMEOUT)
    assert hash_rows(fleet, "copy") == expected_hash


def test_restore_of_an_expired_backup_names_the_retention(start_fleet, tmp_path):
    fleet = start_archived_fleet(start_fleet, directory := tmp_path / "backups")
    url = get_archive_url(fleet)
    delete_cluster(fleet, is_deleted)
    chunk_paths = [path for path in directory.glob("*/*/backups/*/*/*") if path.is_file()]
    for path in chunk_paths:
        path.unlink()
        path.symlink_to(path)  # A read fails with ELOOP, so the restore waits.
    fleet.run_command("restore", "copy", "--from", url, timeout=TIMEOUT)
    fleet.wait_for_status("copy", lambda status: "cannot read" in status.reason, TIMEOUT)
    for path in [*directory.glob("*/*/backups/*/manifest"), *chunk_paths]:
        path.unlink()
    status = fleet.wait_for_status("copy", lambda status: status.reason_code == "restore_failed", TIMEOUT)
    assert f"backup.retention of {CLUSTER}" in status.reason
    assert status.primary is None
