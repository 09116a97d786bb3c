"""Until a recovery, the agents decide whether a host is in use."""

from ackctl.controller.state.backup import back_up_store, restore_store
from tests.support.fleet_files import format_fleet_file
from tests.support.stored_records import get_config_path


def test_host_of_an_unrecovered_cluster_is_not_retired(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(engine="sim"))
    host = fleet.list_instances()[0].host
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    fleet.kill_nodes(fleet.layout.get_nodes("controller"))
    restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.start_process("controller-1")
    fleet.run_command("cordon", host)
    assert "still runs payments" in fleet.run_command("retire", host, check=False).stderr
