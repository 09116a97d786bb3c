"""A backup can hold the record of an adoption that was incomplete."""

import pytest

from ackctl.controller.state.backup import back_up_store, restore_store
from ackctl.lab.faults.store import apply_fleet_file
from tests.controller.test_restore import kill_controllers
from tests.support.adoption import run_adopt
from tests.support.foreign_cluster import run_write_load
from tests.support.stored_records import get_config_path, read_record
from tests.takeover.test_foreign_cluster import adopt_servers

pytestmark = pytest.mark.mysql


def test_restored_adoption_is_repeated_if_incomplete_and_recovered_if_complete(
    fleet, start_servers, tmp_path
):
    def restore_backup():
        kill_controllers(fleet)
        restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
        fleet.start_process("controller-1")

    primary, replica = servers = start_servers(1, 2)
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    primary.execute("SET sql_log_bin = OFF; CREATE USER ackctl_replica_2 IDENTIFIED BY 'another password'")
    assert "move_replica failed" in run_adopt(fleet, servers).stderr
    primary.execute("SET sql_log_bin = OFF; DROP USER ackctl_replica_2")
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    with run_write_load([primary.address]) as load:
        restore_backup()
        apply_fleet_file(fleet, {"payments": read_record(fleet, "payments").spec})
        result = fleet.run_command("adopt", "payments", check=False)
        assert not read_record(fleet, "payments").is_managed
        assert "with its --server options" in result.stderr
        adopt_servers(fleet, servers)

        restore_backup()
        assert "without --server" in run_adopt(fleet, servers).stderr
        fleet.run_command("adopt", "payments", "--wait")
        load.wait_for_writes()
    assert fleet.get_status("payments").primary == "payments-1"
    assert not load.errors
