"""The data directory of a removed server can get another use before its deletion."""

import shutil

import pytest
from msgspec.structs import replace

from ackctl.lab.faults.store import apply_fleet_file
from ackctl.lab.waiting import wait_until
from tests.support.foreign_cluster import TIMEOUT, read_row_ids
from tests.takeover.test_foreign_cluster import adopt_servers, read_event_text

pytestmark = pytest.mark.mysql


def test_new_server_in_a_retained_directory_is_neither_killed_nor_erased(fleet, start_servers, data_template):
    primary, replica = servers = start_servers(1, 2)
    original_options = replica.option_file.read_text()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    adopt_servers(fleet, servers)
    apply_fleet_file(fleet, {"payments": replace(fleet.get_status("payments").spec, removal_retention=0.0)})
    links = [fleet.get_instance(f"payments-{number}").directory / "data" for number in (1, 2)]
    fleet.run_command("pause", "payments")
    fleet.run_command("delete", "payments", "--confirm", "payments")
    fleet.wait_for_status("payments", lambda status: status.reason_code == "deletion_paused")
    shutil.rmtree(replica.data_directory)
    shutil.copytree(data_template, replica.data_directory)
    replica.option_file.write_text(original_options.replace("mysql-bin", "other-bin"))
    replica.start()
    replica.wait_until_running()
    replica.execute("INSERT INTO app.writes VALUES (7)")

    fleet.run_command("resume", "payments")
    wait_until(lambda: not any(link.is_symlink() for link in links), "the deletion", TIMEOUT)

    assert (replica.data_directory / "app/writes.ibd").exists()
    assert read_row_ids(replica.address) == {7}
    assert not any(primary.data_directory.iterdir())
    wait_until(lambda: "is not deleted" in read_event_text(fleet), "the event", TIMEOUT)
