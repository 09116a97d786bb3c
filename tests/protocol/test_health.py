import pytest
from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.instance.health import HealthState
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.planner import advance_record
from ackctl.protocol.reasons import CatchingUp, Wait
from ackctl.protocol.status import get_cluster_state, get_instance_state
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster

DISCONNECTED = {"is_source_connected": False}


def report_start(state):
    return {"state": InstanceState.DOWN, "activities": {ActivityKind.START: Activity(state)}}


@pytest.mark.parametrize(
    ("recorded", "reported", "expected"),
    [
        ({}, {}, HealthState.HEALTHY),
        ({}, None, HealthState.UNREACHABLE),
        ({}, report_start(ActivityState.PROGRESSING), HealthState.HEALTHY),
        ({}, report_start(ActivityState.STALLED), HealthState.START_STALLED),
        ({}, report_start(ActivityState.FAILED), HealthState.START_FAILED),
        ({"has_data": False}, {"error": "no space"}, HealthState.PROVISIONING_FAILED),
        ({}, {"state": InstanceState.UNRESPONSIVE}, HealthState.NOT_RUNNING),
        ({}, {"is_log_failed": True}, HealthState.LOG_FAILED),
        ({}, {"confirmed_version": None, "error": "refused"}, HealthState.CONFIGURATION_FAILED),
        ({"ack_failure_count": 5}, {}, HealthState.ACKS_FAILED),
        ({}, {"is_applier_failed": True}, HealthState.APPLIER_FAILED),
        ({}, DISCONNECTED, HealthState.DISCONNECTED),
        ({"is_caught_up": False}, DISCONNECTED, HealthState.CONNECTING),
        ({"is_caught_up": False}, DISCONNECTED | {"error": "refused"}, HealthState.DISCONNECTED),
        ({"is_leaving": True}, DISCONNECTED, HealthState.HEALTHY),
    ],
)
def test_health_of_a_replica(recorded, reported, expected):
    cluster = PlannedCluster()
    record = record_updates.update_instance(cluster.record, "db-2", **recorded)
    observation = cluster.get_observations()["db-2"]
    observations = {} if reported is None else {"db-2": replace(observation, **reported)}
    health = ClusterView(record, observations, cluster.now).get_health(record.instances["db-2"])
    assert health.state is expected
    assert bool(health.describe()) == (expected is not HealthState.HEALTHY)


@pytest.mark.parametrize(("error", "expected"), [(None, "catching_up"), ("refused", "instance_unhealthy")])
def test_new_replica_that_is_slow_to_connect_is_unhealthy_only_with_an_error(error, expected):
    cluster = PlannedCluster()
    get_observations = cluster.get_observations

    def get_observations_without_connection():
        observations = get_observations()
        if (new := observations.get("db-4")) and new.state is InstanceState.RUNNING:
            observations["db-4"] = replace(new, is_source_connected=False, error=error)
        return observations

    cluster.get_observations = get_observations_without_connection
    cluster.declare(replicas=3)
    cluster.run_for(15)
    assert cluster.outcome.reason.code == expected
    late = cluster.now + cluster.record.spec.replace_after
    progress = advance_record(cluster.record, cluster.get_observations(), late, cluster.resources)
    assert progress.record.instances["db-4"].replacement_cause == "lost"


@pytest.mark.parametrize(
    ("error", "expected"), [(None, ("resizing", "catching_up")), ("refused", ("degraded", "disconnected"))]
)
def test_new_replica_that_reconnects_to_ack_degrades_the_cluster_only_with_an_error(error, expected):
    cluster = PlannedCluster()
    generation = cluster.record.completed_generation
    cluster.declare(replicas=3)
    cluster.run_for(15)
    record, observations = (
        replace(cluster.record, completed_generation=generation),
        cluster.get_observations(),
    )
    assert "db-4" in record.durability.instance_names
    observations["db-4"] = replace(observations["db-4"], is_source_connected=False, error=error)
    state = get_cluster_state(record, observations, Wait(CatchingUp(("db-4",))))
    assert (state, get_instance_state(record, "db-4", observations)) == expected


def test_recovered_copy_is_not_shown_as_cloning_until_the_record_has_its_data():
    cluster = PlannedCluster()
    instances = cluster.record.instances
    record = replace(
        cluster.record, instances=instances | {"db-2": replace(instances["db-2"], has_data=False)}
    )
    observations = cluster.get_observations()
    observations["db-2"] = replace(observations["db-2"], incarnation="first")
    assert get_instance_state(record, "db-2", observations) == "fenced"
