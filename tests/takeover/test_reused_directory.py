"""The data directory of a removed server can get another use before its deletion."""

import shutil

import pytest
from msgspec.structs import replace

from ackctl.lab import faults
from ackctl.lab.faults.store import apply_fleet_file
from ackctl.lab.waiting import wait_until
from tests.support.foreign_cluster import TIMEOUT, read_row_ids
from tests.takeover.test_foreign_cluster import adopt_servers, read_event_text

pytestmark = pytest.mark.mysql


def stop_cluster(fleet):
    fleet.run_command("pause", "payments")
    fleet.run_command("delete", "payments", "--confirm", "payments")
    fleet.wait_for_status("payments", lambda status: status.reason_code == "deletion_paused")


@pytest.mark.parametrize("is_stopped", [True, False])
def test_new_server_in_an_adopted_directory_is_neither_killed_nor_erased(
    fleet, start_servers, data_template, is_stopped
):
    primary, replica = servers = start_servers(1, 2)
    original_options = replica.option_file.read_text()
    primary.enable_source(ack_count=1)
    replica.follow_source(primary)
    adopt_servers(fleet, servers)
    apply_fleet_file(fleet, {"payments": replace(fleet.get_status("payments").spec, removal_retention=0.0)})
    links = [fleet.get_instance(f"payments-{number}").directory / "data" for number in (1, 2)]
    if is_stopped:
        stop_cluster(fleet)
    else:
        outage = faults.FaultInjector(fleet).inject(faults.Kill("agent:payments-2"))
        replica.kill()
    shutil.rmtree(replica.data_directory)
    shutil.copytree(data_template, replica.data_directory)
    replica.option_file.write_text(original_options.replace("mysql-bin", "other-bin"))
    replica.start()
    replica.wait_until_running()
    replica.execute("INSERT INTO app.writes VALUES (7)")
    if not is_stopped:
        outage.heal()
        stop_cluster(fleet)

    fleet.run_command("resume", "payments")
    wait_until(lambda: not any(link.is_symlink() for link in links), "the deletion", TIMEOUT)

    assert (replica.data_directory / "app/writes.ibd").exists()
    assert read_row_ids(replica.address) == {7}
    assert not any(primary.data_directory.iterdir())
    wait_until(lambda: "is not deleted" in read_event_text(fleet), "the event", TIMEOUT)
