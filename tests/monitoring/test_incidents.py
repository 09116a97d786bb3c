"""The status and the metrics tell incidents from planned work."""

import urllib.request
from unittest import mock

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from ackctl.controller.http.status import assess_progress, create_cluster_status
from ackctl.controller.state.incidents import INCIDENTS
from ackctl.controller.state.schema import StoredCluster
from ackctl.lab import faults
from ackctl.lab.experiment import run_experiment
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.waiting import wait_until
from ackctl.protocol import commands
from ackctl.protocol.planner import advance_record
from ackctl.protocol.status import get_instance_state
from tests.support.fleet_files import format_fleet_file
from tests.support.planned_cluster import PlannedCluster, get_kinds

DISCONNECTION = {"is_source_connected": False, "error": "the peer closed the connection"}


class AttachingCluster(PlannedCluster):
    """No replica connects to a successor of db-1, so its gate stays closed."""

    def get_observations(self):
        observations = super().get_observations()
        if self.record.primary is None or self.record.primary.instance == "db-1":
            return observations
        return {
            name: replace(
                item, is_gate_open=False, is_source_connected=False, connected_acker_count=0, barrier_set=None
            )
            for name, item in observations.items()
        } | ({} if self.unreachable else {"db-3": replace(observations["db-3"], **DISCONNECTION)})

    def run_until_promotion(self):
        for _ in range(500):
            if "promote" in get_kinds(self.run_for(0.01)).split():
                return self.run_for(0.2)
        raise AssertionError(self.outcome)

    def get_status(self):
        record, observations = self.record, self.get_observations()
        progress = advance_record(record, observations, self.now, self.resources)
        stored = StoredCluster(record=record, incident_times=self.incident_times)
        with mock.patch("time.time", return_value=self.now):
            assessment = assess_progress(record, observations, progress)
            return create_cluster_status(stored, observations, assessment, self.resources, None, {})


def start_switchover():
    cluster = AttachingCluster()
    cluster.record = commands.request_switchover(cluster.record, "db-2", cluster.now)
    cluster.incident_times = {"switchover": cluster.now}
    cluster.run_until_promotion()
    return cluster


def test_switchover_is_an_incident_only_if_the_gate_stays_closed():
    cluster = start_switchover()
    status = cluster.get_status()
    assert (status.state, status.reason_code, status.next_action) == ("resizing", "switching_over", None)
    assert status.writes == "refused"
    cluster.run_for(3)
    assert cluster.get_status().state == "degraded"


@pytest.mark.parametrize("cause", ["lost replica", "failover"])
def test_promotion_hides_no_failure(cause):
    cluster = start_switchover()
    if cause == "failover":
        cluster.incident_times["failover"] = cluster.now
    else:
        cluster.unreachable.add("db-3")
    assert cluster.get_status().state == "degraded"


def test_replica_that_refuses_readers_is_not_serving():
    cluster = PlannedCluster()
    observations = cluster.get_observations()
    observations["db-2"] = replace(observations["db-2"], refuses_readers=True)
    states = [get_instance_state(cluster.record, name, observations) for name in ("db-2", "db-3")]
    assert states == ["withheld", "serving"]


def read_metrics(fleet):
    request = urllib.request.Request(
        f"http://{fleet.layout.get_nodes('controller')[0].address}/metrics",
        headers={"Authorization": f"Bearer {fleet.launcher.read_only_token_path.read_text().split()[0]}"},
    )
    with urllib.request.urlopen(request, timeout=30) as response:
        families = text_string_to_metric_families(response.read().decode())
    return {sample.name: sample.value for family in families for sample in family.samples}


def test_incidents_stay_in_the_metrics_across_a_restart_of_the_controller(tmp_path):
    with run_experiment(tmp_path, format_fleet_file(), FleetOptions(host_count=3)) as experiment:
        fleet = experiment.fleet

        def list_incidents():
            metrics = read_metrics(fleet)
            return {
                name for name in INCIDENTS if metrics.get(f"ackctl_cluster_last_{name}_timestamp_seconds")
            }

        assert read_metrics(fleet)["ackctl_fleet_clusters"] == 1
        assert not list_incidents() & {"exposure", "data_loss"}
        with experiment.inject(faults.Pause("replicas")):
            wait_until(lambda: "gate_closure" in list_incidents(), "the closed gate", 60)
        fleet.wait_until_ready()
        fleet.run_command("switchover", "payments", "--wait")
        fleet.run_command("failover", "payments", "--wait")
        fleet.kill_nodes(fleet.layout.get_nodes("controller"))
        fleet.start_process("controller-1")
        wait_until(
            lambda: list_incidents() >= {"gate_closure", "switchover", "failover"}, "the stored incidents", 60
        )
