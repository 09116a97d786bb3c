"""The primary is lost after a dump has set `gtid_purged`, and before its agent has reported that."""

import uuid

import pytest

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]
SETTINGS = {"replicas": 2, "ack_floor": 1, "host_count": 4, "removal_retention": "0s"}


def lose_primary_after_import(scenario, imported_gtids):
    primary = scenario.primary
    with scenario.inject(faults.Pause(f"agent:{primary}")):
        scenario.run_as_root(
            primary,
            f"SET sql_log_bin = 0; SET GLOBAL gtid_purged = '+{imported_gtids}';"
            "INSERT INTO app.single_write VALUES ('imported')",
        )
        return scenario.inject(faults.PowerLoss(f"host:{primary}"))


def test_returning_primary_that_cannot_start_is_kept(start_scenario):
    imported_gtids = f"{uuid.uuid4()}:1-500"
    with start_scenario(**SETTINGS, replace_after="5s") as scenario:
        primary = scenario.primary
        tablespace = scenario.fleet.get_instance(primary).data_directory / "ibdata1"
        with lose_primary_after_import(scenario, imported_gtids):
            hidden_path = tablespace.rename(tablespace.with_name("hidden"))
            tablespace.mkdir()
            scenario.wait_for_events("stop_instance")
        status = scenario.wait_for_status(
            lambda item: item.state == "blocked" or scenario.get_events("delete_instance")
        )
        assert status.reason_code == "copy_unexamined"

        with scenario.inject(faults.PowerLoss(f"host:{primary}")):
            tablespace.rmdir()
            hidden_path.rename(tablespace)
        status = scenario.wait_for_status(
            lambda item: item.reason_code == "committed_writes_lost" or scenario.get_events("delete_instance")
        )
        assert imported_gtids in status.reason and not scenario.get_events("delete_instance")
        scenario.fleet.run_command("replace", CLUSTER, primary)
        scenario.wait_for_events("delete_instance")


@pytest.mark.parametrize(
    ("last_event", "replace_after", "is_start_interrupted"),
    [("promote", "10m", False), ("stop_instance", "5s", False), ("stop_instance", "5s", True)],
)
def test_returning_primary_is_kept_and_its_import_reported(
    start_scenario, last_event, replace_after, is_start_interrupted
):
    imported_gtids = f"{uuid.uuid4()}:1-500"
    with start_scenario(**SETTINGS, replace_after=replace_after) as scenario:
        primary = scenario.primary
        with lose_primary_after_import(scenario, imported_gtids):
            scenario.wait_for_events(last_event)
        if is_start_interrupted:
            wait_until(lambda: scenario.fleet.find_process(primary), "the start of the removed copy", 60)
            with scenario.inject(faults.PowerLoss(f"host:{primary}")):
                pass
        status = scenario.wait_for_status(
            lambda item: item.state == "blocked" or scenario.get_events("delete_instance")
        )
        assert status.reason_code == "committed_writes_lost" and imported_gtids in status.reason
        assert not scenario.get_events("delete_instance")
        scenario.fleet.run_command("replace", CLUSTER, primary)
        scenario.wait_for_events("delete_instance")
