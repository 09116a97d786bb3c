"""No pattern, clock step, blocker or recovery lets retained data be deleted early."""

import time

import pytest
from msgspec.structs import replace

from ackctl.lab.faults.process import write_clock_offset
from ackctl.lab.model import commands, liveness, restore
from ackctl.lab.waiting import wait_until
from ackctl.protocol.record import Restart
from tests.model.test_regressions import apply_and_recover
from tests.support.fleet_files import format_fleet_file
from tests.support.model_schedules import run_until_idle
from tests.support.planned_cluster import PlannedCluster, get_kinds
from tests.support.stored_records import read_record


def test_pattern_pauses_a_deletion_and_neither_resumes_nor_ignores_it(start_fleet):
    fleet = start_fleet(format_fleet_file(replicas=1, removal_retention="1h"), host_count=2)
    fleet.run_command("delete", "payments", "--confirm", "payments", "--wait")
    for command in ("pause", "resume"):
        fleet.run_command(command, "*")
        assert read_record(fleet, "payments").is_paused
    result = fleet.run_command("cancel", "*", check=False)
    assert result.returncode and "run `ackctl cancel payments`" in result.stderr


@pytest.mark.parametrize(
    "command", [("delete", "payments", "--confirm", "payments"), ("resize", "payments", "--replicas", "1")]
)
def test_clock_step_does_not_end_the_retention(start_fleet, command):
    retention = 8
    fleet_file = format_fleet_file(removal_retention=f"{retention}s")
    fleet = start_fleet(fleet_file, host_count=3, injects_faults=True)
    directories = [instance.data_directory for instance in fleet.list_instances()]
    (controller,) = fleet.layout.get_nodes("controller")
    started_at = time.monotonic()
    fleet.run_command(*command, "--wait")
    write_clock_offset(fleet.launcher.get_clock_offset_path(controller), 7200)
    wait_until(lambda: not all(path.exists() for path in directories), "the deletion")
    assert time.monotonic() - started_at >= retention


def test_blocker_of_a_lower_priority_keeps_a_retained_copy():
    cluster = PlannedCluster(replicas=3)
    cluster.declare(replicas=2, removal_retention=15)
    assert "stop_instance" in get_kinds(cluster.run_for(10))
    cluster.record = replace(cluster.record, restart=Restart({}, failure=("db-2", "it did not start")))
    assert not cluster.run_for(20)
    assert cluster.outcome.reason.code == "restart_halted"
    cluster.record = replace(cluster.record, restart=None)
    assert "delete_instance" in get_kinds(cluster.run_for(10))


def test_recovery_keeps_the_data_of_a_paused_deletion():
    world = liveness.create_ready_world(2, 1, 1)
    backup = world.record
    assert commands.request_deletion(world) and commands.set_paused(world, True)
    run_until_idle(world)
    restore.restore_store(world, backup)
    assert apply_and_recover(world)
    run_until_idle(world)
    assert all(node.held for node in world.nodes.values())
    assert commands.set_paused(world, False)
    run_until_idle(world)
    assert world.record.is_tombstone
