"""Clusters under load whose binary, relay and redo logs are outside the data directories."""

import contextlib
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from ackctl.agent.instance.log_continuity import TOKEN_FILE_NAME
from ackctl.agent.instance.position_file import LogPosition, PositionFile
from ackctl.engines.log_volumes import DATA_STAMP_NAME, load_layout
from ackctl.lab import faults
from ackctl.lab.faults.disk import copy_directory
from ackctl.lab.local.processes import kill_processes
from ackctl.lab.waiting import wait_until
from tests.scenarios.test_bases import follow_clone, load_random_data, start_partial_clone
from tests.scenarios.test_decommission import release_cluster
from tests.scenarios.test_rollback import isolate_other_replica
from tests.support.encryption import decrypt_export, find_files_with_text
from tests.support.scenario import CLUSTER, SHORT_DRAIN_TIMEOUT, SUCCESS, TIMEOUT

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]

PATH_QUERY = "SELECT @@log_bin_basename, @@relay_log_basename, @@innodb_log_group_home_dir"


@pytest.fixture
def volume():
    """Request it before `start_scenario`, so that it outlives the servers."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        yield Path(directory)


def create_options(volume):
    return {
        "log-bin": f"{volume}/mysql-bin.log",
        "relay_log": f"{volume}/mysql-relay",
        "innodb_log_group_home_dir": f"{volume}/",
    }


def get_log_directory(scenario, name):
    (directory,) = load_layout(scenario.fleet.get_instance(name).runtime_directory).directories
    return directory


def take_snapshot(scenario, name, directory, destination):
    """Return when the agent has renewed the stamps, so that the snapshot is older than its last interval."""
    with scenario.inject(faults.Pause(f"host:{name}")):
        copy_directory(directory, destination)
    stamp_path = scenario.fleet.get_instance(name).data_directory / DATA_STAMP_NAME
    stamps = set(stamp_path.read_text().split())
    wait_until(lambda: stamps.isdisjoint(stamp_path.read_text().split()), "a new stamp", TIMEOUT)
    scenario.wait_for_writes()


def roll_back_in_place(snapshot, directory):
    """As with LVM or ZFS, the token keeps its inode and change time."""
    token_names = tuple(path.name for path in directory.glob(f"{TOKEN_FILE_NAME}*"))
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.name not in token_names:
            path.unlink()
    copy_directory(snapshot, directory, token_names)


def wait_for_error(scenario, name, text):
    scenario.wait_for_status(
        lambda status: any(item.name == name and text in (item.error or "") for item in status.instances)
    )


def test_encrypted_cluster_rejoins_clones_reuses_and_deletes(volume, start_scenario):
    (volume / "unrelated").write_text("kept")
    mysql = {"encryption": True, "options": create_options(volume)}
    with start_scenario(host_count=4, mysql=mysql, removal_retention="1h") as scenario:
        primary = scenario.primary
        for name in (primary, *scenario.replicas):
            directory = get_log_directory(scenario, name)
            assert directory.parent == volume and directory.name.startswith(name)
            assert all(map(any, map(directory.glob, ("mysql-bin.0*", "mysql-relay.*", "#innodb_redo/*"))))
            data_directory = scenario.fleet.get_instance(name).data_directory
            assert not [*data_directory.glob("*.00000?"), *data_directory.glob("#innodb_redo/*")]

        with scenario.inject(faults.Partition(scenario.replicas, peers=primary)):
            assert scenario.write(primary) != SUCCESS
            scenario.inject(faults.Kill(primary))
            (event,) = scenario.wait_for_events("tail_cut")
        scenario.wait_for_status(lambda status: status.primary != primary and status.state == "ready")
        assert "### INSERT" in decrypt_export(Path(event.message.rpartition(" ")[2]))

        for arguments in (("3",), ("2", "--remove", primary), ("3",)):
            scenario.fleet.run_command("resize", CLUSTER, "--replicas", *arguments, "--wait")
        assert len(scenario.get_events("start_clone")) == 1

        scenario.run_as_root(
            scenario.get_status().primary, "INSERT INTO app.single_write VALUES ('card-4000')"
        )
        assert not find_files_with_text(volume, "card-4000")
        directory = get_log_directory(scenario, primary)
        scenario.declare(replicas=3, removal_retention="0s")
        scenario.fleet.run_command("resize", CLUSTER, "--replicas", "2", "--remove", primary, "--wait")
        wait_until(lambda: not directory.exists(), "the deletion of the logs", TIMEOUT)
        assert len(list(volume.iterdir())) == 4 and (volume / "unrelated").read_text() == "kept"
        scenario.declare(replicas=2)


def test_interrupted_clone_resumes_as_a_delta_and_leaves_one_directory(volume, start_scenario):
    with start_scenario(replicas=1, rate=20, mysql={"options": create_options(volume)}) as scenario:
        load_random_data(scenario)
        recipient = start_partial_clone(scenario, 0.5)
        with scenario.inject(faults.Kill(f"host:{recipient}")):
            assert len(list(volume.glob(f"{recipient}-*"))) == 1
        assert follow_clone(scenario, 2).has_basis
        scenario.wait_until_ready()
        assert list(volume.glob(f"{recipient}-*")) == [get_log_directory(scenario, recipient)]


@pytest.mark.parametrize("fault", ["unmounted", "empty", "old_logs", "old_data", "old_data_with_last_stamp"])
def test_only_acker_with_one_bad_volume_is_no_copy(volume, start_scenario, tmp_path, fault):
    """The primary is lost too, so a failover that counted the acker would lose acknowledged writes."""
    options = create_options(volume)
    if fault == "old_data_with_last_stamp":
        # A current redo log would repeat the commits since the snapshot.
        del options["innodb_log_group_home_dir"]
    with (
        start_scenario(host_count=3, mysql={"options": options}) as scenario,
        isolate_other_replica(scenario),
    ):
        acker = scenario.replicas[0]
        data_directory = scenario.fleet.get_instance(acker).data_directory
        directory = data_directory if fault.startswith("old_data") else get_log_directory(scenario, acker)
        if fault.startswith("old"):
            take_snapshot(scenario, acker, directory, tmp_path / "snapshot")
        with scenario.inject(faults.Kill(f"host:{scenario.primary}")):
            with scenario.inject(faults.Kill(f"host:{acker}")):
                if fault == "old_data_with_last_stamp":
                    shutil.copy(directory / DATA_STAMP_NAME, tmp_path / "snapshot")
                if fault.startswith("old"):
                    roll_back_in_place(tmp_path / "snapshot", directory)
                else:
                    directory.rename(volume / "detached")
                if fault == "empty":
                    directory.mkdir()
            wait_for_error(scenario, acker, "different moments" if "old" in fault else "is mounted")
            status = scenario.wait_for_status(lambda status: status.state == "blocked")
            assert status.reason_code == "failover_unsafe"
            assert scenario.fleet.get_instance(acker).find_process() is None
            if fault == "unmounted":
                # It may hold writes that the restarted primary lacks, so that one does not resume without it.
                (volume / "detached").rename(directory)


def test_primary_that_loses_its_log_volume_is_replaced(volume, start_scenario):
    with start_scenario(
        host_count=4, replace_after="10s", mysql={"options": create_options(volume)}
    ) as scenario:
        get_log_directory(scenario, scenario.primary).rename(volume / "detached")
        status = scenario.wait_for_status(lambda status: status.reason_code == "copy_unexamined")
        assert status.primary != scenario.primary and not scenario.get_events("delete_instance")
        scenario.wait_for_writes()
        scenario.fleet.run_command("replace", CLUSTER, scenario.primary)
        scenario.wait_for_status(
            lambda status: (
                status.state == "ready"
                and scenario.primary not in [item.name for item in status.instances if item.role]
            )
        )
        scenario.wait_for_writes()
        assert any((volume / "detached").glob("mysql-bin.0*"))


def test_cluster_resumes_when_its_log_volumes_are_mounted_late(volume, start_scenario):
    with start_scenario(host_count=3, mysql={"options": create_options(volume)}) as scenario:
        directories = {
            name: get_log_directory(scenario, name) for name in (scenario.primary, *scenario.replicas)
        }
        with contextlib.ExitStack() as outages:
            for name in directories:
                outages.enter_context(scenario.inject(faults.Kill(f"host:{name}")))
            for name, directory in directories.items():
                directory.rename(volume / name)
        for name in directories:
            wait_for_error(scenario, name, "is mounted")
        scenario.wait_for_status(lambda status: status.state == "blocked")
        assert not scenario.get_events("schedule_replacement")

        for name, directory in directories.items():
            (volume / name).rename(directory)
        scenario.wait_until_ready()
        scenario.wait_for_writes()
        assert not scenario.get_events("start_clone")


def test_copied_log_volume_ends_the_continuity(volume, start_scenario):
    def wait_for_next_continuity(incarnation):
        def read_continuity():
            continuity = PositionFile(instance.directory, LogPosition()).current.continuity
            return continuity if continuity and continuity.incarnation != incarnation else None

        return wait_until(read_continuity, "a new incarnation", TIMEOUT)

    with start_scenario(host_count=3, mysql={"options": create_options(volume)}) as scenario:
        instance = scenario.fleet.get_instance(scenario.replicas[0])
        first = wait_for_next_continuity(None)
        scenario.inject(faults.Kill(instance.name))
        second = wait_for_next_continuity(first.incarnation)
        assert first.incarnation in second.predecessors
        scenario.wait_until_ready()
        directory = get_log_directory(scenario, instance.name)
        with scenario.inject(faults.Kill(f"host:{instance.name}")):
            copy_directory(directory.rename(volume / "original"), directory)
        assert wait_for_next_continuity(second.incarnation).predecessors == ()
        scenario.wait_until_ready()
        assert not scenario.get_events("start_clone")


def test_changed_paths_apply_only_to_new_instances(volume, start_scenario):
    options = {"log_bin": "../logs/binlog", "innodb_log_group_home_dir": "../logs"}
    with start_scenario(
        host_count=4, drain_timeout=SHORT_DRAIN_TIMEOUT, mysql={"options": options}
    ) as scenario:
        restarted, replaced = scenario.replicas
        paths, directory = scenario.run_as_root(restarted, PATH_QUERY), get_log_directory(scenario, replaced)
        assert directory == scenario.fleet.get_instance(replaced).directory / "logs"
        scenario.declare(mysql={"options": create_options(volume)})
        assert "replace" in scenario.wait_for_events("log_paths", 3)[0].message
        scenario.fleet.run_command("restart", CLUSTER, "--wait")
        scenario.inject(faults.Kill(restarted))
        scenario.fleet.run_command("replace", CLUSTER, replaced, "--wait")
        scenario.wait_until_ready()
        assert scenario.run_as_root(restarted, PATH_QUERY) == paths
        wait_until(lambda: not directory.exists(), "the deletion of the logs", TIMEOUT)
        added = scenario.get_status().instances[-1].name
        assert list(volume.iterdir()) == [get_log_directory(scenario, added)]


def test_released_server_restarts_on_its_log_volume(volume, start_scenario):
    settings = {"replicas": 1, "host_count": 2, "mysql": {"options": create_options(volume)}}
    with contextlib.ExitStack() as processes, start_scenario(**settings) as scenario:
        primary = scenario.primary
        paths = scenario.run_as_root(primary, PATH_QUERY)
        release_cluster(scenario)
        (event,) = (
            event for event in scenario.get_events("released") if event.details["instance"] == primary
        )
        kill_processes([scenario.fleet.find_process(primary)])
        process = processes.enter_context(subprocess.Popen(shlex.split(event.message.partition("run: ")[2])))
        processes.callback(process.kill)
        wait_until(lambda: scenario.write(primary) == SUCCESS, "a write with its ack", TIMEOUT)
        assert scenario.run_as_root(primary, PATH_QUERY) == paths


def test_crashed_cluster_with_a_redo_volume_takes_writes_only_after_a_comparison(volume, start_scenario):
    with start_scenario(host_count=3, mysql={"options": create_options(volume)}) as scenario:
        with contextlib.ExitStack() as outages:
            for name in (*scenario.replicas, scenario.primary):
                outages.enter_context(scenario.inject(faults.PowerLoss(f"host:{name}")))
        scenario.wait_for_events("enable_writes")
        scenario.wait_until_ready()
        scenario.wait_for_writes()
        (enablement,) = scenario.get_events("enable_writes")
        assert scenario.get_events("rows_verified")[0].time <= enablement.time
        assert not scenario.get_events("start_clone")


def test_crashed_primary_with_a_redo_volume_hands_its_tail_to_its_only_replica(volume, start_scenario):
    """The promotion of that replica without the tail would stop writes until the primary is rebuilt."""
    mysql = {"encryption": True, "options": create_options(volume)}
    with start_scenario(host_count=3, replicas=1, mysql=mysql) as scenario:
        with scenario.inject(faults.Partition(scenario.replicas, peers=scenario.primary)):
            assert scenario.write(scenario.primary) != SUCCESS
            scenario.inject(faults.Kill(scenario.primary))
            scenario.wait_for_events("promote")
        scenario.wait_until_ready()
        scenario.wait_for_writes()
        assert scenario.get_events("suspect_table") and not scenario.get_events("start_clone")
