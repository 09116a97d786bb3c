"""Which reports start a failover or lower K, and which must not."""

import pytest
from msgspec.structs import replace

from ackctl.controller.capacity.resources import RecordingResources
from ackctl.protocol import reasons, steps
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.planner import acks, advance_record, tracking
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster

CLOSED_GATE, DISCONNECTED = {"is_gate_open": False}, {"is_source_connected": False}
LOST_AGENT = {"is_source_agent_lost": True}
STALLED_RECEIVER = {"activities": {ActivityKind.RECEIVE: Activity(ActivityState.STALLED)}}
STALLED_LOG = {"is_log_failed": True, "activities": {ActivityKind.LOG_WRITE: Activity(ActivityState.STALLED)}}
FAILOVER, DEGRADATION = {"start_failover"}, {"degrade_ack_count"}


def report_late(*names):
    return {"is_gate_open": False, "late_replicas": frozenset(names)}


# The changes to the observations of db-1 (the primary), db-2 and db-3. None makes the instance unreachable.
CASES = {
    "only the controller has lost the primary": (1, 60, (None, {}, {}), set()),
    "the controller and a needed acker have lost the primary": (1, 9, (None, DISCONNECTED, {}), FAILOVER),
    "the needed acker may reconnect": (1, 8, (None, DISCONNECTED, {}), set()),
    "the floor needs the primary that an acker has lost": (2, 60, (None, DISCONNECTED, {}), set()),
    "the agent restarts": (1, 8, (None, LOST_AGENT, LOST_AGENT), set()),
    "the agent stays down": (1, 9, (None, LOST_AGENT, LOST_AGENT), FAILOVER),
    "one replica reaches the agent": (1, 60, (None, LOST_AGENT, {}), set()),
    "the floor needs the primary without an agent": (2, 60, (None, LOST_AGENT, LOST_AGENT), set()),
    "the host stops answering": (1, 0, (None, *[LOST_AGENT | STALLED_RECEIVER] * 2), FAILOVER),
    "the receivers stall while the agent answers": (1, 60, (None, STALLED_RECEIVER, STALLED_RECEIVER), set()),
    "the log stalls": (1, 0, (STALLED_LOG, {}, {}), FAILOVER),
    "the floor needs the stalled primary": (2, 299, (STALLED_LOG, {}, {}), set()),
    "the needed primary stays stalled": (2, 301, (STALLED_LOG, {}, {}), FAILOVER),
    "the replicas reconnect": (1, 4, (CLOSED_GATE, DISCONNECTED, DISCONNECTED), set()),
    "only the replicas have lost the primary": (1, 5, (CLOSED_GATE, DISCONNECTED, DISCONNECTED), FAILOVER),
    "the floor needs the isolated primary": (2, 60, (CLOSED_GATE, DISCONNECTED, DISCONNECTED), set()),
    "one acker is late": (1, 0, (report_late("db-2"), {}, {}), DEGRADATION),
    "every acker is late": (1, 60, (report_late("db-2", "db-3"), {}, {}), set()),
    "an acker exits and the primary reports nothing": (1, 2, ({}, {"state": InstanceState.DOWN}, {}), set()),
}


@pytest.mark.parametrize(("ack_floor", "duration", "changes", "expected_kinds"), CASES.values(), ids=CASES)
def test_reports_lead_to_the_expected_steps(ack_floor, duration, changes, expected_kinds):
    cluster = PlannedCluster(ack_count=2, ack_floor=ack_floor)
    observations = {
        name: replace(observation, **change)
        for (name, observation), change in zip(cluster.get_observations().items(), changes, strict=True)
        if change is not None
    }
    record, kinds = cluster.record, set()
    for now in (100, 100 + duration):
        if primary := observations.get("db-1"):
            version = record.instances["db-1"].configuration.version
            observations["db-1"] = replace(primary, accepted_version=version, confirmed_version=version)
        progress = advance_record(record, observations, now, RecordingResources(cluster.resources, now))
        assert not progress.refusals
        record, kinds = progress.record, kinds | {step.kind for step in progress.steps}
    assert kinds & (FAILOVER | DEGRADATION) == expected_kinds


@pytest.mark.parametrize("is_detached", [False, True])
@pytest.mark.parametrize(("duration", "expected_kinds"), [(8, set()), (9, FAILOVER)])
def test_disconnected_replica_without_a_quorum_waits_for_the_other_agents(
    is_detached, duration, expected_kinds
):
    cluster = PlannedCluster(replicas=3)
    record = steps.BeginRemoval("db-4").apply(cluster.record, 100) if is_detached else cluster.record
    observations = {"db-4": replace(cluster.get_observations()["db-4"], **DISCONNECTED)}
    kinds = set()
    for now in (100, 100 + duration):
        progress = advance_record(record, observations, now, RecordingResources(cluster.resources, now))
        record, kinds = progress.record, kinds | {step.kind for step in progress.steps}
    assert kinds & FAILOVER == expected_kinds


@pytest.mark.parametrize("is_host_lost", [False, True])
def test_failover_says_whether_the_host_is_lost(is_host_lost):
    cluster = PlannedCluster()
    observations = {name: replace(item, **DISCONNECTED) for name, item in cluster.get_observations().items()}
    observations["db-1"] = replace(observations["db-1"], state=InstanceState.UNRESPONSIVE)
    if is_host_lost:
        del observations["db-1"]
    progress = advance_record(cluster.record, observations, 100, RecordingResources(cluster.resources, 100))
    (step,) = (step for step in progress.steps if isinstance(step, steps.StartFailover))
    assert step.is_host_lost == is_host_lost


def test_refused_step_is_reported_and_does_not_hold_up_a_failover(monkeypatch):
    cluster, plan_tracking = PlannedCluster(), tracking.plan_tracking
    monkeypatch.setattr(
        tracking, "plan_tracking", lambda view: [steps.RaiseAckCount(8), *plan_tracking(view)]
    )
    cluster.unreachable = {"db-1"}
    for now in range(100, 105):
        progress = advance_record(cluster.record, cluster.get_observations(), now, cluster.resources)
        cluster.record = progress.record
        assert progress.outcome.reason.code == "planner_failed"
    assert cluster.record.ack_count == 1
    assert cluster.get_observations()[cluster.record.primary.instance].is_gate_open


@pytest.mark.parametrize("is_caught_up", [False, True])
def test_late_replica_is_reported_as_slow_only_after_it_has_caught_up(is_caught_up):
    """The last report of a restarted replica's previous process is overdue on any network."""
    cluster = PlannedCluster(ack_count=1, ack_floor=1)
    observations = cluster.get_observations()
    record = steps.StopAcking("db-3", "restart").apply(cluster.record, 100)
    replica = replace(record.instances["db-3"], is_caught_up=is_caught_up)
    record = replace(record, instances={**record.instances, "db-3": replica})
    for name, instance in record.instances.items():
        version = instance.configuration.version
        observations[name] = replace(observations[name], accepted_version=version, confirmed_version=version)
    observations["db-1"] = replace(observations["db-1"], late_replicas=frozenset({"db-3"}))
    decisions = list(acks.plan_ackers(ClusterView(record, observations, 100)))
    assert (reasons.Wait(reasons.AckerTooSlow("db-3", replica.placement.host)) in decisions) == is_caught_up
