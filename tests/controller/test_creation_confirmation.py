"""A store that may lack hosts creates no cluster without an operator's confirmation."""

import shutil

import pytest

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


@pytest.mark.parametrize("is_file_complete", [False, True])
def test_restored_store_is_confirmed_only_by_a_file_of_the_whole_fleet(
    start_fleet, tmp_path, is_file_complete
):
    fleet = start_fleet(format_fleet_file("pay", "orders", replicas=1), host_count=3)
    spec, host_specs = fleet.get_status("pay").spec, fleet.layout.get_host_specs()
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    kill_controllers(fleet)
    restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.start_process("controller-1")

    for names in [("pay", "orders")] if is_file_complete else [("pay",), ("orders",)]:
        apply_clusters(fleet, spec, *names, hosts=host_specs)
    fleet.run_command("adopt", "*", "--wait")
    apply_clusters(fleet, spec, "new")
    if is_file_complete:
        fleet.wait_until_ready("new")
    else:
        assert_unconfirmed(fleet, "new")
