"""A store that returns with old contents is detected for good, and its recovery weakens nothing."""

import contextlib
import json
import shutil
import sqlite3

import pytest

from ackctl.controller.state.backup import back_up_store, restore_store
from ackctl.lab.faults.store import apply_fleet_file
from ackctl.lab.waiting import wait_until
from tests.controller.test_restore import kill_controllers
from tests.support.fleet_files import format_fleet_file
from tests.support.stored_records import get_config_path, read_record, read_value

CLUSTER = "payments"


def wait_for_summaries(fleet):
    def is_stored(instance):
        number = json.loads(read_value(fleet, f"clusters/{CLUSTER}")).get("summary_number")
        summary = json.loads((instance.data_directory.parent / "state.json").read_text()).get(
            "record_summary"
        )
        return (summary and summary["version"][1]) == number

    wait_until(lambda: all(map(is_stored, fleet.list_instances())), "every member to store the summary")


def take_snapshot(fleet, path):
    with (
        contextlib.closing(sqlite3.connect(fleet.launcher.sqlite_path)) as source,
        contextlib.closing(sqlite3.connect(path)) as target,
    ):
        source.backup(target)


def start_with_snapshot(fleet, path):
    shutil.rmtree(fleet.launcher.sqlite_path.parent)
    fleet.launcher.sqlite_path.parent.mkdir()
    shutil.copy(path, fleet.launcher.sqlite_path)
    fleet.start_process("controller-1")


def kill_primary_host(fleet, status):
    fleet.kill_nodes(
        [fleet.layout.get_node(item.host) for item in status.instances if item.role == "primary"]
    )


def wait_for_suspension(fleet):
    wait_until(lambda: not read_record(fleet, CLUSTER).is_managed, "the stored suspension")


@pytest.mark.parametrize(
    "command", [("resize", "--ack-floor", "2"), ("pause",), ("hold", "payments-2")], ids=lambda item: item[0]
)
def test_command_that_an_old_store_lacks_is_detected_and_recovered(start_fleet, tmp_path, command):
    fleet = start_fleet(format_fleet_file(ack_count=2), host_count=3)
    take_snapshot(fleet, tmp_path / "snapshot")
    fleet.run_command(command[0], CLUSTER, *command[1:])
    wait_for_summaries(fleet)
    expected = read_record(fleet, CLUSTER)
    kill_controllers(fleet)
    start_with_snapshot(fleet, tmp_path / "snapshot")
    wait_for_suspension(fleet)
    fleet.run_command("adopt", CLUSTER)
    record = read_record(fleet, CLUSTER)
    assert (record.spec, record.is_paused, record.holds) == (
        expected.spec,
        expected.is_paused,
        expected.holds,
    )


def test_old_store_does_not_fail_over_without_an_added_acker(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(), host_count=4)
    take_snapshot(fleet, tmp_path / "snapshot")
    fleet.run_command("resize", CLUSTER, "--replicas", "3", "--wait")
    wait_for_summaries(fleet)
    status = fleet.get_status(CLUSTER)
    kill_controllers(fleet)
    kill_primary_host(fleet, status)
    fleet.kill_nodes([fleet.layout.get_node(status.instances[-1].host)])
    start_with_snapshot(fleet, tmp_path / "snapshot")
    wait_for_suspension(fleet)
    record = read_record(fleet, CLUSTER)
    assert (record.primary.instance, record.failover) == (status.primary, None)


def test_recovery_without_the_primary_starts_at_the_floor(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(), host_count=3)
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    fleet.run_command("resize", CLUSTER, "--ack-count", "2", "--ack-floor", "2", "--wait")
    status = fleet.get_status(CLUSTER)
    kill_controllers(fleet)
    kill_primary_host(fleet, status)
    restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.start_process("controller-1")
    apply_fleet_file(fleet, {CLUSTER: status.spec})
    fleet.run_command(
        "adopt", CLUSTER, *(f"--lost-host={item.host}" for item in status.instances if item.role == "primary")
    )
    assert read_record(fleet, CLUSTER).ack_count == 2


def test_lost_store_that_returns_after_a_refused_recovery_is_suspended(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(), host_count=3)
    spec = fleet.get_status(CLUSTER).spec
    for is_dry_run in (True, False):
        kill_controllers(fleet)
        take_snapshot(fleet, tmp_path / "snapshot")
        shutil.rmtree(fleet.launcher.sqlite_path.parent)
        fleet.start_process("controller-1")
        apply_fleet_file(fleet, {CLUSTER: spec})
        option = "--dry-run" if is_dry_run else "--keep-history=00000000"
        fleet.run_command("adopt", CLUSTER, option, check=is_dry_run)
        kill_controllers(fleet)
        start_with_snapshot(fleet, tmp_path / "snapshot")
        if not is_dry_run:
            wait_for_suspension(fleet)
            fleet.run_command("adopt", CLUSTER, "--wait")
        fleet.run_command("switchover", CLUSTER, "--wait")
