"""Backup, restore and recovery with real processes under write load."""

import shutil
import stat

import pytest

from ackctl.api import types as api
from ackctl.controller.state.backup import back_up_store, restore_store
from ackctl.lab.experiment import run_experiment
from ackctl.lab.faults import RestoreDisk, SnapshotDisk
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.waiting import wait_until
from ackctl.store.interface import StoreError
from tests.support.stored_records import get_config_path, read_record

FLEET_FILE = """
[clusters.pay]
engine = "sim"
replicas = 2
ack_count = 1
ack_floor = 1
removal_retention = 0
"""


def kill_controllers(fleet):
    fleet.kill_nodes(fleet.layout.get_nodes("controller"))


def adopt_cluster(fleet):
    fleet.wait_for_status("pay", lambda status: status.reason_code == "adoption_required")
    fleet.client.call(api.ADOPT, api.AdoptRequest(clusters=("*",)))
    fleet.wait_until_ready()
    return fleet.get_status("pay")


def get_names(status):
    return {instance.name for instance in status.instances}


@pytest.mark.parametrize("store", ["sqlite", pytest.param("etcd", marks=pytest.mark.etcd)])
def test_recovery_keeps_what_changed_after_the_backup(tmp_path, store):
    with run_experiment(
        tmp_path / "fleet", FLEET_FILE, FleetOptions(host_count=6, store=store)
    ) as experiment:
        fleet, backup_path = experiment.fleet, tmp_path / "backup"
        assert back_up_store(get_config_path(fleet), backup_path) == 1
        assert stat.S_IMODE(backup_path.stat().st_mode) == 0o600
        experiment.resize("pay", replicas=4, ack_count=2, ack_floor=2)
        fleet.wait_until_ready()
        experiment.checker.record_fault("pay", None)
        fleet.run_command("replace", "pay", "pay-1", "--wait")
        before = fleet.get_status("pay")

        kill_controllers(fleet)
        with pytest.raises(StoreError, match="holds clusters"):
            restore_store(get_config_path(fleet), backup_path)
        restore_store(get_config_path(fleet), backup_path, overwrites=True)
        fleet.start_process("controller-1")
        outdated = fleet.wait_for_status("pay", lambda status: status.instances[0].state == "unverified")
        assert (outdated.primary, outdated.writes) == ("pay-1", "unknown")
        after = adopt_cluster(fleet)
        assert (after.primary, get_names(after), after.spec) == (
            before.primary,
            get_names(before),
            before.spec,
        )
        assert "restore" in {event.kind for event in fleet.get_events()}
        experiment.resize("pay", replicas=5)


@pytest.mark.parametrize("failure", ["none", "primary", "every instance"])
def test_lost_store_is_rebuilt_from_the_fleet_file_and_the_agents(tmp_path, failure):
    with run_experiment(tmp_path / "fleet", FLEET_FILE, FleetOptions(host_count=4)) as experiment:
        fleet = experiment.fleet
        before = fleet.get_status("pay")
        kill_controllers(fleet)
        shutil.rmtree(fleet.launcher.sqlite_path.parent)
        for name in {"none": [], "primary": [before.primary], "every instance": get_names(before)}[failure]:
            experiment.checker.record_fault("pay", name)
            fleet.find_process(name).kill()
        fleet.start_process("controller-1")
        fleet.client.call(
            api.APPLY, api.ApplyRequest(hosts=fleet.layout.get_host_specs(), clusters=experiment.specs)
        )
        assert get_names(adopt_cluster(fleet)) == get_names(before)
        experiment.wait_for_writes("pay")


def test_only_lost_host_gives_up_a_host_that_may_hide_a_successor(start_fleet, tmp_path):
    fleet = start_fleet(FLEET_FILE, host_count=5)
    fleet.wait_until_ready()
    status = fleet.get_status("pay")
    replicas = [instance for instance in status.instances if instance.name != status.primary]
    hosts = sorted(replica.host for replica in replicas)
    fleet.run_command("cordon", *hosts)
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    kill_controllers(fleet)
    fleet.kill_nodes([fleet.layout.get_node(host) for host in hosts])
    restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.start_process("controller-1")
    fleet.wait_for_status("pay", lambda status: status.reason_code == "adoption_required")
    assert "apply the current fleet file" in fleet.run_command("adopt", "pay", check=False).stderr
    fleet.client.call(api.APPLY, api.ApplyRequest(clusters={"pay": status.spec}))

    for lost_hosts, expected_text in (
        ([], f"on {', '.join(hosts)} the agent does not answer"),
        (hosts[:1], f"on {hosts[1]} the agent does not answer"),
        (["host-99"], "no host matches 'host-99'"),
    ):
        options = (f"--lost-host={host}" for host in lost_hosts)
        assert expected_text in fleet.run_command("adopt", "pay", *options, check=False).stderr
        assert fleet.get_status("pay").reason_code == "adoption_required"
    fleet.run_command("adopt", "pay", *(f"--lost-host={host}" for host in hosts))
    fleet.wait_for_status("pay", lambda status: status.state == "degraded")
    assert fleet.get_status("pay").primary == status.primary


@pytest.mark.parametrize("is_first_apply_partial", [False, True])
def test_cluster_that_the_backup_lacks_is_not_created_while_a_host_may_hold_it(
    start_fleet, tmp_path, is_first_apply_partial
):
    fleet = start_fleet(FLEET_FILE, host_count=4)
    fleet.wait_until_ready()
    status = fleet.get_status("pay")
    (spare_host,) = fleet.layout.get_host_specs().keys() - {instance.host for instance in status.instances}
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    kill_controllers(fleet)
    fleet.kill_nodes([fleet.layout.get_node(spare_host)])
    restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.start_process("controller-1")

    if is_first_apply_partial:
        fleet.client.call(api.APPLY, api.ApplyRequest(clusters={"pay": status.spec}))
    fleet.client.call(api.APPLY, api.ApplyRequest(clusters={"pay": status.spec, "newer": status.spec}))
    fleet.wait_for_status("newer", lambda status: status.reason_code == "awaiting_hosts")
    assert f"on {spare_host} the agent" in fleet.run_command("adopt", "*", check=False).stderr
    fleet.run_command("adopt", "*", f"--lost-host={spare_host}")
    fleet.wait_until_ready()


def test_incomplete_fleet_file_and_retired_hosts_create_no_second_cluster(start_fleet):
    fleet = start_fleet(FLEET_FILE.replace("replicas = 2", "replicas = 1"), host_count=4)
    status, host_specs = fleet.get_status("pay"), fleet.layout.get_host_specs()
    member_hosts = sorted(instance.host for instance in status.instances)
    spare_host = min(host_specs.keys() - member_hosts)
    kill_controllers(fleet)
    fleet.kill_nodes([fleet.layout.get_node(host) for host in member_hosts])
    shutil.rmtree(fleet.launcher.sqlite_path.parent)
    fleet.start_process("controller-1")

    fleet.client.call(api.APPLY, api.ApplyRequest(clusters={"pay": status.spec}))
    assert "no host is registered" in fleet.run_command("adopt", "pay", check=False).stderr
    fleet.client.call(api.APPLY, api.ApplyRequest(hosts={spare_host: host_specs[spare_host]}))
    fleet.run_command("adopt", "pay", "--create")
    fleet.wait_for_status("pay", lambda status: status.primary)
    fleet.client.call(api.APPLY, api.ApplyRequest(hosts=host_specs))
    fleet.wait_for_status("pay", lambda status: status.reason_code == "awaiting_hosts")
    fleet.run_command("cordon", *member_hosts)
    for command in ("drain", "retire"):
        assert "may run pay" in fleet.run_command(command, *member_hosts, check=False).stderr
    assert len(fleet.get_status("pay").instances) == 1

    fleet.run_command("adopt", "pay", *(f"--lost-host={host}" for host in member_hosts))
    fleet.wait_until_ready()
    fleet.run_command("retire", *member_hosts)


def test_fleet_file_without_the_hosts_of_a_cluster_creates_no_second_one(start_fleet):
    fleet = start_fleet(FLEET_FILE.replace("replicas = 2", "replicas = 1"), host_count=4)
    spec, host_specs = fleet.get_status("pay").spec, fleet.layout.get_host_specs()
    omitted_hosts = {instance.host for instance in fleet.get_status("pay").instances}
    fleet.run_command("cordon", *omitted_hosts)
    fleet.client.call(api.APPLY, api.ApplyRequest(clusters={"other": spec}))
    fleet.wait_until_ready()
    names = get_names(fleet.get_status("pay"))
    kill_controllers(fleet)
    shutil.rmtree(fleet.launcher.sqlite_path.parent)
    fleet.start_process("controller-1")

    hosts = {name: host for name, host in host_specs.items() if name not in omitted_hosts}
    clusters = dict.fromkeys(("pay", "other", "new"), spec)
    fleet.client.call(api.APPLY, api.ApplyRequest(hosts=hosts, clusters=clusters))
    fleet.run_command("adopt", "other", "--wait")
    assert "adopt pay --create" in fleet.run_command("adopt", "*", check=False).stderr
    fleet.run_command("adopt", "new", "--create", "--wait")
    status = fleet.get_status("pay")
    assert (status.reason_code, status.instances) == ("creation_unconfirmed", ())

    fleet.client.call(api.APPLY, api.ApplyRequest(hosts=host_specs))
    fleet.run_command("adopt", "pay", "--wait")
    assert get_names(fleet.get_status("pay")) == names


def test_restore_is_refused_while_a_controller_runs(start_fleet, tmp_path):
    fleet = start_fleet(FLEET_FILE, host_count=3)
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    with pytest.raises(StoreError, match="stop them before a restore"):
        restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.wait_until_ready()


def test_deleted_instance_that_returns_with_an_old_disk_is_stopped_and_kept_until_an_operator_deletes_it(
    tmp_path,
):
    with run_experiment(tmp_path / "fleet", FLEET_FILE, FleetOptions(host_count=3)) as experiment:
        fleet = experiment.fleet
        instance = fleet.get_instance("pay-3")
        experiment.inject(SnapshotDisk("host:pay-3")).heal()
        experiment.resize("pay", remove=["pay-3"])
        wait_until(lambda: not instance.data_directory.exists(), "the first deletion")
        # While the record lists the instance, its deletion is sent again and it is no orphan.
        wait_until(lambda: "pay-3" not in read_record(fleet, "pay").instances, "the record to drop pay-3")
        experiment.inject(RestoreDisk()).heal()
        wait_until(lambda: "orphan" in {event.kind for event in fleet.get_events()}, "the orphan event")
        wait_until(
            lambda: '"stopped"' in (instance.data_directory.parent / "state.json").read_text(), "the stop"
        )
        wait_until(lambda: not fleet.find_process("pay-3"), "the exit of pay-3")
        experiment.wait_for_writes("pay", 400)
        assert f"orphan:   pay-3 on {instance.host}" in fleet.run_command("status", "pay").stdout
        assert instance.data_directory.exists()
        assert (
            "is no orphan"
            in fleet.run_command("delete-orphan", "pay", "pay-1", instance.host, check=False).stderr
        )
        fleet.run_command("delete-orphan", "pay", "pay-3", instance.host)
        wait_until(lambda: not instance.data_directory.exists(), "the second deletion")
        fleet.wait_for_status("pay", lambda status: not status.orphans)
