"""A store that may lack hosts creates no cluster without an operator's confirmation."""

import shutil

from ackctl.api import types as api
from ackctl.controller.state.backup import back_up_store, restore_store
from tests.controller.test_restore import get_config_path, get_names, kill_controllers
from tests.support.fleet_files import format_fleet_file


def apply_clusters(fleet, spec, *names, hosts=None):
    fleet.client.call(api.APPLY, api.ApplyRequest(hosts=hosts or {}, clusters=dict.fromkeys(names, spec)))


def assert_unconfirmed(fleet, name):
    status = fleet.wait_for_status(name, lambda status: status.state in ("blocked", "ready"))
    assert (status.reason_code, status.instances) == ("creation_unconfirmed", ())


def lose_store(fleet):
    kill_controllers(fleet)
    shutil.rmtree(fleet.launcher.sqlite_path.parent)
    fleet.start_process("controller-1")


def test_empty_store_creates_clusters_only_after_one_confirmation(start_fleet):
    fleet = start_fleet(format_fleet_file("pay", replicas=1), host_count=4)
    status, host_specs = fleet.get_status("pay"), fleet.layout.get_host_specs()
    member_hosts = {instance.host for instance in status.instances}
    lose_store(fleet)

    other_hosts = {name: spec for name, spec in host_specs.items() if name not in member_hosts}
    apply_clusters(fleet, status.spec, "pay", hosts=other_hosts)
    assert_unconfirmed(fleet, "pay")
    apply_clusters(fleet, status.spec, "pay", hosts=host_specs)
    fleet.run_command("adopt", "*", "--wait")
    assert get_names(fleet.get_status("pay")) == get_names(status)

    # Neither a recovery nor the creation of one cluster shows that every host is registered.
    apply_clusters(fleet, status.spec, "first")
    assert_unconfirmed(fleet, "first")
    fleet.run_command("adopt", "first", "--create", "--wait")
    apply_clusters(fleet, status.spec, "second")
    assert_unconfirmed(fleet, "second")

    fleet.run_command("adopt", "*", "--create", "--wait")
    assert fleet.get_status("second").primary == "second-1"
    apply_clusters(fleet, status.spec, "third")
    fleet.wait_until_ready()


def test_file_with_every_cluster_of_the_backup_does_not_confirm_a_restored_store(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file("pay", replicas=1), host_count=4)
    status, host_specs = fleet.get_status("pay"), fleet.layout.get_host_specs()
    old_hosts = {instance.host: host_specs[instance.host] for instance in status.instances}
    new_host_names = host_specs.keys() - old_hosts.keys()
    fleet.run_command("cordon", *host_specs)
    fleet.run_command("retire", *new_host_names)
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    apply_clusters(fleet, status.spec, "orders", hosts={name: host_specs[name] for name in new_host_names})
    fleet.wait_until_ready()
    instance_names = get_names(fleet.get_status("orders"))
    kill_controllers(fleet)
    restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.start_process("controller-1")

    apply_clusters(fleet, status.spec, "pay", hosts=old_hosts)
    fleet.run_command("adopt", "*", "--wait")
    fleet.run_command("uncordon", *old_hosts)
    apply_clusters(fleet, status.spec, "orders")
    assert_unconfirmed(fleet, "orders")
    assert "ackctl adopt '*' --create" in fleet.get_status("orders").next_action

    apply_clusters(fleet, status.spec, "orders", hosts=host_specs)
    fleet.run_command("adopt", "*", "--create", "--wait")
    assert get_names(fleet.get_status("orders")) == instance_names
    apply_clusters(fleet, status.spec, "new")
    fleet.wait_until_ready("new")
